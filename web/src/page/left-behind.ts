/** Edits that this browser still holds for another layout, for another cluster at this address, as after a restore, or from an earlier release. */

import { committed, result } from "../model/database";
import { count } from "../model/words";
import { layout } from "./address";
import { download } from "./download";
import { toast } from "./panels/toasts";
import { SharedValue } from "./shared-value";

async function hasUnsaved(store: string): Promise<boolean> {
  const database = await result(indexedDB.open(store));
  const entries = await result(database.transaction("unsaved").objectStore("unsaved").count());
  database.close();
  return entries > 0;
}

/** The layouts for which a user has unsaved edits. */
export async function layoutsWithUnsaved(cluster: string, user: number): Promise<string[]> {
  const found = [];
  for (const { name = "" } of await indexedDB.databases()) {
    const other = name.split("/")[2];
    if (name === `loft/${cluster}/${other}/${user}` && (await hasUnsaved(name))) found.push(other);
  }
  return found;
}

/** A tab that still holds some of them stores those again with its next edit. */
export async function discardUnsaved(cluster: string, layout: string, user: number): Promise<void> {
  const database = await result(indexedDB.open(`loft/${cluster}/${layout}/${user}`));
  const transaction = database.transaction("unsaved", "readwrite");
  transaction.objectStore("unsaved").clear();
  await committed(transaction).finally(() => database.close());
}

/** Says so once for each such cluster. `own` is the name of this one's store. */
export async function mentionLeftBehind(own: string): Promise<void> {
  const scope = (name: string) => name.replace(/^loft\/[^/]*/, "");
  for (const { name = "" } of await indexedDB.databases().catch(() => [])) {
    if (name === own || scope(name) !== scope(own) || localStorage.getItem(`${name}/mentioned`)) continue;
    if (!(await hasUnsaved(name))) continue;
    const text =
      "This is another cluster than before, as after a restore from a backup. Edits that this browser had not saved to the earlier one are not carried over.";
    toast({ key: "left-behind", tone: "warning", text });
    localStorage.setItem(`${name}/mentioned`, "1");
  }
}

/** Offers the list of handed-back edits that release 0.3.0 kept in this browser, until it has been downloaded. */
export async function offerStoredList(prefix: string): Promise<void> {
  const list = new SharedValue<{ lines: string[] }[]>(`${prefix}/unconfirmed/1`, []);
  await list.change();
  const lines = list.value.flatMap((edit) => edit.lines);
  const save = () => {
    download(`${layout}-left-out.txt`, new Blob([`${lines.join("\n")}\n`]));
    void list.change(() => []);
  };
  const text = `${count(lines.length, "change")} from before an upgrade may not have been saved.`;
  if (lines.length > 0) toast({ key: "left-out", tone: "warning", text }, ["Download the list", save]);
}
