/** Edits leave a tab without waiting for its storage or its frames, and it stays quick to change server. */

import assert from "node:assert/strict";
import { box, scenario } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { becomes, eventually } from "./harness/wait";

const layout = [box("A", 450, 150), box("B", 700, 300)];

/** Holds a transaction open in another page, so that no write of this browser's tabs can begin. Returns that page. */
async function stallStorage(tab: Tab, table = "unsaved") {
  const holder = await tab.page.context().newPage();
  await holder.goto(new URL("icon.svg", tab.page.url()).href);
  await holder.evaluate(async (table) => {
    const names = (await indexedDB.databases()).map(({ name }) => name as string);
    for (const name of names) {
      const request = indexedDB.open(name);
      await new Promise((resolve) => request.addEventListener("success", resolve));
      if (!request.result.objectStoreNames.contains(table)) continue;
      const store = request.result.transaction(table, "readwrite").objectStore(table);
      const spin = () => store.count().addEventListener("success", spin);
      spin();
    }
  }, table);
  return holder;
}

function flushedValues(tab: Tab): Promise<string> {
  return tab.page.evaluate(async () => {
    const opening = indexedDB.open("values-of-loft");
    await new Promise((resolve) => opening.addEventListener("success", resolve));
    const reading = opening.result.transaction("values").objectStore("values").getAll();
    await new Promise((resolve) => reading.addEventListener("success", resolve));
    return JSON.stringify(reading.result);
  });
}

async function crash(tab: Tab): Promise<void> {
  const session = await tab.page.context().newCDPSession(tab.page);
  void session.send("Page.crash").catch(() => {});
  await tab.page.waitForEvent("crash");
  await tab.page.close();
}

scenario(
  "a tab that is killed between sending and storing loses and repeats nothing",
  { layout },
  async ({ ann, bob, cluster, openTab }) => {
    // The store gets the making of a shape and a move, and none of what takes them back.
    await ann.setOnline(false);
    await ann.select("B");
    await ann.press("ControlOrMeta+d");
    await ann.move("A", [50, 0]);
    await ann.stored();
    const holder = await stallStorage(ann);
    await ann.setOnline(true);
    await becomes(async () => (await bob.latest("status")).shapes, 3);
    await ann.undo();
    await ann.undo();
    await ann.move("A", [0, 100]);
    await bob.has({ "A.x": 450, "A.y": 250 });
    await ann.is("saved");
    const native = await cluster.native(2);
    const digest = await native.digest();
    await crash(ann);
    await holder.close().catch(() => {});

    const next = await openTab(0);
    assert.equal(await next.digest(), digest);
    assert.equal(await native.digest(), digest);
    await next.is("saved");
    await next.move("A", [50, 0]);
    await bob.has({ "A.x": 500, "A.y": 250 });
    assert.equal((await next.latest("status")).shapes, 2);
    assert.deepEqual((await next.latest("branches")).all, []);
    assert.equal(await next.latest("shelved"), undefined);
  },
);

scenario(
  "unsaved edits are delivered though the store skipped those that were saved first",
  { layout },
  async ({ ann, bob, openTab }) => {
    const holder = await stallStorage(ann);
    await ann.move("A", [50, 0]);
    await ann.is("saved");
    await bob.has({ "A.x": 500 });
    await ann.setOnline(false);
    await ann.move("B", [50, 0]);
    await holder.close();
    await ann.stored();
    await crash(ann);
    await (await openTab(0)).setOnline(true);
    await bob.has({ "A.x": 500, "B.x": 750 });
  },
);

scenario(
  "edits that are handed back stay stored until their branch is saved",
  { layout },
  async ({ ann, bob, cluster, openTab }) => {
    await bob.page.close();
    const goBack = await cluster.keepState();
    const native = await cluster.native(2);
    await native.ask({ op: "create", ...box("Lost", 450, 400) }, "saved");
    await ann.sync();
    await ann.setOnline(false);
    await ann.select("Lost");
    await ann.enter("attr-label", "On a lost shape");
    await ann.stored();
    await goBack();
    await ann.page.reload();
    await ann.opened();
    await ann.page.workers()[0].evaluate(`{
      const send = WebSocket.prototype.send;
      WebSocket.prototype.send = function (frame) {
        if (new TextDecoder().decode(frame).includes("unsaved-")) WebSocket.prototype.send = () => {};
        else send.call(this, frame);
      };
    } 0`);
    await ann.setOnline(true);
    await ann.wasTold(/kept on the branch unsaved-/);
    await ann.stored();
    await crash(ann);
    assert.doesNotMatch(cluster.command("branch", "list"), /unsaved-/);

    const next = await openTab(0);
    await next.choose("branches");
    await next.the("branch-open").click();
    await next.says("review", /On a lost shape/);
  },
);

scenario(
  "a tab hears of saved work that was deleted unseen, though a crash has emptied localStorage",
  { layout },
  async ({ ann, bob, openTab }) => {
    await bob.setOnline(false);
    await ann.select("A");
    await ann.enter("attr-label", "Inlet");
    await ann.is("saved");
    await eventually(async () => assert.match(await flushedValues(ann), /Writer/));
    const holder = await ann.page.context().newPage();
    await holder.goto(new URL("icon.svg", ann.page.url()).href);
    await ann.page.close();
    await holder.evaluate(() => {
      for (const key of Object.keys(localStorage)) if (key.includes("/main/")) localStorage.removeItem(key);
    });
    await bob.select("A");
    await bob.press("Delete");
    await bob.setOnline(true);
    await bob.sync();
    await (await openTab(0)).wasTold(/deleted A/);
  },
);

scenario("a drag's steps are sent while the tab draws no frame", { layout }, async ({ ann, bob }) => {
  await ann.holding("Alt", () =>
    ann.drag("A", [30, 0], async () => {
      await bob.has({ "A.x": 480 });
      const [worker] = ann.page.workers();
      await worker.evaluate(
        "self.held = []; self.real = requestAnimationFrame; self.requestAnimationFrame = (frame) => held.push(frame); 0",
      );
      await ann.pointAt([590, 180]);
      await bob.has({ "A.x": 550 });
      await worker.evaluate(
        "self.requestAnimationFrame = real; held.forEach((it) => requestAnimationFrame(it))",
      );
    }),
  );
});

scenario("a long outage costs few failed WebSockets", { layout }, async ({ ann, bob, cluster }) => {
  const names = cluster.firstAtEachSite();
  const counts = { sockets: 0, requests: 0 };
  ann.page.on("websocket", () => counts.sockets++);
  ann.page.on("requestfailed", () => counts.requests++);
  for (const name of names) await cluster.kill(name);
  await eventually(() => assert(counts.sockets + counts.requests > 20));
  assert(counts.sockets <= 4, `${counts.sockets} were dialled`);
  await ann.move("A", [50, 0]);
  for (const name of names) await cluster.restart(name);
  await bob.has({ "A.x": 500 });
});
