/** Edits are not lost, whatever happens to the network, the tab or the servers. */

import assert from "node:assert/strict";
import { box, scenario } from "./harness/scenario";
import { becomes, eventually } from "./harness/wait";

const layout = [box("A", 450, 150), box("B", 700, 300)];

scenario("offline edits show at once, and merge on return", { layout }, async ({ ann, bob }) => {
  await ann.is("saved");
  await ann.page.getByRole("button", { name: "Saved", exact: true }).waitFor();
  await ann.setOnline(false);
  await ann.move("A", [50, 0]);
  await ann.enter("attr-label", "Offline");
  await ann.has({ "A.x": 500, "A.label": "Offline" });
  await ann.says("status", /Offline · \d+ unsaved edits/);
  await bob.constrain("right-of", "A", "B");
  await bob.sync();
  await bob.has({ "A.x": 450, "A.label": "" });
  await ann.setOnline(true);
  await ann.is("saved");
  await bob.has({ "A.x": 500, "A.label": "Offline", "B.x": 750 });
});

scenario("unsaved edits and Work offline survive a reload", { layout }, async ({ ann, bob }) => {
  await ann.setOnline(false);
  await ann.move("A", [50, 0]);
  await ann.constrain("align-top", "A", "B");
  await ann.has({ "B.y": 150 });
  await ann.stored();
  await ann.page.reload();
  await ann.opened();
  await ann.says("status", /Offline · \d+ unsaved edits/);
  await ann.has({ "A.x": 500, "B.y": 150 });
  await bob.sync();
  await bob.has({ "A.x": 450 });
  await ann.setOnline(true);
  await bob.has({ "A.x": 500, "B.y": 150 });

  // They are delivered once only.
  await bob.move("A", [50, 0]);
  await bob.sync();
  await ann.page.reload();
  await ann.opened();
  await ann.sync();
  await ann.has({ "A.x": 550 });
});

scenario(
  "unsaved edits survive closed tabs and a dead cluster",
  { layout },
  async ({ ann, bob, cluster, openTab }) => {
    const second = await openTab(0);
    const names = cluster.firstAtEachSite();
    for (const name of names) await cluster.kill(name);
    for (const [tab, shape] of [
      [ann, "A"],
      [second, "B"],
    ] as const) {
      await tab.is("offline");
      await tab.move(shape, [50, 0]);
      await tab.stored();
      await tab.page.close();
    }
    for (const name of names) await cluster.restart(name);
    await openTab(0);
    await bob.has({ "A.x": 500, "B.x": 750 });
  },
);

scenario(
  "a moment without an answer loses no edit, even in mid-drag",
  { layout },
  async ({ ann, bob, cluster }) => {
    const names = cluster.firstAtEachSite();
    await ann.drag("A", [30, 40], async () => {
      await bob.has({ "A.x": 480 });
      for (const name of names) cluster.signal(name, "SIGSTOP");
      await ann.pointAt([590, 260], 5);
    });
    await ann.enter("attr-label", "Last words");
    await ann.has({ "A.x": 550, "A.label": "Last words" });
    await ann.says("status", /Saving|Offline/);
    // What was on its way dies with the server.
    for (const name of names) await cluster.kill(name);
    for (const name of names) await cluster.restart(name);
    await bob.has({ "A.x": 550, "A.y": 230, "A.label": "Last words" });
    await ann.is("saved");
  },
);

scenario(
  "a killed or frozen server is left for another",
  { layout, options: [] },
  async ({ ann, bob, cluster }) => {
    const server = () =>
      eventually(async () => (await ann.latest("status")).node ?? assert.fail("no server"));
    const killed = await server();
    await ann.drag("A", [30, 40], async () => {
      await cluster.kill(killed);
      await ann.pointAt([590, 260], 5);
    });
    await bob.has({ "A.x": 550, "A.y": 230 });
    await ann.is("saved");
    assert.notEqual(await server(), killed);

    await cluster.restart(killed);
    const frozen = await server();
    cluster.signal(frozen, "SIGSTOP");
    try {
      await ann.move("B", [50, 0]);
      await bob.has({ "B.x": 750 });
      await ann.is("saved");
    } finally {
      cluster.signal(frozen, "SIGCONT");
    }
  },
);

scenario(
  "an edit that only one server has stays Saving",
  { layout, options: [] },
  async ({ ann, bob, cluster }) => {
    const others = cluster.sites.flatMap((_, site) => cluster.at(site).slice(1));
    for (const { name } of others) await cluster.kill(name);
    await ann.move("A", [50, 0]);
    await ann.has({ "A.x": 500 });
    await ann.says("status", /Saving|Offline/);
    await bob.has({ "A.x": 450 });
    for (const { name } of others) await cluster.restart(name);
    await ann.is("saved");
    await bob.has({ "A.x": 500 });
  },
);

scenario(
  "a site that is cut off says so, saves, and waits for verdicts",
  { layout },
  async ({ ann, bob, cluster }) => {
    cluster.isolate(0);
    await ann.is("cut-off");
    await ann.constrain("align-top", "A", "B");
    await ann.select("B");
    await ann.says("constraint", /Pending/);
    await becomes(() => ann.the("status").getAttribute("data-unsaved"), "0");
    await bob.move("A", [50, 0]);
    await bob.has({ "A.x": 500, "B.y": 300 });

    cluster.isolate();
    await ann.is("saved");
    await becomes(() => ann.the("constraint").getAttribute("data-pending"), "false");
    await ann.has({ "A.x": 500, "B.y": 150 });
  },
);

scenario("Work offline holds for a tab that opens meanwhile", { layout }, async ({ ann, bob, openTab }) => {
  await ann.setOnline(false);
  await ann.move("A", [50, 0]);
  await ann.stored();
  const second = await openTab(0);
  await second.says("status", /Offline · \d+ unsaved edits/);
  await second.has({ "A.x": 500 });
  await second.move("B", [0, 50]);
  await second.stored();
  await bob.sync();
  await bob.has({ "A.x": 450, "B.y": 300 });
  await second.setOnline(true);
  await ann.is("saved");
  await bob.has({ "A.x": 500, "B.y": 350 });
});

scenario(
  "history, releases and exports outlive the page's server",
  { layout, options: [] },
  async ({ ann, cluster }) => {
    const [{ name }] = cluster.at(0);
    await cluster.kill(name);
    await eventually(async () => assert(![name, null].includes((await ann.latest("status")).node)));
    await ann.select("A");
    await ann.the("history-toggle").click();
    await ann.says("history", /Created this box/);
    await ann.choose("releases");
    await ann.enter("release-name", "rev-A");
    await ann.says("release", /rev-A/);
    await ann.the("release-export").click();
    await ann.the("export-region").check();
    await ann.the("export-left").fill("0");
    await ann.the("export-right").fill("10");
    await ann.the("export-go").click();
    await ann.says("export-state", /no shapes there/);
    await ann.the("export-all").check();
    const [file] = await Promise.all([ann.page.waitForEvent("download"), ann.the("export-go").click()]);
    assert.equal(file.suggestedFilename(), "rev-A.svg");
  },
);

scenario(
  "an edit after a sleep offline beats one that was made during it",
  { layout },
  async ({ ann, bob }) => {
    await ann.setOnline(false);
    await ann.is("offline");
    const [worker] = ann.page.workers();
    const [monotonic, date] = [() => performance.now(), () => Date.now()];
    const passes = async (clock: () => number, ms: number) => {
      const until = (await worker.evaluate(clock)) + ms;
      await eventually(async () => assert((await worker.evaluate(clock)) >= until));
    };
    // A tab believes its date only once it has heard no server for a second.
    await passes(monotonic, 1000);
    // The monotonic clock stands still in a sleep.
    const wake = await worker.evaluateHandle(() => {
      const now = performance.now.bind(performance);
      const asleep = now();
      performance.now = () => asleep;
      return () => {
        const slept = now() - asleep;
        performance.now = () => now() - slept;
      };
    });
    await passes(date, 5000);
    await bob.move("A", [150, 0]);
    await bob.has({ "A.x": 600 });
    await bob.sync();
    await passes(date, 2000);
    await wake.evaluate((it) => it());
    await ann.has({ "A.x": 450 });
    await ann.move("A", [50, 0]);
    await ann.has({ "A.x": 500 });
    await ann.setOnline(true);
    await ann.sync();
    await bob.sync();
    await bob.has({ "A.x": 500 });
  },
);

scenario(
  "a constraint that was pending at a reload is not rejected in silence",
  { layout },
  async (scene) => {
    const { ann, bob, cluster } = scene;
    cluster.isolate(0);
    await ann.is("cut-off");
    await bob.constrain("align-top", "B", "A");
    await ann.constrain("align-top", "A", "B");
    await becomes(() => ann.the("status").getAttribute("data-unsaved"), "0");
    await bob.select("B");
    await becomes(() => bob.the("constraint").getAttribute("data-pending"), "false");
    await ann.page.reload();
    await ann.opened();
    await ann.is("cut-off");
    cluster.isolate();
    await ann.says("problem", /rejected: it closes a loop/);
  },
);

scenario("an offline tab's edit is sent from another tab", { layout }, async ({ ann, bob, openTab }) => {
  const other = await openTab(0);
  await other.setOnline(false);
  await other.move("A", [50, 0]);
  await other.stored();
  await ann.says("status", /\d+ unsaved edits? from another tab/);
  await ann.the("status").click();
  await ann.says("send-left", /Go online and reload/);
  await Promise.all([ann.page.waitForEvent("load"), ann.the("send-left").click()]);
  await bob.has({ "A.x": 500 });
  await ann.opened();
  await ann.says("status", /^Saved/);
});

scenario("a drag on a branch is not called saved before its drop", { layout, people: 1 }, async ({ ann }) => {
  await ann.choose("branches");
  await ann.enter("branch-name", "aft");
  await ann.the("branch-bar").waitFor();
  await ann.sync();
  await ann.is("saved");
  await ann.drag("A", [0, 100], async () => {
    await becomes(async () => (await ann.latest("status")).volatile, true);
    await ann.is("saving");
  });
  await ann.is("saved");
});
