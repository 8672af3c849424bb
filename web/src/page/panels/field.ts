/** A text box on a value that colleagues may change too. */

import { canEdit } from "../access/session";
import { canvas } from "../canvas";
import { h, looksAway, type Options } from "../dom";
import { call } from "../worker";

/** Tells the editor that a box has stopped showing news, so that what is entered is not taken to have seen it. */
export const beginTyping = (shape?: string) => call("beginTyping", { shape: shape ?? null });

/** Stands for a line break, which a box would drop. */
const BREAK = "↵";

/**
 * Enter or leaving it commits what was typed, and Escape takes it back. It shows no news from the first key on, or from
 * `begin`. `shape` gives the id of the shape that it is about.
 */
export function field(
  options: Options,
  commit: (typed: string) => unknown,
  shape?: () => string | undefined,
) {
  let [value, edited, hasBegun, hasBreaks, isAway] = ["", false, false, false, false];
  const begin = () => {
    if (!hasBegun) void beginTyping(shape?.());
    hasBegun = true;
  };
  const finish = () => {
    const typed = input.value;
    // What is committed comes back as news, unless it is refused.
    input.value = value;
    if (edited && typed !== value) commit(hasBreaks ? typed.replaceAll(BREAK, "\n") : typed);
    edited = hasBegun = false;
    delete input.dataset.edited;
  };
  const keydown = (event: KeyboardEvent) => {
    if (event.key === "Escape") edited = false;
    if (event.key === "Escape" || event.key === "Enter") canvas.focus();
  };
  const on = {
    input: () => {
      begin();
      edited = true;
      input.dataset.edited = "";
    },
    focus: () => {
      if (!isAway) input.select();
      isAway = false;
    },
    blur: (event: FocusEvent) => {
      isAway = looksAway(event);
      if (!isAway) finish();
    },
    keydown,
    ...options.on,
  };
  const input: HTMLInputElement = h("input", {
    spellcheck: "false",
    readonly: !canEdit(),
    autocomplete: "off",
    ...options,
    on,
  });
  return {
    input,
    begin,
    show(latest: string): void {
      value = latest.replace(/\r\n?|\n/g, BREAK);
      hasBreaks = value !== latest || (edited && hasBreaks);
      if (edited || input.value === value) return;
      // A new value moves the caret to the end, where typing would add to it.
      const { selectionStart: start, selectionEnd: end } = input;
      const [from, to] = [start, end].map((it) => (it === input.value.length ? value.length : it));
      input.value = value;
      if (document.activeElement === input) input.setSelectionRange(start === 0 ? 0 : from, to);
    },
  };
}
