/** What moved, and by how much, between a release and another or the layout as it is now. */

import {
  type ConstraintDifference,
  type Differences,
  type Release,
  releasePath,
  type ShapeDifference,
} from "../../model/past";
import { count, millimetres, shown } from "../../model/words";
import { type Child, fill, h } from "../dom";
import { requestJson, sentence } from "../server";
import { finishTyping } from "../unsaved";
import { ask, latest } from "../worker";
import { openSheet } from "./dialog";
import { haveSitesAnswered, isSynced, unansweredNote } from "./sites";
import { toast } from "./toasts";

/** Of each kind of difference. */
const [FIRST_ROWS, MOST_ROWS] = [50, 500];
const SYNC_PATIENCE_MS = 15_000;

function signed(length: number): string {
  return (length > 0 ? "+" : "") + millimetres(length);
}

function detail({ how, kind, dx = 0, dy = 0, distance = 0, values }: ShapeDifference): string {
  if (how === "moved") return `${millimetres(distance)} mm (x ${signed(dx)}, y ${signed(dy)})`;
  if (!values) return kind;
  const changes = Object.entries(values).map(
    ([name, { from, to, by }]) =>
      `${name} ${shown(from)} → ${shown(to)}${by === undefined ? "" : ` (${signed(by)})`}`,
  );
  return changes.join(", ");
}

function section(
  noun: string,
  counts: Record<string, number>,
  rows: Child[][],
  more: (() => void) | null,
): Child[] {
  const found = Object.entries(counts).filter(([, number]) => number > 0);
  const total = found.reduce((sum, [, number]) => sum + number, 0);
  const summary = found.map(([how, number]) => `${count(number, noun)} ${how}`).join(", ");
  const row = (cells: Child[]) =>
    h("tr", { testid: "difference" }, ...cells.map((cell) => h("td", {}, cell)));
  return [
    h("h3", { testid: `${noun}-differences` }, summary || `No ${noun} differs`),
    total > 0 && h("table", {}, ...rows.map(row)),
    total > rows.length &&
      h(
        "p",
        { class: "note" },
        `${rows.length.toLocaleString("en")} of ${count(total, noun)} are listed. `,
        ...(more
          ? [h("button", { type: "button", class: "link", on: { click: more } }, "Show more")]
          : [h("code", {}, "loft release compare"), " lists all."]),
      ),
  ];
}

/** The server compares, so this tab's edits are first given time to be saved. Says what the answer will lack. */
async function lacking(): Promise<Child> {
  await finishTyping();
  if (latest.status?.unsaved && ["saving", "cut-off"].includes(latest.status.state)) {
    await isSynced();
    await finishTyping();
  }
  const { unsaved = 0 } = latest.status ?? {};
  const text = `This leaves out your ${count(unsaved, "unsaved edit")}. Compare again once the top bar says Saved.`;
  return unsaved > 0 && h("p", { class: "caution", role: "alert", testid: "compare-unsaved" }, text);
}

async function lackingSites(signal: AbortSignal): Promise<Child> {
  return !(await haveSitesAnswered(SYNC_PATIENCE_MS, signal)) && unansweredNote("compare-unsynced");
}

export function showComparison(name: string): void {
  const [from, to] = ["from", "to"].map((side) =>
    h("select", { testid: `compare-${side}`, on: { change: () => compare() } }),
  );
  const result = h("div", { class: "differences", testid: "differences" });
  let asking = new AbortController();

  async function goTo(shape: string): Promise<void> {
    dialog.close();
    if (!(await ask("goTo", shape, true)))
      toast({ key: "link", text: `${shape} is not in what this tab shows.` });
  }

  function shapeRow(it: ShapeDifference): Child[] {
    const link = h(
      "button",
      { type: "button", class: "link", on: { click: () => goTo(it.shape) } },
      it.shape,
    );
    return [link, h("em", { class: it.how }, it.how), detail(it)];
  }

  function constraintRow({ constraint, how, from, to }: ConstraintDifference): Child[] {
    return [
      constraint,
      h("em", { class: how }, how),
      h("code", {}, [from, to].filter(Boolean).join("  →  ")),
    ];
  }

  async function compare(limit = FIRST_ROWS): Promise<void> {
    asking.abort();
    asking = new AbortController();
    const { signal } = asking;
    const more = limit < MOST_ROWS ? () => compare(MOST_ROWS) : null;
    if (more) fill(result, h("p", { class: "note busy" }, "Comparing…"));
    const query = new URLSearchParams({ limit: String(limit), ...(to.value && { to: to.value }) });
    try {
      const cautions = to.value ? [] : [await lacking(), await lackingSites(signal)];
      const found = await requestJson<Differences>(releasePath(from.value, `/compare?${query}`), { signal });
      const shapes = section("shape", found.shape_counts, found.shapes.map(shapeRow), more);
      const checks = (found.checks ?? []).map((it) => ({ ...it, constraint: it.check }));
      const spools = (found.spools ?? []).map(({ spool, how }) => ({ constraint: spool, how }));
      fill(
        result,
        ...cautions,
        ...shapes,
        ...section("constraint", found.constraint_counts, found.constraints.map(constraintRow), more),
        ...section("check", found.check_counts ?? {}, checks.map(constraintRow), more),
        ...(found.spool_counts ? section("spool", found.spool_counts, spools.map(constraintRow), more) : []),
        ...(found.renamed_spools ?? []).map(({ spool, was }) =>
          h("p", { class: "note" }, `Spool ${was} still serves, and is now called ${spool}.`),
        ),
      );
    } catch (error) {
      if (!signal.aborted) fill(result, h("p", { class: "error" }, sentence(error)));
    }
  }

  function offer(names: string[]): void {
    const options = () => names.map((it) => h("option", { value: it }, it));
    fill(from, ...options());
    fill(to, h("option", { value: "" }, "The layout as it is now"), ...options());
    from.value = name;
  }

  const sides = h("div", { class: "sides" }, h("label", {}, "From", from), h("label", {}, "To", to));
  const dialog = openSheet("What changed", { class: "wide", testid: "comparison" }, sides, result);
  dialog.addEventListener("close", () => asking.abort());
  offer([name]);
  void compare();
  // If the list cannot be had, nor can the comparison, which says why.
  requestJson<{ releases: Release[] }>("releases").then(
    ({ releases }) => offer([...new Set([...releases.map((release) => release.name), name])]),
    () => {},
  );
}
