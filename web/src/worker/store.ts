/**
 * Unsaved edits in IndexedDB, so that they outlive the tab.
 *
 * Tabs share one store. Each holds the entries that it found at its start and those that it has added, and removes
 * an entry only in the transaction that stores whatever of it is still unsaved.
 *
 * A viewer's tab holds only the entries that viewers' tabs have made, so a former editor's edits wait until they can be saved.
 */

import type { Journal } from "loft-wasm";
import { committed, result } from "../model/database";

const ENTRIES = "unsaved";
/** Releases up to 0.2.0 moved entries here. They are delivered like any others. */
const ASIDE = "aside";

/** What the keys of viewers' entries start with. All others are numbers, which sort before any text. */
const OF_VIEWERS = "viewer/";

type Report = (error: unknown) => void;

export class Store {
  /** Called if the browser's storage is cleared or closed under this tab. */
  onLost = () => {};
  private held: IDBValidKey[] = [];
  private readonly range: IDBKeyRange | undefined;
  private readonly tab = `${Date.now()}/${crypto.getRandomValues(new Uint32Array(2))}`;
  private added = 0;

  /** An entry that cannot be read is reported, and left in the store. */
  private constructor(
    private readonly database: IDBDatabase,
    private readonly isViewer: boolean,
    private readonly report: Report,
  ) {
    this.range = isViewer ? IDBKeyRange.lowerBound(OF_VIEWERS) : undefined;
    // An open connection would keep a later release's tab from starting.
    database.onversionchange = () => {
      database.close();
      this.onLost();
    };
    database.onclose = () => this.onLost();
  }

  static async open(name: string, isViewer: boolean, report: Report): Promise<Store> {
    const request = indexedDB.open(name, 1);
    request.onupgradeneeded = () => {
      for (const name of [ENTRIES, ASIDE]) request.result.createObjectStore(name, { autoIncrement: true });
    };
    return new Store(await result(request), isViewer, report);
  }

  /** Reads every unsaved edit into a journal. */
  async restore(journal: Journal): Promise<void> {
    await this.gather();
    this.held = await this.read(journal);
  }

  /** The entries that other tabs have added since this one started. */
  async foreign(): Promise<Uint8Array[]> {
    const entries = this.database.transaction(ENTRIES).objectStore(ENTRIES);
    const [keys, held] = [await result(entries.getAllKeys(this.range)), new Set(this.held)];
    return Promise.all(keys.filter((key) => !held.has(key)).map((key) => result(entries.get(key))));
  }

  /** Adds an entry unless it is empty, and with `replace` removes all the others that this tab holds. */
  async write(entry: Uint8Array, replace: boolean): Promise<void> {
    const transaction = this.change([ENTRIES]);
    const entries = transaction.objectStore(ENTRIES);
    for (const key of replace ? this.held : []) entries.delete(key);
    const key = this.isViewer
      ? `${OF_VIEWERS}${this.tab}/${String(++this.added).padStart(9, "0")}`
      : undefined;
    const added = entry.length > 0 ? entries.add(entry, key) : null;
    transaction.commit();
    await committed(transaction);
    if (replace) this.held = [];
    if (added) this.held.push(added.result);
  }

  private async gather(): Promise<void> {
    if ((await result(this.database.transaction(ASIDE).objectStore(ASIDE).count())) === 0) return;
    const transaction = this.change([ENTRIES, ASIDE]);
    const [done, aside] = [committed(transaction), transaction.objectStore(ASIDE)];
    for (const entry of await result(aside.getAll())) transaction.objectStore(ENTRIES).add(entry);
    aside.clear();
    await done;
  }

  /** By default a browser calls a transaction complete before it is on disk. */
  private change(names: string[]): IDBTransaction {
    return this.database.transaction(names, "readwrite", { durability: "strict" });
  }

  /** Returns the keys of the entries that it could read. */
  private async read(journal: Journal): Promise<IDBValidKey[]> {
    const entries = this.database.transaction(ENTRIES).objectStore(ENTRIES);
    const [keys, values] = await Promise.all([
      result(entries.getAllKeys(this.range)),
      result(entries.getAll(this.range)),
    ]);
    return keys.filter((_, index) => {
      try {
        journal.add(values[index]);
        return true;
      } catch (error) {
        this.report(error);
        return false;
      }
    });
  }
}
