/** The sample layout with its simulated colleagues, which the README shows, and a large hull. */

import { execFileSync } from "node:child_process";
import { LOFT } from "../harness/cluster";
import { scenario } from "../harness/scenario";
import { shot } from "./shot";

scenario("the sample", { options: ["--servers", "1", "--demo"] }, async ({ ann, bob }) => {
  await bob.page.close();
  await ann.press("Shift+Digit1");
  await shot(ann, "sample");
  await ann.page.setViewportSize({ width: 1520, height: 1020 });
  await ann.page.evaluate(() => location.assign("#view=700,-9300,28300,9200"));
  await shot(ann, "sample-near");
  await ann.select("PU6");
  await ann.the("reach-y").hover();
  await shot(ann, "sample-selected");
  // The colleagues never stop, so there is no digest to agree on.
  await ann.page.close();
});

const lines = execFileSync(LOFT, ["generate", "layout", "--shapes", "20000"], { maxBuffer: 1 << 28 });
const layout = String(lines)
  .trim()
  .split("\n")
  .map((line) => JSON.parse(line));

scenario("the hull", { layout }, async ({ ann }) => {
  await ann.press("Shift+Digit1");
  await shot(ann, "hull");
  await ann.press("+", "+", "+", "ControlOrMeta+a");
  await shot(ann, "hull-selected");
});
