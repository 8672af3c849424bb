/** Edits that the copy has handed back. The browser keeps their list until its user dismisses it. */

import { count } from "../../model/words";
import { layout } from "../address";
import { h } from "../dom";
import { download } from "../download";
import { Kept } from "../losses";
import { on } from "../worker";
import { button, openSheet } from "./dialog";

const MOST_LISTED = 8;

/** `prefix` stands for the layout and the user. */
export function watchUnconfirmed(prefix: string): void {
  const kept = new Kept<string[]>(`${prefix}/unconfirmed/1`, []);
  let dialog: HTMLDialogElement | undefined;
  const show = () => {
    const lines = kept.read();
    if (lines.length === 0) return;
    const save = () => download(`${layout}-left-out.txt`, new Blob([`${lines.join("\n")}\n`]));
    const dismiss = () => {
      kept.write(kept.read().slice(lines.length));
      dialog?.close();
    };
    dialog?.close();
    dialog = openSheet(
      `${count(lines.length, "change")} may not have been saved`,
      { testid: "left-out" },
      h("p", {}, "The layout lacks them. They were undone since, or could not be saved:"),
      h(
        "ul",
        { class: "lines" },
        ...lines.slice(0, MOST_LISTED).map((line) => h("li", {}, h("code", {}, line))),
      ),
      lines.length > MOST_LISTED && h("p", { class: "note" }, `and ${lines.length - MOST_LISTED} more`),
      h(
        "footer",
        {},
        button("Dismiss", dismiss, { testid: "left-out-dismiss" }),
        button("Download the list", save, { class: "primary" }),
      ),
    );
  };
  on("ready", show);
  on("unconfirmed", (lines) => {
    kept.write(kept.read().concat(lines));
    show();
  });
}
