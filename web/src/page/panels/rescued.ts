/** Offers what this browser showed of edits that the cluster has lost. It comes again at each load, until the user has the file. */

import { EARLIER } from "../../model/kept";
import { known } from "../access/session";
import { h } from "../dom";
import { download } from "../download";
import { erase } from "../keeping";
import { ask, on } from "../worker";
import { button, openSheet } from "./dialog";

let dialog: HTMLDialogElement | undefined;

function offer(name: string): HTMLDialogElement {
  const end = async () => {
    await ask("endHeld", name);
    dialog?.close();
    offerFirst();
  };
  const done = button("I have the file", end, { testid: "rescued-done", disabled: true });
  const failure = h("p", { class: "error", hidden: true });
  const save = async () => {
    try {
      download(`${known.name}-stranded-${name}.jsonl`, await ask("layoutFile", name));
    } catch (error) {
      Object.assign(failure, { hidden: false, textContent: String(error) });
    }
    done.disabled = false;
  };
  const [title, cause] = name.startsWith(EARLIER)
    ? [
        "This is another cluster than before",
        "This browser kept the layout of the earlier one. After a restore from a backup, it may be the last to have the changes since.",
      ]
    : [
        "The cluster has lost edits",
        "This browser showed changes that no site has any more. It may be the last to have them.",
      ];
  return openSheet(
    title,
    { testid: "rescued" },
    h("p", {}, cause),
    h("p", {}, "All that it showed is in a layout file, which it keeps until you say that you have it."),
    failure,
    h(
      "footer",
      {},
      done,
      button("Download the file", save, { class: "primary", testid: "rescued-download" }),
    ),
  );
}

let lost: string[] = [];

function offerFirst(): void {
  if (lost.length > 0 && !dialog?.open) dialog = offer(lost[0]);
}

export function offerRescued(): void {
  on("adopted", (database) => void erase((name) => name === database));
  on("rescued", (names) => {
    const isNews = names.some((name) => !lost.includes(name));
    lost = names;
    if (isNews) offerFirst();
  });
}
