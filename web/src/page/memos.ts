/**
 * What this browser's tabs remember for each other: above all their writers. Many people may share the cluster's secret, and
 * their inboxes are then told apart by those alone.
 */

import { SharedValue } from "./shared-value";
import { latest, on, send } from "./worker";

/** A copy follows up to 1,024 writers, and needs room for its own. */
const MOST_MEMOS = 1000;

export function shareMemos(scope: string): void {
  const memos = new SharedValue<string[]>(`${scope}/memos/1`, []);
  memos.onChange = () => latest.ready === undefined || send("recall", memos.value);
  on("ready", () => memos.change());
  on("memo", (memo) => memos.change((all) => [...all.filter((it) => it !== memo), memo].slice(-MOST_MEMOS)));
}
