/** Setting one attribute of every selected shape. */

import { canvas } from "../canvas";
import { h, looksAway } from "../dom";
import { call, on } from "../worker";
import { beginTyping } from "./field";

export function setAllSection(): HTMLElement {
  const name = h("input", {
    placeholder: "Name",
    testid: "set-all-name",
    required: true,
    "aria-label": "Name",
  });
  const value = h("input", { placeholder: "Text, or 50 mm", testid: "set-all-value", "aria-label": "Value" });
  let isTyping = false;
  const input = () => {
    if (!isTyping) void beginTyping();
    isTyping = true;
  };
  // Another box, or another selection, starts afresh.
  const focusout = (event: FocusEvent) => {
    isTyping &&= looksAway(event) || form.contains(event.relatedTarget as Node | null);
  };
  const submit = async (event: Event) => {
    event.preventDefault();
    input();
    isTyping = false;
    if (!(await call("setAll", { field: name.value.trim(), typed: value.value }))) return;
    form.reset();
    canvas.focus();
  };
  const form: HTMLFormElement = h(
    "form",
    { class: "adder", on: { submit, input, focusout } },
    name,
    value,
    h("button", { class: "button" }, "Set"),
  );
  const section = h(
    "section",
    { hidden: true },
    h("h3", {}, "Set an attribute of all"),
    h("div", { class: "fields" }, form),
  );
  on("panel", ({ selected }) => {
    section.hidden = selected < 2;
  });
  return section;
}
