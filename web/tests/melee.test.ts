/** Three people do whatever comes up, to the same few shapes at once. Nothing may throw, and all must agree. */

import assert from "node:assert/strict";
import type { Point } from "../src/model/calls";
import { dice } from "./harness/dice";
import { box, scenario, tie } from "./harness/scenario";
import type { Tab } from "./harness/tab";

const STEPS = Number(process.env.LOFT_MELEE_STEPS ?? 80);
const SEED = Number(process.env.LOFT_MELEE_SEED ?? 1);
const KEYS = [
  "Delete",
  "ArrowLeft",
  "Control+d",
  "Control+Shift+l",
  "Control+z",
  "Control+z",
  "Control+Shift+z",
];

const layout = [
  ...[0, 1, 2, 3, 4, 5].map((at) =>
    box(`S${at}`, 420 + 180 * (at % 3), 150 + 250 * (at >> 2), { w: 140, h: 160 }),
  ),
  tie("gap", "S1.x = S0.right + 40"),
  tie("level", "S2.y = S1.y"),
];

async function play(tab: Tab, seed: number): Promise<void> {
  let online = true;
  const below = dice(seed);
  const place = (): Point => [430 + below(480), 110 + below(480)];
  const span = (): [Point, Point] => {
    const [from, to] = [place(), place()];
    return [from, [to[0] - from[0], to[1] - from[1]]];
  };
  /** Panels change under the pointer, so this presses where a button was, whatever is there by then. */
  async function pressOneOf(selector: string): Promise<void> {
    const middles = (all: Element[]) =>
      all
        .map((it) => it.getBoundingClientRect())
        .map((it): Point => [it.x + it.width / 2, it.y + it.height / 2]);
    const buttons = await tab.page.locator(selector).filter({ visible: true }).evaluateAll(middles);
    if (buttons.length > 0) await tab.page.mouse.click(...buttons[below(buttons.length)]);
  }
  const actions = [
    () => tab.drag(...span()),
    () => tab.press(KEYS[below(KEYS.length)]),
    () => tab.press(KEYS[below(KEYS.length)]),
    () => tab.press("ppar"[below(4)]).then(() => tab.drag(...span())),
    () => pressOneOf("[data-testid=problem-fix], [data-testid=constraint-remove], button[data-testid^=why-]"),
    async () => {
      await tab.click(place());
      await tab.holding("Shift", () => tab.click(place()));
      await tab.selection();
      await pressOneOf("button[data-testid^=recipe-]");
    },
  ];
  for (let step = 1; step <= STEPS; step++) {
    await tab.the("canvas").focus();
    await actions[below(actions.length)]();
    if (below(12) === 0 || (step === STEPS && !online)) online = !online || step === STEPS;
    if (online === (await tab.latest("status")).paused) await tab.setOnline(online);
  }
}

scenario(
  "three people at once end with one layout",
  { layout, people: 3 },
  async ({ ann, bob, cat, cluster }) => {
    await Promise.all([ann, bob, cat].map((tab, index) => play(tab, 3 * SEED + index)));
    await Promise.all([ann, bob, cat].map((tab) => tab.sync()));
    const lines = await (await cluster.native(0)).export();
    assert(
      lines.some(({ shape }) => shape && !/^S\d$/.test(String(shape))),
      "nothing was made",
    );
    assert(
      lines.every((line) => !Object.values(line).includes(null)),
      "a value is an error",
    );
  },
);
