/** The panels say nothing stale, stay in sight, and work from the keyboard. */

import assert from "node:assert/strict";
import type { Locator } from "playwright-core";
import { box, scenario, tie } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { becomes, eventually } from "./harness/wait";

const layout = [
  box("A", 450, 150),
  box("B", 650, 150),
  box("C", 450, 400),
  tie("gap", "B.x = A.right + 120"),
];

scenario("the reach of one selection is never shown for another", { layout }, async ({ ann }) => {
  await ann.select("A");
  await ann.says("reach-x", /^2 shapes$/);
  await ann.drag("C", [60, 0], async () => {
    await ann.says("selection-title", /^C$/);
    assert.notEqual(await ann.the("reach-x").innerText(), "2 shapes");
  });
  await ann.says("reach-x", /^1 shape$/);
});

scenario(
  "typing replaces a selected value that a colleague has just changed",
  { layout },
  async ({ ann, bob }) => {
    for (const tab of [ann, bob]) await tab.select("C");
    await ann.the("attr-x").click();
    await ann.press("ControlOrMeta+a");
    await bob.enter("attr-x", "490");
    await becomes(() => ann.the("attr-x").inputValue(), "490");
    await ann.page.keyboard.type("600");
    assert.equal(await ann.the("attr-x").inputValue(), "600");
    await ann.press("Enter");
    await bob.has({ "C.x": 600 });
  },
);

scenario(
  "a caret at the end of a value that a colleague changes stays there",
  { layout },
  async ({ ann, bob }) => {
    for (const tab of [ann, bob]) await tab.select("C");
    await bob.enter("attr-x", "90");
    await becomes(() => ann.the("attr-x").inputValue(), "90");
    await ann.the("attr-x").click();
    await ann.press("End");
    await bob.enter("attr-x", "120");
    await becomes(() => ann.the("attr-x").inputValue(), "120");
    await ann.page.keyboard.type(".5");
    assert.equal(await ann.the("attr-x").inputValue(), "120.5");
  },
);

scenario("the inspector works from the keyboard", { layout }, async ({ ann }) => {
  await ann.select("C");
  await ann.the("attr-add").click();
  await ann.press("Escape");
  await ann.the("attr-new-name").waitFor({ state: "detached" });

  await ann.select("C", "B");
  await ann.the("recipe-gap").focus();
  await ann.press("Tab");
  await ann.says("recipe-preview", /Align left edges · will move 2 shapes/);
  await ann.the("equation").pressSequentially("A.");
  await ann.says("completion", /A\.x/);
  await ann.press("Shift+Tab");
  await becomes(() => ann.the("completion").count(), 0);
  assert.equal(await ann.the("equation").inputValue(), "A.");
});

scenario("history opens in sight, and describes constraints", { layout }, async ({ ann }) => {
  await ann.page.setViewportSize({ width: 1280, height: 720 });
  await ann.select("B");
  await ann.the("history-toggle").click();
  await ann.says("history", /Defined gap, now “B is right of A”/);
  await eventually(async () => {
    const [last, below] = await Promise.all([
      ann.the("change").last().boundingBox(),
      ann.the("equation").boundingBox(),
    ]);
    assert(last && below && last.y + last.height < below.y);
  });
});

scenario("eight colleagues differ in colour, and every tab agrees", { layout }, async (scene) => {
  const tabs = [scene.ann, scene.bob];
  while (tabs.length < 8) tabs.push(await scene.openTab(1));
  for (const tab of tabs) await tab.the("people-open").click();
  const colours = (faces: Locator) =>
    faces.evaluateAll((all) => all.map((it) => it.style.getPropertyValue("--person")));
  await eventually(async () => {
    const own = await Promise.all(
      tabs.map(async (tab) => {
        const [colour] = await colours(tab.the("people-open").locator(".face"));
        return { name: await tab.the("my-name").inputValue(), colour };
      }),
    );
    assert.equal(new Set(own.map(({ colour }) => colour)).size, 8);
    for (const tab of tabs) {
      for (const { name, colour } of own.filter((_, at) => tabs[at] !== tab)) {
        const seen = await colours(tab.the("person").filter({ hasText: name }).locator(".face"));
        assert(seen.includes(colour), `${name} is ${colour} in their own tab, and ${seen} in another`);
      }
    }
  });
});

scenario("a constraint is shown to turn round during a drag", { layout }, async ({ ann }) => {
  await ann.select("B");
  await ann.says("constraint-flow", /^A\.x → B\.x$/);
  await ann.drag("B", [60, 0], () => ann.says("constraint-flow", /^B\.x → A\.x$/));
});

/** The worker hears nothing of the action until it is over, as if it were busy. */
async function aheadOfWorker(tab: Tab, action: () => Promise<void>): Promise<void> {
  await tab.page.evaluate(`{
    const [post, queue] = [Worker.prototype.postMessage, []];
    Worker.prototype.postMessage = function (...args) { queue.push(() => post.apply(this, args)); };
    self.resume = () => { Worker.prototype.postMessage = post; queue.forEach((it) => it()); };
    0
  }`);
  await action();
  await tab.page.evaluate("resume()");
}

scenario(
  "an equation's late answer takes neither the next one nor the focus",
  { layout },
  async ({ ann }) => {
    await aheadOfWorker(ann, async () => {
      await ann.define("B.w = A.w + 5");
      await ann.the("canvas").focus();
      await ann.press("=");
    });
    await becomes(() => ann.the("equation").inputValue(), "");
    assert(await ann.the("equation").isVisible());

    await aheadOfWorker(ann, async () => {
      await ann.enter("equation", "B.h = A.h + 5");
      await ann.press("ControlOrMeta+a");
      await ann.page.keyboard.type("C.y = A.y");
    });
    await ann.selection();
    await ann.page.keyboard.type(" + 300\n");
    await ann.has({ "C.y": 450 });
  },
);

scenario("keys that are typed before a text box has opened go into it", { layout }, async ({ ann, bob }) => {
  const { keyboard } = ann.page;
  await ann.the("canvas").focus();
  await aheadOfWorker(ann, async () => {
    await ann.press("t");
    await ann.click([700, 500]);
    await keyboard.type("Port pumq");
    await ann.press("Backspace");
  });
  await ann.the("prompt").waitFor();
  await keyboard.type("p\n");
  const [text] = await ann.selection();
  await bob.has({ [`${text}.label`]: "Port pump" });

  await aheadOfWorker(ann, async () => {
    await ann.click([490, 430], 2);
    await keyboard.type("Old\n");
  });
  await bob.has({ "C.label": "Old" });
  await aheadOfWorker(ann, () => keyboard.type("\nRotor\n"));
  await bob.has({ "C.label": "Rotor" });
  assert.equal(await ann.latest("tool"), "select");

  // Where no box opens, they are shortcuts.
  await aheadOfWorker(ann, async () => {
    await ann.click([900, 600], 2);
    await ann.press("r");
  });
  await becomes(() => ann.latest("tool"), "box");
});

scenario("a refusal takes the canvas from an explanation", { layout }, async ({ ann }) => {
  await ann.select("B");
  await ann.the("why-x").click();
  await ann.says("why-source", /A\.x/);
  await ann.define("B.x = A.x + 5");
  await ann.pointAt([700, 600]);
  await ann.the("why").waitFor({ state: "hidden" });
  await ann.showsNo("--accent", [540, 150], [640, 175]);
  await ann.shows("--danger", [540, 150], [640, 175]);
});

const pair = [box("A", 450, 150), box("B", 700, 300, { label: "KØLE\nVAND" })];

scenario("a double click acts once, except on a button that stays", { layout: pair }, async ({ ann }) => {
  for (const eq of ["B.w = A.w", "B.h = A.h", "B.part = A.part"]) await ann.define(eq);
  await ann.select("B");
  await ann.sync();
  const rows = (count: number) => becomes(() => ann.the("constraint").count(), count);
  await rows(3);
  await ann.doubleClick(ann.the("constraint-remove").first(), () => rows(2));
  await ann.selection();
  await ann.sync();
  assert.equal((await ann.latest("panel")).shape?.constraintCount, 2);
  await ann.doubleClick(ann.the("undo"), () => rows(3));
  await rows(2);

  await ann.doubleClick(ann.the("help-open"), () => ann.the("help").waitFor());
  assert(await ann.the("help").isVisible());
});

scenario("what is typed is read as it was meant", { layout: pair }, async ({ ann, bob }) => {
  await ann.define("B.x = 50,5 mm + A.right");
  await ann.select("B");
  await ann.says("constraint", /B is right of A/);
  assert.equal(await ann.the("constraint-gap").inputValue(), "50.5");
  for (const gap of [-20, 80]) {
    await ann.enter("constraint-gap", String(gap));
    await bob.has({ "B.x": 530 + gap });
  }
  await ann.define("B.cy = 600 - A.cy");
  await ann.says("constraint", /B mirrors A about y = 300/);

  await ann.the("attr-add").click();
  await ann.the("attr-new-name").fill("x");
  await ann.enter("attr-new-value", "0042");
  await ann.says("problem", /is the name of B’s left edge/);
  await ann.enter("attr-new-name", "serial");
  await bob.has({ "B.serial": "0042", "B.x": 610 });
  assert.equal(await ann.the("attr-label").inputValue(), "KØLE↵VAND");

  await bob.press("/");
  await bob.enter("search", "køle vand");
  await becomes(() => bob.selection(), ["B"]);
});

scenario(
  "a comparison has this tab's edits, or says that it lacks them",
  { layout: pair },
  async ({ ann }) => {
    await ann.choose("releases");
    await ann.enter("release-name", "rev-A");
    await ann.says("release-progress", /Released rev-A/);
    await ann.press("Escape");
    async function compare(): Promise<void> {
      await ann.choose("releases");
      await ann.the("release-compare").click();
    }
    await ann.setOnline(false);
    await ann.move("A", [50, 0]);
    await compare();
    await ann.says("differences", /leaves out your \d+ unsaved edits?\..*No shape differs/is);
    await ann.press("Escape");
    await ann.setOnline(true);
    await compare();
    await ann.says("differences", /^1 shape moved/i);
  },
);

scenario(
  "a gap box shows what is stored while its neighbour has the focus",
  {
    layout: [
      box("A", 450, 150),
      box("B", 600, 150),
      box("C", 780, 150),
      tie("c1", "B.x = A.right + 70"),
      tie("c2", "C.x = B.right + 100"),
    ],
  },
  async ({ ann }) => {
    await ann.select("B");
    const gaps = ann.the("constraint-gap");
    await becomes(() => gaps.count(), 2);
    await gaps.first().fill("50");
    await gaps.last().click();
    await becomes(() => gaps.first().inputValue(), "50");
  },
);

scenario(
  "a gap's words follow the news while its box has the focus",
  { layout: [box("A", 550, 150), box("B", 600, 350), tie("c", "B.x = A.x + 50")] },
  async ({ ann, bob }) => {
    await ann.select("B");
    await ann.says("constraint", /right of/);
    await ann.the("constraint-gap").click();
    await bob.select("B");
    await bob.enter("constraint-gap", "-50");
    await ann.has({ "B.x": 500 });
    await ann.says("constraint", /B is left of A|A is right of B/);
  },
);

scenario("nothing is pasted behind a dialog", { layout: pair }, async ({ ann }) => {
  await ann.select("A");
  await ann.press("ControlOrMeta+c");
  await eventually(async () =>
    assert.match(await ann.page.evaluate(() => navigator.clipboard.readText()), /"A"/),
  );
  await ann.choose("import");
  await ann.the("import").waitFor();
  await ann.press("ControlOrMeta+v");
  assert.deepEqual(await ann.selection(), ["A"]);
});

scenario(
  "a label keeps its line breaks when it is edited",
  { layout: [box("A", 550, 150, { label: "Pump 1\n\n10 ba" }), box("B", 750, 350, { label: "Press ↵" })] },
  async ({ ann }) => {
    await ann.select("A");
    await ann.the("attr-label").click();
    await ann.press("End", "r", "Enter");
    await ann.has({ "A.label": "Pump 1\n\n10 bar" });
    await ann.press("Enter");
    await ann.the("prompt").waitFor();
    await ann.press("End", "g", "Enter");
    await ann.has({ "A.label": "Pump 1\n\n10 barg" });
    await ann.select("B");
    await becomes(() => ann.the("attr-label").inputValue(), "Press ↵");
    await ann.the("attr-label").click();
    await ann.press("End", "2", "Enter");
    await ann.has({ "B.label": "Press ↵2" });
  },
);

scenario("looking at another tab saves no half-typed number", { layout }, async ({ ann }) => {
  // Otherwise every page believes that it has the focus.
  const session = await ann.page.context().newCDPSession(ann.page);
  await session.send("Emulation.setFocusEmulationEnabled", { enabled: false });
  const hasFocus = () => ann.page.evaluate(() => document.hasFocus());
  await ann.page.bringToFront();
  await ann.select("C");
  await ann.the("attr-w").click();
  await ann.press("ControlOrMeta+a", "1", "2");
  const other = await ann.page.context().newPage();
  await other.bringToFront();
  await becomes(hasFocus, false);
  await other.close();
  await ann.page.bringToFront();
  await becomes(hasFocus, true);
  await ann.press("5", "0", "Enter");
  await ann.has({ "C.w": 1250 });
});

scenario(
  "a material is one attribute, however it is typed",
  { layout: [box("A", 450, 150, { material: 316 }), box("B", 650, 150), tie("gap", "B.x = A.x + 200")] },
  async ({ ann, bob }) => {
    const setAll = async (name: string, value: string) => {
      await ann.the("set-all-name").fill(name);
      await ann.enter("set-all-value", value);
      await becomes(() => ann.the("set-all-name").inputValue(), "");
    };
    await ann.select("A");
    await ann.enter("attr-material", "304");
    await bob.has({ "A.material": 304 });
    await becomes(() => ann.the("attr-material").inputValue(), "304");
    await ann.enter("attr-material", "304L");
    await bob.has({ "A.material": "304L" });
    await becomes(() => ann.the("attr-material").inputValue(), "304L");
    await ann.the("attr-material").click();
    await ann.press("ControlOrMeta+a", "Backspace", "Enter");
    await becomes(() => bob.values("A.material"), [null]);
    await ann.select("A", "B");
    await setAll("material", "1.4404");
    await setAll("Material", "1.4401");
    await setAll("System", "ballast ");
    await setAll("deck", "3");
    await bob.has({ "A.material": "1.4401", "B.system": "ballast", "B.deck": 3 });
    await setAll("x", "500");
    await ann.page.getByText("Set x on 1 shape, and left out 1 shape").first().waitFor();
  },
);

scenario(
  "typing goes on in its box when a colleague deletes the shape, and is then quoted",
  { layout: [box("A", 450, 150)] },
  async ({ ann, bob }) => {
    await ann.select("A");
    await ann.the("attr-label").click();
    await ann.page.keyboard.type("Sea ");
    await bob.select("A");
    await bob.press("Delete");
    await ann.has({ "A.x": null });
    await ann.selection();
    await ann.page.keyboard.type("pump");
    await ann.press("Enter");
    await ann.says("problem", /deleted A while you were typing “Sea pump”/);
    assert.equal(await ann.latest("tool"), "select");
    assert.deepEqual(await ann.selection(), []);
  },
);
