/** Piping that is drawn and then broken, checks, the problem list, and releasing with problems. */

import assert from "node:assert/strict";
import type { Point } from "../src/model/calls";
import { box, scenario, tie } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { becomes, eventually } from "./harness/wait";

function counts(tab: Tab, count: number): Promise<void> {
  return becomes(() => tab.the("problem-count").getAttribute("data-count"), String(count));
}

/** Clicks out a run that ends on something, and gives its pipes. */
async function run(tab: Tab, ...points: (string | Point)[]): Promise<string[]> {
  await tab.the("canvas").focus();
  await tab.press("p");
  for (const point of points) await tab.click(point);
  return tab.selection();
}

const tanks = [box("A", 450, 150, { kind: "tank" }), box("B", 800, 150, { kind: "tank" })];
const aligned = [...tanks, tie("level", "B.y = A.y")];

scenario(
  "a run that cannot be held square is watched, and a colleague sees it break",
  { layout: aligned },
  async ({ ann, bob }) => {
    await counts(ann, 0);
    const [pipe] = await run(ann, "A", "B");
    await ann.wasTold(/stays horizontal” is kept as a check/);
    await ann.says("check", /stays horizontal/);
    await ann.select("B");
    await ann.enter("attr-h", "160");
    await counts(bob, 1);
    await bob.shows("--danger", [650, 190], [680, 220]);

    await bob.the("canvas").focus();
    await bob.press("Shift+Digit1", "Shift+P");
    await bob.says("problem-entry", /is no longer horizontal\s+By 50 mm · check:k/);
    await bob.the("problem-entry").click();
    await becomes(() => bob.selection(), [pipe]);
    await bob.says("shape-problems", /is no longer horizontal/);
    const broken = bob.page.locator("[data-testid=check][data-broken=true]");
    await broken.hover();
    await broken.getByTestId("check-remove").click();
    await counts(ann, 0);
    await bob.says("problems-note", /Every check holds/);
    await bob.undo();
    await counts(ann, 1);
  },
);

scenario("a ring closes, and a second run has ports of its own", { layout: tanks }, async ({ ann, bob }) => {
  const ring = await run(ann, [480, 350], [800, 350], [800, 550], [483, 550], [482, 352]);
  assert.equal(ring.length, 4);
  await ann.press("Escape");
  await ann.move([640, 350], [0, -40]);
  await bob.has({ [`${ring[0]}.y1`]: 310, [`${ring[3]}.y2`]: 310, [`${ring[3]}.x2`]: 480 });

  const [[first], [second]] = [await run(ann, "A", "B"), await run(ann, "A", "B")];
  await bob.has({ [`${first}.y1`]: 180, [`${second}.y1`]: 165, [`${second}.y2`]: 165 });
  await counts(bob, 0);
});

const branched = [
  { shape: "M", kind: "pipe", x1: 450, y1: 200, x2: 850, y2: 200, bore: 8, start_open: "a", end_open: "b" },
  { shape: "S", kind: "pipe", x1: 750, y1: 200, x2: 750, y2: 400, bore: 8, end_open: "c" },
  tie("joint", "S.y1 = M.y1"),
];

scenario("a branch that is left hanging is marked", { layout: branched }, async ({ ann, bob }) => {
  await ann.select("M");
  await ann.enter("attr-x2", "600");
  await ann.says("shape-problems", /S ends 150 mm off its pipe M/);
  await bob.shows("--danger", [620, 190], [740, 210]);
  await ann.enter("attr-x2", "800");
  await ann.the("shape-problems").waitFor({ state: "hidden" });
  await bob.showsNo("--danger", [620, 170], [850, 210]);
  await ann.enter("attr-bore", "-5");
  await ann.says("problem", /A bore cannot be less than zero/);
});

scenario(
  "a valve stays on a pipe that an offline colleague shortens, or is listed",
  { layout: branched.slice(0, 1) },
  async ({ ann, bob }) => {
    await bob.setOnline(false);
    await bob.select("M");
    await bob.enter("attr-x2", "760");
    await ann.the("tool-valve").click();
    await ann.click([700, 200]);
    const [valve] = await ann.selection();
    await bob.setOnline(true);
    await ann.has({ "M.x2": 760, [`${valve}.cx`]: 610 });
    await counts(ann, 0);
    await bob.enter("attr-x2", "600");
    await ann.says("shape-problems", /is longer than M/);
    await counts(ann, 1);
  },
);

scenario("a clearance and a redundant equation become checks", { layout: aligned }, async ({ ann, bob }) => {
  await ann.press("=");
  await ann.page.keyboard.type("B.x >= A.right + 600");
  await ann.says("equation-preview", /Shift\+Enter only checks it/);
  await ann.press("Shift+Enter");
  await ann.wasTold(/Added as a check/);
  await counts(bob, 1);
  await ann.define("A.top := B.top");
  await ann.the("problem-check").click();
  await bob.select("A");
  await bob.says("check", /B.x >= A.right \+ 600\s*Broken\s+By 330 mm\s+A.top = B.top\s+It holds/);
  await bob.the("history-toggle").click();
  await bob.says("change", /Added the check k/);
});

const faulty = [...tanks, { check: "gangway", rule: "B.x >= A.right + 600" }, box("C", 500, 400, { w: -50 })];

scenario("a release needs each problem accepted by name", { layout: faulty }, async ({ ann, bob }) => {
  await counts(ann, 2);
  await ann.choose("releases");
  await ann.says("release-problem", /check:gangway[\s\S]*negative:C.w/);
  await ann.the("release-accept").first().check();
  await bob.select("A");
  await bob.check("A.w >= 100");
  await counts(bob, 3);
  await bob.sync();
  await ann.enter("release-name", "rev-A");
  await ann.says("release-progress", /Nothing was released: 2 problems not accepted/);
  await eventually(async () => assert.equal(await ann.the("release-problem").count(), 3));
  await ann.the("release-accept-all").click();
  await ann.the("release-make").click();
  await ann.the("release-accepted").click();
  await ann.says("release-accepted", /3 accepted problems[\s\S]*check:gangway/);

  await bob.check("A.h >= 1");
  await bob.sync();
  await ann.the("release-compare").click();
  await ann.says("check-differences", /^1 check added$/);
});

scenario(
  "a deletion that opens a run holds up a release",
  { layout: tanks },
  async ({ ann, bob, cluster }) => {
    const [pipe] = await run(ann, "A", "B");
    await ann.sync();
    await bob.select("B");
    await bob.press("Delete");
    await bob.sync();
    await counts(ann, 1);
    await ann.says("shape-problems", /has an open end, since B is gone/);
    await ann.shows("--danger", [780, 160], [820, 200]);
    assert.throws(() => cluster.command("release", "create", "rev-A"), new RegExp(`loose:${pipe}.end_on`));
    await ann.the("end-declare").click();
    await counts(bob, 0);
    await ann.enter("attr-end_open", "drain");
    await bob.has({ [`${pipe}.end_open`]: "drain" });
  },
);

const touching = [tanks[0], { shape: "P", kind: "pipe", x1: 530, y1: 170, x2: 750, y2: 170, bore: 10 }];

scenario("an import's free ends are declared, and a join clears that", {}, async ({ ann, bob }) => {
  const buffer = Buffer.from(touching.map((line) => JSON.stringify(line)).join("\n"));
  await ann.choose("import");
  await ann.the("import-file").setInputFiles({ name: "run.jsonl", mimeType: "", buffer });
  await ann.the("import-go").click();
  await ann.says("import-free", /joined to nothing: 2\./);
  await counts(bob, 2);
  await ann.the("import-declare").click();
  await counts(bob, 0);
  await ann.the("import-done").click();
  await ann.constrain("attach-pipe", "A", "P");
  await bob.has({ "P.start_open": "", "P.start_on": "A", "P.end_open": "meant to be open" });
  await counts(bob, 0);
});

scenario("an end that touches is tied from the list", { layout: touching }, async ({ ann, bob }) => {
  await counts(ann, 2);
  await ann.the("problem-count").click();
  await ann.says("end-tie", /Tie to A/);
  await ann.the("end-tie").click();
  await counts(bob, 1);
  await ann.the("end-declare").click();
  await counts(bob, 0);
  await bob.move("A", [0, 100]);
  await ann.has({ "P.x1": 530, "P.y1": 270 });
});

const main = { shape: "M", kind: "pipe", x1: 450, y1: 200, x2: 850, y2: 200, start_open: "a", end_open: "b" };

scenario(
  "a valve that is dragged onto a pipe rides on it, and stays in line",
  { layout: [main, box("V", 600, 400, { kind: "valve", w: 60, h: 40 })] },
  async ({ ann, bob }) => {
    await counts(bob, 1);
    await ann.move("V", [0, -218]);
    await counts(bob, 0);
    await bob.move([500, 200], [0, 100]);
    await ann.has({ "V.cy": 300, "V.sits_on": "M" });
    await ann.enter("attr-h", "200");
    await bob.has({ "V.y": 200 });
    await bob.press("Escape");
    await bob.shows("--ink", [598, 210], [602, 240]);
    await bob.showsNo("--ink", [622, 196], [638, 204]);
  },
);

scenario(
  "a text outlives an empty part, and a paste names the formula that it lacks",
  {
    layout: [...tanks, box("L", 450, 400, { kind: "text", h: 30, label: "KW-7" }), tie("f", "B.y := 120")],
  },
  async ({ ann, bob }) => {
    await ann.constrain("label-matches-part", "L", "A");
    await bob.has({ "L.label": "KW-7", "A.part": "KW-7" });
    await ann.select("B");
    await ann.press("Control+d");
    await ann.wasTold(/plain values in place of “B.y := 120”/);
  },
);

const plant = [
  box("A", 400, 150, { kind: "tank" }),
  box("B", 900, 150, { kind: "tank" }),
  box("C", 660, 560, { kind: "tank" }),
];

async function put(tab: Tab, kind: string, at: Point): Promise<string[]> {
  await tab.the(`tool-${kind}`).click();
  await tab.click(at);
  return tab.selection();
}

scenario("a sloped pipe keeps its fittings, and takes more", { layout: plant }, async ({ ann, bob }) => {
  const [main] = await run(ann, "A", "B");
  const [early] = await put(ann, "flange", [800, 180]);
  await ann.enter("equation", `${main}.y2 = ${main}.y1 + (${main}.x2 - ${main}.x1) / 20`);
  await ann.the("problem-fix").first().click();
  await bob.has({ [`${early}.sits_at`]: -100, [`${early}.cy`]: 196.006 });
  const branch = await run(ann, "C", [700, 191]);
  assert.equal(branch.length, 1);
  const [late] = await put(ann, "flange", [600, 186]);
  await bob.has({ [`${branch[0]}.y2`]: 191, [`${late}.cy`]: 186 });
  await counts(bob, 0);
});

scenario("a valve that is pushed onto a tee is listed", { layout: plant }, async ({ ann, bob }) => {
  await run(ann, "A", "B");
  await run(ann, "C", [700, 180]);
  await put(ann, "tee", [700, 180]);
  await put(ann, "valve", [700, 400]);
  await counts(ann, 0);
  await ann.press("Escape");
  await ann.move("C", [0, -100]);
  await bob.the("canvas").focus();
  await bob.press("Shift+P");
  await bob.says("problem-entry", /V\S+ lies over T\S+ on P/);
});

scenario("a flange that a drag leads past a branch is listed", { layout: plant }, async ({ ann, bob }) => {
  await run(ann, "A", "B");
  await run(ann, "C", [700, 180]);
  const [flange] = await put(ann, "flange", [600, 180]);
  await ann.press("Escape");
  await ann.move("B", [100, 0]);
  await bob.has({ "B.x": 1000, [`${flange}.cx`]: 600 });
  await counts(bob, 0);
  await ann.move("C", [-160, 0]);
  await bob.the("canvas").focus();
  await bob.press("Shift+P");
  await bob.says("problem-entry", /have changed places on P/);
  await bob.the("order-accept").first().click();
  await counts(ann, 0);
});
