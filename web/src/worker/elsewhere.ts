/** Edits that wait in this browser's store for another tab, which may be offline or gone, or for a time when they may be saved. */

import { Journal, type Session } from "loft-wasm";

/** A tab that is in touch has its edits saved, and back here, well within this. */
const LOOK_MS = 2000;

/** How many of the edits in some entries this copy has not been sent. */
export function countLacking(session: Session, entries: Uint8Array[]): number {
  const journal = new Journal();
  for (const entry of entries) {
    try {
      journal.add(entry);
    } catch {
      // The next tab that opens reports it.
    }
  }
  return session.lacks(journal);
}

/** Reports, now and then, how many of those have lasted since the last look. */
export async function watchEntries(
  session: Session,
  read: () => Promise<Uint8Array[]>,
  report: (edits: number) => void,
) {
  const look = () => read().catch(() => []);
  for (let earlier = await look(); ; ) {
    await new Promise((resolve) => setTimeout(resolve, LOOK_MS));
    const entries = await look();
    report(Math.min(countLacking(session, earlier), countLacking(session, entries)));
    earlier = entries;
  }
}
