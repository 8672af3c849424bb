/** Held copies in IndexedDB: what a tab showed, until the cluster is known to have all of it, or the user has it in a file. */

import { HeldCopies, type Session } from "loft-wasm";
import { committed, result } from "../model/database";
import { heldName, keptName, NOTES, type Owner, openKept } from "../model/kept";
import { gather, read } from "./kept";
import { tell } from "./page";

/** Without `bytes` the user has its file, and it only keeps the same copy from being held again. */
type Note = { bytes?: Uint8Array; isLost?: boolean };

async function notesIn(name: string): Promise<[string, Note][]> {
  const database = await openKept(name, false);
  const store = database.transaction(NOTES).objectStore(NOTES);
  database.close();
  const [names, notes] = await Promise.all([result(store.getAllKeys()), result(store.getAll())]);
  return names.map((name, place) => [String(name), notes[place]]);
}

export class Holding {
  private readonly notes = new Map<string, Note>();
  private written: Promise<unknown> = Promise.resolve();
  /** The name under which this tab is held, while it is stranded or its cluster may have been replaced. */
  private own: string | null = null;

  constructor(private readonly owner: Owner) {}

  /** What cannot be read stays for a later tab. */
  async read(): Promise<void> {
    for (const [name, note] of await notesIn(heldName(this.owner)).catch(() => []))
      this.notes.set(name, note);
  }

  /** Holds what the user has of earlier clusters at this address. Nothing can say what this one lacks of that. */
  async adoptEarlier(): Promise<void> {
    for (const { name = "" } of await indexedDB.databases().catch(() => [])) {
      const earlier = { ...this.owner, cluster: name.split("/")[1] };
      if (earlier.cluster !== this.owner.cluster && [keptName(earlier), heldName(earlier)].includes(name))
        await this.adopt(name, earlier).catch(() => {});
    }
  }

  /** What fails stays for a later tab. What cannot be stored again is offered all the same. */
  private async adopt(database: string, earlier: Owner): Promise<void> {
    const copies = new HeldCopies();
    if (database === keptName(earlier)) {
      const opened = await openKept(database, false);
      copies.addStored(gather(earlier, (await read(opened).finally(() => opened.close())).pieces));
    } else for (const [, { bytes }] of await notesIn(database)) if (bytes) copies.add(bytes);
    const writes = [];
    for (let task = copies.takeForLaterCluster(); task; task = copies.takeForLaterCluster()) {
      const { name, bytes } = task;
      task.free();
      if (!this.notes.has(name)) writes.push(this.write(name, { bytes, isLost: true }));
    }
    await Promise.all(writes).finally(() => this.offer());
    tell("adopted", database);
  }

  /** Call it on a new session. */
  resume(session: Session): void {
    const [open, ended] = [new HeldCopies(), [] as string[]];
    for (const [name, { bytes, isLost }] of this.notes) {
      if (bytes && !isLost) open.add(bytes);
      else ended.push(name);
    }
    session.hold(open, ended);
  }

  /** Fails unless it is on disk. */
  add(name: string, bytes: Uint8Array): Promise<void> {
    return this.write(name, { bytes });
  }

  hearFate(name: string, isLost: boolean): void {
    if (isLost) this.write(name, { ...this.notes.get(name), isLost }).catch(() => {});
    else this.drop(name);
    this.offer();
  }

  /** Tells the page of those that have lost edits. */
  offer(): void {
    const lost = [...this.notes].filter(([, { isLost }]) => isLost).map(([name]) => name);
    tell("rescued", lost);
  }

  bytesOf(name: string): Uint8Array {
    return this.notes.get(name)?.bytes ?? new Uint8Array();
  }

  /** The user has it in a file. One that stays is only offered again. */
  async end(name = this.own): Promise<void> {
    if (name !== null) await this.write(name, {}).catch(() => {});
    this.offer();
  }

  /** A tab that is stranded may be closed or reloaded at any moment. */
  async holdOwn(session: Session): Promise<void> {
    const task = this.own === null && session.asHeld();
    if (!task) return;
    const { name, bytes } = task;
    task.free();
    this.own = name;
    const isHeld = await this.add(name, bytes).then(
      () => this.own === name,
      () => false,
    );
    tell("held", isHeld);
  }

  /** Call it when a node serves the tab. */
  releaseOwn(): void {
    if (this.own === null) return;
    this.drop(this.own);
    this.own = null;
    tell("held", false);
  }

  /** The cluster has all of it. One that stays is only asked about again. */
  private drop(name: string): void {
    this.write(name).catch(() => {});
  }

  private write(name: string, note?: Note): Promise<void> {
    if (note) this.notes.set(name, note);
    else this.notes.delete(name);
    const writing = this.written.then(async () => {
      const database = await openKept(heldName(this.owner), note?.bytes !== undefined);
      const transaction = database.transaction(NOTES, "readwrite", { durability: "strict" });
      database.close();
      if (note) transaction.objectStore(NOTES).put(note, name);
      else transaction.objectStore(NOTES).delete(name);
      transaction.commit();
      await committed(transaction);
    });
    this.written = writing.catch(() => {});
    return writing;
  }
}
