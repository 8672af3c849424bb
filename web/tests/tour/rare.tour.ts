/** States that take a race, a fault or a great deal of work. Those that would take days are reached by a doctored answer. */

import { closeSync, ftruncateSync, openSync } from "node:fs";
import { dirname, join } from "node:path";
import { box, scenario, tie } from "../harness/scenario";
import type { Tab } from "../harness/tab";
import { plant, shot } from "./shot";

/** Keeps a tab's requests from the server while it is pictured. */
async function slowly(tab: Tab, path: RegExp, name: string, action: () => Promise<unknown>): Promise<void> {
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  await tab.page.route(path, (route) => released.then(() => route.continue()));
  await action();
  await shot(tab, name);
  release();
  await tab.page.unrouteAll({ behavior: "wait" });
}

const chain = Array.from({ length: 70 }, (_, n) => [
  box(`F${n}`, 420 + 38 * (n % 14), 140 + 90 * Math.floor(n / 14), { w: 24, h: 40, system: "hull" }),
  ...(n > 0 ? [tie(`f${n}`, `F${n}.x = F${n - 1}.x + ${n % 14 ? 38 : -494}`)] : []),
]).flat();

scenario("long lists", { layout: chain }, async ({ ann, cluster }) => {
  await ann.select("F13");
  await ann.the("why-x").click();
  await ann.says("why", /more constraints/);
  await shot(ann, "why-skipped");

  await slowly(ann, /\/releases$/, "releases-loading", () => ann.choose("releases"));
  await slowly(ann, /\/releases$/, "releasing", () => ann.enter("release-name", "rev-A"));
  await ann.says("release", /rev-A/);
  await shot(ann, "released");
  await ann.press("Escape");
  await ann.move("F0", [15, 0]);
  await ann.sync();
  cluster.command("release", "create", "rev-0");
  await ann.choose("releases");
  await ann.says("release", /rev-0/);
  cluster.command("release", "delete", "rev-0");
  const compare = (name: string) =>
    ann.the("release").filter({ hasText: name }).getByTestId("release-compare").click();
  await compare("rev-0");
  await ann.says("differences", /deleted/);
  await shot(ann, "release-deleted");
  await ann.press("Escape");
  await ann.choose("releases");
  await slowly(ann, /\/compare\?/, "comparing", () => compare("rev-A"));
  await ann.says("difference", /moved/);
  await shot(ann, "comparison-truncated");
  await ann.the("differences").hover();
  await ann.page.mouse.wheel(0, 2000);
  await shot(ann, "comparison-truncated-end");
  await ann.page.getByRole("button", { name: "Show more" }).click();
  await ann.says("difference", /F69/);
  await ann.press("Escape");

  cluster.isolate(0);
  await ann.is("cut-off");
  await ann.choose("releases");
  await ann.says("release-list", /cut off/);
  await ann.enter("release-name", "rev-B");
  await ann.says("release-progress", /Nothing was/);
  await shot(ann, "releases-cut-off");
  cluster.isolate();
});

scenario("races", { layout: plant }, async ({ ann, bob }) => {
  await ann.setOnline(false);
  await ann.constrain("below", "C", "V1");
  await bob.select("V1");
  await bob.press("Delete");
  await bob.sync();
  await ann.setOnline(true);
  await ann.says("problem", /rejected/);
  await shot(ann, "rejected-deleted");
  await ann.the("problem-dismiss").click();

  await ann.setOnline(false);
  await ann.constrain("align-left", "HX1", "D");
  await bob.constrain("lock", "D");
  await bob.sync();
  await ann.setOnline(true);
  await ann.says("problem", /rejected/);
  await shot(ann, "rejected-lock");
  await ann.the("problem-dismiss").click();

  await ann.select("D");
  await slowly(ann, /\/history\?/, "history-loading", () => ann.the("history-toggle").click());
  await ann.says("change-fate", /Rejected/);
  await ann.the("change").last().scrollIntoViewIfNeeded();
  await shot(ann, "history-rejected");
  await ann.select("L1");
  for (let edit = 1; edit <= 11; edit++)
    await ann.enter(edit % 2 ? "attr-part" : "attr-label", `Rev ${edit}`);
  const earlier = ann.page.getByRole("button", { name: "Earlier changes" });
  await earlier.scrollIntoViewIfNeeded();
  await shot(ann, "history-earlier");
  await ann.page.route(/\/history\?/, async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    const lost = { more: false, missing_batches: 3, forgotten_until: "2025-11-30T09:12:44Z" };
    await route.fulfill({ response, json: { ...json, ...lost, changes: json.changes.slice(0, 2) } });
  });
  await ann.says("history-note", /no longer kept/);
  await ann.the("history-note").last().scrollIntoViewIfNeeded();
  await shot(ann, "history-incomplete");
  await ann.page.unrouteAll({ behavior: "wait" });
});

scenario("waiting", { layout: plant }, async ({ ann, bob, cluster }) => {
  cluster.isolate(1);
  await bob.is("cut-off");
  const colleague = await cluster.native(1);
  await bob.setOnline(false);
  await colleague.ask({ op: "define", constraint: "first", eq: "D.y = V1.y + 10" }, "saved");
  await bob.constrain("align-top", "D", "V1");
  await bob.setOnline(true);
  await bob.select("V1");
  await bob.says("constraint-flow", /Waiting/);
  await shot(bob, "waiting");
  cluster.isolate();
  await ann.sync();
});

const labelled = [
  ...plant,
  box("E", 420, 520, { w: 100, h: 100, label: "BLK12-ERSWC-PU2040-DISCH-NRV" }),
  box("G", 640, 520, { w: 100, h: 100, label: "Seewasserkühlpumpendruckleitungsrückschlagventil" }),
  tie("ratio", "D.w := 1 / (A.y - 400)"),
];

scenario("large files", { layout: labelled }, async ({ ann, cluster }) => {
  const path = join(dirname(cluster.file), "whole-ship.drawio");
  const file = openSync(path, "w");
  ftruncateSync(file, 2010 << 20);
  closeSync(file);
  await ann.choose("import");
  await ann.the("import-file").setInputFiles(path);
  await shot(ann, "import-oversized");
  const buffer = Buffer.from("id;part\nA;K-1\n");
  await ann.the("import-file").setInputFiles({ name: "parts.csv", mimeType: "", buffer });
  await slowly(ann, /\/import\?/, "importing", () => ann.the("import-go").click());
  await shot(ann, "import-preview");
  await ann.the("import-apply").click();
  await ann.the("import-done").click();
  await ann.choose("export");
  await slowly(ann, /\/export\?/, "exporting", () => ann.the("export-go").click());
  await ann.wasTold(/leaves out/);
  await shot(ann, "export-left-out");
});

scenario("faults in the tab", { layout: plant }, async ({ ann, bob }) => {
  const [worker] = ann.page.workers();
  await worker.evaluate(`{
    const parse = JSON.parse;
    JSON.parse = (text) => text === "[]" ? ((JSON.parse = parse), [{ type: "mismatch" }]) : parse(text);
    0
  }`);
  await ann.wasTold(/differed/);
  await shot(ann, "mismatch");

  // No hand is this quick: the worker makes them all before it hears of any being saved.
  await ann.select("D");
  await worker.evaluate(() => {
    for (let edit = 0; edit <= 50_000; edit++) {
      const args = ["setValue", { shape: "D", field: "part", typed: `K-${edit}` }];
      dispatchEvent(new MessageEvent("message", { data: { id: 0, name: "call", args } }));
    }
  });
  await ann.the("problem").waitFor();
  await shot(ann, "flood");

  await bob.fillStorage();
  await bob.setOnline(false);
  await bob.move("C", [0, 30]);
  await bob.wasTold(/store/);
  await bob.the("status").click();
  await shot(bob, "storage-failed");
  await bob.press("Escape");
  await bob.setOnline(true);
});
