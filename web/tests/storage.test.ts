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
  "a tab says so while a closed tab's edit waits in the browser",
  { layout },
  async ({ ann, bob, openTab }) => {
    const other = await openTab(0);
    await other.setOnline(false);
    await other.move("A", [50, 0]);
    await other.stored();
    await other.page.close();
    await ann.says("status", /\d+ unsaved edits? from another tab/);
    await ann.the("status").click();
    await ann.the("send-left").click();
    await bob.has({ "A.x": 500 });
    await ann.opened();
    await ann.says("status", /^Saved/);
  },
);

scenario("a reload asks first while a value is half typed", { layout }, async ({ ann }) => {
  await ann.select("A");
  await ann.the("attr-label").fill("Half typ");
  const [dialog] = await Promise.all([ann.page.waitForEvent("dialog"), ann.page.reload()]);
  assert.equal(dialog.type(), "beforeunload");
  await ann.opened();
});
