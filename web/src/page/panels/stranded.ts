/** What to do when the site's servers lack edits that this browser has seen, so that none of them will serve it. */

import { known } from "../access/session";
import { h } from "../dom";
import { download } from "../download";
import { ask, latest, on, stopped } from "../worker";
import { button, openSheet } from "./dialog";

/** Whether the user has this copy, as it has been since a node last served it. */
let hasFile = false;

/** Needs no server. */
export async function downloadCopy(): Promise<void> {
  download(`${known.name}.jsonl`, await ask("layoutFile"));
  hasFile = true;
}

export function showStranded(): HTMLDialogElement {
  const reload = () => ask("endHeld").then(() => location.reload());
  const reopen = button("Reopen and keep my edits", () => ask("kept").then(reload, fail), {
    class: "primary",
    testid: "stranded-reopen",
    disabled: true,
  });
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
    h("h3", {}, "If a site is out of reach for long, or the cluster has lost data"),
    h(
      "p",
      {},
      "Download this copy first: it may be the only one with the lost changes. ",
      "Reopening takes the layout as this site has it. Your unsaved edits are sent once every site has been heard from.",
    ),
    failure,
    h("footer", {}, button("Download this copy", save, { testid: "stranded-download" }), reopen),
  );
}

let wasStranded = false;
/** A node has lacked some of this copy or not known its sign-in, and none has served it since. */
let isInDoubt = false;
on("status", ({ state, cause, node, unknown }) => {
  if (node !== null) [isInDoubt, hasFile] = [false, false];
  else isInDoubt ||= unknown || state === "stranded" || cause.includes("lacks edits");
  if (state === "stranded" && !wasStranded) {
    hasFile = false;
    showStranded();
  }
  if (state !== "stranded" && wasStranded)
    document.querySelector<HTMLDialogElement>("[data-testid=stranded]")?.close();
  wasStranded = state === "stranded";
});

addEventListener("beforeunload", (event) => {
  const isSafe = hasFile || latest.held || (latest.kept && !wasStranded && !latest.status?.unknown);
  if (isInDoubt && "ready" in latest && !isSafe && !stopped.aborted) event.preventDefault();
});
