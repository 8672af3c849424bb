/** Edits that this browser still holds for another cluster at this address, as after a restore from a backup. */

import { result } from "../model/database";
import { toast } from "./panels/toasts";

/** Says so once for each such cluster. `own` is the name of this one's store. */
export async function mentionLeftBehind(own: string): Promise<void> {
  const scope = (name: string) => name.replace(/^loft\/[^/]*/, "");
  for (const { name = "" } of await indexedDB.databases().catch(() => [])) {
    if (name === own || scope(name) !== scope(own) || localStorage.getItem(`${name}/mentioned`)) continue;
    const database = await result(indexedDB.open(name));
    const entries = await result(database.transaction("unsaved").objectStore("unsaved").count());
    database.close();
    if (entries === 0) continue;
    const text =
      "This is another cluster than before, as after a restore from a backup. Edits that this browser had not saved to the earlier one are not carried over.";
    toast({ key: "left-behind", tone: "warning", text });
    localStorage.setItem(`${name}/mentioned`, "1");
  }
}
