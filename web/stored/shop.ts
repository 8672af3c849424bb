/** The sample of what 0.6.0 added: relations, bounds, heights, specifications, frozen spools, and a long cut. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { deposit } from "./deposits";
import {
  answer,
  answers,
  box,
  create,
  define,
  describeCluster,
  dragUntilCheckpointed,
  type Edit,
  HISTORY_MS,
  isCheckpointed,
  loft,
  open,
  sample,
  save,
  serve,
  set,
  USERS,
  workApart,
  writeJson,
} from "./kit";

const EXAMPLES = resolve("../examples");
const LIVE = [
  "export",
  "problems --json",
  "freezes --json",
  "spec export CS150",
  "bom",
  "bom --cuts",
  "spools --json",
];
const PAPERS = [
  "release compare rev-1 rev-2 --json",
  "bom --release rev-2 --since rev-1",
  ...["rev-1", "rev-2", "part-2"].flatMap((name) => [
    `release export ${name}`,
    `bom --release ${name}`,
    `bom --release ${name} --cuts`,
    `spools --release ${name} --json`,
  ]),
];

const relate = (constraint: string, eq: string) => ({ ...define(constraint, eq), restate: true });

/** The example's skid, with ids that end in `_n`, as the block `n`. */
function importSkid(n: number): void {
  const lines = readFileSync(`${EXAMPLES}/skid.jsonl`, "utf8")
    .replace(/\b((?:TK|[PRFVc])\d+)(?=[."])/g, `$1_${n}`)
    .replace("V-101", `V-10${n}`);
  const placed = (line: string) => {
    const thing: Edit = JSON.parse(line);
    for (const name of ["x", "x1", "x2"]) if (name in thing) thing[name] = Number(thing[name]) + 100_000 * n;
    return `${JSON.stringify(thing.shape ? { ...thing, block: n } : thing)}\n`;
  };
  writeFileSync("skid.jsonl", lines.trim().split("\n").map(placed).join(""));
  loft("import skid.jsonl --cluster kari.json");
}

/** A Z with equal legs and a total, a row at an equal pitch, and a ring whose last tie is only watched. */
async function relateShapes(n: number): Promise<void> {
  const [a, b, c, left] = [`A${n}`, `B${n}`, `C${n}`, 10_000 * n];
  const leg = (id: string, x1: number, y1: number, x2: number, y2: number, ends: Edit = {}) =>
    create(id, "pipe", { x1: left + x1, y1, x2: left + x2, y2, bore: 50, ...ends });
  const ties = [
    `${a}.y2 = ${a}.y1`,
    `${b}.x1 = ${a}.x2`,
    `${b}.y1 = ${a}.y2`,
    `${b}.x2 = ${b}.x1`,
    `${c}.x1 = ${b}.x2`,
    `${c}.y1 = ${b}.y2`,
    `${c}.y2 = ${c}.y1`,
    `${b}.bore = ${a}.bore`,
    `${c}.bore = ${b}.bore`,
  ];
  const pump = (at: number) => `U${at}_${n}`;
  const pitch = (at: number) =>
    relate(`pitch${at}_${n}`, `${pump(at)}.x - ${pump(at - 1)}.x = ${pump(at - 1)}.x - ${pump(at - 2)}.x`);
  await save(
    "kari",
    leg(a, 0, 0, 2000, 0, { start_open: "vent" }),
    leg(b, 2000, 0, 2000, 1000),
    leg(c, 2000, 1000, 3500, 1000, { end_open: "drain" }),
    ...ties.map((eq, at) => define(`z${at}_${n}`, eq)),
    relate(`legs${n}`, `${c}.length = ${a}.length`),
    relate(`total${n}`, `${b}.length + ${a}.length + ${c}.length = 6000`),
    relate(`ring${n}`, `${a}.bore = ${c}.bore`),
    ...[1, 2, 3, 4].map((at) => box(pump(at), left + 500 * at, -2000)),
    pitch(3),
    pitch(4),
    define(`diagonal${n}`, `${pump(1)}.reach := sqrt(2) * 10000`),
  );
}

/** `Unit` and what is tied to it have three bounds. It wants to be at 700, and the bulkhead holds it at 1,180. */
async function bound(n: number): Promise<void> {
  const left = 10_000 * n;
  const [bulkhead, frame, wall, unit, tied] = ["Bulkhead", "Frame", "Wall", "Unit", "Tied"].map(
    (it) => it + n,
  );
  await save(
    "kari",
    ...Object.entries({ [bulkhead]: 0, [frame]: -500, [wall]: 5000, [unit]: 700, [tied]: 900 }).map(
      ([id, x]) => box(id, left + x, -3000),
    ),
    define(`beside${n}`, `${tied}.x = ${unit}.x + 200`),
    define(`gangway${n}`, `${unit}.x >= ${bulkhead}.right + 600`),
    define(`access${n}`, `${tied}.x >= ${frame}.right + 400`),
    define(`room${n}`, `${unit}.right <= ${wall}.x - 300`),
  );
  await save("ola", set({ [`${bulkhead}.x`]: left + 500 }));
}

function release(name: string, ...options: string[]): void {
  writeFileSync("problems.json", answer("problems --json"));
  loft(`release create ${name} --cluster kari.json --accept-listed problems.json`, ...options);
}

async function work(n: number): Promise<void> {
  await workApart(n);
  importSkid(n);
  await relateShapes(n);
  await bound(n);
  loft(`freeze block${n} --cluster kari.json --where`, `block = ${n}`);
  release(`rev-${n}`);
}

/** All that ends in 1 is in the checkpoints, and all that ends in 2 only in the log. */
export async function shop(address: string): Promise<void> {
  describeCluster("stored-sample", address);
  let server = await serve("--dir", sample("data"), "--new", "--disk-budget-mb", "1");
  for (const user of USERS) loft(`user add ${user} --role editor --out ${user}.json`);
  loft("spec import CS150 --cluster kari.json", `${EXAMPLES}/specification.csv`);
  await work(1);
  await dragUntilCheckpointed();
  await server.stop();
  server = await serve("--dir", sample("data"));

  // Its removal is overdue when it comes, so settlement goes through all that ends in 2 again.
  const laptop = await open("cluster", sample("client"));
  await sleep(HISTORY_MS);
  await laptop.go("offline");
  await laptop.edit(
    { op: "remove", constraint: "total1" },
    set({ "Unit1.x": 12_000 }),
    define("headroom1", "U1_1.y <= Wall1.y + 2000"),
  );
  await laptop.end();
  rmSync(sample("client/lock"));

  await work(2);
  release("part-2", "--where", "block = 2");
  writeJson("answers.json", await answers([...LIVE, ...PAPERS]));
  loft("backup create", sample("main.loftbackup"));
  loft("export -o", sample("main.jsonl"));
  await sleep(HISTORY_MS);
  server.child.kill("SIGKILL");
  await once(server.child, "exit");
  assert.deepEqual(isCheckpointed("Bulkhead2"), [false, false]);

  for (const name of ["data", "client"]) cpSync(sample(name), name, { recursive: true });
  server = await serve("--dir", "data");
  await (await open("cluster", "client")).end();
  writeJson("delivered.json", await answers(LIVE));
  await server.stop();
  await deposit(true);
}
