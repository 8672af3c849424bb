/** Modal dialogs, which Escape or a click outside closes. */

import { type Child, h, type Options } from "../dom";
import { iconButton } from "../icons";
import { begunHere } from "../worker";

export function openDialog(options: Options, ...children: Child[]): HTMLDialogElement {
  // A selection that is dragged out of the dialog also ends in a click on it.
  let wasOutside = false;
  const pointerdown = (event: Event) => (wasOutside = event.target === dialog);
  const click = (event: Event) => wasOutside && event.target === dialog && dialog.close();
  const dialog: HTMLDialogElement = h(
    "dialog",
    { ...options, tabindex: -1, on: { pointerdown, click, close: () => dialog.remove() } },
    h("div", {}, ...children),
  );
  // The close event comes a frame late, so one that this replaces may still be in the page.
  for (const closed of document.querySelectorAll("dialog:not([open])")) closed.remove();
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * A dialog with a title and a close button. `sheets.css` styles what it usually holds: paragraphs, `label`s around
 * inputs, a `table`, and a `footer` of buttons. The class `wide` makes room for a table.
 */
export function openSheet(title: string, options: Options, ...children: Child[]): HTMLDialogElement {
  const close = iconButton("close", "Close", () => dialog.close(), { testid: "sheet-close" });
  const dialog = openDialog(
    { ...options, class: `card sheet ${options.class ?? ""}`, "aria-label": title },
    h("header", {}, h("h2", {}, title), close),
    ...children,
  );
  (dialog.querySelector<HTMLElement>("[autofocus]") ?? dialog).focus();
  return dialog;
}

/** Does something that cannot be undone, once the user has said so again. */
export function askFirst(question: string, effect: string, verb: string, act: () => unknown): void {
  const end = begunHere(act);
  const confirm = () => {
    dialog.close();
    end();
  };
  const footer = h(
    "footer",
    {},
    button("Cancel", () => dialog.close(), { autofocus: true }),
    button(verb, confirm, { class: "risky", testid: "confirm" }),
  );
  const dialog = openSheet(question, { testid: "question" }, h("p", {}, effect), footer);
}

export function button(label: string, click: () => unknown, options: Options = {}): HTMLButtonElement {
  return h(
    "button",
    { type: "button", ...options, class: `button ${options.class ?? ""}`, on: { click } },
    label,
  );
}
