/**
 * `LOFT=PROGRAM npm run stored -- FOLDER` has that program write one sample of all that it stores.
 *
 * A release that changes a format adds a folder to crates/loft/tests/stored. It never rewrites an earlier one.
 * With `browser` after the folder, it writes only a browser's storage and its server's folder, as 0.1.0 and 0.2.0 can.
 * With `teamwork`, it writes what 0.4.0 added, and what that program answered about it. With `plant`, what 0.5.0 added,
 * and with `shop` what 0.6.0 did.
 */

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { launch } from "../tests/harness/chromium";
import { freePort, LOFT, start, temporaryFolder } from "../tests/harness/cluster";
import { CLIENT, startProvider } from "../tests/harness/provider";
import { eventually } from "../tests/harness/wait";
import {
  boxes,
  create,
  define,
  describeCluster,
  type Edit,
  HISTORY_MS,
  loft,
  open,
  sample,
  sampleStorage,
  samples,
  serve,
  set,
  tabOf,
  workApart,
} from "./kit";
import { plant } from "./plant";
import { shop } from "./shop";

/** The first cluster is only there to be restored from. */
async function firstBackup(address: string): Promise<void> {
  describeCluster("first-sample", address);
  const server = await serve("--dir", "first", "--new");
  loft("user add kari --role editor --out first.json");
  const kari = await open("first");
  await kari.save(
    create("Pump", "pump", { x: 1000.5, w: 400, h: 300, label: "Kjølevann 1", mass: 85 }),
    create("Valve", "valve", { w: 100, h: 100, system: "cooling" }),
    create("P-101", "pipe", { x2: 900, bore: 50 }),
    create("Gone", "box"),
    define("gap", "Valve.x = Pump.right + 50"),
    define("end", "'P-101'.x1 := Valve.right"),
    define("level", "Valve.y = Pump.y + 100"),
  );
  await kari.end();
  loft("release create rev-A --cluster first.json --note", "For the pipe shop");
  loft("backup create first.loftbackup --cluster cluster.json");
  await server.stop();
}

/** A long drag in a small budget leaves checkpoints, and volumes of past edits. */
async function drag(): Promise<void> {
  const kari = await open("kari");
  const isIn = (blob: string) => readFileSync(sample(`data/blob.${blob}`)).includes("Orphan1");
  for (let part = 1; !isIn("live") || !isIn("trailing"); part++)
    await kari.save(...Array.from({ length: 1000 }, (_, step) => set({ "Gone.x": part * 10_000 + step })));
  await kari.save(
    set({ "Pump.x": 2000, "Pump.y": 30 }),
    { op: "remove", constraint: "level" },
    { op: "delete", shape: "Gone" },
    define("name", "Valve.label := Pump.label"),
    { op: "check", check: "room", rule: "Valve.x >= Pump.right + 20" },
    ...boxes("A", "B", "C", "D", "E", "F"),
  );
  await kari.end();
}

/** Nils's tab lists a loss on `A`, watches his label of `B`, and has not saved his move of `C`. */
async function useBrowser(address: string): Promise<void> {
  const [browser, ola] = [await launch(), await open("ola")];
  const nils = await tabOf(browser, address, 0);
  await ola.go("offline");
  for (const shape of ["A", "B"]) {
    await nils.select(shape);
    await nils.enter("attr-label", "Nils’s");
    await nils.has({ [`${shape}.label`]: "Nils’s" });
  }
  await nils.sync();
  await ola.edit(set({ "A.label": "Ola’s" }));
  await ola.go("online");
  await nils.has({ "A.label": "Ola’s" });
  const listsLosses = (await nils.the("losses-open").count()) > 0;
  if (listsLosses) await nils.says("losses-open", /1 lost/);
  await ola.end();
  await nils.setOnline(false);
  await nils.move("C", [0, 100]);
  await sampleStorage(nils);
  await browser.close();
}

/** Kari's run is killed while its disk holds up an edit, and behind it the notices of a loss and a rejection. */
async function leaveNoticesUntold(): Promise<void> {
  const folder = sample("untold");
  const slowDisk = `strace -f -D -o /dev/null -e inject=fdatasync:delay_enter=4s -P ${folder}/journal`;
  const [kari, ola] = [await open("kari", folder, slowDisk.split(" ")), await open("ola")];
  await ola.go("offline");
  await kari.save(set({ "D.label": "Kari’s", "E.label": "Kari’s" }));
  const send = (edit: Edit) => kari.child.stdin.write(`${JSON.stringify(edit)}\n`);
  send(define("late", "E.y = F.y + 10"));
  await eventually(() => assert(readFileSync(join(folder, "journal")).includes("late")));
  send(set({ "F.label": "Unsaved" }));
  await ola.edit(define("early", "F.y = E.y + 10"), { op: "delete", shape: "D" });
  await ola.go("online");
  await ola.save();
  await ola.end();
  // An edit has the file written again.
  await eventually(async () => {
    send(set({ "F.label": "Unsaved" }));
    await sleep(1000);
    const watched = readFileSync(join(folder, "watched"), "utf8");
    for (const notice of [/^{"Lost"/m, /^{"Rejected"/m]) assert.match(watched, notice);
  });
  kari.child.kill("SIGKILL");
  await once(kari.child, "exit");
}

async function browserAlone(address: string): Promise<void> {
  describeCluster("stored-sample", address);
  const server = await serve("--dir", sample("data"), "--new");
  for (const user of ["ola", "nils"]) loft(`user add ${user} --role editor --out ${user}.json`);
  const ola = await open("ola");
  await ola.save(...boxes("A", "B", "C"));
  await ola.end();
  await useBrowser(address);
  await server.stop();
}

/** A freeze, comments, a branch, lost work, the activity and a stored copy. */
async function teamwork(address: string): Promise<void> {
  describeCluster("stored-sample", address);
  const server = await serve("--dir", sample("data"), "--new");
  for (const user of ["kari", "ola", "nils"]) loft(`user add ${user} --role editor --out ${user}.json`);
  await workApart(1);
  const kari = await open("kari");
  await kari.save(...boxes("A", "B", "C", "D", "E", "F"), define("row", "F.y = E.y"));
  await kari.end();
  loft("freeze hull --cluster kari.json --where", 'id="D"');
  loft("comment add --cluster kari.json --shape E", "Worn, @ola");
  loft("branch create aft --cluster kari.json");
  const steps = [set({ "E.y": 700 }), create("Spare", "box"), set({ "E.y": 900 }), { op: "sync" }];
  const input = steps.map((it) => `${JSON.stringify(it)}\n`).join("");
  execFileSync(LOFT, "client --site a --cluster kari.json --branch aft".split(" "), { input });
  await useBrowser(address);

  const laptop = await open("cluster", sample("client"));
  await sleep(HISTORY_MS);
  await laptop.go("offline");
  await laptop.edit(create("Tank", "tank", { w: 800, h: 600 }), define("feed", "Tank.x = F.right + 200"));
  await laptop.end();
  rmSync(sample("client/lock"));

  writeFileSync("problems.json", spawnSync(LOFT, ["problems", "--json"]).stdout);
  loft("release create rev-A --cluster kari.json --accept-listed problems.json");
  const questions = [
    "export",
    "release export rev-A",
    "freezes --json",
    "comment list --json",
    "branch list --json",
    "history Vessel1 --json",
    "activity --json",
  ];
  const answers = Object.fromEntries(questions.map((it) => [it, loft(it)]));
  writeFileSync(sample("answers.json"), `${JSON.stringify(answers, null, 1)}\n`);
  loft("backup create", sample("main.loftbackup"));
  await sleep(HISTORY_MS);
  await server.stop();
}

async function everything(address: string): Promise<void> {
  await firstBackup(address);
  describeCluster("stored-sample", address);
  loft("restore first.loftbackup --cluster cluster.json --name a-1 --dir", sample("data"));
  const server = await serve("--dir", sample("data"), "--disk-budget-mb", "1");

  loft("token create kari --out kari.json");
  loft("user add ola --role editor --out ola.json");
  loft("user add nils --role editor --out nils.json");
  const provider = await startProvider([`http://${address}/`], false);
  writeFileSync("client-secret", CLIENT.secret);
  const setting = start([
    LOFT,
    "user",
    "provider",
    provider.issuer,
    "--client-id",
    CLIENT.id,
    "--client-secret-file",
    "client-secret",
  ]);
  await once(setting.child, "exit");
  loft("user link ola ola-at-the-provider");
  provider.stop();

  // The first is in the checkpoints, and the second only in the log.
  await workApart(1);
  await drag();
  await workApart(2);

  // Its edits replace labels that the browser and the killed run are watching.
  const laptop = await open("cluster", sample("client"));
  await laptop.go("offline");
  await useBrowser(address);
  await leaveNoticesUntold();
  await laptop.edit(
    create("Tank", "tank", { w: 800, h: 600 }),
    define("feed", "Tank.x = Valve.right + 200"),
    set({ "Pump.x": 3000 }),
    set({ "B.label": "The laptop’s", "E.label": "The laptop’s" }),
  );
  await laptop.end();

  const listed = spawnSync(LOFT, ["problems", "--json", "--cluster", "cluster.json"]).stdout;
  writeFileSync(sample("problems.json"), listed);
  loft("release create rev-B --cluster kari.json --accept-listed", sample("problems.json"));
  loft("backup create --cluster cluster.json", sample("main.loftbackup"));
  loft("export -o", sample("main.jsonl"));
  await sleep(HISTORY_MS);
  await server.stop();
  for (const folder of ["client", "untold"]) rmSync(sample(`${folder}/lock`));
}

async function main(): Promise<void> {
  const [work, address] = [temporaryFolder(), `127.0.0.1:${await freePort()}`];
  mkdirSync(samples);
  process.chdir(work);
  const kinds: Record<string, typeof everything> = { browser: browserAlone, teamwork, plant, shop };
  await (kinds[process.argv[3]] ?? everything)(address);
  copyFileSync("cluster.json", sample("nodes.json"));
  rmSync(work, { recursive: true });
}

void main();
