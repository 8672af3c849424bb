/** Tabs behind relays. */

import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { LOFT } from "./harness/cluster";
import { box, scenario } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { becomes } from "./harness/wait";

const setup = { layout: [box("A", 450, 150)], options: ["--servers", "1", "--relays", "1"] };

const nodeOf = (tab: Tab) => () => tab.the("status-node").textContent();

scenario("a tab prefers its site's relay, and outlives it", setup, async ({ ann, bob, cluster, openTab }) => {
  await becomes(nodeOf(ann), "a-r1");
  const url = new URL(cluster.urlAt(1));
  url.host = cluster.at(1)[1].address;
  const fromRelay = await openTab(1, url.href);
  await ann.move("A", [50, 0]);
  await fromRelay.has({ "A.x": 500 });

  await cluster.kill("a-r1");
  await ann.move("A", [50, 0]);
  await bob.has({ "A.x": 550 });
  await becomes(nodeOf(ann), "a-1");
  await cluster.restart("a-r1");
  await becomes(nodeOf(ann), "a-r1");
});

const machines = { layout: setup.layout, options: ["--servers", "1", "--machines", "3"] };

scenario("an open tab moves to the relays that a crowd brings", machines, async ({ cluster, openTab }) => {
  const generate = (kind: string, ...options: string[]) => {
    const file = join(dirname(cluster.file), kind);
    writeFileSync(
      file,
      execFileSync(LOFT, ["generate", kind, "--shapes", "2000", ...options], { maxBuffer: 1e8 }),
    );
    return file;
  };
  cluster.command("layout", "create", "hull", "--sites", "a");
  cluster.command("import", generate("layout"), "--layout", "hull");
  const tab = await openTab(0, new URL("../hull/", cluster.urlAt(0)).href);
  await becomes(nodeOf(tab), "a-2");
  const script = generate("script", "--clients", "251", "--rate", "251", "--seconds", "1");
  cluster.run(["load", "--cluster", cluster.file, "--layout", "hull", "--script", script, "--hold"]);
  await tab.says("status-node", /^a-[13]\.r/);
  await tab.page.close();
});
