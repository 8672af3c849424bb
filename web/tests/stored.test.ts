/** What an earlier release left in a browser still opens. `stored/make.ts` made the sample. */

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { launch } from "./harness/chromium";
import { Cluster } from "./harness/cluster";
import { Tab } from "./harness/tab";

const SAMPLE = "../crates/loft/tests/stored/0.3.0";

test("a browser of 0.3.0 delivers its edits, and lists its lost work until that is dealt with", async (t) => {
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
  await nils.the("loss-take-back").click();
  await nils.has({ "A.label": "Nils’s" });
  await nils.the("losses-open").waitFor({ state: "hidden" });
});
