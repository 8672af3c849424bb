/** Whether what a server says may lack another site's edits. */

import { type Child, h } from "../dom";
import { requestJson } from "../server";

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
