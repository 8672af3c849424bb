/** The sample of a cluster whose sites were cut off from each other. */

import assert from "node:assert/strict";
import { cpSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { LOFT, NativeCopy, start } from "../tests/harness/cluster";
import { eventually } from "../tests/harness/wait";
import { answer, box, define, loft, sample, set } from "./kit";

async function drag(copy: NativeCopy, attribute: string): Promise<void> {
  for (let step = 1; step < 1000; step++) await copy.ask(set({ [attribute]: step }), "applied");
  await copy.ask(set({ [attribute]: 1000 }), "saved");
}

async function dragUntilPacked(file: string): Promise<void> {
  const program = start([LOFT, "client", "--site", "a", "--cluster", file]);
  const copy = new NativeCopy(program, "");
  const isPacked = (name: string) =>
    name.startsWith("log.") && readFileSync(`cut/a-1/${name}`).includes("loft packed");
  while (!readdirSync("cut/a-1").some(isPacked)) await drag(copy, "Tank1.y");
  await program.stop();
}

/** Site a holds a deposit that has been released, and one that rests on an edit which only site b has. A long cut leaves a packed log, and merged deposits. */
export async function deposit(isLong = false): Promise<void> {
  const file = "cut/cluster.json";
  const budget = isLong ? ["--disk-budget-mb", "1"] : [];
  const up = start([LOFT, ..."up --dir cut --sites 2 --servers 1 --allow-faults".split(" "), ...budget]);
  await up.line();
  const [, b] = JSON.parse(readFileSync(file, "utf8")).nodes;
  const cut = (...pairs: string[][]) => writeFileSync("cut/cuts.json", JSON.stringify(pairs));
  let again: ReturnType<typeof start> | undefined;
  for (const n of [1, 2]) {
    const program = start([LOFT, "client", "--site", "b", "--cluster", file]);
    const copy = new NativeCopy(program, "");
    await copy.ask({ op: "batch", edits: [box(`Tank${n}`, 1000, 0), box(`Pump${n}`, 3000, 0)] }, "saved");
    await copy.digest();
    cut(["a", "b"], ["b", "a"]);
    await sleep(3000);
    await copy.ask(box(`Apart${n}`, 0, 0), "saved");
    process.kill(again?.child.pid ?? b.pid, "SIGKILL");
    for (const edit of [set({ [`Apart${n}.x`]: 7 }), define(`gap${n}`, `Pump${n}.x = Tank${n}.x + 500`)])
      assert((await copy.ask(edit, "saved")).unseen);
    if (isLong && n === 2) await drag(copy, "Tank2.y");
    await program.stop();
    if (n === 2) break;
    cut();
    again = start(b.command);
    await eventually(() => assert.match(loft(`export --cluster ${file}`), /gap1/));
  }
  answer(`backup create --cluster ${file} ${sample("unseen.loftbackup")}`);
  if (isLong) await dragUntilPacked(file);
  await up.stop();
  for (const name of ["a-1", "b-1", "nodes.json"])
    cpSync(`cut/${name}`, sample(`cut/${name}`), { recursive: true });
  cut();
  const healed = start([LOFT, "up", "--dir", "cut"]);
  await healed.line();
  loft(`export --cluster ${file} -o`, sample("healed.jsonl"));
  await healed.stop();
}
