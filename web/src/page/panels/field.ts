/** A text box on a value that colleagues may change too. */

import { canEdit } from "../access/session";
import { canvas } from "../canvas";
import { h, type Options } from "../dom";

/** Enter or leaving it commits what was typed, and Escape takes it back. News never overwrites typing. */
export function field(options: Options, commit: (typed: string) => unknown) {
  let [value, edited] = ["", false];
  const finish = () => {
    const typed = input.value;
    // What is committed comes back as news, unless it is refused.
    input.value = value;
    if (edited && typed !== value) commit(typed);
    edited = false;
  };
  const keydown = (event: KeyboardEvent) => {
    if (event.key === "Escape") edited = false;
    if ((event.key === "Escape" || event.key === "Enter") && !event.isComposing) canvas.focus();
  };
  const on = {
    input: () => (edited = true),
    focus: () => input.select(),
    blur: finish,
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
    show(latest: string): void {
      // The box would drop a line break, and run two words together.
      value = latest.replace(/[\r\n]+/g, " ");
      if (!edited && input.value !== value) input.value = value;
    },
  };
}
