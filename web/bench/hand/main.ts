/**
 * From one person's hand to a colleague's screen at another site, on the full layout at peak load. It prints one JSON
 * line for each drag. `--only` picks drags by a pattern, such as 'floor|direct working'.
 *
 *     npm run hand -- [--short] [--only PATTERN] [--own-screen] [--seconds 20] [--shapes 250000] [--rate 3000] [--port BASE]
 */

import assert from "node:assert/strict";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { cpus } from "node:os";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { parseArgs } from "node:util";
import { Cluster, temporaryFolder } from "../../tests/harness/cluster";
import { ZOOMS } from "../drag";
import { report } from "../report";
import { type Block, generate, startLoad } from "../ship";
import { Browser, VIEWPORT } from "./browser";
import { floor, THREADS } from "./floor";
import { MOST_SECONDS } from "./path";
import { type Case, Scene } from "./scene";

const WAN_MS = 80;
const LONGEST_RUN_SECONDS = 3600;
/** One edit in 30 pulls at one of the four blocks. Those at the hand's block are left out, and made up for. */
const MADE_UP = 120 / 119;

const { values: options } = parseArgs({
  options: {
    short: { type: "boolean", default: false },
    only: { type: "string", default: "" },
    "own-screen": { type: "boolean", default: false },
    seconds: { type: "string" },
    shapes: { type: "string", default: "250000" },
    rate: { type: "string", default: "3000" },
    port: { type: "string" },
  },
});
const seconds = Number(options.seconds ?? (options.short ? 6 : 20));
const [shapes, rate] = [Number(options.shapes), Number(options.rate)];
assert(seconds >= 1 && seconds <= MOST_SECONDS, `--seconds takes a number from 1 to ${MOST_SECONDS}`);
assert(shapes > 0 && rate > 0, "--shapes and --rate take numbers");

const ROUTES = options.short ? ["direct"] : ["direct", "relay"];
const CASES: Case[] = [
  ...ZOOMS.flatMap((zoom) => (["shape", "block"] as const).map((drags) => ({ zoom, drags }))),
  ...(["hand", "screen"] as const).map((kills) => ({ zoom: "working", drags: "shape", kills }) as const),
];
if (!options.short) CASES.push({ zoom: "working", drags: "shape", kills: "hand", afterOutage: true });
const isWanted = (...words: string[]) => new RegExp(options.only).test(words.join(" "));

/** The attributes that follow a block's handle, as a script's edits spell them. */
async function attributesOf(block: Block, cluster: Cluster, layout: string): Promise<string[]> {
  const lines = readFileSync(layout, "utf8").split("\n");
  const before = lines.filter((line) => line.startsWith('{"shape"')).map((line) => JSON.parse(line));
  const copy = await cluster.native(2);
  const move = (dx: number) => copy.ask({ op: "move", shapes: [block.shape], dx, dy: 0 }, "saved");
  await move(1);
  const after = new Map((await copy.export()).map((line) => [line.shape, line]));
  await move(-1);
  await copy.close();
  return before.flatMap((it) =>
    ["x", "x1", "x2"]
      .filter((name) => it[name] !== after.get(it.shape)?.[name])
      .map((name) => `"${it.shape}.${name}":`),
  );
}

async function measure(route: string, cases: Case[], folder: string, hand: Browser, screen: Browser) {
  const [layout, except] = [join(folder, "ship.jsonl"), join(folder, "block.txt")];
  const block = generate(layout, shapes).find(({ axis }) => axis === "x") as Block;
  const flags = { "wan-ms": WAN_MS, import: layout, relays: Number(route === "relay"), port: options.port };
  const given = Object.entries(flags).filter(([, value]) => value);
  const cluster = await Cluster.start(given.map(([name, value]) => `--${name}=${value}`));
  try {
    const attributes = await attributesOf(block, cluster, layout);
    writeFileSync(except, attributes.join("\n"));
    const scene = await Scene.open(cluster, hand, screen, block);
    const stopLoad = await startLoad(
      cluster,
      shapes,
      Math.round(rate * MADE_UP),
      LONGEST_RUN_SECONDS,
      except,
    );
    for (const it of cases)
      report("hand", { route, ...it, ...(await scene.play(it, seconds, options["own-screen"])) });
    const progress = await stopLoad();
    await scene.compare();
    report("end", { route, blockAttributes: attributes.length, sameDigests: true, progress });
    for (const browser of [hand, screen]) await browser.open("about:blank");
  } finally {
    await cluster.stop();
  }
}

async function main(): Promise<void> {
  const folder = temporaryFolder();
  const [hand, screen] = await Promise.all([Browser.launch(), Browser.launch()]);
  try {
    const { product } = await hand.send("Browser.getVersion");
    const machine = { cpu: cpus()[0].model, cores: cpus().length, chromium: product, rendering: "software" };
    report("setting", { ...machine, ...VIEWPORT, wanMs: WAN_MS, shapes, rate, seconds });
    const empty = pathToFileURL(join(folder, "empty.html"));
    writeFileSync(empty, "<!doctype html>");
    for (const thread of THREADS.filter((thread) => isWanted("floor", thread)))
      report("floor", { thread, ...(await floor(hand, empty.href, thread, WAN_MS / 2, seconds)) });
    for (const route of ROUTES) {
      const cases = CASES.filter((it) =>
        isWanted(
          route,
          it.zoom,
          it.drags,
          it.afterOutage ? "outage" : it.kills ? `kills ${it.kills}` : "steady",
        ),
      );
      if (cases.length > 0) await measure(route, cases, folder, hand, screen);
    }
  } finally {
    await Promise.all([hand.close(), screen.close()]);
    rmSync(folder, { recursive: true });
  }
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
