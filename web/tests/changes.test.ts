/** An open tab follows its site to other servers. */

import assert from "node:assert/strict";
import { freePort, LOFT, start } from "./harness/cluster";
import { box, scenario } from "./harness/scenario";
import { becomes } from "./harness/wait";

scenario(
  "a tab goes on saving, and being seen, when its only server is replaced",
  { layout: [box("A", 450, 150)] },
  async ({ ann, bob, cluster }) => {
    const replacement = `${cluster.at(0)[0].name}=127.0.0.1:${await freePort()}`;
    const change = start([LOFT, "cluster", "replace", replacement, "--cluster", cluster.file]);
    let line = "";
    while (!line.startsWith("  loft serve")) line = await change.line();
    cluster.run(line.trim().split(" ").slice(1));
    while (!line.includes("is retired")) line = await change.line();
    await becomes(async () => (await ann.latest("status")).node, "a-2");
    assert.equal((await ann.latest("origins")).length, 1);
    await ann.move("A", [50, 0]);
    await ann.is("saved");
    await bob.has({ "A.x": 500 });
    await ann.select("A");
    await becomes(() => bob.the("cursor").count(), 1);
  },
);
