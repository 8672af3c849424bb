/** Undo, deletion and colleagues: where shared editors usually go wrong. */

import assert from "node:assert/strict";
import { box, scenario, tie } from "./harness/scenario";
import { becomes } from "./harness/wait";

const layout = [box("A", 450, 150), box("B", 700, 300)];

for (const first of ["link", "deletion"]) {
  scenario(
    `linking to a shape as it is deleted leaves no link: ${first} first`,
    { layout },
    async (scene) => {
      const { ann, bob, cluster } = scene;
      const late = first === "link" ? bob : ann;
      await late.setOnline(false);
      await ann.constrain("align-top", "A", "B");
      await ann.has({ "B.y": 150 });
      await bob.select("A");
      await bob.press("Delete");
      await (late === ann ? bob : ann).sync();
      await late.setOnline(true);
      await ann.has({ "A.x": null });
      if (late === ann) await ann.wasTold(/deleted A, so your change to it is gone too/);
      await ann.sync();

      await ann.select("B");
      assert.equal(await ann.page.locator("[data-testid=constraint]:visible").count(), 0);
      await ann.move("B", [50, 0]);
      await bob.has({ "B.x": 750 });
      assert.deepEqual(
        (await (await cluster.native(2)).export()).map((line) => line.shape),
        ["B"],
      );
    },
  );
}

scenario("a shape can be deleted under a colleague's drag", { layout }, async ({ ann, bob }) => {
  await bob.select("A");
  await ann.drag("A", [40, 100], async () => {
    await bob.press("Delete");
    await ann.has({ "A.x": null });
    await ann.pointAt([600, 400], 5);
  });
  await ann.undo();
  await ann.move("B", [50, 0]);
  await bob.has({ "A.x": null, "B.x": 750 });
});

const linked = [...layout, tie("gap", "B.x = A.right + 170")];

scenario(
  "undo brings back no link to a shape that is gone",
  { layout: linked },
  async ({ ann, bob, cluster }) => {
    await ann.select("B");
    await ann.press("Delete");
    await bob.has({ "B.x": null });
    await bob.select("A");
    await bob.press("Delete");
    await ann.has({ "A.x": null });
    await ann.undo();
    await bob.has({ "A.x": null, "B.x": 700 });
    assert.deepEqual(
      (await (await cluster.native(2)).export()).map((line) => line.shape),
      ["B"],
    );
  },
);

scenario("undo takes back only one's own work", { layout }, async ({ ann, bob }) => {
  await ann.move("A", [50, 0]);
  await bob.has({ "A.x": 500 });
  await bob.move("A", [0, 70]);
  await bob.enter("attr-label", "Bob’s");
  await ann.has({ "A.label": "Bob’s" });
  await ann.undo();
  await bob.has({ "A.x": 450, "A.y": 220, "A.label": "Bob’s" });
  await ann.redo();
  await bob.has({ "A.x": 500, "A.y": 220 });

  await ann.press("r");
  await ann.drag([450, 450], [80, 60]);
  const [made] = await ann.selection();
  await bob.has({ [`${made}.x`]: 450 });
  await bob.select(made);
  await bob.enter("attr-part", "KW-5");
  await ann.has({ [`${made}.part`]: "KW-5" });
  await ann.undo();
  await ann.wasTold(/a colleague has changed/);
  await ann.has({ [`${made}.part`]: "KW-5" });
});

scenario("two who drag one shape in turn can both undo", { layout }, async ({ ann, bob }) => {
  await ann.move("A", [50, 0]);
  await bob.has({ "A.x": 500 });
  await bob.move("A", [70, 0]);
  await ann.has({ "A.x": 570 });
  await ann.undo();
  await ann.wasTold(/a colleague has changed A since/);
  await ann.has({ "A.x": 570 });
  await bob.undo();
  await ann.has({ "A.x": 500 });
  await ann.undo();
  await bob.has({ "A.x": 450 });
});

scenario(
  "undo does not pull back a group that a colleague has moved",
  { layout: linked },
  async ({ ann, bob }) => {
    await ann.move("A", [50, 0]);
    await bob.has({ "B.x": 750 });
    await bob.move("B", [70, 0]);
    await ann.has({ "A.x": 570 });
    await ann.undo();
    await ann.wasTold(/a colleague has changed/);
    await ann.has({ "A.x": 570, "B.x": 820 });
  },
);

scenario("a drag of many edits is one step", { layout }, async ({ ann, bob }) => {
  await ann.holding("Alt", () =>
    ann.drag("A", [10, 0], async () => {
      for (let x = 470; x <= 850; x += 10) {
        await ann.pointAt([x + 40, 180]);
        await ann.has({ "A.x": x });
      }
    }),
  );
  await ann.the("undo").click();
  await bob.has({ "A.x": 450 });
  await becomes(() => ann.the("undo").isDisabled(), true);
  await ann.the("redo").click();
  await bob.has({ "A.x": 850 });
  await becomes(() => ann.the("redo").isDisabled(), true);
});

const piped = [
  box("TK", 450, 300),
  { shape: "P", kind: "pipe", x1: 530, y1: 330, x2: 850, y2: 330, bore: 10 },
  tie("across", "P.x1 = TK.right"),
  tie("down", "P.y1 = TK.cy"),
  tie("level", "P.y2 = P.y1"),
];

scenario("a redone deletion frees a pipe where the first did", { layout: piped }, async ({ ann, bob }) => {
  const pipe = { "P.x1": 570, "P.y1": 430, "P.x2": 850, "P.y2": 430 };
  await bob.move("TK", [40, 100]);
  await ann.has(pipe);
  await ann.select("TK");
  await ann.press("Delete");
  for (const travel of ["undo", "redo", "undo"] as const) {
    await bob.has({ ...pipe, "TK.x": travel === "undo" ? null : 490 });
    await ann[travel]();
  }
  await bob.has({ ...pipe, "TK.x": 490 });
  await bob.move("TK", [0, -50]);
  await ann.has({ "P.y1": 380, "P.y2": 380 });
});

scenario("Escape in a drag keeps what a colleague set meanwhile", { layout }, async ({ ann, bob }) => {
  await bob.select("A");
  await ann.drag("A", [40, 20], async () => {
    await bob.has({ "A.x": 490, "A.y": 170 });
    await bob.enter("attr-x", "600");
    await ann.has({ "A.x": 600 });
    await ann.press("Escape");
  });
  await bob.has({ "A.x": 600, "A.y": 150 });
});

scenario(
  "so it does if the drag has gone on, and nobody has lost anything",
  { layout },
  async ({ ann, bob }) => {
    await bob.select("A");
    await ann.drag("A", [40, 20], async () => {
      await bob.has({ "A.x": 490, "A.y": 170 });
      const [x, y] = await ann.centre("A");
      await bob.enter("attr-x", "600");
      await ann.has({ "A.x": 600 });
      await ann.pointAt([x + 20, y], 5);
      await bob.has({ "A.x": 510 });
      await bob.the("losses-open").waitFor();
      await ann.press("Escape");
    });
    await bob.has({ "A.x": 600, "A.y": 150 });
    // An entry that was only hidden would turn up once the value has changed.
    await ann.move("A", [-30, 0]);
    await bob.has({ "A.x": 570 });
    for (const tab of [ann, bob]) {
      await tab.sync();
      await tab.the("losses-open").waitFor({ state: "hidden" });
    }
  },
);

scenario(
  "two undos of one deletion leave a double, which can be merged",
  { layout: linked },
  async ({ ann, bob, cluster }) => {
    for (const tab of [ann, bob]) await tab.setOnline(false);
    for (const tab of [ann, bob]) {
      await tab.select("A");
      await tab.press("Delete");
      await tab.has({ "A.x": null });
      await tab.undo();
      await tab.has({ "A.x": 450 });
    }
    for (const tab of [ann, bob]) await tab.setOnline(true);
    for (const tab of [ann, bob, ann]) await tab.sync();
    await ann.the("problem-count").click();
    await ann.the("problem-merge").click();
    await ann.says("problem-count", /No problems/);
    await ann.sync();
    assert.deepEqual(
      (await (await cluster.native(2)).export()).map((line) => line.shape ?? line.eq),
      ["A", "B", "B.x = A.right + 170"],
    );
  },
);

scenario("so they do if both tabs are reloaded before they meet", { layout }, async (scene) => {
  const { ann, bob, cluster } = scene;
  cluster.isolate(1);
  await bob.is("cut-off");
  for (const tab of [ann, bob]) {
    await tab.setOnline(false);
    await tab.select("A");
    await tab.press("Delete");
    await tab.has({ "A.x": null });
    await tab.undo();
    await tab.has({ "A.x": 450 });
    await tab.stored();
    await tab.page.reload();
    await tab.opened();
    await tab.setOnline(true);
  }
  cluster.isolate();
  for (const tab of [ann, bob, ann]) await tab.sync();
  await ann.the("problem-count").click();
  await ann.the("problem-merge").click();
  await ann.says("problem-count", /No problems/);
  await ann.sync();
  const lines = await (await cluster.native(2)).export();
  assert.deepEqual(
    lines.map((line) => line.shape),
    ["A", "B"],
  );
});

scenario(
  "a held arrow key, a cut and a paste are one step each",
  { layout: linked },
  async ({ ann, bob }) => {
    await ann.select("A", "B");
    for (let repeat = 0; repeat < 10; repeat++) await ann.page.keyboard.down("ArrowDown");
    await ann.page.keyboard.up("ArrowDown");
    await bob.has({ "A.y": 160 });
    await ann.press("ControlOrMeta+x");
    await bob.has({ "A.x": null, "B.x": null });
    await ann.press("ControlOrMeta+v");
    const [pasted] = await ann.selection();
    await bob.has({ [`${pasted}.w`]: 80 });
    await ann.undo();
    await bob.has({ [`${pasted}.w`]: null });
    await ann.undo();
    await bob.has({ "A.y": 160, "B.y": 310 });
    await ann.undo();
    await bob.has({ "A.y": 150, "B.y": 300 });
    await bob.move("A", [30, 0]);
    await ann.has({ "B.x": 730 });
  },
);

scenario("an author whose relabelled shape was deleted is told", { layout }, async ({ ann, bob }) => {
  await ann.setOnline(false);
  await ann.select("A");
  await ann.enter("attr-label", "Inlet");
  await ann.has({ "A.label": "Inlet" });
  await bob.select("A");
  await bob.press("Delete");
  await bob.has({ "A.x": null });
  await bob.sync();
  await ann.setOnline(true);
  await ann.wasTold(/A colleague deleted A, so your change to it is gone too/);
  await ann.the("canvas").focus();
  await ann.undo();
  await ann.wasTold(/a colleague has deleted A since/);
});

const vessel = [
  box("T", 450, 150),
  { shape: "P", kind: "pipe", x1: 530, y1: 180, x2: 700, y2: 180, bore: 6 },
  { constraint: "joint", eq: "T.x = P.x1 - 80" },
];

scenario(
  "the history has a slow drag and its undo once each, and no cancelled drag",
  { layout: vessel },
  async ({ ann }) => {
    const entries = async () =>
      (await ann.the("change").locator("> span").allTextContents()).filter((text) => /Set /.test(text));
    await ann.holding("Alt", () =>
      ann.drag("T", [20, 0], async () => {
        await ann.has({ "T.x": 470 });
        // Longer than any gap that could be taken for the end of a drag.
        await ann.page.waitForTimeout(800);
        const [x, y] = await ann.centre("T");
        await ann.pointAt([x + 20, y], 5);
      }),
    );
    await ann.has({ "T.x": 490 });
    await ann.undo();
    await ann.has({ "T.x": 450 });
    await ann.drag("T", [-60, 0], () => ann.press("Escape"));
    await ann.has({ "T.x": 450 });
    await ann.sync();

    await ann.select("T");
    await ann.the("history-toggle").click();
    await becomes(entries, ["Undo: Set x to 450", "Set x to 490"]);
    await ann.select("P");
    await ann.says("history", /Created this pipe/);
    assert.deepEqual(await entries(), []);
  },
);

scenario(
  "an undo and a cancelled drag beat earlier edits that they had not seen, and both people are told",
  { layout: [box("A", 450, 150), box("B", 450, 300), box("C", 450, 450)] },
  async ({ ann, bob }) => {
    await ann.move("A", [50, 0]);
    await bob.has({ "A.x": 500 });
    await ann.sync();
    await ann.setOnline(false);
    for (const shape of ["A", "B", "C"]) {
      await bob.select(shape);
      await bob.enter("attr-x", "800");
    }
    await bob.sync();
    await ann.the("canvas").focus();
    await ann.undo();
    await ann.drag("B", [100, 0], async () => {
      await ann.has({ "B.x": 550 });
      await ann.press("Escape");
    });
    for (const _ of [1, 2]) await ann.move("C", [50, 0]);
    await ann.undo();
    await ann.has({ "A.x": 450, "B.x": 450, "C.x": 500 });
    await ann.setOnline(true);
    for (const tab of [ann, bob]) {
      await tab.says("losses-open", /^3 lost/);
      await tab.has({ "A.x": 450, "B.x": 450, "C.x": 500 });
    }
  },
);

scenario(
  "undo outlasts a visit to a branch",
  { layout: [box("A", 450, 150)], people: 1 },
  async ({ ann }) => {
    await ann.move("A", [50, 0]);
    await ann.choose("branches");
    await ann.enter("branch-name", "aft");
    await ann.the("branch-bar").waitFor();
    await ann.move("A", [0, 50]);
    await ann.has({ "A.x": 500, "A.y": 200 });
    await ann.the("branch-leave").click();
    await ann.has({ "A.y": 150 });
    await ann.the("canvas").focus();
    await ann.undo();
    await ann.has({ "A.x": 450, "A.y": 150 });
  },
);
