/** Making constraints, and understanding them. */

import assert from "node:assert/strict";
import type { Recipe } from "../src/model/calls";
import { box, scenario, tie } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { becomes } from "./harness/wait";

const pair = [box("A", 600, 300), box("B", 800, 500, { w: 40, h: 40 })];

scenario("one click places, aligns or sizes the follower", { layout: pair }, async ({ ann, bob }) => {
  const recipes: [Recipe, Record<string, number>][] = [
    ["right-of", { "B.x": 705 }],
    ["left-of", { "B.x": 535 }],
    ["above", { "B.y": 235 }],
    ["below", { "B.y": 385 }],
    ["align-left", { "B.x": 600 }],
    ["align-centre", { "B.x": 620 }],
    ["align-right", { "B.x": 640 }],
    ["align-top", { "B.y": 300 }],
    ["align-middle", { "B.y": 310 }],
    ["align-bottom", { "B.y": 320 }],
    ["same-size", { "B.w": 80, "B.h": 60 }],
  ];
  const before = { "A.x": 600, "A.y": 300, "B.x": 800, "B.y": 500, "B.w": 40, "B.h": 40 };
  await ann.select("A", "B");
  await ann.the("recipe-gap").pressSequentially("25");
  for (const [recipe, after] of recipes) {
    await ann.the(`recipe-${recipe}`).click();
    await bob.has({ ...before, ...after });
    await ann.undo();
    await bob.has(before);
  }
  await ann.the("recipe-right-of").click();
  await bob.has({ "B.x": 705 });
  await bob.move("B", [100, 0]);
  await ann.has({ "A.x": 700, "B.x": 805 });
});

const row = [box("A", 420, 150), box("B", 520, 250), box("C", 820, 350)];

scenario("a typed gap is not used for the next selection", { layout: row }, async ({ ann, bob }) => {
  await ann.select("A", "B");
  await ann.the("recipe-gap").pressSequentially("25");
  await ann.the("recipe-right-of").click();
  await bob.has({ "B.x": 525 });
  await ann.constrain("right-of", "A", "C");
  await bob.select("C");
  await bob.says("constraint", /C is right of A/);
  await bob.has({ "C.x": 820 });
});

scenario("distributed shapes stay evenly spaced", { layout: row }, async ({ ann, bob }) => {
  await ann.constrain("distribute-across", "A", "B", "C");
  await bob.has({ "B.x": 620 });
  await bob.move("C", [40, 0]);
  await ann.has({ "A.x": 420, "B.x": 640, "C.x": 860 });
});

const fittings = [
  box("PU", 450, 300, { part: "KW-1" }),
  { shape: "P", kind: "pipe", x1: 580, y1: 350, x2: 880, y2: 350, bore: 10 },
  box("L", 450, 200, { kind: "text", h: 24, label: "tag" }),
];

scenario(
  "a pipe end pulls both ways, and a label only follows",
  { layout: fittings },
  async ({ ann, bob }) => {
    await ann.constrain("attach-pipe", "PU", "P");
    await bob.has({ "P.x1": 530, "P.y1": 330 });
    await ann.constrain("attach-label", "PU", "L");
    await ann.the("recipe-label-matches-part").click();
    await bob.has({ "L.label": "KW-1", "L.x": 450, "L.y": 200 });

    await bob.move("PU", [20, 40]);
    await ann.has({ "P.x1": 550, "P.y1": 370, "L.x": 470, "L.y": 240 });
    await bob.move("L", [100, -50]);
    await ann.has({ "L.x": 570, "L.y": 190, "PU.x": 470, "PU.y": 340 });
    await ann.select("P");
    await ann.enter("attr-x1", "580");
    await bob.has({ "PU.x": 500, "L.x": 600 });
    await ann.select("PU");
    await ann.enter("attr-part", "KW-2");
    await bob.has({ "L.label": "KW-2" });
  },
);

scenario(
  "a lock holds against a drag, says so, and can be undone",
  { layout: pair },
  async ({ ann, bob }) => {
    await ann.constrain("lock", "A");
    await ann.sync();
    await bob.sync();
    await bob.move("A", [50, 50]);
    await bob.says("problem", /A is held in place/);
    await bob.has({ "A.x": 600, "A.y": 300 });
    await bob.the("recipe-unlock").click();
    await bob.move("A", [50, 50]);
    await ann.has({ "A.x": 650, "A.y": 350 });
  },
);

const named = [box("Pump", 450, 300), box("Tank", 800, 300)];

scenario(
  "the equation box completes, previews, and explains a slip",
  { layout: named },
  async ({ ann, bob }) => {
    const complete = async (typed: string, offer: RegExp) => {
      await ann.page.keyboard.type(typed);
      await ann.says("completion", offer);
      await ann.press("Tab");
    };
    await ann.press("=");
    await complete("Ta", /^Tank/);
    await complete("x = Pu", /^Pump/);
    await complete("ri", /^Pump\.right/);
    await ann.page.keyboard.type(" + 50");
    assert.equal(await ann.the("equation").inputValue(), "Tank.x = Pump.right + 50");
    await ann.says("equation-preview", /1 shape/);
    await ann.press("Enter");
    await bob.has({ "Tank.x": 580 });

    await ann.define("Tank.y = Pmup.y");
    await ann.says("problem", /Pmup/);
    assert.equal(await ann.the("equation").inputValue(), "Tank.y = Pmup.y");
  },
);

const chain = [
  box("A", 420, 200),
  box("B", 620, 200),
  box("C", 820, 200),
  box("D", 420, 500),
  box("E", 620, 500),
  tie("ab", "B.x = A.right + 120"),
  tie("bc", "C.x = B.right + 120"),
  tie("de", "E.x = D.right + 120"),
];

scenario("a gap is edited on the canvas or in the inspector", { layout: chain }, async ({ ann, bob }) => {
  await ann.select("A");
  await ann.shows("--link", [545, 203], [575, 222]);
  await ann.click([560, 212]);
  await ann.enter("prompt", "70");
  await bob.has({ "A.x": 420, "B.x": 570, "C.x": 770 });
  await ann.enter("constraint-gap", "30.5");
  await bob.has({ "A.x": 420, "B.x": 530.5, "C.x": 730.5 });
  await ann.the("constraint-remove").click();
  await ann.move("A", [-10, 100]);
  await bob.has({ "A.x": 410, "B.x": 530.5 });
});

scenario("shows which way constraints flow, why, and who set it", { layout: chain }, async ({ ann, bob }) => {
  await bob.takeName("Bob");
  await bob.pointAt([600, 400]);
  await ann.says("cursor", /Bob/);
  await ann.move("A", [-10, 0]);
  await ann.select("B");
  await ann.says("constraint-flow", /^A\.x → B\.x\nB\.x → C\.x$/);
  await ann.the("why-x").click();
  await ann.says("why-source", /A\.x is 410\s+Set by you/);
  await bob.has({ "C.x": 810 });
  await bob.move("C", [40, 0]);
  await ann.says("constraint-flow", /^B\.x → A\.x\nC\.x → B\.x$/);
  await ann.select("A");
  await ann.the("why-x").click();
  await ann.says("why-source", /C\.x is 850\s+Set by Bob/);
  assert.equal(await ann.the("why-step").count(), 2);
});

scenario("shows how much will move, before a drag or a constraint", { layout: chain }, async ({ ann }) => {
  await ann.select("A");
  await ann.says("reach-x", /^3 shapes$/);
  await ann.says("reach-y", /^1 shape$/);
  await ann.the("reach-x").hover();
  await ann.shows("--follow", [810, 190], [910, 270]);
  await ann.select("E", "A");
  await ann.the("recipe-align-left").hover();
  await ann.says("recipe-preview", /will move 3 shapes/);
  await ann.has({ "A.x": 420 });
});

async function blamed(tab: Tab): Promise<unknown[]> {
  return (
    await tab.the("problem-fix").evaluateAll((fixes) => fixes.map((it) => it.dataset.constraint))
  ).sort();
}

scenario("a loop is shown where it is, and blames only its own", { layout: chain }, async ({ ann, bob }) => {
  await ann.select("A", "C");
  await ann.the("recipe-align-left").hover();
  await ann.says("recipe-preview", /would close a loop/);
  await ann.define("C.x = A.x + 440");
  await ann.says("problem", /would close a loop.*already tied by 2 constraints/s);
  assert.deepEqual(await blamed(ann), ["ab", "bc"]);
  const body = ann.the("problem").locator("> div");
  assert.equal(await body.evaluate((it) => it.scrollHeight - it.clientHeight), 0, "it needs no scroll bar");
  await ann.shows("--danger", [610, 190], [710, 270]);
  await ann.showsNo("--danger", [410, 450], [710, 570]);
  await ann.page.locator("[data-constraint=bc]").click();
  await bob.has({ "A.x": 420, "B.x": 620, "C.x": 860 });
  await ann.showsNo("--danger", [410, 150], [960, 300]);
});

const locked = [...chain, tie("holdA", "A.x := 420"), tie("holdD", "D.x := 420"), tie("idle", "C.y := 200")];

scenario("competing locks are shown, and one can be let go", { layout: locked }, async ({ ann, bob }) => {
  await ann.constrain("align-left", "C", "E");
  await ann.says("problem", /competes with a lock/);
  assert.deepEqual(await blamed(ann), ["holdA", "holdD"]);
  await ann.shows("--danger", [410, 190], [510, 270]);
  await ann.shows("--danger", [410, 490], [510, 570]);
  await ann.page.locator("[data-constraint=holdD]").click();
  await bob.has({ "A.x": 420, "D.x": 620, "E.x": 820 });
});

scenario(
  "an attribute goes from the inspector with its rejected formula",
  { layout: row },
  async ({ ann, bob }) => {
    await ann.setOnline(false);
    await ann.select("A");
    await ann.define("A.flow := B.w * 2");
    await ann.the("attr-flow").waitFor();
    await bob.select("B");
    await bob.press("Delete");
    await bob.sync();
    await ann.setOnline(true);
    await ann.the("attr-flow").waitFor({ state: "detached" });
    assert.deepEqual(await ann.selection(), ["A"]);
  },
);

scenario(
  "of a ring made at three sites at once, one link is rejected",
  { layout: row, people: 3 },
  async (scene) => {
    const tabs = [scene.ann, scene.bob, scene.cat];
    for (const [index, tab] of tabs.entries()) {
      await tab.setOnline(false);
      await tab.constrain("align-left", "ABC"[index], "BCA"[index]);
      await tab.select("ABC"[index]);
      await tab.says("constraint", /Pending/);
      await tab.shows("--pending", [400, 130], [960, 430]);
    }
    await Promise.all(tabs.map((tab) => tab.setOnline(true)));
    await Promise.all(tabs.map((tab) => tab.sync()));
    const told = async () => {
      const shown = await Promise.all(tabs.map((tab) => tab.the("problem").isVisible()));
      return tabs.filter((_, index) => shown[index]);
    };
    await becomes(async () => (await told()).length, 1);
    const [loser] = await told();
    await loser.says("problem", /rejected: it closes a loop.*A colleague’s change came first/s);
    await loser.shows("--danger", [400, 130], [960, 430]);
    assert.equal((await blamed(loser)).length, 2);
    for (const tab of tabs) await becomes(() => tab.page.locator("[data-pending=true]:visible").count(), 0);

    await loser.the("problem-fix").first().click();
    await loser.the("problem").waitFor({ state: "hidden" });
    await loser.sync();
    const lines = await (await scene.cluster.native(0)).export();
    assert.equal(lines.filter((line) => line.constraint).length, 2);
    assert.equal(new Set(lines.filter((line) => line.shape).map((line) => line.x)).size, 1);
  },
);

const frame = [box("F", 600, 300, { kind: "frame", w: 0, h: 200, label: "Fr 8" }), tie("hold", "F.y := 300")];

scenario("a frame line's padlock is clear of its label", { layout: frame }, async ({ ann }) => {
  await ann.select("F");
  await ann.shows("--link", [603, 308], [610, 324]);
  await ann.showsNo("--link", [590, 274], [610, 292]);
});

scenario(
  "a waiting constraint's label is not hidden by that of the one in its way",
  { layout: [box("A", 600, 200), box("B", 600, 400)] },
  async ({ ann, cluster, openTab }) => {
    const dan = await openTab(0);
    cluster.isolate(0);
    for (const tab of [ann, dan]) await tab.is("cut-off");
    for (const tab of [ann, dan]) await tab.setOnline(false);
    await ann.define("B.y = A.bottom + 140");
    await dan.define("B.y = A.bottom + 140");
    // Tabs of one browser go online together.
    await ann.setOnline(true);
    await dan.select("B");
    await dan.says("constraint", /below A\s*Waiting/);
    await dan.shows("--link", [585, 302], [615, 318]);
    await dan.shows("--pending", [585, 322], [615, 338]);
    cluster.isolate();
  },
);

const measured = [
  { shape: "P", kind: "pipe", x1: 450, y1: 100, x2: 750, y2: 500, bore: 20 },
  box("A", 850, 200),
];
const formulas = [tie("c", "A.h := if(P.length < 300, round(sqrt(P.length), 2), 60)")];

scenario(
  "a typed length stretches a pipe, and formulas follow",
  { layout: [...measured, ...formulas] },
  async ({ ann, bob }) => {
    await ann.select("P");
    await becomes(() => ann.the("attr-length").inputValue(), "500");
    await ann.enter("attr-length", "250 mm");
    await bob.has({ "P.x2": 600, "P.y2": 300, "A.h": 16 });
  },
);

const standard = [
  box("Std", 850, 100),
  box("U", 450, 200, { kind: "tank", label: "T-101" }),
  tie("c", "U.h := Std.h"),
];

scenario(
  "repeats follow their standard, and have the next tags",
  { layout: standard },
  async ({ ann, bob }) => {
    await ann.select("U");
    await ann.the("repeat-copies").fill("2");
    await ann.the("repeat-down").fill("150");
    await ann.the("repeat").click();
    await ann.says("selection-title", /2 shapes/);
    const [, last] = await ann.selection();
    await bob.select("Std");
    await bob.enter("attr-h", "90");
    await ann.has({ [`${last}.y`]: 500, [`${last}.h`]: 90, [`${last}.label`]: "T-103" });
  },
);
