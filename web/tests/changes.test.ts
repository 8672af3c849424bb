/** An open tab follows its site to other servers, and its cluster to a new release. */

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

scenario(
  "a tab reloads by itself after an upgrade, and its offline edits are saved",
  { layout: [box("A", 450, 150)] },
  async ({ ann, bob, cluster }) => {
    await ann.setOnline(false);
    await ann.move("A", [50, 0]);
    const next = Number(await start([LOFT, "protocol"]).line()) + 1;
    for (const node of cluster.nodes) {
      await cluster.kill(node.name);
      node.command.unshift("env", `LOFT_LEVEL=${next}`);
      await cluster.restart(node.name);
    }
    const reloads = [ann, bob].map((tab) => tab.page.waitForEvent("load").then(() => tab.opened()));
    const upgrade = start([LOFT, "cluster", "upgrade", "--cluster", cluster.file]);
    while ((await upgrade.line()) !== `The cluster is at protocol level ${next}.`);
    await ann.setOnline(true);
    await Promise.all(reloads);
    await ann.has({ "A.x": 500 });
    await bob.has({ "A.x": 500 });
  },
);
