/** Freezes: the sheet that lists and makes them, and the inspector's word on a frozen selection. */

import type { Freeze, Panel } from "../../model/calls";
import { count, when } from "../../model/words";
import { canEdit, me } from "../access/session";
import { type Child, fill, h, whenChanged } from "../dom";
import { filterQuery } from "../filter";
import { icon } from "../icons";
import { call, latest, on, send } from "../worker";
import { askFirst, button, openSheet } from "./dialog";
import { toast } from "./toasts";

const REFRESH_MS = 500;

/** The button that brings back what a freeze has lost. */
export function mendButton(freeze: string): Child {
  const mend = async () => {
    const refusal = await call("mend", { freeze });
    toast({
      key: "freeze",
      tone: refusal ? "warning" : undefined,
      text: refusal ?? `${freeze} is being mended. You will be told if that is rejected.`,
    });
  };
  return canEdit() && button("Mend", mend, { testid: "freeze-mend" });
}

function thawButton({ identity, sign: { name, owner }, shapes, isPending, isThawing }: Freeze): Child {
  const thaw = async () => {
    const refusal = await call("thaw", { identity });
    if (refusal) toast({ key: "freeze", tone: "warning", text: refusal });
  };
  const effect = `Everybody will be able to change its ${count(shapes, "shape")} again. Nothing moves.`;
  const mayThaw = canEdit() && !isPending && !isThawing && (me.name === owner || me.role === "administrator");
  return (
    mayThaw &&
    button("Thaw…", () => askFirst(`Thaw ${name}?`, effect, "Thaw", thaw), { testid: "freeze-thaw" })
  );
}

function describe(
  { sign: { name, owner, note }, timeMs, isPending, isThawing }: Freeze,
  what: string,
): HTMLElement {
  const state = isPending ? " · not confirmed yet" : isThawing ? " · its thaw is not confirmed yet" : "";
  return h(
    "div",
    {},
    h("b", {}, name),
    note && h("p", {}, note),
    h("small", {}, `${what} by ${owner} ${when(timeMs)}${state}`),
  );
}

function form(close: () => void): Child {
  const [selected, query] = [latest.panel?.selected ?? 0, filterQuery()];
  if (selected === 0 && !query)
    return h("p", { class: "note" }, "To freeze a block, select its shapes or filter by a query first.");
  const name = h("input", {
    testid: "freeze-name",
    required: true,
    autofocus: true,
    maxlength: 64,
    placeholder: "block-12",
  });
  const note = h("input", {
    testid: "freeze-note",
    maxlength: 250,
    placeholder: "Shown to whoever tries to change it",
  });
  const choice = (checked: boolean) => h("input", { type: "radio", name: "what", checked });
  const bySelection = choice(selected > 0);
  const refusal = h("p", { class: "error", role: "status", testid: "freeze-refusal" });
  const submit = async (event: Event) => {
    event.preventDefault();
    const cause = await call("freeze", {
      name: name.value.trim(),
      note: note.value.trim(),
      query: bySelection.checked ? null : query,
    });
    if (cause) fill(refusal, cause);
    else close();
  };
  return h(
    "form",
    { on: { submit } },
    h("label", {}, "Name", name),
    h("label", {}, "Reason", note),
    selected > 0 &&
      h("label", { class: "choice" }, bySelection, `The selection: ${count(selected, "shape")}`),
    query &&
      h(
        "label",
        { class: "choice" },
        choice(selected === 0),
        `What the filter picks, ${count(latest.filter?.matches ?? 0, "shape")}: ${query}`,
      ),
    h("footer", {}, refusal, h("button", { class: "button primary", testid: "freeze-make" }, "Freeze")),
  );
}

export function showFreezes(): void {
  const rows = h("ul");
  const row = (freeze: Freeze) => {
    const select = async () => {
      dialog.close();
      await call("selectMatches", { query: freeze.query });
      send("show", "selection", true);
    };
    const words = describe(freeze, `${count(freeze.shapes, "shape")}, frozen`);
    if (freeze.breach) words.append(h("p", { class: "error" }, freeze.breach));
    if (freeze.caveat) words.append(h("p", { class: "note" }, `${freeze.caveat}.`));
    return h(
      "li",
      { class: "frozen", testid: "freeze" },
      icon("freeze"),
      words,
      freeze.breach && mendButton(freeze.sign.name),
      button("Select", select, { testid: "freeze-select" }),
      thawButton(freeze),
    );
  };
  const show = whenChanged(rows, (all: Freeze[]) => all.map(row));
  const dialog: HTMLDialogElement = openSheet(
    "Freezes",
    { class: "freezes", testid: "freezes" },
    h(
      "p",
      { class: "note" },
      "Nothing in a frozen block changes until its owner or an administrator thaws it.",
    ),
    rows,
    canEdit() && form(() => dialog.close()),
  );
  const refresh = async () => {
    show(await call("freezes", {}));
    if (dialog.open) setTimeout(refresh, REFRESH_MS);
  };
  void refresh();
}

export function freezeSection(): HTMLElement {
  const section = h("section", { class: "frozen", testid: "frozen", hidden: true });
  const show = whenChanged(section, ([frozen, selected]: [Panel["frozen"], number]) => {
    if (!frozen) return [];
    const [freeze, shapes] = frozen;
    return [
      icon("freeze"),
      describe(freeze, shapes < selected ? `${count(shapes, "shape")} frozen` : "Frozen"),
      thawButton(freeze),
    ];
  });
  on("panel", ({ frozen, selected }) => {
    section.hidden = !frozen;
    show([frozen, selected]);
  });
  return section;
}
