/** Holding what a tab did against the cluster, which is read through `loft` and never through the tab. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual, promisify } from "node:util";
import { LOFT, type NativeCopy } from "../tests/harness/cluster";
import type { Tab } from "../tests/harness/tab";
import { eventually } from "../tests/harness/wait";
import { attributesOf, type Step } from "./work";

/** A layout that has not changed for this long is taken to have no other writers left. */
const QUIET_MS = 5000;

type Change = { values?: Record<string, unknown> };

/** Waits until the layout is still, and returns the digests of the tab and of a native copy. */
export async function digestsAtRest(tab: Tab, native: NativeCopy): Promise<[string, unknown]> {
  for (;;) {
    const before = await native.digest();
    await sleep(QUIET_MS);
    if ((await native.digest()) !== before) continue;
    const inTab = await tab.digest();
    if ((await native.digest()) === before) return [inTab, before];
  }
}

/** The attributes that do not hold what the last step to write them left. */
export async function wrongValues(steps: Step[], native: NativeCopy): Promise<string[]> {
  const wanted = Object.assign({}, ...steps.map(attributesOf));
  const { values } = await native.ask({ op: "get", attrs: Object.keys(wanted) }, "values");
  const wrong = Object.entries(values as object).filter(([name, value]) => value !== wanted[name]);
  return wrong.map(([name, value]) => `${name} is ${value}, not ${wanted[name]}`);
}

/** The steps of one shape that its changes, the oldest first, do not show in order. */
export function missingFrom(changes: Change[], steps: Step[]): Step[] {
  let next = 0;
  return steps.filter(({ values }) => {
    const shows = (change: Change, at: number) =>
      at >= next && isDeepStrictEqual({ ...change.values, ...values }, change.values);
    const found = changes.findIndex(shows);
    next = Math.max(next, found + 1);
    return found < 0;
  });
}

/** Later steps overwrite earlier ones, so only the history can show that each was kept. */
export async function lostSteps(steps: Step[], cluster: string, site: string): Promise<Step[]> {
  const lost: Step[] = [];
  for (const shape of new Set(steps.map((step) => step.shape))) {
    const words = [
      "history",
      shape,
      "--cluster",
      cluster,
      "--site",
      site,
      "--json",
      "--sync",
      "--limit=10000",
    ];
    const changes: Change[] = await eventually(async () => {
      const history = JSON.parse((await promisify(execFile)(LOFT, words, { maxBuffer: 64 << 20 })).stdout);
      assert(history.missing_batches === 0 && !history.more, `the history of ${shape} is not whole`);
      return history.changes;
    });
    lost.push(
      ...missingFrom(
        changes.reverse(),
        steps.filter((step) => step.shape === shape),
      ),
    );
  }
  return lost;
}
