/**
 * A browser's part in a fault test: one tab works on a running cluster, whose faults and load come from elsewhere.
 *
 * Each step is a line of JSON on standard output, and so is each change of what the tab shows as saved. The last line
 * is the report. The exit status is 1 if that lists a problem.
 */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomInt } from "node:crypto";
import { mkdirSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect, parseArgs } from "node:util";
import type { Point } from "../src/model/calls";
import { launch } from "../tests/harness/chromium";
import { LOFT, NativeCopy, start, temporaryFolder } from "../tests/harness/cluster";
import { Tab } from "../tests/harness/tab";
import { becomes, eventually } from "../tests/harness/wait";
import { digestsAtRest, lostSteps, wrongValues } from "./judge";
import { attributesOf, type Step, work } from "./work";

const USAGE = "usage: --cluster FILE --site NAME --seconds N [--patience SECONDS]";
const VIEWPORT = { width: 1280, height: 800 };
/** Long enough for the status to count the last step. */
const PAUSE_MS = 400;

type ClusterFile = {
  layout: string;
  secret: string;
  tls?: "off" | { authority: string };
  nodes: { site: string; address: string }[];
};

const text = { type: "string" } as const;
const { values: args } = parseArgs({ options: { cluster: text, site: text, seconds: text, patience: text } });
const { cluster: path = "", site = "" } = args;
const [seconds, patienceS] = [Number(args.seconds), Number(args.patience ?? 300)];
if (!(path && site && seconds > 0 && patienceS > 0)) {
  console.error(USAGE);
  process.exit(2);
}
const cluster: ClusterFile = JSON.parse(readFileSync(path, "utf8"));
const authority = typeof cluster.tls === "object" ? cluster.tls.authority : undefined;
const folder = temporaryFolder();
process.on("exit", () => rmSync(folder, { recursive: true, force: true, maxRetries: 3 }));

const steps: Step[] = [];
const problems: string[] = [];
const report = { steps: 0, saved: 0, nodes: [] as string[], digest: "", problems };
/** What the run is waiting for, should it never come. */
let awaited = "the editor to open";

function record(event: string, fields: object): void {
  console.log(JSON.stringify({ event, time: new Date().toISOString(), ...fields }));
}

/** Gives Chromium a home of its own, in which it trusts the cluster's authority. */
function trust(authority: string): void {
  const store = join(folder, ".pki", "nssdb");
  mkdirSync(store, { recursive: true });
  execFileSync("certutil", ["-d", `sql:${store}`, "-N", "--empty-password"]);
  execFileSync("certutil", ["-d", `sql:${store}`, "-A", "-a", "-n", "loft", "-t", "C,,"], {
    input: authority,
  });
  process.env.HOME = folder;
}

/** Opens an empty place far from the layout's origin, at whichever node of the site answers. */
async function open(tab: Tab): Promise<Point> {
  const addresses = cluster.nodes.filter((node) => node.site === site).map((node) => node.address);
  assert(addresses.length > 0, `there is no site ${site}`);
  const min: Point = [-2000 * randomInt(100, 600), -2000 * randomInt(100, 600)];
  const max = [min[0] + VIEWPORT.width, min[1] + VIEWPORT.height];
  const page = `/layouts/${cluster.layout}/#secret=${cluster.secret}&view=${min},${max}`;
  let tries = 0;
  await eventually(() =>
    tab.open(`${authority ? "https" : "http"}://${addresses[tries++ % addresses.length]}${page}`),
  );
  await becomes(() => tab.view(), { min, max } as never);
  return min;
}

/** Records the status in the top bar when it changes. With nothing unsaved, every step so far shows as saved. */
function watcher(tab: Tab): () => Promise<void> {
  let last = "";
  return async () => {
    await sleep(PAUSE_MS);
    const { state, unsaved } = await tab.the("status").evaluate((status) => ({ ...status.dataset }));
    const { node } = await tab.latest("status");
    if (unsaved === "0") report.saved = steps.length;
    if (node && !report.nodes.includes(node)) report.nodes.push(node);
    const status = { state, node, unsaved: Number(unsaved), saved_steps: report.saved };
    if (JSON.stringify(status) !== last) record("status", status);
    last = JSON.stringify(status);
  };
}

async function play(tab: Tab): Promise<void> {
  const [corner, watch] = [await open(tab), watcher(tab)];
  record("open", { corner });
  awaited = "the tab to take a step";
  const end = performance.now() + 1000 * seconds;
  for await (const step of work(tab, corner)) {
    await tab.has(attributesOf(step));
    record("step", { number: steps.push(step), ...step });
    await watch();
    if (performance.now() > end) break;
  }
  awaited = "the last steps to be saved";
  while (report.saved < steps.length) await watch();

  awaited = "a native copy to open";
  const program = start([LOFT, "client", "--cluster", path, "--site", site]);
  assert.equal(JSON.parse(await program.line()).event, "ready");
  const native = new NativeCopy(program, join(folder, "export.jsonl"));
  awaited = "faults and other writers to stop";
  const [inTab, inNative] = await digestsAtRest(tab, native);
  report.digest = inTab;
  if (inTab !== inNative) problems.push(`diverged: a native copy has the digest ${inNative}`);
  problems.push(...(await wrongValues(steps, native)).map((wrong) => `lost: ${wrong}`));
  awaited = "the history";
  const lost = await lostSteps(steps, path, site);
  problems.push(...lost.map((step) => `lost: step ${steps.indexOf(step) + 1} is not in the history`));
  // A tab that finds that it differs loads the layout again, and its digest is then right.
  const notices = await tab.page.evaluate<string[]>("notices");
  problems.push(...notices.filter((it) => /copy differed/.test(it)).map((it) => `diverged: ${it}`));
}

async function main(): Promise<void> {
  if (authority) trust(authority);
  const browser = await launch();
  const tab = await Tab.blank(await browser.newContext({ viewport: VIEWPORT }));
  // Presence warns of each connection that a fault ends.
  Tab.expected = /^Presence: /;
  tab.page.on("crash", () => problems.push("the tab crashed"));
  const stuck = sleep(1000 * (seconds + patienceS)).then(() =>
    problems.push(`stuck: waiting for ${awaited}`),
  );
  const played = play(tab).catch((error) => problems.push(inspect(error).replaceAll(cluster.secret, "...")));
  await Promise.race([played, stuck]);
  problems.push(...tab.faults);
  record("report", { ...report, steps: steps.length });
  const status = problems.length > 0 ? 1 : 0;
  await browser.close();
  process.exit(status);
}

main();
