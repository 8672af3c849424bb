/** What to do when the site's servers lack edits that this browser has seen, so that none of them will serve it. */

import { count } from "../../model/words";
import { layout } from "../address";
import { h } from "../dom";
import { download } from "../download";
import { ask, latest, on } from "../worker";
import { button, openSheet } from "./dialog";
import { toast } from "./toasts";

const MOST_LISTED = 8;

/** Needs no server. */
export async function downloadCopy(): Promise<void> {
  download(`${layout}.jsonl`, await ask("layoutFile"));
}

export function showStranded(): HTMLDialogElement {
  const isOpen = "ready" in latest;
  const reopen = button(
    "Reopen and keep my edits",
    () => ask("setAside").then(() => location.reload(), fail),
    {
      class: "primary",
      testid: "stranded-reopen",
      disabled: isOpen,
    },
  );
  const save = () => downloadCopy().then(() => (reopen.disabled = false));
  const failure = h("p", { class: "error", hidden: true });
  const fail = (error: Error) => Object.assign(failure, { hidden: false, textContent: error.message });
  return openSheet(
    "Your edits cannot be saved yet",
    { testid: "stranded" },
    h(
      "p",
      {},
      "This browser has seen changes that no server at this site has. ",
      latest.status?.canStore
        ? "Your unsaved edits are safe here."
        : "Your unsaved edits are only in this tab.",
    ),
    h("h3", {}, "If the site is catching up"),
    h("p", {}, "Wait. Saving starts again by itself, and this message goes away."),
    h("h3", {}, "If the cluster has lost data, or went back to an older state"),
    h(
      "p",
      {},
      isOpen && "Download this copy first: it may be the only one with the lost changes. ",
      "Reopening takes the layout as the cluster has it, and makes your unsaved edits again on top.",
    ),
    failure,
    h("footer", {}, isOpen && button("Download this copy", save, { testid: "stranded-download" }), reopen),
  );
}

function showLeftOut(lines: string[], outcome: string, explanation: string): void {
  const save = () => download(`${layout}-left-out.txt`, new Blob([`${lines.join("\n")}\n`]));
  openSheet(
    `${count(lines.length, "change")} ${outcome}`,
    { testid: "left-out" },
    h("p", {}, explanation),
    h(
      "ul",
      { class: "lines" },
      ...lines.slice(0, MOST_LISTED).map((line) => h("li", {}, h("code", {}, line))),
    ),
    lines.length > MOST_LISTED && h("p", { class: "note" }, `and ${lines.length - MOST_LISTED} more`),
    h("footer", {}, button("Download the list", save, { class: "primary" })),
  );
}

let wasStranded = false;
on("status", ({ state }) => {
  if (state === "stranded" && !wasStranded) showStranded();
  if (state !== "stranded" && wasStranded)
    document.querySelector<HTMLDialogElement>("[data-testid=stranded]")?.close();
  wasStranded = state === "stranded";
});

on("rescued", (leftOut) => {
  const explanation = "Your other unsaved edits are back in the layout. These no longer fit it:";
  if (leftOut.length > 0) showLeftOut(leftOut, "could not be made again", explanation);
  else toast({ key: "rescued", text: "Your unsaved edits are back in the layout." });
});

on("unconfirmed", (lines) => {
  const explanation =
    "This browser had stored them, and the layout lacks them. They were undone since, or never saved:";
  if (lines.length > 0) showLeftOut(lines, "may not have been saved", explanation);
});
