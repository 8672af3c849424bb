/**
 * The editor on the full layout, with 3,000 edits a second arriving. It prints one JSON line for each figure.
 *
 *     npm run bench -- [--minutes 30] [--seconds 8] [--shapes 250000] [--rate 3000] [--profiles DIR]
 */

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { cpus } from "node:os";
import { join } from "node:path";
import { parseArgs } from "node:util";
import type { Browser } from "playwright-core";
import { launch } from "../tests/harness/chromium";
import { Cluster, temporaryFolder } from "../tests/harness/cluster";
import { Tab } from "../tests/harness/tab";
import { eventually } from "../tests/harness/wait";
import { dragAround, ZOOMS } from "./drag";
import { slope, tabMemoryMb } from "./memory";
import { report } from "./report";
import { type Block, generate, startLoad } from "./ship";
import { Trace } from "./trace";

const VIEWPORT = { width: 1600, height: 1000 };
const OPENINGS = 3;

const number = (usual: number) => ({ type: "string", default: String(usual) }) as const;
const {
  values: { profiles, ...options },
} = parseArgs({
  options: {
    minutes: number(0),
    seconds: number(8),
    shapes: number(250_000),
    rate: number(3000),
    profiles: { type: "string" },
  },
});
for (const [name, value] of Object.entries(options)) assert(Number(value) >= 0, `--${name} takes a number`);
const [minutes, seconds] = [Number(options.minutes), Number(options.seconds)];

async function memoryMb(browser: Browser, tab: Tab) {
  return { ...(await tabMemoryMb(browser)), wasm: Math.round((await tab.frames()).wasmBytes / 1e6) };
}

/** In a new profile, from the request for the page until the frame after its cover has gone. */
async function open(browser: Browser, cluster: Cluster): Promise<Tab> {
  const tab = await Tab.blank(await browser.newContext({ viewport: VIEWPORT }));
  await tab.page.addInitScript(() => {
    const longTasks: number[] = [];
    const note = (list: PerformanceObserverEntryList) =>
      longTasks.push(...list.getEntries().map((it) => it.duration));
    new PerformanceObserver(note).observe({ type: "longtask" });
    const openMs = new Promise((resolve) => {
      const frame = () => {
        if (document.querySelector("[data-testid=cover][hidden]"))
          requestAnimationFrame(() => resolve(performance.now()));
        else requestAnimationFrame(frame);
      };
      frame();
    });
    Object.assign(window, { longTasks, openMs });
  });
  await tab.open(cluster.urlAt(0));
  const { shapes, constraints } = await tab.latest("status");
  const [ms, longTasksMs] = [
    Math.round(await tab.page.evaluate("openMs")),
    await tab.page.evaluate("longTasks"),
  ];
  const { timeOrigin, startTime, duration } = await tab.page.workers()[0].evaluate(() => {
    const [{ startTime, duration }] = performance.getEntriesByName("load");
    return { timeOrigin: performance.timeOrigin, startTime, duration };
  });
  const waitMs = Math.round(timeOrigin + startTime - (await tab.page.evaluate(() => performance.timeOrigin)));
  report("open", {
    ms,
    waitMs,
    loadMs: Math.round(duration),
    shapes,
    constraints,
    longTasksMs,
    memoryMb: await memoryMb(browser, tab),
  });
  await eventually(async () => assert((await tab.latest("tally")).complete));
  const roundMs = Math.round((await tab.page.evaluate(() => performance.now())) - ms);
  report("problems", { roundMs, count: (await tab.latest("tally")).count });
  return tab;
}

async function drags(browser: Browser, tab: Tab, blocks: Block[]): Promise<void> {
  for (const zoom of ZOOMS) {
    for (const block of blocks) {
      const { answer, ...drag } = await dragAround(tab, block, zoom, seconds, (work) =>
        Trace.of(browser, tab.page, work, profiles && join(profiles, `${zoom}-${block.kind}.json`)),
      );
      report("drag", {
        zoom,
        ...block,
        ...drag,
        ...answer.frames(),
        longestMainTaskMs: answer.longestMainTaskMs(),
      });
    }
  }
}

/** Drags block after block, untraced. The trend leaves out the first fifth, in which buffers reach their sizes. */
async function endure(browser: Browser, tab: Tab, blocks: Block[]): Promise<void> {
  const [begin, samples] = [performance.now(), [] as [number, number][]];
  for (let round = 0, minute = 0; minute < minutes; round++) {
    const zoom = ZOOMS[Math.floor(round / blocks.length) % ZOOMS.length];
    await dragAround(tab, blocks[round % blocks.length], zoom, seconds, (work) => work());
    await tab.page.waitForTimeout(seconds * 1000);
    minute = (performance.now() - begin) / 60_000;
    const memory = await memoryMb(browser, tab);
    samples.push([minute, memory.own]);
    report("memory", { minute: Number(minute.toFixed(1)), ...memory });
  }
  const longTasks: number[] = await tab.page.evaluate("longTasks");
  report("endurance", {
    minutes,
    mostMb: Math.max(...samples.map(([, mb]) => mb)),
    trendMbPerHour: Math.round(60 * slope(samples.filter(([minute]) => minute > minutes / 5))),
    mainTasksOver50Ms: longTasks.length,
    longestOfThemMs: Math.max(0, ...longTasks),
  });
}

async function main(): Promise<void> {
  const folder = temporaryFolder();
  const blocks = generate(join(folder, "ship.jsonl"), Number(options.shapes));
  const cluster = await Cluster.start(["--wan-ms", "80", "--import", join(folder, "ship.jsonl")]);
  rmSync(folder, { recursive: true });
  const browser = await launch();
  try {
    const machine = { cpu: cpus()[0].model, cores: cpus().length, chromium: browser.version() };
    report("setting", { ...machine, rendering: "software", ...VIEWPORT, ...options });
    const stopLoad = await startLoad(
      cluster,
      Number(options.shapes),
      Number(options.rate),
      60 * minutes + 3600,
    );
    for (let count = 1; count < OPENINGS; count++)
      await (await open(browser, cluster)).page.context().close();
    const tab = await open(browser, cluster);
    if (minutes > 0) await endure(browser, tab, blocks);
    if (seconds > 0) await drags(browser, tab, blocks);

    const progress = await stopLoad();
    await tab.sync();
    const native = await cluster.native(1);
    await eventually(async () => assert.equal(await native.digest(), await tab.digest()));
    assert.deepEqual(tab.faults, []);
    report("end", { sameDigestAsNative: true, progress });
  } finally {
    await browser.close();
    await cluster.stop();
  }
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
