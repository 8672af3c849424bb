/** Editing a label or a gap where it is on the canvas. */

import { canvas } from "../canvas";
import { looksAway } from "../dom";
import { releaseKeys } from "../typeahead";
import { begunHere, call, on } from "../worker";
import { field } from "./field";

export function listenToPrompts(): void {
  on("prompt", (prompt) => {
    const isLabel = "shape" in prompt;
    const options = {
      class: isLabel ? "prompt" : "prompt short",
      testid: "prompt",
      "aria-label": isLabel ? "Label" : "Gap in millimetres",
    };
    const commit = begunHere((typed: string) =>
      isLabel
        ? call("setValue", { shape: prompt.shape, field: "label", typed })
        : call("setGap", { constraint: prompt.constraint, typed }),
    );
    const { input, show, begin } = field(options, commit, () => (isLabel ? prompt.shape : undefined));
    show(prompt.value);
    begin();
    // Half of its greatest width, so that it stays on the page as it grows.
    const margin = isLabel ? 215 : 60;
    input.style.left = `${Math.min(Math.max(prompt.at[0], margin), innerWidth - margin)}px`;
    input.style.top = `${Math.min(Math.max(prompt.at[1], 80), innerHeight - 80)}px`;
    input.addEventListener("blur", (event) => looksAway(event) || setTimeout(() => input.remove()));
    canvas.after(input);
    input.focus();
    releaseKeys();
  });
}
