/** Previews, flow, reasons, equations, pending constraints and refusals. */

import { scenario } from "../harness/scenario";
import { plant, shot } from "./shot";

scenario("constraints", { layout: plant }, async ({ ann }) => {
  await ann.move("A", [-10, 0]);
  await ann.select("C");
  await ann.the("why-x").click();
  await shot(ann, "why");
  await ann.select("B");
  await ann.the("reach-x").hover();
  await shot(ann, "flow-and-reach");
  await ann.click([550, 412]);
  await shot(ann, "gap");
  await ann.press("Escape");
  await ann.select("D", "A");
  await ann.the("recipe-right-of").hover();
  await shot(ann, "preview");
  await ann.select("A", "C", "V1");
  await ann.the("recipe-align-left").hover();
  await shot(ann, "preview-loop");
  await ann.select("D");
  await ann.press("=");
  await ann.page.keyboard.type("D.x = PU1.");
  await shot(ann, "completion");
  await ann.enter("equation", "D.x = Pmup.x");
  await shot(ann, "equation-slip");
  await ann.press("Escape", "Escape");
  await ann.define("C.x = A.x + 440");
  await shot(ann, "refused-loop");
  await ann.press("Escape", "Escape");
  await ann.move("HX1", [40, 0]);
  await shot(ann, "held-by-lock");
  await ann.constrain("lock", "A");
  await ann.constrain("align-left", "HX1", "B");
  await shot(ann, "refused-locks");
});

scenario("verdicts", { layout: plant }, async ({ ann, bob }) => {
  await ann.setOnline(false);
  await ann.constrain("below", "C", "D");
  await ann.constrain("align-top", "D", "V1");
  await ann.select("D");
  await shot(ann, "pending");
  await bob.constrain("align-bottom", "V1", "D");
  await bob.sync();
  await ann.setOnline(true);
  await ann.says("problem", /rejected/);
  await shot(ann, "rejected");
});
