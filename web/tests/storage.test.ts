/** What the editor asks of the browser's storage. */

import assert from "node:assert/strict";
import { box, scenario } from "./harness/scenario";
import { becomes } from "./harness/wait";

const layout = [box("A", 450, 150)];

scenario(
  "offline edits are flushed to disk, and the browser is asked to keep them",
  { layout },
  async ({ ann }) => {
    const [worker] = ann.page.workers();
    await worker.evaluate(`{
    const begin = IDBDatabase.prototype.transaction;
    self.durabilities = new Set();
    IDBDatabase.prototype.transaction = function (...args) {
      const transaction = begin.apply(this, args);
      if (transaction.mode === "readwrite") durabilities.add(transaction.durability);
      return transaction;
    };
  }`);
    await ann.page.evaluate("self.asked = 0; navigator.storage.persist = async () => ++asked > 0; 0");
    await ann.setOnline(false);
    await ann.move("A", [50, 0]);
    await ann.stored();
    assert.deepEqual(await worker.evaluate("[...durabilities]"), ["strict"]);
    await becomes(() => ann.page.evaluate("asked"), 1);
    await ann.setOnline(true);
  },
);

scenario("the top bar says when the browser cannot store edits", { layout }, async ({ ann, bob }) => {
  await ann.fillStorage();
  await ann.setOnline(false);
  await ann.move("A", [50, 0]);
  await ann.wasTold(/its storage is full/);
  await ann.says("status", /only in this tab/);
  await ann.the("status").click();
  assert.match(await ann.page.locator("#status-menu").innerText(), /the tab would lose them/);
  await ann.press("Escape");
  await ann.setOnline(true);
  await bob.has({ "A.x": 500 });
});

scenario(
  "edits that were set aside are made again by only one tab",
  { layout },
  async ({ ann, bob, cluster, openTab }) => {
    const goBack = await cluster.keepState();
    const native = await cluster.native(2);
    await native.ask({ op: "create", ...box("Lost", 450, 400) }, "saved");
    await bob.page.close();
    await ann.sync();
    await ann.setOnline(false);
    await ann.move("A", [50, 0]);
    await ann.stored();
    await goBack();
    await ann.page.reload();
    await ann.the("stranded-reopen").waitFor();

    // Holding the lock stands for a tab that is slow to make them, while two others open.
    const holder = await ann.page.context().newPage();
    await holder.goto(new URL("icon.svg", ann.page.url()).href);
    await holder.evaluate(async () => {
      const [{ name }] = await indexedDB.databases();
      await new Promise((held) =>
        navigator.locks.request(name as string, () => new Promise(() => held(null))),
      );
    });
    await Promise.all([ann.page.waitForEvent("load"), ann.the("stranded-reopen").click()]);
    const tabs = [ann, await openTab(0)];
    const waiting = async () => (await ann.page.evaluate(() => navigator.locks.query())).pending?.length;
    await becomes(waiting, 2);
    await holder.close();
    await becomes(async () => (await ann.page.evaluate(() => navigator.locks.query())).held?.length, 0);
    for (const tab of tabs) await tab.has({ "A.x": 500 });
    const rescues = await Promise.all(tabs.map((tab) => tab.latest("rescued")));
    assert.equal(rescues.filter(Boolean).length, 1);
  },
);
