/** Edits that the copy has handed back. The browser keeps their list until its user dismisses it. */

import type { HandedBack } from "../../model/messages";
import { count } from "../../model/words";
import { layout } from "../address";
import { h } from "../dom";
import { download } from "../download";
import { SharedValue } from "../shared-value";
import { on, send } from "../worker";
import { button, openSheet } from "./dialog";

const MOST_LISTED = 8;

function without(edits: HandedBack[], others: HandedBack[]): HandedBack[] {
  const ids = new Set(others.map(({ id }) => id));
  return edits.filter(({ id }) => !ids.has(id));
}

/** `prefix` stands for the layout and the user. */
export function watchUnconfirmed(prefix: string): void {
  const list = new SharedValue<HandedBack[]>(`${prefix}/unconfirmed/1`, []);
  let dialog: HTMLDialogElement | undefined;
  const show = () => {
    const shown = list.value;
    const lines = shown.flatMap((edit) => edit.lines);
    if (lines.length === 0) return;
    const save = () => download(`${layout}-left-out.txt`, new Blob([`${lines.join("\n")}\n`]));
    const dismiss = async () => {
      await list.change((edits) => without(edits, shown));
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
  on("ready", () => list.change().then(show));
  on("unconfirmed", async (news) => {
    // A tab that was killed may have listed them already.
    await list.change((edits) => without(edits, news).concat(news));
    send("listed", news.length, list.isStored);
    show();
  });
}
