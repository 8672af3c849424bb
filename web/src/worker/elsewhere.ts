/** Edits that wait in this browser's store for another tab, which may be offline or gone. */

import { Journal, type Session } from "loft-wasm";
import type { Store } from "./store";

/** A tab that is in touch has its edits saved, and back here, well within this. */
const LOOK_MS = 2000;

/** Reports, now and then, how many there are that this copy has not been sent. */
export async function watchElsewhere(session: Session, store: Store, report: (edits: number) => void) {
  for (;;) {
    const entries = await store.foreign().catch(() => []);
    await new Promise((resolve) => setTimeout(resolve, LOOK_MS));
    const journal = new Journal();
    for (const entry of entries) {
      try {
        journal.add(entry);
      } catch {
        // The next tab that opens reports it.
      }
    }
    report(session.lacks(journal));
  }
}
