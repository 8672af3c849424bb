/** What an earlier release left in a browser still opens. `stored/make.ts` made the samples. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { launch } from "./harness/chromium";
import { Cluster } from "./harness/cluster";
import { Tab } from "./harness/tab";

/** Nils's tab, once it has saved his move of `shape`. */
async function delivered(t: TestContext, name: string, staysOffline = false, shape = "C"): Promise<Tab> {
  const sample = join("../crates/loft/tests/stored", name);
  const [cluster, browser] = await Promise.all([Cluster.reopen(sample), launch()]);
  t.after(() => browser.close().finally(() => cluster.stop()));
  const origin = `http://${cluster.nodes[0].address}`;
  const stored = { ...JSON.parse(readFileSync(join(sample, "browser.json"), "utf8")), origin };
  const nils = await Tab.blank(
    await browser.newContext({ storageState: { cookies: [], origins: [stored] } }),
  );
  const colleague = await cluster.native(0);
  const place = async () => (await colleague.export()).find((line) => line.shape === shape)?.y;
  assert.equal(await place(), 300);
  await nils.open(`${origin}/#secret=${cluster.command("token", "create", "nils").trim()}`);
  if (staysOffline) await nils.setOnline(true);
  await nils.sync();
  await nils.has({ [`${shape}.y`]: 400 });
  assert.equal(await place(), 400);
  return nils;
}

test("a browser of 0.1.0 delivers its edits", async (t) => {
  await delivered(t, "0.1.0/tab");
});

test("a browser of 0.4.0 delivers its edits", async (t) => {
  await delivered(t, "0.4.0", true);
});

test("a browser of 0.5.0 delivers its edits, and an undo among them", async (t) => {
  const nils = await delivered(t, "0.5.0", true, "C2");
  await nils.has({ "A2.x": 20_800, "B2.x": 20_800, "C2.x": 20_500, "D2.x": 20_800 });
});

for (const [release, sample] of Object.entries({ "0.2.0": "0.2.0/tab", "0.3.0": "0.3.0" }))
  test(`a browser of ${release} delivers its edits, and lists its lost work until that is dealt with`, async (t) => {
    const nils = await delivered(t, sample);
    await nils.the("losses-open").click();
    await nils.says("loss", /“Nils’s”\s+“Ola’s”/);
    await nils.the("loss-take-back").click();
    await nils.has({ "A.label": "Nils’s" });
    await nils.the("losses-open").waitFor({ state: "hidden" });
  });
