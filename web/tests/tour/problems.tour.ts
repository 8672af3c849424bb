/** Checks, the problem list and its marks, and a release that has problems. */

import { box, scenario, tie } from "../harness/scenario";
import { shot } from "./shot";

const system = "fresh water";
const layout = [
  box("TK1", 450, 150, { kind: "tank", w: 110, h: 120, label: "Header", system }),
  box("TK2", 800, 150, { kind: "tank", w: 110, h: 120, label: "Drain", system }),
  tie("level", "TK2.y = TK1.y"),
  box("PU1", 480, 420, { kind: "pump", w: 70, h: 70, system }),
  box("HX1", 780, 500, { kind: "exchanger", w: 120, h: 70, system }),
  { shape: "M", kind: "pipe", x1: 420, y1: 620, x2: 600, y2: 620, bore: 8, system },
  { shape: "S", kind: "pipe", x1: 700, y1: 620, x2: 700, y2: 680, bore: 8, system },
  tie("joint", "S.y1 = M.y1"),
];

scenario("problems", { layout }, async ({ ann }) => {
  for (const ends of [
    ["TK1", "TK2"],
    ["PU1", "HX1"],
    ["TK1", "TK2"],
  ]) {
    await ann.press("p");
    for (const end of ends) await ann.click(end);
  }
  await shot(ann, "kept-as-a-check");
  await ann.select("TK2");
  await ann.enter("attr-h", "170");
  await ann.check("HX1.x >= PU1.right + 600");
  await ann.the("problem-count").click();
  await ann.select("PU1");
  await shot(ann, "problem-list");
  await ann.the("problem-entry").first().click();
  await shot(ann, "problem-gone-to");
  await ann.define("TK1.y := TK2.y");
  await shot(ann, "offered-as-a-check");
  await ann.choose("releases");
  await ann.the("release-accept").first().check();
  await shot(ann, "release-with-problems");
  await ann.the("sheet-close").click();
  await ann.page.setViewportSize({ width: 700, height: 600 });
  await shot(ann, "problems-narrow");
});
