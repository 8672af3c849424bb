/** Relations that look like loops, and bounds that push, made at one site and dragged at another. */

import assert from "node:assert/strict";
import { box, scenario, tie } from "./harness/scenario";
import { becomes } from "./harness/wait";

const pipe = (shape: string, x1: number, y1: number, x2: number, y2: number) => ({
  shape,
  kind: "pipe",
  ...{ x1, y1, x2, y2, bore: 10, start_open: "test", end_open: "test" },
});
const joints = ["A.y2 = A.y1", "B.x1 = A.x2", "B.y1 = A.y2", "B.x2 = B.x1", "C.x1 = B.x2", "C.y1 = B.y2"];
const z = [
  pipe("A", 400, 200, 520, 200),
  pipe("B", 520, 200, 520, 400),
  pipe("C", 520, 400, 800, 400),
  ...[...joints, "C.y2 = C.y1"].map((eq, at) => tie(`z${at}`, eq)),
];

scenario("the legs of a Z stay equal and add up, and show as typed", { layout: z }, async ({ ann, bob }) => {
  await ann.constrain("equal-length", "A", "C");
  await bob.has({ "A.x1": 400, "C.x2": 640 });
  await ann.define("B.length + A.length + C.length = 500");
  await bob.has({ "B.y2": 460 });
  await bob.select("C");
  await bob.the("constraint").filter({ hasText: "B.length + A.length + C.length = 500" }).waitFor();
  await bob.move([640, 460], [40, 0]);
  await ann.has({ "C.x2": 680 });
  const legs = async () => {
    const [a1, a2, b1, b2, c2] = (await ann.values("A.x1", "A.x2", "B.y1", "B.y2", "C.x2")).map(Number);
    return [a2 - a1 - (c2 - a2), c2 - a1 + b2 - b1];
  };
  await becomes(legs, [0, 500]);
});

const row = [box("A", 400, 300), box("B", 600, 300), box("C", 700, 300), box("D", 850, 300)];

scenario("any shape of a row can be dragged, as far as a bound", { layout: row }, async ({ ann, bob }) => {
  await ann.constrain("distribute-across", "A", "B", "C", "D");
  await bob.has({ "B.x": 550, "C.x": 700 });
  await bob.move("B", [20, 0]);
  await ann.has({ "A.x": 430, "B.x": 570, "C.x": 710, "D.x": 850 });

  await ann.select("A", "D");
  await ann.the("recipe-gap").pressSequentially("220");
  await ann.the("recipe-at-least").click();
  await bob.select("D");
  await bob.the("constraint").filter({ hasText: "D.x >= A.right + 220" }).waitFor();
  await bob.move("D", [-200, 0]);
  await ann.has({ "A.x": 430, "B.x": 530, "D.x": 730 });
  await ann.move("A", [30, 0]);
  await bob.has({ "A.x": 460, "D.x": 760 });
  await bob.the("why-x").click();
  await bob.says("why-step", /D is kept clear of A\s*D.x >= A.right \+ 220/);
  assert.deepEqual(await bob.notices(), []);
});
