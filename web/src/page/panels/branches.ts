/** The sheet that lists and starts branches, and the bar that says which one is on show. */

import type { Branch } from "../../model/branches";
import { count, when } from "../../model/words";
import { canEdit } from "../access/session";
import { currentBranch, runErrand } from "../branch";
import { copyLink } from "../clipboard";
import { branchComments } from "../comments/sections";
import { fill, h, whenChanged } from "../dom";
import { icon, iconButton } from "../icons";
import { findName } from "../people";
import { sentence } from "../server";
import { ask, latest, on } from "../worker";
import { button, openSheet } from "./dialog";
import { closePlan } from "./plan";
import { review } from "./review";
import { toast } from "./toasts";

let knownMoves = 0;

/** Goes to a branch, and shows what it would change. */
export async function openBranch(name: string): Promise<void> {
  if ((await runErrand({ verb: "open", name })) && currentBranch()?.steps) void review();
}

on("moves", (moves) => {
  if (moves !== knownMoves) closePlan();
  knownMoves = moves;
});

on("shelved", (name) => {
  const text = `Edits that could not be sent are kept on the branch ${name}.`;
  toast({ key: "shelved", tone: "warning", text }, ["Review", () => openBranch(name)]);
});

function form(close: () => void): HTMLElement {
  const name = h("input", {
    testid: "branch-name",
    required: true,
    autofocus: true,
    maxlength: 64,
    placeholder: "Bulkhead 12 aft",
  });
  const note = h("input", { testid: "branch-note", maxlength: 250, placeholder: "For whoever reviews it" });
  const refusal = h("p", { class: "error", role: "status", testid: "branch-refusal" });
  const submit = async (event: Event) => {
    event.preventDefault();
    const cause = await ask("branch", { verb: "create", name: name.value.trim(), note: note.value.trim() });
    if (cause) fill(refusal, sentence(cause));
    else close();
  };
  return h(
    "form",
    { on: { submit } },
    h("label", {}, "Name", name),
    h("label", {}, "Note", note),
    h(
      "footer",
      {},
      refusal,
      h("button", { class: "button primary", testid: "branch-make" }, "Start a branch"),
    ),
  );
}

let refreshSheet = () => {};
on("branches", () => refreshSheet());

export function showBranches(): void {
  const row = ({ name, note, steps, writer, timeMs }: Branch) => {
    const owner = h("span");
    void Promise.resolve(findName(writer)).then((who) => fill(owner, `Started by ${who} · `));
    const open = () => {
      dialog.close();
      void openBranch(name);
    };
    const state = h("small", {}, owner, `${count(steps, "step")} · changed ${when(timeMs)}`);
    return h(
      "li",
      { testid: "branch" },
      icon("branch"),
      h("div", {}, h("b", {}, name), note && h("p", {}, note), state),
      button("Open", open, { testid: "branch-open" }),
    );
  };
  const rows = h("ul");
  const dialog: HTMLDialogElement = openSheet(
    "Branches",
    { class: "branches", testid: "branches" },
    h(
      "p",
      { class: "note" },
      "Try a change on top of the live layout. That changes only when the branch is published.",
    ),
    rows,
    canEdit() && form(() => dialog.close()),
  );
  const show = whenChanged(rows, (all: Branch[]) => all.map(row));
  refreshSheet = () => void (dialog.open && show(latest.branches?.all ?? []));
  refreshSheet();
}

export function branchBar(): HTMLElement {
  const [name, state] = [h("b"), h("p", { class: "note" })];
  const bar = h(
    "div",
    { class: "bar release-bar", testid: "branch-bar", hidden: true },
    icon("branch"),
    h("div", {}, name, state),
    iconButton("link", "Copy a link to this branch", () => copyLink(location.href), {
      testid: "branch-link",
    }),
    branchComments(),
    button("Leave", () => runErrand({ verb: "leave" }), { testid: "branch-leave" }),
    button("Review…", () => review(), { class: "primary", testid: "branch-review" }),
  );
  on("branches", () => {
    const branch = currentBranch();
    bar.hidden = !document.body.classList.toggle("on-branch", branch !== undefined);
    if (!branch) return;
    fill(name, branch.name);
    fill(state, `A branch with ${count(branch.steps, "step")}. Not live`);
  });
  return bar;
}
