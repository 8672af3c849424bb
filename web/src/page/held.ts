/** What was true when the user began to type. */

import { looksAway } from "./dom";

/** Gives what `read` does, but holds that still from the first key in a box or form until it has been entered or left. */
export function heldWhileTyping<T>(read: () => T): () => T {
  let held: { value: T; within: Element } | undefined;
  const unit = (target: EventTarget | null) =>
    target instanceof Element ? (target.closest("form") ?? target) : null;
  // The event's own handlers come first, since they are what commits.
  const release = () => {
    const ended = held;
    setTimeout(() => {
      if (held === ended) held = undefined;
    });
  };
  const begin = ({ target }: Event) => {
    const within = unit(target);
    if (within && within !== held?.within) held = { value: read(), within };
  };
  addEventListener("input", begin, true);
  addEventListener(
    "focusout",
    (event) => !looksAway(event) && unit(event.relatedTarget) !== held?.within && release(),
    true,
  );
  addEventListener("keydown", ({ key }) => key === "Enter" && release(), true);
  addEventListener("submit", release, true);
  return () => {
    if (held && !held.within.contains(document.activeElement)) release();
    return held ? held.value : read();
  };
}
