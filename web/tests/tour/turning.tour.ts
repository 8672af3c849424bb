/** A plant that is turned, and one that cannot be. */

import { scenario } from "../harness/scenario";
import { plant, shot } from "./shot";

scenario("turning", { layout: plant }, async ({ ann }) => {
  await ann.select("TK1", "PU1", "L1");
  await ann.the("anticlockwise").click();
  await shot(ann, "turned");
  await ann.select("A", "B");
  await ann.the("clockwise").click();
  await shot(ann, "turn-refused");
});
