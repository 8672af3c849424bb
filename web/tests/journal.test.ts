/** Whatever tabs that share a store remove, no edit is left there without the unsaved ones that it was made on. */

import "fake-indexeddb/auto";
import assert from "node:assert/strict";
import { test } from "node:test";
import { Store } from "../src/worker/store";

/** A tab whose entries are one number each. */
async function open(name: string) {
  const [store, found] = [await Store.open(name, false, assert.ifError), new Set()];
  await store.restore({ add: ([edit]) => found.add(edit) });
  return {
    found: [...found].sort(),
    edit: (edit: number) => store.write(Uint8Array.of(edit), false),
    saveAll: () => store.write(new Uint8Array(), true),
  };
}

for (const author of [0, 1])
  for (const editsFirst of [true, false])
    test(`tab ${author} edits ${editsFirst ? "before" : "after"} the other saves what both had`, async ({
      name,
    }) => {
      const first = await open(name);
      await first.edit(1);
      const tabs = [first, await open(name)];
      const steps = [() => tabs[author].edit(2), () => tabs[1 - author].saveAll()];
      for (const step of editsFirst ? steps : steps.reverse()) await step();

      const third = await open(name);
      assert.deepEqual(third.found, [1, 2]);
      await third.saveAll();
      assert.deepEqual((await open(name)).found, []);
    });

test("two tabs that save by turns leave nothing behind", async ({ name }) => {
  await (await open(name)).edit(1);
  const tabs = [await open(name), await open(name)];
  for (const [index, tab] of tabs.entries()) await tab.edit(2 + index);
  for (const tab of tabs) await tab.saveAll();
  assert.deepEqual((await open(name)).found, []);
});

/** Has a write fail as on a full disk: at its commit, when its entry has been given a key. */
async function failing(write: () => Promise<void>): Promise<void> {
  const { add } = IDBObjectStore.prototype;
  IDBObjectStore.prototype.add = function (...args) {
    IDBObjectStore.prototype.add = add;
    const request = add.apply(this, args);
    request.addEventListener("success", () => this.transaction.abort());
    return request;
  };
  await assert.rejects(write);
}

test("a tab whose write has failed leaves the entry that gets its key", async ({ name }) => {
  const tabs = [await open(name), await open(name)];
  await failing(() => tabs[0].edit(1));
  await tabs[1].edit(2);
  await tabs[0].saveAll();
  assert.deepEqual((await open(name)).found, [2]);
});

test("an edit whose write has failed is stored with the next", async ({ name }) => {
  const tab = await open(name);
  await tab.edit(1);
  await failing(() => tab.edit(2));
  await tab.edit(3);
  assert.deepEqual((await open(name)).found, [1, 2, 3]);
});
