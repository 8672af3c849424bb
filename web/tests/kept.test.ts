/** Opening with no network, from the service worker and the layout that the browser keeps. */

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { createServer, request } from "node:http";
import { connect } from "node:net";
import { pipeline } from "node:stream";
import { type TestContext, test } from "node:test";
import { chromium } from "playwright-core";
import { chromiumPath, FLAGS } from "./harness/chromium";
import { Cluster, freePort, temporaryFolder } from "./harness/cluster";
import { installed, keep, takeRescued } from "./harness/keeping";
import { box, scenario } from "./harness/scenario";
import { Tab } from "./harness/tab";
import { becomes, eventually, PATIENCE_MS } from "./harness/wait";

const layout = [box("A", 450, 150), box("B", 700, 300)];
const viewport = { width: 1280, height: 800 };

Tab.expected = /^Presence: the user has|image failed: Error: Loft has been upgraded/;

/** The lengths of the values in a table of the kept layout, or `null` if there is neither that nor an image. */
function kept(tab: Tab, table = "pieces"): Promise<number[] | null> {
  return tab.page.evaluate(async (table) => {
    const name = (await indexedDB.databases()).find(({ name }) => name?.startsWith("kept-by-"))?.name;
    if (!name) return (await (await navigator.storage.getDirectory()).keys().next()).done ? null : [];
    const opening = indexedDB.open(name);
    opening.onupgradeneeded = () => opening.transaction?.abort();
    await new Promise((onsuccess, onerror) => Object.assign(opening, { onsuccess, onerror }));
    const reading = opening.result.transaction(table).objectStore(table).getAll();
    await new Promise((resolve) => reading.addEventListener("success", resolve));
    opening.result.close();
    return reading.result.map((value) => value.length);
  }, table);
}

function unsavedEntries(tab: Tab): Promise<number> {
  return tab.page.evaluate(async () => {
    const { name = "" } = (await indexedDB.databases()).find(({ name }) => name?.startsWith("loft/")) ?? {};
    const opening = indexedDB.open(name);
    await new Promise((onsuccess) => Object.assign(opening, { onsuccess }));
    const counting = opening.result.transaction("unsaved").objectStore("unsaved").count();
    await new Promise((onsuccess) => Object.assign(counting, { onsuccess }));
    opening.result.close();
    return counting.result;
  });
}

async function reload(tab: Tab): Promise<void> {
  await tab.page.reload();
  await tab.opened();
}

/** A cluster, and a browser with a profile on disk. */
async function killable(t: TestContext) {
  const [cluster, profile] = [
    await Cluster.start(["--sites", "2", "--servers", "1"], layout),
    temporaryFolder(),
  ];
  const [faults, address] = [[] as string[][], cluster.urlAt(0).split("#")[0]];
  let kill = async () => {};
  t.after(async () => {
    await kill();
    await cluster.stop();
    rmSync(profile, { recursive: true });
  });

  /** Kills all of the browser's processes, and starts it again on the same profile. */
  async function restart(url: string): Promise<Tab> {
    await kill();
    const context = await chromium.launchPersistentContext(profile, {
      executablePath: chromiumPath(),
      args: FLAGS,
      viewport,
    });
    const session = await (context.browser() ?? assert.fail()).newBrowserCDPSession();
    const { processInfo } = await session.send("SystemInfo.getProcessInfo");
    const { id } = processInfo.find(({ type }) => type === "browser") ?? assert.fail();
    kill = async () => {
      kill = async () => {};
      const closed = context.waitForEvent("close");
      // The browser leads a process group of its own.
      process.kill(-id, "SIGKILL");
      await closed;
      await eventually(() => assert.throws(() => process.kill(id, 0)));
    };
    const tab = await Tab.blank(context);
    faults.push(tab.faults);
    await tab.open(url);
    return tab;
  }

  return { cluster, faults, address, restart };
}

test("a day's offline work survives a killed browser, and merges", {
  timeout: 10 * PATIENCE_MS,
}, async (t) => {
  const { cluster, faults, address, restart } = await killable(t);
  // In the office, she moves a shape that a colleague has made since the layout was stored.
  let ann = await restart(`${cluster.urlAt(0)}&view=0,0,1280,800`);
  const colleague = await cluster.native(1);
  await keep(ann);
  await becomes(async () => (await kept(ann, "notes"))?.length, 3);
  await colleague.ask({ op: "create", ...box("C", 450, 450) }, "saved");
  await ann.has({ "C.x": 450 });
  await ann.move("C", [30, 0]);
  await ann.sync();
  await ann.is("saved");
  for (const { name } of cluster.nodes) await cluster.kill(name);

  ann = await restart(address);
  await ann.wasTold(/Opened from this computer/);
  await becomes(() => ann.view(), { min: [0, 0], max: [1280, 800] });
  await ann.has({ "C.x": 480 });
  await ann.constrain("align-top", "A", "B");
  await ann.select("C");
  await ann.enter("attr-label", "On board");
  for (const by of [10, 20, 30]) {
    for (let drag = 0; drag < 5; drag++) await ann.move("A", [0, drag % 2 ? -by : by]);
    await ann.stored();
    ann = await restart(address);
    await ann.is("offline");
  }
  const work = { "A.y": 210, "B.y": 210, "C.x": 480, "C.label": "On board" };
  await ann.has(work);

  await colleague.ask({ op: "set", values: { "B.x": 750 } }, "applied");
  for (const { name } of cluster.nodes) await cluster.restart(name);
  await Promise.all([ann.sync(), colleague.digest()]);
  assert.equal(await ann.digest(), await colleague.digest());
  await ann.has({ ...work, "B.x": 750 });
  await ann.is("saved");
  assert.equal(await ann.latest("shelved"), undefined);
  assert.deepEqual(faults.flat(), []);
});

test("a killed browser opens as the last user to sign in, at the bare address with no network", {
  timeout: 10 * PATIENCE_MS,
}, async (t) => {
  const { cluster, faults, address, restart } = await killable(t);
  cluster.command("user", "add", "kari", "--role", "editor");
  const token = cluster.command("token", "create", "kari").trim();
  const headers = { authorization: `Bearer ${token}` };
  await becomes(async () => (await fetch(`${address}nodes`, { headers })).status, 200);

  let tab = await restart(`${address}#secret=${token}`);
  const signIn = async (url: string) => {
    await tab.page.goto("about:blank");
    await tab.open(url);
  };
  await keep(tab);
  const home = () =>
    tab.page.evaluate(async () => (await navigator.serviceWorker.getRegistration("/"))?.active?.state);
  await becomes(home, "activated");
  await signIn(cluster.urlAt(0));
  const flushed = await tab.page.evaluate(() => Object.entries<string>(localStorage));
  await signIn(`${address}#secret=${token}`);
  for (const { name } of cluster.nodes) await cluster.kill(name);

  tab = await restart(new URL("/", address).href);
  await tab.says("me", /kari/);
  // A browser flushes local storage when it likes. Here, that was between the two sign-ins.
  await tab.page.evaluate((items) => {
    for (const storage of [localStorage, sessionStorage]) storage.clear();
    Object.assign(localStorage, Object.fromEntries(items));
  }, flushed);
  await signIn(address.slice(0, -1));
  await tab.says("me", /kari/);
  await tab.has({ "A.x": 450 });
  assert.deepEqual(faults.flat(), []);
});

scenario(
  "a reload works when the page's node is dead",
  { layout, options: [] },
  async ({ ann, bob, cluster }) => {
    await installed(ann);
    await cluster.kill(cluster.at(0)[0].name);
    await reload(ann);
    await ann.move("A", [50, 0]);
    await bob.has({ "A.x": 500 });
    assert.equal(await kept(ann), null);
  },
);

scenario(
  "a tab that hears of the choice before its database is made keeps the layout",
  { layout, people: 1 },
  async ({ ann, openTab }) => {
    const second = await openTab(0);
    // The choosing tab gets no further than local storage.
    await ann.page.evaluate(() => Object.assign(indexedDB, { open: () => ({}) }) && undefined);
    await ann.the("status").click();
    await ann.the("keep").check();
    await becomes(() => second.latest("kept"), true);
    await ann.page.close();
  },
);

scenario(
  "two tabs keep one layout, which is folded as it grows",
  { layout },
  async ({ ann, bob, cluster, openTab }) => {
    const [second, colleague] = [await openTab(0), await cluster.native(1)];
    await keep(ann);
    await becomes(() => second.latest("kept"), true);
    const label = (number: number) => String(number).padStart(1000, "x");
    for (let number = 1; number <= 300; number++)
      await colleague.ask({ op: "set", values: { "B.note": label(number) } }, "applied");
    await second.has({ "B.note": label(300) });
    await ann.has({ "B.note": label(300) });
    await ann.move("B", [0, 50]);
    await ann.sync();
    await ann.is("saved");
    await ann.page.close();
    await second.move("A", [50, 0]);
    await bob.has({ "A.x": 500 });
    await second.sync();
    await second.is("saved");
    await reload(second);
    await eventually(async () =>
      assert(((await kept(second)) ?? assert.fail()).reduce((a, b) => a + b) < 280_000),
    );

    for (const { name } of cluster.nodes) await cluster.kill(name);
    await reload(second);
    await second.has({ "A.x": 500, "B.y": 350, "B.note": label(300) });
    for (const { name } of cluster.nodes) await cluster.restart(name);
  },
);

scenario(
  "two tabs whose servers are cut off from each other both keep their saved edits",
  { layout, people: 1 },
  async ({ ann, cluster, openTab }) => {
    await keep(ann);
    const [near, far, home] = [await cluster.native(0), await cluster.native(1), cluster.at(0)[0].name];
    cluster.isolate(0);
    await ann.is("cut-off");
    const pieces = async () => ((await kept(ann)) ?? []).reduce((a, b) => a + b, 0);
    const before = await pieces();
    await near.ask({ op: "set", values: { "A.label": "near".repeat(100) } }, "saved");
    await far.ask({ op: "set", values: { "B.label": "far" } }, "saved");
    await eventually(async () => assert((await pieces()) > before + 400));

    // The second tab reaches only the other sites, which lack some of what is stored.
    await cluster.kill(home);
    const second = await openTab(0, ann.page.url());
    await second.has({ "B.label": "far" });
    await cluster.restart(home);
    for (const [tab, shape] of [
      [ann, "A"],
      [second, "B"],
    ] as const) {
      await becomes(async () => (await tab.latest("status")).node === home, tab === ann);
      await tab.select(shape);
      await tab.enter("attr-part", `${shape}-1`);
      await eventually(async () => assert((await tab.values(`${shape}.part`))[0]));
      await becomes(() => tab.the("status").getAttribute("data-unsaved"), "0");
    }
    // A journal drops an edit once the stored copy has it.
    await becomes(() => unsavedEntries(ann), 0);

    for (const { name } of cluster.nodes) await cluster.kill(name);
    await second.page.close();
    await reload(ann);
    await ann.has({ "A.part": "A-1", "A.label": "near".repeat(100), "B.part": "B-1", "B.label": "far" });
    cluster.isolate();
    for (const { name } of cluster.nodes) await cluster.restart(name);
  },
);

scenario(
  "a kept layout that the cluster has gone back from is offered as a file until the user has it",
  { layout },
  async ({ ann, bob, cluster }) => {
    const goBack = await cluster.keepState();
    // The lost copy then has more rulings than the cluster after its restart, so all that is saved next follows from it too.
    for (let step = 0; step < 5; step++) {
      await bob.move("A", [10, 0]);
      await bob.sync();
    }
    await ann.sync();
    await ann.has({ "A.x": 500 });
    await bob.page.close();
    await keep(ann);
    await goBack();
    await (await cluster.native(0)).digest();
    await reload(ann);
    await ann.has({ "A.x": 450 });
    await ann.is("saved");
    await ann.the("rescued").waitFor();
    await reload(ann);
    assert.match(await takeRescued(ann), /"shape":"A".*"x":500/);
    await reload(ann);
    await ann.sync();
    assert.deepEqual(await ann.latest("rescued"), []);

    await ann.move("B", [0, 50]);
    await ann.sync();
    await ann.is("saved");
    await reload(ann);
    // A held copy is asked about at the end of one sync, and its fate is known before the end of the next.
    await ann.sync();
    await ann.sync();
    assert.deepEqual(await ann.latest("rescued"), []);

    const isHeld = () =>
      ann.page.evaluate(async () => (await indexedDB.databases()).some((it) => it.name?.startsWith("held-")));
    assert(await isHeld());
    await ann.choose("sign-out");
    await ann.the("secret").waitFor();
    await becomes(isHeld, false);
    await ann.page.close();
  },
);

scenario(
  "the switch, an administrator and signing out each erase it",
  { layout },
  async ({ ann, bob, cluster }) => {
    await keep(ann);
    await ann.the("status").click();
    await ann.the("keep").uncheck();
    await ann.press("Escape");
    await becomes(() => kept(ann), null);

    await keep(ann);
    await ann.choose("sign-out");
    await ann.the("secret").waitFor();
    await becomes(() => kept(ann), null);
    await ann.page.close();

    await keep(bob);
    cluster.command("user", "stored-copies", "forbid");
    await becomes(() => kept(bob), null);
    await reload(bob);
    await bob.the("status").click();
    await bob.says("keep-note", /forbidden/);
    assert(await bob.the("keep").isDisabled());
  },
);

scenario("a tab that has heard of the ban cannot store again", { layout }, async ({ ann, cluster }) => {
  await keep(ann);
  cluster.command("user", "stored-copies", "forbid");
  await becomes(() => kept(ann), null);
  const choice = () =>
    ann.page.evaluate(
      () => Object.entries<string>(localStorage).find(([key]) => key.startsWith("kept-by-"))?.[1],
    );
  const before = await choice();
  await ann.the("status").click();
  await ann.the("keep").click();
  await eventually(async () => assert.notEqual(await choice(), before));
  await becomes(() => ann.the("keep").isChecked(), false);
  await becomes(() => kept(ann), null);
});

scenario("a removed user's is erased though the page's node is dead", { layout }, async (scene) => {
  const { ann, cluster, openTab } = scene;
  await ann.page.close();
  cluster.command("user", "add", "kari", "--role", "editor");
  const token = cluster.command("token", "create", "kari").trim();
  const page = (site: number) => cluster.urlAt(site).split("#")[0];
  const answer = async (site: number) =>
    (await fetch(`${page(site)}nodes`, { headers: { authorization: `Bearer ${token}` } })).status;
  const kari = await openTab(0, `${page(0)}#secret=${token}`);
  await keep(kari);
  await kari.page.goto("about:blank");
  cluster.command("user", "remove", "kari");
  for (const site of [1, 2]) await becomes(() => answer(site), 401);
  await cluster.kill(cluster.at(0)[0].name);
  await kari.page.goto(page(0));
  await becomes(() => kept(kari), null);
  await kari.page.close();
  await cluster.restart(cluster.at(0)[0].name);
});

scenario(
  "a sign-out outlasts the loss of the latest cookies and local storage",
  { layout },
  async ({ ann }) => {
    await keep(ann);
    const items = await ann.page.evaluate(() => Object.entries<string>(localStorage));
    await ann.choose("sign-out");
    await ann.the("secret").waitFor();
    await ann.page.context().clearCookies();
    await ann.page.evaluate((items) => void Object.assign(localStorage, Object.fromEntries(items)), items);
    await ann.page.reload();
    await ann.the("secret").waitFor();
    assert.equal(await kept(ann), null);
    await ann.page.close();
  },
);

scenario("the editor's files are kept again after the browser clears them", { layout }, async (scene) => {
  const { ann, cluster } = scene;
  const files = () =>
    ann.page.evaluate(async () => {
      const [name] = await caches.keys();
      return name ? (await (await caches.open(name)).keys()).length : 0;
    });
  await keep(ann);
  const all = await files();
  await ann.page.evaluate(async () => caches.delete((await caches.keys())[0]));
  await reload(ann);
  await becomes(files, all);
  await cluster.kill(cluster.at(0)[0].name);
  await reload(ann);
  await cluster.restart(cluster.at(0)[0].name);
});

scenario(
  "a renamed layout has one store under both names, and forbidding reaches it from another layout",
  { layout },
  async ({ ann, cluster, openTab }) => {
    const at = (name: string) => new URL(`../${name}/#view=0,0,1280,800`, cluster.urlAt(0)).href;
    cluster.command("release", "create", "first");
    cluster.command("layout", "create", "hull", "--from", "main@first");
    const before = await openTab(0, at("hull"));
    await keep(before);
    await before.setOnline(false);
    await before.move("A", [50, 0]);
    await before.stored();
    await before.page.close();

    cluster.command("layout", "rename", "hull", "aurora");
    const secret = new URLSearchParams(cluster.urlAt(0).split("#")[1]).get("secret");
    const welcome = () =>
      fetch(new URL("nodes", at("aurora")), { headers: { authorization: `Bearer ${secret}` } });
    await becomes(async () => (await welcome()).status, 200);
    const after = await openTab(0, at("aurora"));
    await after.has({ "A.x": 500 });
    await after.page.close();

    cluster.command("user", "stored-copies", "forbid");
    await becomes(() => reload(ann).then(() => kept(ann)), null);
  },
);

scenario(
  "a new edition of the editor reaches a tab, and is then the one that is kept",
  { layout },
  async ({ cluster, openTab }) => {
    const [[host, port], own] = [cluster.at(0)[0].address.split(":"), await freePort()];
    const first = (await fetch(cluster.urlAt(0))).headers.get("loft-edition") ?? assert.fail();
    let edition = first;
    const proxy = createServer(({ url: path, headers: { authorization = "" } }, response) => {
      request({ host, port, path, headers: { authorization } }, async (answer) => {
        const body = Buffer.concat(await answer.toArray()).toString("latin1");
        response.writeHead(answer.statusCode ?? 500, { ...answer.headers, "loft-edition": edition });
        response.end(body.replaceAll(first, edition), "latin1");
      })
        .on("error", () => response.destroy())
        .end();
    }).listen(own, host);
    proxy.on("upgrade", ({ url, headers }, socket) => {
      const [node, lines] = [connect(Number(port), host), Object.entries(headers).map((it) => it.join(": "))];
      node.write([`GET ${url} HTTP/1.1`, ...lines, "", ""].join("\r\n"));
      pipeline(socket, node, socket, () => {});
    });
    const stop = () => proxy.close().closeAllConnections();
    try {
      const tab = await openTab(0, cluster.urlAt(0).replace(port, String(own)));
      const script = () => tab.page.locator("script").getAttribute("src");
      await keep(tab);
      edition = "f".repeat(first.length);
      await reload(tab);
      assert.equal(await script(), `page.js?${edition}`);
      await becomes(
        () => tab.page.evaluate(async () => (await caches.keys()).map((it) => it.split("/").at(-1))),
        [edition],
      );
      stop();
      await reload(tab);
      assert.equal(await script(), `page.js?${edition}`);
      await tab.has({ "A.x": 450 });
      await tab.page.close();
    } finally {
      stop();
    }
  },
);

scenario("a tab takes no WebAssembly of another edition for its own", { layout }, async ({ ann }) => {
  await keep(ann);
  await becomes(async () => (await kept(ann, "notes"))?.length, 3);
  await becomes(async () => ann.page.workers().length, 1);
  const edition = await ann.page.evaluate(async () => {
    const name = Object.keys(localStorage).find((it) => it.startsWith("kept-by-")) ?? "";
    const [, cluster, layout, user] = name.split("/");
    const owner = { cluster, layout, user: Number(user), secret: localStorage.getItem("loft/main/secret") };
    const worker = new Worker("fold.js?older", { type: "module" });
    worker.postMessage({ kind: "image", owner });
    await new Promise((onmessage) => Object.assign(worker, { onmessage }));
    worker.terminate();
    const opening = indexedDB.open(name);
    await new Promise((onsuccess) => Object.assign(opening, { onsuccess }));
    const reading = opening.result.transaction("notes").objectStore("notes").get("image");
    await new Promise((onsuccess) => Object.assign(reading, { onsuccess }));
    opening.result.close();
    return reading.result.edition;
  });
  assert.notEqual(edition, "?older");
});

scenario("an image is used until it is damaged, and is then made again", { layout }, async ({ ann, bob }) => {
  let workers = 0;
  const choresEnd = () => becomes(async () => ann.page.workers().length, 1);
  await keep(ann);
  await becomes(async () => (await kept(ann, "notes"))?.length, 3);
  await choresEnd();
  ann.page.on("worker", () => workers++);
  await reload(ann);
  await ann.move("A", [50, 0]);
  await bob.has({ "A.x": 500 });
  await ann.is("saved");
  assert.equal(workers, 1);

  await ann.page.evaluate(async () => {
    const folder = await navigator.storage.getDirectory();
    for await (const name of folder.keys()) {
      const file = await (await folder.getFileHandle(name)).createWritable({ keepExistingData: true });
      await file.write(new Uint8Array(2 << 20).fill(7));
      await file.close();
    }
  });
  await reload(ann);
  await ann.has({ "A.x": 500 });
  await becomes(async () => workers, 3);
});

scenario(
  "a reload at a site that is behind keeps the tab’s saved edits",
  { layout },
  async ({ ann, bob, cluster }) => {
    await keep(ann);
    cluster.cut(["a", "b"], ["b", "a"], ["a", "c"], ["c", "a"]);
    await ann.is("cut-off");
    await ann.move("A", [50, 0]);
    await becomes(() => ann.the("status").getAttribute("data-unsaved"), "0");
    await ann.has({ "A.x": 500 });
    await cluster.kill("a-1");
    await eventually(async () => {
      const { state, unsaved } = await ann.latest("status");
      assert(["offline", "unfed"].includes(state) && unsaved === 0);
    });
    await reload(ann);
    await ann.has({ "A.x": 500 });
    await ann.move("A", [50, 0]);
    await ann.is("unfed");
    cluster.cut();
    await cluster.restart("a-1");
    await ann.is("saved");
    await bob.has({ "A.x": 550 });
  },
);

scenario(
  "a reload gives up saved edits that the cluster has lost, and offers them as a file",
  { layout },
  async ({ ann, bob, cluster }) => {
    await bob.page.close();
    await keep(ann);
    const goBack = await cluster.keepState();
    await ann.move("A", [50, 0]);
    await ann.sync();
    await ann.is("saved");
    await ann.page.goto("about:blank");
    await goBack();
    await (await cluster.native(0)).digest();
    await ann.open(cluster.urlAt(0));
    await eventually(() => ann.is("saved"));
    assert.match(await takeRescued(ann), /"shape":"A".*"x":500/);
    await ann.move("B", [50, 0]);
    await ann.sync();
  },
);
