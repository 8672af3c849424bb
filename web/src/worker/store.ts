/**
 * Unsaved edits in IndexedDB, so that they outlive the tab.
 *
 * Tabs share one store. Each holds the entries that it found at its start and those that it has added, and removes
 * an entry only in the transaction that stores whatever of it is still unsaved.
 *
 * An entry does not say which unsaved edits it rests on, so it must never be left without them:
 *
 * - A tab's own entries are its whole journal. It copies those that it found, and writes all again if they have gone.
 * - It removes those that it found only while no other tab has added any.
 *
 * A viewer's tab holds only the entries that viewers' tabs have made, so a former editor's edits wait until they can be saved.
 */

import { committed, result } from "../model/database";

const ENTRIES = "unsaved";
/** Releases up to 0.2.0 moved entries here. They are delivered like any others. */
const ASIDE = "aside";

/** What the keys of viewers' entries start with. All others are numbers, which sort before any text. */
const OF_VIEWERS = "viewer/";

type Journal = { add(entry: Uint8Array): void };
type Report = (error: unknown) => void;

export class Store {
  /** Called if the browser's storage is cleared or closed under this tab. */
  onLost = () => {};
  /** The keys of the entries that were there at the start, and of those that this tab has added. */
  private found: IDBValidKey[] = [];
  private own: IDBValidKey[] = [];
  /** Every entry that this tab's next edit may rest on. */
  private journal: Uint8Array[] = [];
  /** The last write failed, so the store lacks some of the journal. */
  private isBehind = false;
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
    this.found = await this.read(journal);
  }

  /** The entries that other tabs have added since this one started. */
  async foreign(): Promise<Uint8Array[]> {
    const entries = this.database.transaction(ENTRIES).objectStore(ENTRIES);
    return Promise.all((await this.foreignKeys(entries)).map((key) => result(entries.get(key))));
  }

  /** The entries that a viewer's tab does not hold. If its user may not even comment, that is all of them. */
  withheld(canComment: boolean): Promise<Uint8Array[]> {
    const range = canComment ? IDBKeyRange.upperBound(OF_VIEWERS, true) : undefined;
    return result(this.database.transaction(ENTRIES).objectStore(ENTRIES).getAll(range));
  }

  /** Adds an entry unless it is empty. With `replace`, it takes the place of all the others that this tab holds. */
  async write(entry: Uint8Array, replace: boolean): Promise<void> {
    const [found, own] = [[...this.found], [...this.own]];
    if (replace) this.journal = [];
    if (entry.length > 0) this.journal.push(entry);
    try {
      const transaction = this.change([ENTRIES]);
      const entries = transaction.objectStore(ENTRIES);
      await Promise.all([
        committed(transaction),
        replace ? this.replace(entries) : this.append(entries, entry),
      ]);
      this.isBehind = false;
    } catch (error) {
      // The keys that an aborted transaction was given are given again, perhaps to another tab.
      [this.found, this.own, this.isBehind] = [found, own, true];
      throw error;
    }
  }

  private async append(entries: IDBObjectStore, entry: Uint8Array): Promise<void> {
    const isWhole = !this.isBehind && this.own.length > 0 && (await result(entries.count(this.own[0]))) > 0;
    if (isWhole) this.own.push(await this.add(entries, entry));
    else await this.rewrite(entries);
  }

  private async replace(entries: IDBObjectStore): Promise<void> {
    if (this.found.length > 0 && (await this.foreignKeys(entries)).length === 0)
      for (const key of this.found.splice(0)) entries.delete(key);
    await this.rewrite(entries);
  }

  private async rewrite(entries: IDBObjectStore): Promise<void> {
    for (const key of this.own) entries.delete(key);
    this.own = await Promise.all(this.journal.map((entry) => this.add(entries, entry)));
  }

  private add(entries: IDBObjectStore, entry: Uint8Array): Promise<IDBValidKey> {
    const key = this.isViewer
      ? `${OF_VIEWERS}${this.tab}/${String(++this.added).padStart(9, "0")}`
      : undefined;
    return result(entries.add(entry, key));
  }

  private async foreignKeys(entries: IDBObjectStore): Promise<IDBValidKey[]> {
    const keys = await result(entries.getAllKeys(this.range));
    const held = new Set([...this.found, ...this.own]);
    return keys.filter((key) => !held.has(key));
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
        this.journal.push(values[index]);
        return true;
      } catch (error) {
        this.report(error);
        return false;
      }
    });
  }
}
