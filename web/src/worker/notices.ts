/** What to say about the copy's events. */

import type { Loss } from "../model/losses";
import type { HandedBack } from "../model/messages";
import type { CopyEvent } from "./connection";
import { tell } from "./page";

/** The losses of one advance go to the page together. */
const losses: Loss[] = [];
const unconfirmed: HandedBack[] = [];

export function announce(event: CopyEvent): void {
  if (event.type === "unconfirmed") {
    if (unconfirmed.push(event.edit) === 1) queueMicrotask(() => tell("unconfirmed", unconfirmed.splice(0)));
  } else if (event.type === "lost") {
    if (losses.push(event.loss) === 1) queueMicrotask(() => tell("losses", losses.splice(0)));
  } else if (event.type === "noted") {
    tell("notes", event.notes);
  } else if (event.type === "watched") {
    tell("watched", event.keepsake);
  } else if (event.type === "doubles" || event.type === "belated" || event.type === "aside") {
    tell("notice", { key: event.type, tone: "warning", text: event.text });
  } else if (event.type === "mismatch") {
    const text = "This copy differed from the server’s, and is reloading. Your edits are kept.";
    tell("notice", { key: "mismatch", tone: "warning", text });
  }
}
