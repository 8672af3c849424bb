/** A hanging branch, a locked frame line, a waiting constraint, and a change to a deleted shape. */

import { box, scenario, tie } from "../harness/scenario";
import { plant, shot } from "./shot";

const layout = [
  { shape: "M", kind: "pipe", x1: 450, y1: 200, x2: 850, y2: 200, bore: 8, system: "sea water" },
  { shape: "S", kind: "pipe", x1: 750, y1: 200, x2: 750, y2: 400, bore: 8, system: "sea water" },
  tie("joint", "S.y1 = M.y1"),
  box("F", 550, 480, { kind: "frame", w: 0, h: 150, label: "Fr 8", system: "hull" }),
  tie("hold-x", "F.x := 550"),
  tie("hold-y", "F.y := 480"),
  box("A", 800, 500),
];

scenario("joints", { layout }, async ({ ann, bob }) => {
  await ann.select("M");
  await ann.enter("attr-x2", "600");
  await ann.enter("attr-bore", "1,200");
  await shot(ann, "hanging");
  await ann.select("F");
  await ann.setOnline(false);
  await ann.select("A");
  await ann.enter("attr-label", "Inlet");
  await bob.select("A");
  await bob.press("Delete");
  await bob.sync();
  await ann.select("F");
  await ann.setOnline(true);
  await ann.wasTold(/deleted/);
  await shot(ann, "deleted-and-locked-frame");
});

scenario("waiting", { layout: plant }, async ({ ann, cluster, openTab }) => {
  const dan = await openTab(0);
  cluster.isolate(0);
  for (const tab of [ann, dan]) await tab.is("cut-off");
  for (const tab of [ann, dan]) await tab.setOnline(false);
  await ann.constrain("below", "C", "D");
  await ann.constrain("align-left", "A", "V1");
  await dan.define("D.y = C.bottom + 120");
  await dan.define("V1.cx = A.cx");
  for (const tab of [ann, dan]) await tab.setOnline(true);
  await dan.has({ "V1.x": 420 });
  await dan.select("D");
  await dan.says("constraint", /Waiting/);
  await shot(dan, "waiting-gap");
  await dan.select("V1");
  await shot(dan, "waiting-alignment");
  cluster.isolate();
  for (const tab of [ann, dan]) await tab.is("saved");
});
