/** A modal sheet that Escape, or a click outside it, closes. */

import { type Child, h, type Options } from "../dom";

export function openDialog(options: Options, ...children: Child[]): HTMLDialogElement {
  const click = (event: Event) => event.target === dialog && dialog.close();
  const dialog: HTMLDialogElement = h(
    "dialog",
    { ...options, tabindex: -1, on: { click, close: () => dialog.remove() } },
    h("div", {}, ...children),
  );
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}
