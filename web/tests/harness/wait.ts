/** Waiting for states. No test asserts how long anything takes: a wait that outlasts this is taken for a hang. */

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

export const PATIENCE_MS = Number(process.env.LOFT_PATIENCE_MS ?? 90_000);
const POLL_MS = 40;

/** Runs a check until it stops throwing, and returns its answer. */
export async function eventually<T>(check: () => T | Promise<T>): Promise<T> {
  // A timer's stack has lost the test that is waiting.
  const hang = new Error("a state was not reached");
  const deadline = performance.now() + PATIENCE_MS;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (performance.now() > deadline) throw Object.assign(hang, { cause: error });
    }
    await sleep(POLL_MS);
  }
}

/** Waits until something reads as expected. */
export function becomes<T>(read: () => T | Promise<T>, expected: T): Promise<void> {
  return eventually(async () => assert.deepEqual(await read(), expected));
}
