/**
 * Opening a running cluster's layout: cold, and then from what the browser keeps. It prints one JSON line for each figure.
 *
 *     npm run open -- --cluster cluster.json [--profiles DIR]
 */

import assert from "node:assert/strict";
import { readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { type BrowserContext, chromium } from "playwright-core";
import { chromiumPath, FLAGS } from "../tests/harness/chromium";
import { temporaryFolder } from "../tests/harness/cluster";
import { Tab } from "../tests/harness/tab";
import { eventually } from "../tests/harness/wait";
import { report } from "./report";
import { Trace } from "./trace";

const OPENINGS = 3;
const SEARCHES = ["p", "pump", "no such words", "bore >= 100"];

const { cluster, profiles } = parseArgs({
  options: { cluster: { type: "string", default: "cluster.json" }, profiles: { type: "string" } },
}).values;

/** Notes the frames after the last view has come, and after the cover has gone. */
function watchFrames(): void {
  const seen: Record<string, number> = {};
  const signs = { viewMs: "[data-testid=last-view]", ms: "[data-testid=cover][hidden]" };
  const frame = () => {
    for (const [name, sign] of Object.entries(signs)) {
      if (document.querySelector(sign))
        requestAnimationFrame(() => (seen[name] ??= Math.round(performance.now())));
    }
    if (!seen.ms) requestAnimationFrame(frame);
  };
  frame();
  Object.assign(window, { seen });
}

async function open(context: BrowserContext, figure: string): Promise<Tab> {
  const tab = await Tab.blank(context);
  await tab.page.addInitScript(watchFrames);
  const go = () => tab.open(JSON.parse(readFileSync(cluster, "utf8")).url);
  await (profiles
    ? Trace.of(context.browser() ?? assert.fail(), tab.page, go, join(profiles, `${figure}.json`))
    : go());
  await tab.page.waitForFunction("seen.ms");
  const stagesMs = await tab.page.workers()[0].evaluate(
    (pageOrigin) => {
      const at = (ms: number) => Math.round(performance.timeOrigin + ms - pageOrigin);
      return performance
        .getEntriesByType("measure")
        .map((it) => `${it.name} ${at(it.startTime)}-${at(it.startTime + it.duration)}`);
    },
    await tab.page.evaluate(() => performance.timeOrigin),
  );
  const wasmMb = Math.round((await tab.frames()).wasmBytes / 1e6);
  report(figure, {
    ...(await tab.page.evaluate<object>("seen")),
    stagesMs,
    wasmMb,
    shapes: (await tab.latest("status")).shapes,
  });
  return tab;
}

async function time(figure: string, work: () => Promise<unknown>): Promise<void> {
  const start = performance.now();
  await work();
  report(figure, { ms: Math.round(performance.now() - start) });
}

async function use(tab: Tab): Promise<void> {
  await time("problems", () => eventually(async () => assert((await tab.latest("tally")).complete)));
  await tab.press("/");
  for (const words of SEARCHES) {
    await tab.the("search").fill("");
    await time(`search ${words}`, () =>
      tab
        .the("search")
        .fill(words)
        .then(() => tab.selection()),
    );
  }
  await tab.the("search").fill("");
  await tab.press("Escape");
  await time("digest", () => tab.page.evaluate("loft.digest()"));
  await tab.setOnline(false);
  await tab.the("status").click();
  await time("download", () =>
    Promise.all([
      tab.page.waitForEvent("download").then((it) => it.cancel()),
      tab.the("download-copy").click(),
    ]),
  );
  await tab.setOnline(true);
  report("memory", { wasmMb: Math.round((await tab.frames()).wasmBytes / 1e6) });
}

async function main(): Promise<void> {
  const [profile, viewport] = [temporaryFolder(), { width: 1600, height: 1000 }];
  const context = await chromium.launchPersistentContext(profile, {
    executablePath: chromiumPath(),
    args: FLAGS,
    viewport,
  });
  try {
    for (let count = 1; count < OPENINGS; count++) await (await open(context, "cold")).page.close();
    const tab = await open(context, "cold");
    await use(tab);
    await tab.the("status").click();
    await time("keep", () =>
      tab
        .the("keep")
        .check()
        .then(() => tab.says("keep-note", /opens at this address/)),
    );
    await time("fold", async () => {
      // The picture of the view is taken in a pause.
      await tab.page.waitForTimeout(2000);
      await eventually(() => assert.equal(tab.page.workers().length, 1));
    });
    await tab.page.close();
    for (let count = 0; count < OPENINGS; count++) await (await open(context, "kept")).page.close();
  } finally {
    await context.close();
    rmSync(profile, { recursive: true });
  }
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
