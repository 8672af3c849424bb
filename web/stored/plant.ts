/** The sample of what 0.5.0 added: undos that give way, seats and slopes, and deposits. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { cpSync, rmSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser } from "playwright-core";
import type { Point } from "../src/model/calls";
import { launch } from "../tests/harness/chromium";
import { LOFT } from "../tests/harness/cluster";
import { deposit } from "./deposits";
import {
  answer,
  answers,
  box,
  create,
  define,
  describeCluster,
  dragUntilCheckpointed,
  HISTORY_MS,
  isCheckpointed,
  loft,
  open,
  sample,
  sampleStorage,
  save,
  serve,
  set,
  tabOf,
  USERS,
  workApart,
  writeJson,
} from "./kit";

const LIVE = [
  "export",
  "problems --json",
  "freezes --json",
  "comment list --json",
  "branch list --json",
  "branch compare aft1 --json",
  "branch compare aft2 --json",
  "bom --cuts",
];
const PAPERS = [
  "release compare rev-1 rev-2 --json",
  "bom --release rev-2 --since rev-1",
  ...["rev-1", "rev-2", "part-2"].flatMap((name) => [
    `release export ${name}`,
    `release export ${name} --format csv`,
    `bom --release ${name} --by steel`,
    `bom --release ${name} --cuts`,
  ]),
];

/** Nils's undos and his Esc give way to Ola's write, and to the leader of his tie. His move of `C` stands. */
async function giveWay(browser: Browser, address: string, n: number): Promise<void> {
  const left = 10_000 * n;
  const [a, b, c, d, leader] = ["A", "B", "C", "D", "Leader"].map((name) => name + n);
  await save(
    "kari",
    ...[a, b, c, d].map((id, at) => box(id, left + 450, 100 + 100 * at)),
    box(leader, left + 800, 550),
  );
  const nils = await tabOf(browser, address, left);
  await nils.move(d, [50, 0]);
  await nils.move(a, [50, 0]);
  await nils.has({ [`${a}.x`]: left + 500 });
  await nils.sync();
  await nils.setOnline(false);
  const typed = Object.fromEntries([a, b, c].map((id) => [`${id}.x`, left + 800]));
  await save("ola", set(typed), define(`tie${n}`, `${d}.x = ${leader}.x`));
  await nils.the("canvas").focus();
  for (const _ of [a, d]) await nils.undo();
  await nils.drag(b, [100, 0], async () => {
    await nils.has({ [`${b}.x`]: left + 550 });
    await nils.press("Escape");
  });
  for (const _ of [1, 2]) await nils.move(c, [50, 0]);
  await nils.undo();
  await nils.has({ [`${a}.x`]: left + 450, [`${c}.x`]: left + 500 });
  await nils.setOnline(true);
  await nils.has({ ...typed, [`${c}.x`]: left + 500, [`${d}.x`]: left + 800 });
  await nils.sync();
  await nils.page.context().close();
}

/** A sloped main with two flanges and a branch that has a valve, and a level run with a valve, a tee and a branch. */
async function drawPiping(browser: Browser, address: string, n: number): Promise<void> {
  const left = 10_000 * n + 2000;
  const tank = (name: string, x: number, y: number) =>
    create(name + n, "tank", { x: left + 4 * x, y: 4 * y, w: 320, h: 240 });
  await save("kari", tank("Fore", 400, 100), tank("Aft", 900, 100), tank("Sump", 660, 330));
  await save("kari", tank("Port", 400, 450), tank("Starboard", 900, 450), tank("Well", 660, 650));
  const nils = await tabOf(browser, address, left, 4);
  const place = (it: string | Point): string | Point =>
    typeof it === "string" ? it + n : [left + 4 * it[0], 4 * it[1]];
  const run = async (...places: (string | Point)[]) => {
    await nils.the("canvas").focus();
    await nils.press("p");
    for (const it of places) await nils.click(place(it));
    return (await nils.selection())[0];
  };
  const put = async (kind: string, at: Point) => {
    await nils.the(`tool-${kind}`).click();
    await nils.click(place(at));
    return (await nils.selection())[0];
  };
  // The places are on the screen, which shows 4 mm to a pixel.
  const main = await run("Fore", "Aft");
  const early = await put("flange", [800, 130]);
  await nils.enter("equation", `${main}.y2 = ${main}.y1 + (${main}.x2 - ${main}.x1) / 20`);
  await nils.the("problem-fix").first().click();
  await nils.has({ [`${early}.cy`]: 584 });
  const branch = await run("Sump", [700, 141]);
  const [late, upright] = [await put("flange", [600, 136]), await put("valve", [700, 240])];
  const level = await run("Port", "Starboard");
  await run("Well", [700, 480]);
  await put("tee", [700, 480]);
  const valve = await put("valve", [570, 480]);
  await nils.has({ [`${late}.cy`]: 544, [`${upright}.sits_on`]: branch, [`${valve}.sits_on`]: level });
  await nils.sync();
  await nils.page.context().close();
  await save(
    "kari",
    set({ [`Aft${n}.x`]: left + 3800.5, [`Starboard${n}.x`]: left + 3700, [`${level}.block`]: n }),
  );
}

/** `steel` has a number and a text: the number is the older on `Plate`, and the newer on `Sheet`. */
async function giveBothTypes(n: number): Promise<void> {
  const [plate, sheet] = [`Plate${n}`, `Sheet${n}`];
  await save("kari", box(plate, 0, -500 * n, "tank"), box(sheet, 200, -500 * n, "tank"));
  const [kari, ola] = [await open("kari"), await open("ola")];
  await ola.go("offline");
  await kari.save(set({ [`${plate}.steel`]: 304, [`${sheet}.steel`]: "304L" }));
  await ola.edit(set({ [`${plate}.steel`]: "316L", [`${sheet}.steel`]: 316 }));
  await kari.save(
    define(`grade${n}`, `${plate}.w := ${plate}.steel / 2`),
    define(`name${n}`, `${sheet}.label := ${sheet}.steel`),
  );
  await ola.go("online");
  await ola.save();
  for (const copy of [kari, ola]) await copy.end();
}

function plan(n: number): void {
  loft(`freeze block${n} --cluster kari.json --where`, `id = "Vessel${n}" or id = "Plate${n}"`);
  loft(`comment add --cluster kari.json --shape A${n}`, "Worn, @ola");
  loft(`branch create aft${n} --cluster kari.json`);
  const steps = [
    set({ [`B${n}.y`]: 700, [`Sheet${n}.grade`]: 5 }),
    create(`Spare${n}`, "box"),
    { op: "sync" },
  ];
  const input = steps.map((it) => `${JSON.stringify(it)}\n`).join("");
  execFileSync(LOFT, `client --site a --cluster kari.json --branch aft${n}`.split(" "), { input });
  writeFileSync("problems.json", answer("problems --json"));
  loft(`release create rev-${n} --cluster kari.json --accept-listed problems.json`);
}

async function work(browser: Browser, address: string, n: number): Promise<void> {
  await workApart(n);
  await giveWay(browser, address, n);
  await drawPiping(browser, address, n);
  await giveBothTypes(n);
  plan(n);
}

/** Nils's tab has not saved a move of `C2`, nor the undo of a saved move of `B2`. */
async function leaveTab(browser: Browser, address: string): Promise<void> {
  const nils = await tabOf(browser, address, 20_000);
  await nils.move("B2", [100, 0]);
  await nils.has({ "B2.x": 20_900 });
  await nils.sync();
  await nils.setOnline(false);
  await nils.the("canvas").focus();
  await nils.undo();
  await nils.move("C2", [0, 100]);
  await nils.has({ "B2.x": 20_800, "C2.y": 400 });
  await sampleStorage(nils);
}

/** All that ends in 1 is in the checkpoints, and all that ends in 2 only in the log. */
export async function plant(address: string): Promise<void> {
  describeCluster("stored-sample", address);
  let server = await serve("--dir", sample("data"), "--new", "--disk-budget-mb", "1");
  for (const user of USERS) loft(`user add ${user} --role editor --out ${user}.json`);
  const browser = await launch();
  await work(browser, address, 1);
  await dragUntilCheckpointed();
  await server.stop();
  server = await serve("--dir", sample("data"));

  // Its removal is overdue when it comes, so settlement goes through all that ends in 2 again.
  const laptop = await open("cluster", sample("client"));
  await sleep(HISTORY_MS);
  await laptop.go("offline");
  await laptop.edit({ op: "remove", constraint: "first1" }, set({ "Left1.x": 50, "Aft1.y": 390 }));
  await laptop.end();
  rmSync(sample("client/lock"));

  await work(browser, address, 2);
  writeFileSync("problems.json", answer("problems --json"));
  loft("release create part-2 --cluster kari.json --accept-listed problems.json --where", "block = 2");
  await leaveTab(browser, address);
  await browser.close();
  writeJson("answers.json", await answers([...LIVE, ...PAPERS]));
  loft("backup create", sample("main.loftbackup"));
  await sleep(HISTORY_MS);
  server.child.kill("SIGKILL");
  await once(server.child, "exit");
  assert.deepEqual(isCheckpointed("Vessel2"), [false, false]);

  for (const name of ["data", "client"]) cpSync(sample(name), name, { recursive: true });
  server = await serve("--dir", "data");
  await (await open("cluster", "client")).end();
  writeJson("delivered.json", await answers(LIVE));
  await server.stop();
  await deposit();
}
