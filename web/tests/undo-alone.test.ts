/** One person's undos and redos give exactly the earlier layout once servers have settled them, and nothing is called lost. */

import assert from "node:assert/strict";
import { isDeepStrictEqual } from "node:util";
import type { NativeCopy } from "./harness/cluster";
import { dice } from "./harness/dice";
import { box, scenario, tie } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { eventually } from "./harness/wait";

const SEED = Number(process.env.LOFT_ALONE_SEED ?? 1);
const NAMES = ["A", "B", "C", "D"];
const TEXTS = ["0042", "0042x", "42"];
const TRAVELS = [
  "undo",
  "undo undo",
  "undo undo redo",
  "undo redo undo undo",
  "undo redo undo undo redo redo",
];

/** Each box has a height of its own, so none covers another. */
const layout = [
  ...NAMES.map((name, at) => box(name, 560 + 50 * at, 200 + 60 * at, { w: 40, h: 40, part: "0042" })),
  ...NAMES.slice(1).map((name, at) => tie(`c${at}`, `${name}.x = ${NAMES[at]}.right + 10`)),
];

type Line = Record<string, unknown>;

/** One tab, with the settled layout after each step that it could undo or redo. */
class Lone {
  private readonly states: Line[][] = [];
  private readonly story: string[] = [];
  private at = -1;

  constructor(
    private readonly tab: Tab,
    private readonly reader: NativeCopy,
    private readonly below: (bound: number) => number,
  ) {}

  /** An export says what each constraint computes, and so has all the paths that **Why?** shows. */
  private async settled(): Promise<Line[]> {
    await this.tab.selection();
    await this.tab.sync();
    const id = (line: Line) => String(line.shape ?? line.constraint ?? line.check);
    const lines = (await this.reader.export()).sort((a, b) => id(a).localeCompare(id(b)));
    assert.equal(await this.tab.digest(), await this.reader.digest());
    assert.deepEqual(await this.tab.notices(), [], this.story.join());
    assert(await this.tab.the("losses-open").isHidden(), `work is called lost after ${this.story}`);
    return lines;
  }

  /** Takes note of a gesture, which is a step unless it was refused. */
  async note(deed: string): Promise<void> {
    this.story.push(deed);
    const now = await this.settled();
    if (!isDeepStrictEqual(now, this.states[this.at])) this.states.splice(++this.at, Infinity, now);
  }

  async travel(ways: string): Promise<void> {
    for (const way of ways.split(" ")) {
      const to = this.at + (way === "undo" ? -1 : 1);
      if (!this.states[to]) continue;
      this.at = to;
      this.story.push(way);
      await this.tab.the("canvas").focus();
      await (way === "undo" ? this.tab.undo() : this.tab.redo());
      assert.deepEqual(await this.settled(), this.states[to], `after ${this.story}`);
    }
  }

  /** Undoes all, and redoes all. */
  async sweep(): Promise<void> {
    for (const way of ["undo", "redo"]) await this.travel(Array(this.states.length).fill(way).join(" "));
  }

  /** The boxes that can be clicked, in a random order. */
  private boxes(): Line[] {
    const isFree = ({ shape, x }: Line) => NAMES.includes(String(shape)) && Math.abs(Number(x) - 660) < 240;
    const drawn = this.states[this.at].filter(isFree).map((line) => ({ line, lot: this.below(1000) }));
    return drawn.sort((a, b) => a.lot - b.lot).map(({ line }) => line);
  }

  async make(deed: string): Promise<void> {
    const [{ tab }, boxes] = [this, this.boxes()];
    const [one, ...others] = boxes.map(({ shape }) => String(shape));
    if (others.length === 0) return;
    await tab.select(one, ...({ mirror: others, turn: others, replace: [others[0]] }[deed] ?? []));
    if (deed === "drag") await tab.move(one, [Number(boxes[0].x) < 660 ? 20 : -20, 0]);
    else if (deed === "mirror") await tab.press("Shift+H");
    else if (deed === "turn") await tab.the("clockwise").click();
    else if (deed === "delete") await tab.press("Delete");
    else if (deed === "type")
      await tab.enter("attr-part", TEXTS[(TEXTS.indexOf(String(boxes[0].part)) + 1) % 3]);
    else if (deed === "untie") await this.pressIfThere("constraint-remove");
    else if (deed === "replace") {
      await tab.the("recipe-gap").fill(String(15 + this.story.length));
      await tab.the("recipe-left-of").click();
      await this.pressIfThere("problem-fix");
    } else {
      await tab.press("ControlOrMeta+c");
      await eventually(async () =>
        assert((await tab.page.evaluate(() => navigator.clipboard.readText())).includes(`"${one}"`)),
      );
      await tab.pointAt([440 + this.below(480), 600]);
      await tab.press("ControlOrMeta+v");
    }
    await this.note(`${deed} ${one}`);
    // Turned boxes could cover each other.
    if (deed === "turn") await this.travel("undo redo undo");
  }

  private async pressIfThere(testid: string): Promise<void> {
    await this.tab.selection();
    await this.tab.page.evaluate(() => new Promise(requestAnimationFrame));
    if (await this.tab.the(testid).first().isVisible()) await this.tab.the(testid).first().click();
  }
}

for (const [nth, deed] of ["mirror", "delete", "untie", "replace", "type", "paste", "turn"].entries()) {
  const setup = { layout, people: 1 as const };
  scenario(`undo and redo are exact once settled: ${deed}, seed ${SEED}`, setup, async ({ ann, cluster }) => {
    const below = dice(SEED * 7 + nth);
    const lone = new Lone(ann, await cluster.native(0), below);
    await lone.note("open");
    for (const second of ["delete", "mirror", "replace", "type"].filter(() => below(2) === 0)) {
      for (const next of ["drag", "drag", deed]) await lone.make(next);
      await lone.travel(TRAVELS[below(TRAVELS.length)]);
      await lone.make(second);
    }
    for (const next of ["drag", "drag", deed]) await lone.make(next);
    await lone.travel(TRAVELS[3]);
    await lone.sweep();
  });
}
