/** What an import would do, or has done. */

import type { Point } from "../../model/calls";
import { count } from "../../model/words";
import { type Child, h } from "../dom";
import { call } from "../worker";
import { button } from "./dialog";

type Change = { attribute: string; line: number; cell: string; from: string; to: string; doubt?: string };
/** Hears that the user has ticked or unticked a cell. */
type Choose = (cell: string, isWanted: boolean) => void;
export type Report = {
  shapes: number;
  constraints: number;
  checks: number;
  moved: number;
  free: number;
  free_ends: string[];
  updated: number | null;
  /** How many rows a specification has, and how many have changed. */
  rows?: [number, number];
  changes: Change[];
  clashed: number;
  clashes: Change[];
  offers: Change[];
  bounds: [Point, Point] | null;
  notes: { text: string; count: number; examples: string[] }[];
};
export type Answer = {
  report: Report;
  fingerprint?: string;
  batch?: unknown;
  rejected?: string[];
  isUnchecked?: boolean;
};

/** The report of a request that has changed nothing. */
export const NOTHING: Report = {
  shapes: 0,
  constraints: 0,
  checks: 0,
  moved: 0,
  free: 0,
  free_ends: [],
  updated: null,
  changes: [],
  clashed: 0,
  clashes: [],
  offers: [],
  bounds: null,
  notes: [],
};
const REPEATED = "The file has been imported, once. Its report was lost when the connection broke.";

function summary({ shapes, constraints, checks, moved, updated }: Report): string {
  if (updated !== null) return `Updated ${count(updated, "value")}.`;
  if (shapes + constraints + checks === 0) return "Nothing was added.";
  const moves = moved > 0 ? ` Of those, ${moved} moved their follower.` : "";
  const also = checks > 0 ? ` Added ${count(checks, "check")}.` : "";
  return `Added ${count(shapes, "shape")} and ${count(constraints, "constraint")}.${moves}${also}`;
}

function notesOf({ notes }: Report): Child {
  const note = ({ text, count, examples }: Report["notes"][number]) =>
    h(
      "details",
      {},
      h("summary", {}, `${text[0].toUpperCase()}${text.slice(1)} `, h("b", {}, `(${count})`)),
      h("p", {}, examples.join(", ")),
    );
  return notes.length > 0 && h("div", { class: "notes", testid: "import-notes" }, ...notes.map(note));
}

function freeEndsOf({ free, free_ends }: Report): Child {
  const text = `Pipe ends and fittings that are joined to nothing: ${free.toLocaleString("en")}. Each is a problem until it is joined or declared open.`;
  const words = h("p", { class: "caution", testid: "import-free" }, text);
  const declare = async () => {
    if (!(await call("declareOpen", { attributes: free_ends }))) return;
    words.textContent = `Declared ${free_ends.length.toLocaleString("en")} open.`;
    words.className = "note";
    offer.remove();
  };
  const which = free_ends.length < free ? `the first ${free_ends.length.toLocaleString("en")}` : "them";
  const offer = button(`Declare ${which} open`, declare, { testid: "import-declare" });
  return free > 0 && h("div", {}, words, offer);
}

function tableOf(changes: Change[], total: number, testid: string, choose?: Choose): Child {
  const box = ({ cell, attribute }: Change) => {
    const change = () => choose?.(cell, input.checked);
    const checked = testid === "import-changes";
    const options = { type: "checkbox", checked, "aria-label": `Write ${attribute}`, on: { change } };
    const input: HTMLInputElement = h("input", { ...options, testid: `import-cell-${cell}` });
    return h("label", {}, input, cell.split(".")[0]);
  };
  const row = (tag: "th" | "td", cells: Child[]) => h("tr", {}, ...cells.map((cell) => h(tag, {}, cell)));
  const why = (text?: string) => (changes[0]?.doubt ? [text] : []);
  const rows = changes.map((it) =>
    row("td", [choose ? box(it) : String(it.line), it.attribute, it.from, it.to, ...why(it.doubt)]),
  );
  const head = h(
    "thead",
    {},
    row("th", ["Line", "Attribute", "The layout has", "The list has", ...why("Why")]),
  );
  const rest = total - changes.length;
  return (
    total > 0 &&
    h(
      "div",
      { class: "changes", tabindex: 0 },
      h("table", {}, head, h("tbody", { testid }, ...rows)),
      rest > 0 && h("p", { class: "note" }, `And ${count(rest, "more value")}.`),
    )
  );
}

function clashesOf({ clashed, clashes }: Report, since: string, fate: string, choose?: Choose): Child[] {
  const text = `The layout has also changed in ${count(clashed, "value")} since the list was ${since}. ${fate}`;
  return [
    clashed > 0 && h("p", { class: "caution" }, text),
    tableOf(clashes, clashed, "import-clashes", choose),
  ];
}

export function previewOf(report: Report, choose: Choose): Child[] {
  const updated = report.updated ?? 0;
  return [
    h(
      "p",
      { testid: "import-preview" },
      updated ? `The list will change ${count(updated, "value")}.` : "The list changes nothing.",
    ),
    tableOf(report.changes, updated, "import-changes", choose),
    ...clashesOf(report, "exported", "What it has will stay, unless you tick the row.", choose),
    report.offers.length > 0 && h("p", {}, "These differ too, and are written only if you tick them."),
    tableOf(report.offers, report.offers.length, "import-offers", choose),
    notesOf(report),
  ];
}

export function outcomeOf({ report, batch, rejected }: Answer): Child[] {
  // Only an edit that the server has saved has verdicts.
  const isRepeat =
    rejected && report.shapes + report.constraints + report.checks + (report.updated ?? 0) === 0;
  return [
    h("p", { testid: "import-summary" }, isRepeat ? REPEATED : summary(report)),
    ...(rejected ?? []).slice(0, 5).map((text) => h("p", { class: "error" }, text)),
    ...clashesOf(report, "exported or shown", "What it has was kept."),
    freeEndsOf(report),
    !isRepeat && notesOf(report),
    !batch &&
      rejected &&
      h("p", { class: "note" }, "An import of this size is saved at once, and cannot be undone."),
  ];
}
