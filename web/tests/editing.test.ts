/** Selecting, moving and changing shapes. */

import assert from "node:assert/strict";
import { box, scenario, tie } from "./harness/scenario";
import { becomes, eventually } from "./harness/wait";

const layout = [box("A", 450, 150), box("B", 650, 150), box("C", 820, 400)];

scenario("selects by click, Shift and marquee, and moves them together", { layout }, async ({ ann, bob }) => {
  await ann.select("A", "C");
  await ann.holding("Shift", () => ann.click("A"));
  assert.deepEqual(await ann.selection(), ["C"]);
  await ann.click([600, 550]);
  assert.deepEqual(await ann.selection(), []);
  await ann.drag([420, 120], [360, 140]);
  assert.deepEqual((await ann.selection()).sort(), ["A", "B"]);
  await ann.move("A", [20, 100]);
  await bob.has({ "A.x": 470, "A.y": 250, "B.x": 670, "B.y": 250, "C.x": 820 });
  await ann.press("ControlOrMeta+a", "Delete");
  await bob.the("empty").waitFor();
});

scenario(
  "a drag shows to colleagues as it goes, and Escape takes it back",
  { layout },
  async ({ ann, bob }) => {
    await ann.drag("A", [60, 140], async () => {
      await bob.has({ "A.x": 510, "A.y": 290 });
      await ann.press("Escape");
    });
    await bob.has({ "A.x": 450, "A.y": 150 });
    for (const key of ["Alt", "Shift"]) {
      await ann.drag("A", [60, 0], async () => {
        await bob.has({ "A.x": 510 });
        await ann.holding(key, () => ann.press("Escape"));
      });
      await bob.has({ "A.x": 450 });
    }
  },
);

scenario("resizes from either side, and nudges", { layout }, async ({ ann, bob }) => {
  await ann.select("A");
  await ann.move([530, 210], [40, 20]);
  await bob.has({ "A.x": 450, "A.y": 150, "A.w": 120, "A.h": 80 });
  await ann.move([450, 190], [30, 0]);
  await bob.has({ "A.x": 480, "A.y": 150, "A.w": 90, "A.h": 80 });
  await ann.press("ArrowRight", "ArrowRight", "Shift+ArrowUp");
  await bob.has({ "A.x": 482, "A.y": 140 });
});

scenario("snaps with a guide, unless Alt is held", { layout }, async ({ ann }) => {
  await ann.drag("C", [-166, -60], () => ann.shows("--guide", [640, 220], [740, 330]));
  await ann.has({ "C.x": 650, "C.y": 340 });
  await ann.undo();
  await ann.has({ "C.x": 820 });
  await ann.move("C", [-166, -60]);
  await ann.has({ "C.x": 654 });
});

scenario("relabels in place, and typing is no shortcut", { layout }, async ({ ann, bob }) => {
  await ann.click("A", 2);
  await ann.enter("prompt", "Fuel tank 2 – pørt");
  await bob.has({ "A.label": "Fuel tank 2 – pørt" });
  assert.equal(await ann.latest("tool"), "select");
  await ann.press("F2");
  await ann.the("prompt").pressSequentially("a slip");
  await ann.press("Escape");
  await ann.has({ "A.label": "Fuel tank 2 – pørt" });
});

scenario("the inspector takes exact values, and refuses bad ones", { layout }, async ({ ann, bob }) => {
  await ann.select("A");
  await bob.select("A");
  await ann.enter("attr-x", "460.125");
  await ann.enter("attr-part", "KW-1001");
  await ann.the("attr-add").click();
  await ann.the("attr-new-name").pressSequentially("material");
  await ann.enter("attr-new-value", "CuNi 90/10");
  await bob.has({ "A.x": 460.125, "A.part": "KW-1001", "A.material": "CuNi 90/10" });
  await becomes(() => bob.the("attr-x").inputValue(), "460.125");
  await becomes(() => bob.the("attr-material").inputValue(), "CuNi 90/10");
  for (const typed of ["wide", "1e12"]) {
    await ann.enter("attr-w", typed);
    await ann.the("problem-dismiss").click();
    await ann.the("problem").waitFor({ state: "hidden" });
    await ann.has({ "A.w": 80 });
  }
});

scenario("a colleague's change does not disturb typing", { layout }, async ({ ann, bob }) => {
  await ann.select("A");
  await ann.the("attr-label").pressSequentially("Sea ");
  await bob.move("A", [40, 0]);
  await becomes(() => ann.the("attr-x").inputValue(), "490");
  await bob.the("attr-add").click();
  await bob.the("attr-new-name").pressSequentially("mass");
  await bob.enter("attr-new-value", "12");
  await ann.the("attr-mass").waitFor();
  await ann.page.keyboard.type("chest");
  await ann.press("Enter");
  await bob.has({ "A.label": "Sea chest", "A.x": 490 });
});

const tied = [...layout, tie("inside", "B.x = A.right + 120"), tie("outside", "C.x = B.right + 90")];

scenario(
  "pastes and duplicates with the constraints inside",
  { layout: tied },
  async ({ ann, bob, cluster }) => {
    await ann.select("A", "B");
    await ann.press("ControlOrMeta+c");
    await eventually(async () =>
      assert.match(await ann.page.evaluate(() => navigator.clipboard.readText()), /"A"/),
    );
    await ann.pointAt([590, 530]);
    await ann.press("ControlOrMeta+v");
    const pasted = await ann.selection();
    await ann.press("ControlOrMeta+d");
    const duplicated = await ann.selection();
    assert.equal(new Set(["A", "B", ...pasted, ...duplicated]).size, 6);

    await bob.has({ [`${pasted[0]}.x`]: 450, [`${pasted[0]}.y`]: 500, [`${duplicated[0]}.x`]: 474 });
    await bob.move([460, 510], [-20, 0]);
    await ann.has({ [`${pasted[1]}.x`]: 630, [`${duplicated[1]}.x`]: 674, "B.x": 650, "C.x": 820 });
    await bob.move([545, 575], [20, 0]);
    await ann.has({ [`${pasted[1]}.x`]: 630, [`${duplicated[1]}.x`]: 694 });
    assert.equal((await (await cluster.native(2)).export()).filter((line) => line.constraint).length, 4);
  },
);

scenario("places every symbol of the palette, and colours by system", {}, async ({ ann, bob, cluster }) => {
  const kinds = ["box", "ellipse", "valve", "pump", "tank", "exchanger", "flange", "tee", "frame", "text"];
  for (const [index, kind] of kinds.entries()) {
    const [x, y] = [420 + 130 * (index % 4), 110 + 170 * Math.floor(index / 4)];
    await ann.the(`tool-${kind}`).click();
    await ann.the("tool-system-fuel").click();
    await ann.drag([x, y], [90, 70]);
    if (kind === "text") await ann.enter("prompt", "Deck 3");
    await bob.shows(kind === "text" ? "--ink" : "--system-7", [x - 5, y - 5], [x + 95, y + 75]);
  }
  await ann.sync();
  const shapes = (await (await cluster.native(2)).export()).filter((line) => line.shape);
  assert.deepEqual(
    shapes.map(({ kind, system }) => [kind, system]),
    kinds.map((kind) => [kind, "fuel"]),
  );

  await bob.select(shapes[0].shape as string);
  await bob.the("system-fire-main").click();
  await ann.shows("--system-2", [415, 105], [515, 185]);
});

const plant = [box("TK", 430, 130, { kind: "tank" }), box("PU", 800, 330, { kind: "pump", w: 60 })];

scenario("pipe runs stay attached and square as things move", { layout: plant }, async ({ ann, bob }) => {
  await ann.press("p");
  await ann.drag([510, 160], [290, 200]);
  const run = await ann.selection();
  assert.equal(run.length, 3);
  await ann.press("p");
  await ann.click([580, 160]);
  await ann.click([580, 500]);
  await ann.click([460, 500]);
  await ann.press("Enter");
  const branch = await ann.selection();
  assert.equal(branch.length, 2);
  await ann.sync();
  await bob.sync();

  await bob.move("TK", [-20, 60]);
  await bob.move("PU", [40, 100]);
  await ann.has({ "TK.y": 190, "PU.y": 430 });
  const ends = (pipe: string) => ann.values(...["x1", "y1", "x2", "y2"].map((end) => `${pipe}.${end}`));
  const [main, side] = await Promise.all([run, branch].map((pipes) => Promise.all(pipes.map(ends))));
  for (const pipes of [main, side]) {
    for (const [index, [x1, y1, x2, y2]] of pipes.entries()) {
      assert(x1 === x2 || y1 === y2, `${pipes[index]} is not square`);
      if (index > 0) assert.deepEqual([x1, y1], pipes[index - 1].slice(2));
    }
  }
  const [tank, pump] = [await ann.bounds("TK"), await ann.bounds("PU")];
  assert.deepEqual([...main[0].slice(0, 2), ...main[2].slice(2)], [tank.max[0], 220, pump.min[0], 460]);
  assert.equal(side[0][1], 220);
});

const MARKUP = `<img src=x onerror="alert(1)"><b>bold</b>`;
const marked = [box("A", 450, 150, { w: 400 }), box(MARKUP, 450, 400, { part: MARKUP })];

scenario("markup in a label, an id or a name shows as text", { layout: marked }, async ({ ann, bob }) => {
  await ann.click("A", 2);
  await ann.enter("prompt", MARKUP);
  await bob.has({ "A.label": MARKUP });
  await bob.shows("--ink", [460, 160], [840, 200]);
  await ann.takeName("<img src=x onerror=alert(2)>");
  await ann.pointAt([700, 300]);
  await bob.says("cursor", /^<img src=x onerror=alert\(2\)>$/);

  await bob.constrain("below", "A", MARKUP);
  await bob.select(MARKUP);
  assert.equal(await bob.the("selection-title").textContent(), MARKUP);
  await bob.says("constraint", /<b>bold<\/b> is below A/);
  await bob.press("/");
  await bob.the("search").pressSequentially("onerror");
  await becomes(() => bob.the("search-result").filter({ hasText: MARKUP }).count(), 2);
  assert.equal(await bob.page.locator("img[src=x], b:text-is('bold')").count(), 0);
});

const main = [{ shape: "P", kind: "pipe", x1: 420, y1: 300, x2: 900, y2: 300, bore: 20 }];

scenario("a valve placed on a pipe rides on it", { layout: main }, async ({ ann, bob }) => {
  await ann.press("a");
  await ann.click([700, 300]);
  const [valve] = await ann.selection();
  await becomes(() => bob.centre(valve).catch(() => null), [700, 300]);
  await bob.move([440, 300], [0, 100]);
  await becomes(() => ann.centre(valve), [700, 400]);
});

const damaged = [...layout, { shape: "odd", kind: "gizmo", w: -5 }, tie("zero", "A.w := 80 / (B.x - 650)")];

scenario(
  "a value with an error is shown as one, and editing goes on",
  { layout: damaged },
  async ({ ann, bob }) => {
    await ann.press("/");
    await ann.enter("search", "A");
    await becomes(() => ann.the("attr-w").inputValue(), "#error");
    await ann.press("ControlOrMeta+a", "ControlOrMeta+d", "ArrowDown");
    await ann.undo();
    await ann.undo();
    // Until the undoing reaches Bob, a duplicate lies over B and would take his drag.
    await ann.sync();
    await bob.sync();
    await bob.move("B", [2, 40]);
    await ann.has({ "A.w": 40 });
  },
);

scenario(
  "a loose pipe end that is dropped on a shape joins it",
  { layout: [...main, box("A", 700, 420)] },
  async ({ ann, bob }) => {
    await ann.select("P");
    await ann.drag([900, 300], [-200, 150]);
    await bob.has({ "P.x2": 700, "P.y2": 450 });
    await ann.sync();
    await bob.sync();
    await bob.move("A", [30, 20]);
    await ann.has({ "P.x2": 730, "P.y2": 470 });
  },
);

const column = [box("A", 420, 100), box("B", 620, 170), box("C", 820, 500)];

scenario(
  "distributes down, locks by key, and pans with the hand",
  { layout: column },
  async ({ ann, bob }) => {
    await ann.constrain("distribute-down", "A", "B", "C");
    await bob.has({ "B.y": 300 });
    await ann.select("C");
    await ann.press("ControlOrMeta+Shift+l", "ArrowDown");
    await ann.says("problem", /C is held in place/);
    await ann.press("h");
    await ann.drag("A", [-100, -20]);
    await becomes(async () => (await ann.view()).min, [100, 20]);
    await bob.has({ "A.x": 420, "C.y": 500 });
  },
);

scenario("the inspector reads a decimal comma", { layout: [box("A", 450, 150)] }, async ({ ann, bob }) => {
  await ann.select("A");
  await ann.enter("attr-w", "114,3");
  await bob.has({ "A.w": 114.3 });
  await ann.enter("attr-w", "1,200");
  await ann.says("problem", /decimal comma or a thousands comma/);
  await ann.has({ "A.w": 114.3 });
});

scenario(
  "a cut takes what was selected, though another shape is clicked before it ends",
  { layout: [box("A", 450, 150), box("B", 700, 150)] },
  async ({ ann, bob }) => {
    await ann.select("A");
    // As if the worker were busy: it gets the key's messages only with the click's.
    await ann.page.evaluate(`{
      const [post, held] = [Worker.prototype.postMessage, []];
      Worker.prototype.postMessage = function (message) {
        held.push(message);
        if (message.args[0] !== "up") return;
        Worker.prototype.postMessage = post;
        for (const it of held) this.postMessage(it);
      };
    } 0`);
    await ann.press("ControlOrMeta+x");
    await ann.click([740, 180]);
    await bob.has({ "A.x": null, "B.x": 700 });
  },
);
