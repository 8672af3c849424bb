/** What the makers of samples share. They run in a temporary folder, which has a cluster file for each user. */

import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser } from "playwright-core";
import { LOFT, NativeCopy, start } from "../tests/harness/cluster";
import { Tab } from "../tests/harness/tab";
import { eventually } from "../tests/harness/wait";

export type Edit = Record<string, unknown>;

const SECRET = "only-for-tests-and-not-a-secret";
/** The history is written within 5 s. */
export const HISTORY_MS = 6000;

export const samples = resolve(process.argv[2]);
export const sample = (name: string) => join(samples, name);

export const create = (shape: string, kind: string, values: Edit = {}) => ({
  op: "create",
  shape,
  kind,
  ...values,
});
export const define = (constraint: string, eq: string) => ({ op: "define", constraint, eq });
export const set = (values: Edit) => ({ op: "set", values });
export const boxes = (...ids: string[]) =>
  ids.map((id, at) => create(id, "box", { x: 450 + 80 * at, y: 300, w: 60, h: 60 }));

export function loft(line: string, ...more: string[]): string {
  return execFileSync(LOFT, [...line.split(" "), ...more], { encoding: "utf8", stdio: "pipe" });
}

export function describeCluster(cluster: string, address: string): void {
  const nodes = [{ name: "a-1", site: "a", role: "server", address }];
  writeFileSync("cluster.json", `${JSON.stringify({ cluster, layout: "main", secret: SECRET, nodes })}\n`);
}

export async function serve(...options: string[]) {
  const server = start([LOFT, "serve", "--cluster", "cluster.json", "--name", "a-1", ...options]);
  await eventually(() => loft("status --cluster cluster.json"));
  return server;
}

export async function open(user: string, folder?: string, wrapper: string[] = []) {
  const options = ["--site", "a", "--cluster", `${user}.json`, ...(folder ? ["--dir", folder] : [])];
  const program = start([...wrapper, LOFT, "client", ...options]);
  const copy = new NativeCopy(program, "");
  const edit = async (...edits: Edit[]) => {
    for (const edit of edits) await copy.ask(edit, "applied");
  };
  await program.line();
  await copy.digest();
  return {
    child: program.child,
    edit,
    save: (...edits: Edit[]) => edit(...edits).then(() => copy.digest()),
    go: (op: "online" | "offline") => copy.ask({ op }, op),
    async end() {
      program.child.stdin.end();
      await once(program.child, "exit");
    },
  };
}

/** Kari and Ola work apart on shapes whose ids end in `n`. She loses work, and his definition is rejected. */
export async function workApart(n: number): Promise<void> {
  const y = 2000 * n;
  const pipe = (name: string, down: number, mounts: Edit = {}) =>
    create(name + n, "pipe", { x1: 200, y1: y + down, x2: 900, y2: y + down, bore: 20, ...mounts });
  const join = (name: string, host: string) =>
    define(`${name.toLowerCase()}${n}`, `${name}${n}.x1 = ${host}${n}.right`);
  const kari = await open("kari");
  await kari.save(
    create(`Vessel${n}`, "tank", { y, w: 200, h: 300 }),
    create(`Doomed${n}`, "tank", { y: y + 400, w: 200, h: 300 }),
    create(`Left${n}`, "box", { y: y + 1200 }),
    create(`Right${n}`, "box", { y: y + 1400 }),
    pipe("Mounted", 100, { start_on: `Vessel${n}` }),
    pipe("Anchored", 200),
    pipe("Loose", 500),
    pipe("Orphan", 600),
    pipe("Free", 900),
    pipe("Open", 1000, { start_on: "", end_on: "" }),
    create(`Fitting${n}`, "valve", { x: 500, y: y + 80, w: 40, h: 40, sits_on: `Mounted${n}` }),
    join("Mounted", "Vessel"),
    join("Anchored", "Vessel"),
    join("Loose", "Doomed"),
  );
  const ola = await open("ola");
  await ola.go("offline");
  await kari.save(
    set({ [`Doomed${n}.label`]: "Bilge", [`Vessel${n}.label`]: "Kari’s" }),
    join("Orphan", "Doomed"),
    define(`first${n}`, `Right${n}.x = Left${n}.x + 100`),
  );
  await kari.end();
  await ola.edit(
    set({ [`Vessel${n}.label`]: "Ola’s" }),
    { op: "delete", shape: `Doomed${n}` },
    define(`second${n}`, `Left${n}.x = Right${n}.x + 100`),
  );
  await ola.go("online");
  await ola.save();
  await ola.end();
}

/** Nils's tab. */
export async function tabOf(browser: Browser, address: string, left: number, scale = 1): Promise<Tab> {
  const tab = await Tab.blank(await browser.newContext({ viewport: { width: 1280, height: 800 } }));
  const token = JSON.parse(readFileSync("nils.json", "utf8")).secret;
  await tab.open(`http://${address}/#secret=${token}&view=${left},0,${left + 1280 * scale},${800 * scale}`);
  await tab.sync();
  return tab;
}

/** Writes the sample of what a tab has stored. */
export async function sampleStorage(tab: Tab): Promise<void> {
  await tab.stored();
  await sleep(HISTORY_MS);
  const [stored] = (await tab.page.context().storageState({ indexedDB: true })).origins;
  writeFileSync(sample("browser.json"), `${JSON.stringify(stored)}\n`);
}

export const USERS = ["kari", "ola", "nils"];

export const box = (id: string, x: number, y: number, kind = "box") =>
  create(id, kind, { x, y, w: 80, h: 60 });
/** Some commands answer with an exit status that is not 0. */
export const answer = (line: string) => spawnSync(LOFT, line.split(" "), { encoding: "utf8" }).stdout;

export async function save(user: string, ...edits: Edit[]): Promise<void> {
  const copy = await open(user);
  await copy.save(...edits);
  await copy.end();
}

export const isCheckpointed = (shape: string) =>
  ["live", "trailing"].map(
    (blob) => spawnSync("grep", ["-q", shape, sample(`data/blob.${blob}`)]).status === 0,
  );

/** A long drag in a small budget puts all so far in the checkpoints. */
export async function dragUntilCheckpointed(): Promise<void> {
  const kari = await open("kari");
  await kari.save(box("Dragged", 0, -5000));
  for (let part = 1; isCheckpointed("Dragged").includes(false); part++)
    await kari.save(...Array.from({ length: 500 }, (_, step) => set({ "Dragged.x": part * 1000 + step })));
  await kari.end();
}

export async function answers(questions: string[]): Promise<Edit> {
  const copy = await open("kari");
  const digest = await copy.save();
  await copy.end();
  const inboxes = Object.fromEntries(USERS.map((it) => [it, answer(`inbox --json --cluster ${it}.json`)]));
  return { digest, inboxes, answers: Object.fromEntries(questions.map((it) => [it, answer(it)])) };
}

export const writeJson = (name: string, value: Edit) =>
  writeFileSync(sample(name), `${JSON.stringify(value, null, 1)}\n`);
