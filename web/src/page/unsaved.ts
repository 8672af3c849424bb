/** Work that is not saved yet. Whatever speaks of it, or leaves the page, first brings in what is being typed. */

import type { Status } from "../model/messages";
import { hasUnsentComment } from "./comments/composer";
import { isTyping } from "./dom";
import { ask, latest, on } from "./worker";

/** Commits a value that is half typed, and answers once `latest.status` counts it. */
export async function finishTyping(): Promise<void> {
  if (isTyping(document.activeElement)) (document.activeElement as HTMLElement).blur();
  if (latest.ready !== undefined) await ask("report");
}

/** Whether a comment, an equation or a new attribute is half typed. Only Enter makes an edit of those. */
export function hasDraft(): boolean {
  return (
    hasUnsentComment() ||
    [...document.querySelectorAll<HTMLInputElement>(".equation input, .adder input")].some(
      (input) => input.value.trim() !== "",
    )
  );
}

/** Answers once a reload would lose no edit, or waiting would not help. */
export async function keepEdits(): Promise<void> {
  await finishTyping();
  await new Promise<void>((resolve) => {
    const check = (status?: Status) => (status?.volatile && status.canStore) || resolve();
    on("status", check);
    check(latest.status);
  });
}
