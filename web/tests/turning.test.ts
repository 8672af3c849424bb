/** Turning and mirroring a selection. */

import { box, scenario, tie } from "./harness/scenario";

const layout = [
  box("A", 500, 200),
  { shape: "P", kind: "pipe", x1: 580, y1: 230, x2: 800, y2: 230, bore: 8 },
  tie("x", "P.x1 = A.right"),
  tie("y", "P.y1 = A.cy"),
  tie("level", "P.y2 = P.y1"),
];

scenario(
  "a shape turns with its pipe, as one step, and a pipe does not leave its shape",
  { layout },
  async ({ ann, bob }) => {
    await ann.select("A");
    await ann.the("clockwise").click();
    await bob.has({ "A.x": 510, "A.y": 190, "A.w": 60, "P.x2": 540, "P.y1": 270, "P.y2": 490 });
    await ann.undo();
    await bob.has({ "A.x": 500, "A.w": 80, "P.x2": 800, "P.y2": 230 });
    await ann.press("Shift+H");
    await bob.has({ "A.x": 500, "P.x1": 500, "P.x2": 280 });

    await bob.click([450, 230]);
    await bob.the("clockwise").click();
    await bob.says("problem", /cannot be turned: P is tied to A/);
  },
);

const watched = [...layout, { check: "reach", rule: "P.x2 - A.x >= 250" }];

scenario("two turns at once leave one check, and the loser is told", { layout: watched }, async (scene) => {
  const { ann, bob } = scene;
  await bob.setOnline(false);
  for (const tab of [ann, bob]) {
    await tab.select("A");
    await tab.the("clockwise").click();
    await tab.has({ "A.w": 60 });
  }
  await ann.sync();
  await bob.setOnline(true);
  await bob.sync();
  await bob.the("losses-open").click();
  await bob.says("loss", /Your check .* was rejected: .* theirs stands/);
});
