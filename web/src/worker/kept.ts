/** The stored copy in IndexedDB. All of a browser's tabs add to one. What to write, and when, is the copy's business. */

import { Pieces } from "loft-wasm";
import { committed, result } from "../model/database";
import { keptName, type Owner, openKept, PIECES } from "../model/kept";
import { restoreImage } from "./image";

export type Chore = { kind: "fold" | "image"; owner: Owner };
export type Read = { pieces: Uint8Array[]; lastKey: IDBValidKey };

function lastKeyOf(store: IDBObjectStore): Promise<IDBValidKey> {
  return result(store.openKeyCursor(null, "prev")).then((cursor) => cursor?.key ?? 0);
}

export async function read(database: IDBDatabase): Promise<Read> {
  const store = database.transaction(PIECES).objectStore(PIECES);
  const [pieces, lastKey] = await Promise.all([result(store.getAll()), lastKeyOf(store)]);
  return { pieces, lastKey };
}

/** Moves some pieces into the WebAssembly. */
export function gather({ cluster, layout, secret }: Owner, pieces: Uint8Array[]): Pieces {
  const gathered = new Pieces(cluster, layout, secret);
  for (const piece of pieces.splice(0)) gathered.add(piece);
  return gathered;
}

/** Makes one change, and waits until it is on disk. */
export async function change(database: IDBDatabase, make: (store: IDBObjectStore) => void): Promise<void> {
  const transaction = database.transaction(PIECES, "readwrite", { durability: "strict" });
  make(transaction.objectStore(PIECES));
  transaction.commit();
  await committed(transaction);
}

export class Kept {
  /** It ends once every change so far has been made, or has failed. */
  written: Promise<unknown> = Promise.resolve();
  onFailure = (_error: unknown) => {};
  /** The cluster is known to have lost what it lacks of this, so the next snapshot leaves none of that. */
  isGivenUp = false;
  private readonly database: Promise<IDBDatabase>;
  private chores: Promise<unknown> = Promise.resolve();
  private readonly waiting = new Set<Chore["kind"]>();
  private isStopped = false;
  private keyAtDial: IDBValidKey = 0;

  constructor(
    private readonly owner: Owner,
    create = true,
  ) {
    this.database = openKept(keptName(owner), create);
    // Its first use reports a failure.
    this.database.catch(() => {});
  }

  /** What cannot be read counts as missing. */
  async read(): Promise<Uint8Array[]> {
    return (await this.database.then(read).catch(() => null))?.pieces ?? [];
  }

  /** It too. */
  async restoreImage(memory: WebAssembly.Memory): Promise<void> {
    await this.database.then((database) => restoreImage(database, memory)).catch(() => {});
  }

  /** If that fails, it makes no more changes. */
  changeOnlyAfter(first: Promise<void>): void {
    this.written = this.written.then(() => first).catch(() => (this.isStopped = true));
  }

  noteDial(): void {
    this.inTurn(async (database) => {
      this.keyAtDial = await lastKeyOf(database.transaction(PIECES).objectStore(PIECES));
    });
  }

  append(piece: Uint8Array): void {
    this.inTurn((database) => change(database, (store) => store.add(piece)));
  }

  /** It reads and writes in one transaction, so that no other tab's fold comes between. */
  replace(piece: Uint8Array): void {
    this.inTurn(async (database) => {
      const transaction = database.transaction(PIECES, "readwrite", { durability: "strict" });
      const [store, older] = [transaction.objectStore(PIECES), IDBKeyRange.upperBound(this.keyAtDial)];
      const pieces = gather(this.owner, await result(store.getAll()));
      const left = this.isGivenUp ? pieces.remnant() : pieces.sidesBeside(piece);
      this.isGivenUp = false;
      store.delete(older);
      if (left) store.add(left);
      store.add(piece);
      transaction.commit();
      await committed(transaction);
    });
  }

  /** Has another worker do a chore, once the changes and chores so far are done. */
  start(kind: Chore["kind"]): void {
    if (this.waiting.has(kind)) return;
    this.waiting.add(kind);
    const { cluster, layout, user, secret } = this.owner;
    this.chores = Promise.all([this.chores, this.written]).then(async () => {
      this.waiting.delete(kind);
      const worker = new Worker(`fold.js${location.search}`, { type: "module" });
      worker.postMessage({ kind, owner: { cluster, layout, user, secret } } satisfies Chore);
      const end = await new Promise<Event>((onmessage) =>
        Object.assign(worker, { onmessage, onerror: onmessage }),
      );
      end.preventDefault();
      worker.terminate();
    });
  }

  private inTurn(step: (database: IDBDatabase) => unknown): void {
    this.written = this.written
      .then(() => this.isStopped || this.database.then(step))
      .catch((error) => this.onFailure(error));
  }
}
