/** Whether what a server says may lack another site's edits. */

import { type Child, h } from "../dom";
import { requestJson } from "../server";
import { ask, latest } from "../worker";

const SYNC_WAIT_MS = 5000;
const LOOK_MS = 500;

/** Whether this tab's edits are saved, and every site has answered, within a few seconds. */
export function isSynced(): Promise<boolean> {
  const late = new Promise<boolean>((resolve) => setTimeout(resolve, SYNC_WAIT_MS, false));
  return Promise.race([ask("sync").then(() => true), late]);
}

/** The sites that this tab's server could do without, since it cannot reach them. */
export async function absentSites(): Promise<string[]> {
  type Status = { server?: { absent?: string[]; can_do_without?: boolean } | null };
  const status = await requestJson<Status>("status").catch(() => null);
  return (status?.server?.can_do_without && status.server.absent) || [];
}

/** As `isSynced`, but it ends as soon as some sites are found that could be done without. Given those, it waits only for the saving. */
export async function waitForSites(without: string[]): Promise<{ isReady: boolean; absent: string[] }> {
  const [end, syncing] = [performance.now() + SYNC_WAIT_MS, without.length === 0 && isSynced()];
  const pause = () => new Promise<null>((resolve) => setTimeout(resolve, LOOK_MS, null));
  if (!syncing) {
    while (latest.status?.unsaved && performance.now() < end) await pause();
    return { isReady: !latest.status?.unsaved, absent: [] };
  }
  for (;;) {
    const outcome = await Promise.race([syncing, pause().then(absentSites)]);
    if (typeof outcome === "boolean") return { isReady: outcome, absent: [] };
    if (outcome.length > 0) return { isReady: false, absent: outcome };
  }
}

/** Such as "site c and site f". */
export const siteNames = (sites: string[]) => sites.map((site) => `site ${site}`).join(" and ");

/** Has the server wait for all that any site has saved, and says whether it could. */
export function haveSitesAnswered(patienceMs: number, signal: AbortSignal): Promise<boolean> {
  return requestJson(`shapes?limit=1&sync=true&timeout_ms=${patienceMs}`, { signal }).then(
    () => true,
    () => false,
  );
}

export function unansweredNote(testid: string): Child {
  const text = "Not every site has answered, so this may leave out edits that were saved there.";
  return h("p", { class: "caution", role: "alert", testid }, text);
}
