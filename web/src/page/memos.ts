/**
 * What this browser's tabs remember for each other: above all their writers. Many people may share the cluster's secret, and
 * their inboxes are then told apart by those alone.
 */

import { haveSitesAnswered } from "./panels/sites";
import { SharedValue } from "./shared-value";
import { latest, on, send } from "./worker";

/** A copy follows up to 1,024 writers, and needs room for its own. */
const MOST_MEMOS = 1000;
const SYNC_PATIENCE_MS = 3000;

const memosOf = (scope: string) => new SharedValue<string[]>(`${scope}/memos/1`, []);

/** What a node still lacks once all sites have answered is lost. The tab then loads again, and that time insists on nothing. */
export async function memosToInsistOn(scope: string): Promise<string[] | null> {
  const [memos, waiver] = [memosOf(scope), `${scope}/insists-on-nothing`];
  if (sessionStorage.getItem(waiver)) {
    sessionStorage.removeItem(waiver);
    return null;
  }
  on("ahead", async () => {
    if (!(await haveSitesAnswered(SYNC_PATIENCE_MS, AbortSignal.timeout(SYNC_PATIENCE_MS)))) return;
    sessionStorage.setItem(waiver, "true");
    location.reload();
  });
  await memos.change();
  return memos.value;
}

export function shareMemos(scope: string): void {
  const memos = memosOf(scope);
  memos.onChange = () => latest.ready === undefined || send("recall", memos.value);
  on("ready", () => memos.change());
  on("memo", (memo) => memos.change((all) => [...all.filter((it) => it !== memo), memo].slice(-MOST_MEMOS)));
}
