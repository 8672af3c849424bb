/** Making several copies of the selection at a pitch. */

import { canvas } from "../canvas";
import { h } from "../dom";
import { call } from "../worker";

export function repeatSection(): HTMLElement {
  const box = (name: string, placeholder: string, label: string) =>
    h("input", { placeholder, testid: `repeat-${name}`, "aria-label": label, title: label });
  const copies = box("copies", "Copies", "How many copies");
  const across = box("across", "X pitch", "Pitch along X, in millimetres");
  const down = box("down", "Y pitch", "Pitch along Y, in millimetres");
  const submit = async (event: Event) => {
    event.preventDefault();
    if (!(await call("repeat", { copies: copies.value, across: across.value, down: down.value }))) return;
    form.reset();
    canvas.focus();
  };
  const form: HTMLFormElement = h(
    "form",
    { class: "adder repeat", on: { submit } },
    copies,
    across,
    down,
    h("button", { class: "button", testid: "repeat" }, "Repeat"),
  );
  return h("section", {}, form);
}
