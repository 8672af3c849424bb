/** What an earlier release left in a browser still opens. `stored/make.ts` made the sample. */

import { cpSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { launch } from "./harness/chromium";
import { Cluster } from "./harness/cluster";
import { Tab } from "./harness/tab";

const SAMPLE = "../crates/loft/tests/stored/0.3.0";

test("a browser of 0.3.0 delivers its edits, lists its lost work and goes on watching", async (t) => {
  const [cluster, browser] = await Promise.all([Cluster.reopen(SAMPLE), launch()]);
  t.after(() => browser.close().finally(() => cluster.stop()));
  const origin = `http://${cluster.nodes[0].address}`;
  const stored = { ...JSON.parse(readFileSync(join(SAMPLE, "browser.json"), "utf8")), origin };
  const nils = await Tab.blank(
    await browser.newContext({ storageState: { cookies: [], origins: [stored] } }),
  );
  await nils.open(`${origin}/#secret=${cluster.command("token", "create", "nils").trim()}`);
  await nils.sync();
  await nils.has({ "C.y": 400 });
  await nils.the("losses-open").click();
  await nils.says("loss", /“Nils’s”\s+“Ola’s”/);

  const folder = join(dirname(cluster.file), "laptop");
  cpSync(join(SAMPLE, "client"), folder, { recursive: true });
  await (await cluster.native(0, "--dir", folder)).digest();
  await nils.says("loss", /“Nils’s”\s+“The laptop’s”/);
});
