/**
 * The dialog that imports a file, which is chosen or dropped on the page, and its report.
 *
 * The server converts the file. It hands back an edit of ordinary size, which this tab makes, so it can be undone.
 */

import type { Point, Rect } from "../../model/calls";
import { count } from "../../model/words";
import { canEdit } from "../access/session";
import { type Child, fill, h } from "../dom";
import { requestJson, sentence } from "../server";
import { call, send } from "../worker";
import { button, openSheet } from "./dialog";
import { isSynced, LONGEST_WAIT_MS } from "./export";

type Report = {
  shapes: number;
  constraints: number;
  moved: number;
  updated: number | null;
  bounds: [Point, Point] | null;
  notes: { text: string; count: number; examples: string[] }[];
};
type Answer = { report: Report; batch?: unknown; rejected?: string[] };

const MOST_PARTS_UNDONE = "50000";
const MAX_FILE_MIB = 128;
const LEAST_MARGIN_MM = 50;
const EXTENSIONS = ".drawio,.dio,.xml,.svg,.png,.csv,.tsv,.txt,.jsonl";

function summary({ shapes, constraints, moved, updated }: Report): string {
  if (updated !== null) return `Updated ${count(updated, "value")}.`;
  if (shapes + constraints === 0) return "Nothing was added.";
  const moves = moved > 0 ? ` Of those, ${moved} moved their follower.` : "";
  return `Added ${count(shapes, "shape")} and ${count(constraints, "constraint")}.${moves}`;
}

function reportOf({ report, batch, rejected }: Answer): Child[] {
  const note = ({ text, count, examples }: Report["notes"][number]) =>
    h(
      "details",
      {},
      h("summary", {}, `${text[0].toUpperCase()}${text.slice(1)} `, h("b", {}, `(${count})`)),
      h("p", {}, examples.join(", ")),
    );
  return [
    h("p", { testid: "import-summary" }, summary(report)),
    ...(rejected ?? []).slice(0, 5).map((text) => h("p", { class: "error" }, text)),
    report.notes.length > 0 &&
      h("div", { class: "notes", testid: "import-notes" }, ...report.notes.map(note)),
    !batch &&
      rejected &&
      h("p", { class: "note" }, "An import of this size is saved at once, and cannot be undone."),
  ];
}

function withMargin([left, top]: Point, [right, bottom]: Point): Rect {
  const [across, down] = [(right - left) / 20 + LEAST_MARGIN_MM, (bottom - top) / 8 + LEAST_MARGIN_MM];
  return { min: [left - across, top - down], max: [right + across, bottom + down] };
}

async function importFile(file: File, options: Record<string, string>): Promise<Answer> {
  // The server fits the file to its own layout, which should have this tab's edits by then.
  const sync = String(await isSynced());
  const limits = { return_up_to: MOST_PARTS_UNDONE, timeout_ms: LONGEST_WAIT_MS };
  const query = new URLSearchParams({ name: file.name, sync, ...options, ...limits });
  const answer = await requestJson<Answer>(`import?${query}`, { method: "POST", body: file });
  if (answer.batch && !(await call("import", { text: JSON.stringify(answer.batch) })))
    throw new Error("the import was refused, and nothing has changed; close this to see why");
  const [min, max] = answer.report.bounds ?? [];
  if (min && max) send("setView", withMargin(min, max), true);
  return answer;
}

export function showImport(dropped?: FileList): void {
  document.querySelector<HTMLDialogElement>("[data-testid=import]")?.close();
  const chooser = h("input", { type: "file", accept: EXTENSIONS, required: true, testid: "import-file" });
  const scale = h("input", {
    type: "number",
    step: "any",
    min: 0.001,
    value: 1,
    required: true,
    testid: "import-scale",
  });
  const again = h("input", { type: "checkbox", testid: "import-again" });
  const drawing = h(
    "fieldset",
    { hidden: true },
    h("label", {}, "Millimetres to one pixel of the drawing", scale),
    h("label", {}, again, "Add another copy of pages that are here already"),
  );
  const chosen = () => {
    const { name = "", size = 0 } = chooser.files?.[0] ?? {};
    const isTooLarge = size > MAX_FILE_MIB << 20;
    drawing.hidden = drawing.disabled = isTooLarge || /^$|\.(csv|tsv|jsonl)$/i.test(name);
    [state.hidden, go.disabled] = [true, isTooLarge];
    if (!isTooLarge) return;
    say(
      `This file is ${Math.ceil(size / 2 ** 20)} MiB, and the editor takes up to ${MAX_FILE_MIB}. `,
      "error",
    );
    state.append("Import it with the command ", h("code", {}, "loft import"), ".");
  };
  chooser.onchange = chosen;
  const state = h("p", { class: "note", testid: "import-state", role: "status", hidden: true });
  const say = (text: string, tone = "note") =>
    Object.assign(state, { textContent: text, className: tone, hidden: false });
  const go = h("button", { class: "button primary", testid: "import-go" }, "Import");
  const submit = async (event: Event) => {
    event.preventDefault();
    go.disabled = chooser.disabled = true;
    say("Importing…", "note busy");
    try {
      const options = {
        scale: drawing.hidden ? "1" : scale.value,
        again: String(!drawing.hidden && again.checked),
      };
      const report = reportOf(await importFile(chooser.files?.[0] as File, options));
      const done = button("Done", () => dialog.close(), { class: "primary", testid: "import-done" });
      fill(form, ...report, h("footer", {}, done));
      done.focus();
    } catch (error) {
      say(sentence(error), "error");
      go.disabled = chooser.disabled = false;
    }
  };
  const form = h(
    "form",
    { on: { submit } },
    h(
      "p",
      { class: "note" },
      "A draw.io drawing, a CSV part list or a Loft layout file. You can also drop one on the page.",
    ),
    chooser,
    drawing,
    state,
    h("footer", {}, go),
  );
  const dialog = openSheet("Import", { testid: "import" }, form);
  if (!dropped) return;
  chooser.files = dropped;
  chosen();
  if (dropped.length > 1 && !go.disabled) say("Only the first of those files will be imported.");
  go.focus();
}

/** Without this, a browser would leave the editor to show a dropped file. */
export function listenToDrops(): void {
  const hasFiles = (event: DragEvent) => event.dataTransfer?.types.includes("Files");
  addEventListener("dragover", (event) => hasFiles(event) && event.preventDefault());
  addEventListener("drop", (event) => {
    if (!hasFiles(event)) return;
    event.preventDefault();
    if (canEdit()) showImport(event.dataTransfer?.files);
  });
}
