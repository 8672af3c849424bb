/**
 * The user's choice to keep a layout in this browser. It is an item in local storage, with the name of the database.
 * A database that is not chosen is erased, whenever a page finds it.
 *
 * A browser that is killed loses its last minute of local storage. So the database has a duplicate of the choice.
 */

import { committed, result } from "../model/database";
import { HELD_PREFIX, KEPT_PREFIX, NOTES, openKept } from "../model/kept";

const ITEMS = "items";

type Choice = { isChosen: boolean; atMs: number };
type Items = Record<string, string>;

const choiceIn = (item?: string | null): Choice => (item ? JSON.parse(item) : { isChosen: false, atMs: 0 });

export const isChosen = (name: string): boolean => choiceIn(localStorage.getItem(name)).isChosen;

function setChoice(name: string, isChosen: boolean): string {
  const atMs = Math.max(Date.now(), choiceIn(localStorage.getItem(name)).atMs + 1);
  const item = JSON.stringify({ isChosen, atMs } satisfies Choice);
  localStorage.setItem(name, item);
  return item;
}

async function databases(prefix = KEPT_PREFIX): Promise<string[]> {
  const all = await indexedDB.databases().catch(() => []);
  return all.map(({ name = "" }) => name).filter((name) => name.startsWith(prefix));
}

/** Reads a note from a database, or first writes it. One that cannot be had counts as missing. */
export async function note<Value>(name: string, key: string, value?: Value): Promise<Value | undefined> {
  try {
    const database = await openKept(name, value !== undefined);
    const transaction = database.transaction(NOTES, value ? "readwrite" : "readonly", {
      durability: "strict",
    });
    database.close();
    if (value) transaction.objectStore(NOTES).put(value, key);
    const reading = transaction.objectStore(NOTES).get(key);
    transaction.commit();
    await committed(transaction);
    return reading.result;
  } catch {
    return undefined;
  }
}

export async function choose(name: string): Promise<void> {
  // A page on plain HTTP beyond loopback cannot ask.
  void navigator.storage?.persist();
  await note(name, ITEMS, { [name]: setChoice(name, true) });
}

/** Makes a chosen database, which the tab that chose it may not have done yet. Returns whether it is still chosen. */
export async function prepare(name: string): Promise<boolean> {
  if (!isChosen(name)) return false;
  // The worker reports one that cannot be had.
  (await openKept(name).catch(() => null))?.close();
  if (!isChosen(name)) await erase(() => false);
  return isChosen(name);
}

/** One that is being written is erased by its writer. */
async function eraseImages(): Promise<void> {
  const folder = await navigator.storage.getDirectory();
  for await (const file of folder.keys()) {
    if (file.startsWith(KEPT_PREFIX) && !isChosen(decodeURIComponent(file)))
      await folder.removeEntry(file).catch(() => {});
  }
}

/** Ends the choice for some names, and erases all that is not chosen. `goes` is asked about the databases of held copies too. */
export async function erase(goes: (name: string) => boolean): Promise<void> {
  for (const name of Object.keys(localStorage)) {
    if (name.startsWith(KEPT_PREFIX) && isChosen(name) && goes(name)) setChoice(name, false);
  }
  const unchosen = (await databases()).filter((name) => !isChosen(name));
  const held = (await databases(HELD_PREFIX)).filter(goes);
  await Promise.allSettled([...unchosen, ...held].map((name) => result(indexedDB.deleteDatabase(name))));
  await eraseImages().catch(() => {});
}

/** Finishes any choosing or erasing that was cut short. Call it before anything else here. */
export async function recover(): Promise<void> {
  for (const name of (await databases()).filter((name) => !isChosen(name))) {
    const item = (await note<Items>(name, ITEMS))?.[name];
    if (item && choiceIn(item).atMs > choiceIn(localStorage.getItem(name)).atMs)
      localStorage.setItem(name, item);
  }
  void erase(() => false);
}
