/** The generated layout, and the colleagues who work on it. */

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { type Cluster, LOFT, start } from "../tests/harness/cluster";
import { eventually } from "../tests/harness/wait";

/** A shape, the axis on which it ripples, and how many attributes a step changes. */
export type Block = { kind: string; shape: string; axis: string; attributes: number };

const LOAD_COPIES = 3;

/** Writes the layout, and returns the blocks that ripple. */
export function generate(file: string, shapes: number): Block[] {
  const { stdout, stderr } = spawnSync(LOFT, ["generate", "layout", `--shapes=${shapes}`], {
    maxBuffer: 2 ** 31,
  });
  const lines = [...String(stderr).matchAll(/dragging (\w+)\.(x|y) changes (\d+) attributes \((\w+)\)/g)];
  assert(lines.length > 0, `${LOFT} made no layout with blocks: ${stderr}`);
  writeFileSync(file, stdout);
  return lines.map(([, shape, axis, changed, kind]) => ({ kind, shape, axis, attributes: Number(changed) }));
}

/** Plays the peak workload until it is stopped, less the edits that hold a line of the file `except`. */
export async function startLoad(
  cluster: Cluster,
  shapes: number,
  rate: number,
  seconds: number,
  except = "/dev/null",
) {
  const flags = { shapes, rate, seconds: Math.ceil(seconds), clients: LOAD_COPIES, laptops: 0, joiners: 0 };
  const args = Object.entries(flags).map(([name, value]) => `--${name}=${value}`);
  const script = start([LOFT, "generate", "script", ...args]);
  const filter = start(["grep", "-v", "-F", "-f", except]);
  const load = start([LOFT, "load", "--cluster", cluster.file, "--script", "-"]);
  script.child.stdout.pipe(filter.child.stdin).on("error", () => {});
  filter.child.stdout.pipe(load.child.stdin).on("error", () => {});
  await eventually(() => assert.match(load.errors(), / edits, /));
  return async () => {
    const progress = load.errors().trim().split("\n").at(-1)?.trim();
    assert.equal(load.child.exitCode, null, `the load ended early: ${progress}`);
    await Promise.all([load.stop(), filter.stop(), script.stop()]);
    return progress;
  };
}
