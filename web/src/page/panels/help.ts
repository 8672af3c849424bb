/** The sheet of shortcuts. */

import type { Command } from "../commands";
import { h, keycaps } from "../dom";
import { iconButton } from "../icons";
import { openDialog } from "./dialog";

export function showHelp(groups: Record<string, Command[]>): void {
  const row = ({ label, keys }: Command) => h("li", {}, h("span", {}, label), keycaps(keys[0]));
  const columns = Object.entries(groups).map(([title, commands]) =>
    h("section", {}, h("h3", {}, title), h("ul", {}, ...commands.map(row))),
  );
  const dialog: HTMLDialogElement = openDialog(
    { class: "card help", testid: "help" },
    h(
      "header",
      {},
      h("h2", {}, "Shortcuts"),
      iconButton("close", "Close", () => dialog.close()),
    ),
    h("div", { class: "columns" }, ...columns),
    h(
      "p",
      {},
      "To constrain shapes, pick the one that should stay first, then Shift-click those that should follow it.",
    ),
  );
  dialog.focus();
}
