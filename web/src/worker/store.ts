/**
 * Unsaved edits in IndexedDB, so that they outlive the tab.
 *
 * Tabs share one store. Each holds the entries that it found at its start and those that it has added, and removes
 * an entry only in the transaction that stores whatever of it is still unsaved.
 */

import type { Journal } from "loft-wasm";

const ENTRIES = "unsaved";

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

export class Store {
  private held: IDBValidKey[] = [];

  private constructor(private readonly database: IDBDatabase) {}

  static async open(name: string): Promise<Store> {
    const request = indexedDB.open(name, 1);
    request.onupgradeneeded = () => request.result.createObjectStore(ENTRIES, { autoIncrement: true });
    return new Store(await result(request));
  }

  /** Reads every entry into a journal. One that cannot be read is reported, and left in the store. */
  async restore(journal: Journal, report: (error: unknown) => void): Promise<void> {
    const entries = this.database.transaction(ENTRIES).objectStore(ENTRIES);
    const [keys, values] = await Promise.all([result(entries.getAllKeys()), result(entries.getAll())]);
    for (const [index, key] of keys.entries()) {
      try {
        journal.add(values[index]);
        this.held.push(key);
      } catch (error) {
        report(error);
      }
    }
  }

  /** Adds an entry unless it is empty, and with `replace` removes all the others that this tab holds. */
  async write(entry: Uint8Array, replace: boolean): Promise<void> {
    const transaction = this.database.transaction(ENTRIES, "readwrite");
    const entries = transaction.objectStore(ENTRIES);
    for (const key of replace ? this.held : []) entries.delete(key);
    const added = entry.length > 0 ? entries.add(entry) : null;
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
      transaction.commit();
    });
    if (replace) this.held = [];
    if (added) this.held.push(added.result);
  }
}
