/** What to say about the copy's events. */

import { when } from "../model/words";
import type { CopyEvent } from "./connection";
import { tell } from "./page";

export function announce(event: CopyEvent): void {
  if (event.type === "branches") {
    tell("moves", event.moves);
    tell("branches", event.branches);
  } else if (event.type === "shelved") {
    tell("shelved", event.branch);
  } else if (event.type === "ended") {
    tell("notice", { key: "branch", text: event.text });
  } else if (event.type === "inbox") {
    tell("inbox", event.inbox);
  } else if (event.type === "arrival") {
    tell("arrival", event.arrival);
  } else if (event.type === "memo") {
    tell("memo", event.memo);
  } else if (
    event.type === "freeze" ||
    event.type === "survivor" ||
    event.type === "belated" ||
    event.type === "unshelved" ||
    event.type === "unkept" ||
    event.type === "aside"
  ) {
    tell("notice", { key: event.type, tone: "warning", text: event.text });
  } else if (event.type === "apart") {
    tell("kept", true);
    const text = `Opened from this computer, with your colleagues’ work as it was ${when(event.storedMs)}.`;
    tell("notice", { key: "apart", text });
    if (event.isAhead) tell("ahead", null);
  } else if (event.type === "mismatch") {
    const text = "This copy differed from the server’s, and is reloading. Your edits are kept.";
    tell("notice", { key: "mismatch", tone: "warning", text });
  }
}
