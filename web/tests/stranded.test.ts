/** The cluster goes back to an older state, and loses changes that tabs have seen. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import type { News } from "../src/model/messages";
import { Cluster } from "./harness/cluster";
import { keep, takeRescued } from "./harness/keeping";
import { box, scenario } from "./harness/scenario";
import { Tab } from "./harness/tab";
import { becomes } from "./harness/wait";

declare const loft: { latest: Partial<News> };

Tab.expected = /^Presence: the token is damaged/;

const layout = [box("A", 450, 150), box("B", 700, 300)];

/** Its author ends, or it would be stranded too, and write a file. */
async function saveLost(cluster: Cluster): Promise<void> {
  const native = await cluster.native(2);
  await native.ask({ op: "create", ...box("Lost", 450, 400) }, "saved");
  await native.close();
}

/** Runs a cluster from a backup in its place, at the first server's address. */
async function whileRestored(cluster: Cluster, backup: string, act: (restored: Cluster) => Promise<void>) {
  const servers = [0, 1, 2].flatMap((site) => cluster.at(site));
  await Promise.all(servers.map(({ name }) => cluster.kill(name)));
  const shape = ["--sites", "1", "--servers", "1", "--port", servers[0].address.split(":")[1]];
  const restored = await Cluster.start([...shape, "--restore", backup]);
  await act(restored).finally(() => restored.stop());
  await Promise.all(servers.map(({ name }) => cluster.restart(name)));
}

scenario(
  "stranded tabs say so, and their unsaved edits are saved or put on a branch",
  { layout },
  async ({ ann, bob, cluster }) => {
    const goBack = await cluster.keepState();
    await saveLost(cluster);
    await ann.sync();
    await bob.sync();
    for (const tab of [ann, bob]) await tab.setOnline(false);
    await ann.move("B", [50, 0]);
    await ann.select("Lost");
    await ann.enter("attr-label", "On a lost shape");
    await ann.move("A", [50, 0]);
    await bob.select("B");
    await bob.enter("attr-label", "From Bob");
    await bob.stored();
    await goBack();

    // Bob's new tab has only his stored edits, and Ann's has the whole copy.
    await bob.page.reload();
    for (const tab of [ann, bob]) await tab.setOnline(true);
    await ann.is("stranded");
    await ann.says("status", /Not saving · \d+ unsaved edits/);
    assert(await ann.the("stranded-reopen").isDisabled());
    const [file] = await Promise.all([
      ann.page.waitForEvent("download"),
      ann.the("stranded-download").click(),
    ]);
    assert.match(readFileSync(await file.path(), "utf8"), /"shape":"Lost".*On a lost shape/);
    await ann.the("stranded-reopen").click();
    await ann.wasTold(/kept on the branch unsaved-/);
    for (const tab of [ann, bob])
      await tab.has({ "A.x": 450, "B.x": 750, "B.label": "From Bob", "Lost.x": null });

    // The branch outlasts the tab, and the edits take effect only once.
    await bob.select("B");
    await bob.enter("attr-x", "800");
    await bob.sync();
    await ann.page.reload();
    await ann.opened();
    await ann.choose("branches");
    await ann.the("branch-open").click();
    await ann.says("review", /changes 1 shape[\s\S]*label cannot become "On a lost shape"/);
    await ann.the("review-publish").click();
    await bob.has({ "A.x": 500 });
    await ann.sync();
    await ann.has({ "B.x": 800 });
  },
);

scenario(
  "a stranded tab that keeps no layout is reloaded by hand, and offers all that it showed",
  { layout, people: 1 },
  async ({ ann, cluster }) => {
    const goBack = await cluster.keepState();
    await saveLost(cluster);
    await ann.sync();
    await goBack();
    await ann.is("stranded");
    await becomes(() => ann.latest("held"), true);
    await ann.page.reload();
    await ann.opened();
    await ann.has({ "Lost.x": null });
    assert.match(await takeRescued(ann), /"shape":"Lost"/);
  },
);

scenario(
  "a tab that keeps no layout asks before it is left, as soon as a node lacks what it shows",
  { layout, people: 1 },
  async ({ ann, cluster }) => {
    const goBack = await cluster.keepState();
    await saveLost(cluster);
    await ann.sync();
    // This notes whether the page would ask, at the first status with that cause.
    await ann.page.evaluate(() => {
      const look = setInterval(() => {
        const { cause, state } = loft.latest.status ?? {};
        if (!cause?.includes("lacks edits")) return;
        clearInterval(look);
        const asks = !dispatchEvent(new Event("beforeunload", { cancelable: true }));
        document.body.dataset.asks = String(asks || (state === "stranded" && loft.latest.held));
      }, 10);
    });
    await goBack();
    assert.equal(await ann.page.locator("body[data-asks]").getAttribute("data-asks"), "true");
    await ann.page.close();
  },
);

scenario(
  "a browser that finds a restored cluster at its address offers what it kept of the earlier one",
  { layout, people: 1 },
  async ({ ann, cluster }) => {
    const backup = join(dirname(cluster.file), "before.loftbackup");
    cluster.command("backup", "create", backup);
    await saveLost(cluster);
    await ann.sync();
    await keep(ann);
    await ann.page.goto("about:blank");
    await whileRestored(cluster, backup, async (restored) => {
      await ann.page.goto(restored.urlAt(0).split("#")[0]);
      await ann.says("sign-in-problem", /another cluster/);
      await ann.page.goto("about:blank");
      await ann.open(restored.urlAt(0));
      await ann.says("rescued", /another cluster/);
      const databases = () => ann.page.evaluate(() => indexedDB.databases());
      await becomes(async () => (await databases()).some(({ name }) => name?.startsWith("kept-by-")), false);
      await ann.page.reload();
      await ann.opened();
      await ann.has({ "A.x": 450, "Lost.x": null });
      assert.match(await takeRescued(ann), /"shape":"Lost"/);
      await ann.page.reload();
      await becomes(() => ann.latest("rescued"), []);
      await ann.page.close();
    });
  },
);

scenario(
  "a running tab that keeps no layout holds what it shows when its cluster is restored, and offers that after the sign-in",
  { layout, people: 1 },
  async ({ ann, cluster }) => {
    const backup = join(dirname(cluster.file), "before.loftbackup");
    cluster.command("backup", "create", backup);
    await saveLost(cluster);
    await ann.sync();
    await whileRestored(cluster, backup, async (restored) => {
      await ann.says("signed-out", /last to have the changes since\. This browser holds what it shows/);
      assert.doesNotMatch(await ann.the("signed-out").innerText(), /All your edits are saved/);
      await ann.enter("secret", JSON.parse(readFileSync(restored.file, "utf8")).secret);
      await ann.says("rescued", /another cluster/);
      await ann.has({ "A.x": 450, "Lost.x": null });
      assert.match(await takeRescued(ann), /"shape":"Lost"/);
      await ann.page.close();
    });
  },
);

scenario(
  "a branch has the edits that are set aside, until they are sent",
  { layout },
  async ({ ann, bob, cluster }) => {
    const goBack = await cluster.keepState();
    await saveLost(cluster);
    await ann.page.close();
    await bob.sync();
    await bob.setOnline(false);
    await bob.select("B");
    await bob.enter("attr-label", "From Bob");
    await bob.stored();
    await goBack();
    for (const site of [0, 1]) await (await cluster.native(site)).digest();
    const [{ name }] = cluster.at(2);
    await cluster.kill(name);
    await bob.page.reload();
    await bob.wasTold(/out of sight/);
    await bob.opened();
    await bob.setOnline(true);

    await bob.has({ "B.label": "" });
    await bob.choose("branches");
    await bob.the("branch-open").click();
    await bob.has({ "B.label": "From Bob" });
    await bob.the("status").click();
    const [file] = await Promise.all([bob.page.waitForEvent("download"), bob.the("download-copy").click()]);
    assert.match(readFileSync(await file.path(), "utf8"), /"shape":"B".*From Bob/);
    await cluster.restart(name);
    await becomes(() => bob.latest("branches"), { current: null, all: [], late: [] });
    await bob.has({ "B.label": "From Bob" });
  },
);
