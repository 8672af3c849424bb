/** The list of losses, which the browser keeps for each user and layout, and all their tabs share. */

import { addLoss, type Entry, type Loss, type Note, recognised, worthKeeping } from "../model/losses";
import { Flushed, Kept } from "./kept";
import { SharedValue } from "./shared-value";

/** Past these, the oldest entries are only counted, and the oldest notes are dropped. */
const MOST_ENTRIES = 20_000;
const MOST_NOTES = 1000;

type Stored = { entries: Entry[]; dropped: number };

export class Losses {
  onChange = () => {};
  private readonly list: SharedValue<Stored>;
  private readonly notes: Flushed<Note[]>;
  private readonly keepsakes: Flushed<string[]>;
  /** The keepsakes that this tab's next one takes the place of. */
  private covered: string[] = [];

  constructor(scope: string) {
    // Earlier releases kept the list in `localStorage`.
    const earlier = new Kept<Stored>(`${scope}/losses/1`, { entries: [], dropped: 0 });
    this.list = new SharedValue(earlier.key, earlier.read());
    this.notes = new Flushed<Note[]>(`${scope}/shapes/1`, []);
    this.keepsakes = new Flushed<string[]>(`${scope}/watched/1`, []);
    this.list.onChange = () => this.onChange();
  }

  /** The entries, the oldest first. */
  read(): Stored & { isStored: boolean } {
    return { ...this.list.value, isStored: this.list.isStored };
  }

  /** Returns the losses as they are listed. */
  async add(losses: Loss[]): Promise<Loss[]> {
    await this.notes.ready;
    const notes = losses.some(({ restore }) => !restore) ? this.notes.read() : [];
    const byIdentity = new Map(notes.map((note) => [note.identity, note]));
    const known = losses.map((loss) => recognised(loss, byIdentity.get(loss.identity)));
    void this.list.change(({ entries, dropped }) => {
      const byKey = new Map(entries.map((entry) => [entry.key, entry]));
      for (const loss of known) addLoss(byKey, loss, Date.now());
      const kept = [...byKey.values()].slice(-MOST_ENTRIES);
      return { entries: kept, dropped: dropped + byKey.size - kept.length };
    });
    return known;
  }

  /** Removes some entries. One that has changed since it was shown stays. */
  dismiss(shown: Entry[]): void {
    const times = new Map(shown.map(({ key, timeMs }) => [key, timeMs]));
    void this.list.change(({ entries, dropped }) => {
      const rest = entries.filter(({ key, timeMs }) => times.get(key) !== timeMs);
      return { entries: rest, dropped: rest.length > 0 ? dropped : 0 };
    });
  }

  async note(notes: Note[]): Promise<void> {
    await this.notes.ready;
    const renewed = new Set(notes.map(({ identity }) => identity));
    const earlier = this.notes.read().filter(({ identity }) => !renewed.has(identity));
    this.notes.write([...earlier, ...notes].slice(-MOST_NOTES));
  }

  /** What earlier tabs were watching. */
  async inherit(): Promise<string[]> {
    await this.keepsakes.ready;
    this.covered = this.keepsakes.read();
    return this.covered;
  }

  async bequeath(keepsake: string): Promise<void> {
    await this.keepsakes.ready;
    const others = this.keepsakes.read().filter((it) => !this.covered.includes(it));
    this.keepsakes.write(worthKeeping([...others, keepsake]));
    this.covered = [keepsake];
  }
}
