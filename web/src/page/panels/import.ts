/**
 * The dialog that imports a file, which is chosen or dropped on the page, and which shows a part list's changes first.
 *
 * The server converts the file. It hands back an edit of ordinary size, which this tab makes, so it can be undone.
 */

import type { Point, Rect } from "../../model/calls";
import { canEdit } from "../access/session";
import { isLive } from "../branch";
import { type Child, fill, h } from "../dom";
import { Refused, requestJson, sentence } from "../server";
import { ask, begunHere, call, latest, send } from "../worker";
import { button, openSheet } from "./dialog";
import { type Answer, NOTHING, outcomeOf, previewOf } from "./import-report";
import { numberBox, numberIn } from "./number";
import { isSynced } from "./sites";

const MOST_PARTS_UNDONE = "50000";
/** More than the file of a ship with as many shapes as a tab holds. */
const MAX_FILE_MIB = 2000;
const LONGEST_WAIT_MS = "60000";
/** For a larger file, the server itself allows longer than a request can ask for. */
const QUICK_FILE_BYTES = 25e6;
const LEAST_MARGIN_MM = 50;
const EXTENSIONS = ".drawio,.dio,.xml,.svg,.png,.csv,.tsv,.txt,.jsonl";
/** A file with any other name may be a part list. */
const NOT_A_LIST = /\.(drawio|dio|xml|svg|png|jsonl)$/i;
const ENCODINGS = {
  "utf-8": "Unicode",
  "windows-1252": "Western Europe (Windows-1252)",
  "windows-1250": "Central Europe (Windows-1250)",
  "windows-1257": "Baltic (Windows-1257)",
  "windows-1251": "Cyrillic (Windows-1251)",
  "windows-1253": "Greek (Windows-1253)",
  "windows-1254": "Turkish (Windows-1254)",
  "windows-1258": "Vietnamese (Windows-1258)",
  macintosh: "Western Europe (Mac)",
  shift_jis: "Japanese (Shift JIS)",
  "euc-kr": "Korean (EUC-KR)",
  gbk: "Simplified Chinese (GBK)",
  big5: "Traditional Chinese (Big5)",
  "utf-16le": "UTF-16 with no byte order mark",
};

export function encodingChoice(): HTMLSelectElement {
  const option = ([value, label]: [string, string]) => h("option", { value }, label);
  return h("select", { testid: "import-encoding" }, ...Object.entries(ENCODINGS).map(option));
}

function withMargin([left, top]: Point, [right, bottom]: Point): Rect {
  const [across, down] = [(right - left) / 20 + LEAST_MARGIN_MM, (bottom - top) / 8 + LEAST_MARGIN_MM];
  return { min: [left - across, top - down], max: [right + across, bottom + down] };
}

/** A browser sends a request again by itself if the connection breaks, and the first may have been carried out. */
function asRepeat(error: unknown): Answer {
  const body =
    error instanceof Refused ? (error.body as { imported?: boolean; rejected?: string[] } | null) : null;
  if (!body?.imported) throw error;
  return { report: NOTHING, rejected: body.rejected ?? [] };
}

export async function importFile(file: File, options: Record<string, string>): Promise<Answer> {
  const make = begunHere((text: string) => call("import", { text }));
  await file
    .slice(0, 1)
    .arrayBuffer()
    .catch(() => {
      throw new Error("the file has changed or gone since you chose it, so choose it again");
    });
  // The server fits the file to its own layout, which should have this tab's edits by then.
  const sync = String(await isSynced());
  await ask("report");
  // Only a layout file comes out the same whatever is there.
  if (!/\.jsonl$/i.test(file.name) && latest.status?.unsaved)
    throw new Error(
      "the file cannot be fitted to this tab’s unsaved edits, so import it once they are saved",
    );
  await call("beginImport", {});
  const limits = { return_up_to: MOST_PARTS_UNDONE, for_browser: "true" };
  const query = new URLSearchParams({ name: file.name, sync, ...options, ...limits });
  if (file.size <= QUICK_FILE_BYTES) query.set("timeout_ms", LONGEST_WAIT_MS);
  const answer = await requestJson<Answer>(`import?${query}`, { method: "POST", body: file }).catch(asRepeat);
  answer.isUnchecked = sync === "false";
  if (answer.batch && !(await make(JSON.stringify(answer.batch))))
    throw new Error("the import was refused, and nothing has changed; close this to see why");
  const [min, max] = answer.report.bounds ?? [];
  if (min && max && !options.preview) send("setView", withMargin(min, max), true);
  return answer;
}

export function showImport(dropped?: FileList): void {
  if (!isLive("Import")) return;
  document.querySelector<HTMLDialogElement>("[data-testid=import]")?.close();
  const chooser = h("input", { type: "file", accept: EXTENSIONS, required: true, testid: "import-file" });
  const scale = numberBox("import-scale", "1");
  const again = h("input", { type: "checkbox", testid: "import-again" });
  const drawing = h(
    "fieldset",
    { hidden: true },
    h("label", {}, "Millimetres to one pixel of the drawing", scale),
    h("label", {}, again, "Add another copy of pages that are here already"),
  );
  const encoding = encodingChoice();
  const encodingField = h("label", { hidden: true }, "The file’s encoding", encoding);
  const chosen = () => {
    const { name = "", size = 0 } = chooser.files?.[0] ?? {};
    const isTooLarge = size > MAX_FILE_MIB << 20;
    drawing.hidden = drawing.disabled = isTooLarge || /^$|\.(csv|tsv|jsonl)$/i.test(name);
    encodingField.hidden = isTooLarge || /^$|\.jsonl$/i.test(name);
    [state.hidden, go.disabled, encoding.value] = [true, isTooLarge, "utf-8"];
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
  const prompt =
    "A draw.io drawing, a CSV part list or a Loft layout file. You can also drop one on the page.";
  const choices = [
    h("p", { class: "note" }, prompt),
    chooser,
    drawing,
    encodingField,
    state,
    h("footer", {}, go),
  ];

  /** An import goes on when its dialog is closed, so the dialog comes back to say how it ended. */
  const show = (...content: Child[]) => {
    fill(form, ...content);
    if (!dialog.open) dialog = openSheet("Import", { testid: "import" }, form);
    form.querySelector<HTMLElement>(".primary")?.focus();
  };
  const done = () => button("Done", () => dialog.close(), { class: "primary", testid: "import-done" });

  /** With it, a request that is sent again after a lost answer adds no further copy. A list has its fingerprint. */
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");

  async function run(asked: Record<string, string>): Promise<void> {
    fill(form, ...choices);
    go.disabled = chooser.disabled = true;
    say(asked.preview ? "Comparing…" : "Importing…", "note busy");
    const attempt = async () =>
      importFile(chooser.files?.[0] as File, {
        scale: drawing.hidden ? "1" : await numberIn(scale),
        ...(!drawing.hidden && again.checked && { again: "true" }),
        ...(!asked.preview && !asked.expect && { key }),
        encoding: encoding.value,
        ...asked,
      });
    const answer = await attempt().catch(sentence);
    if (asked.preview && !dialog.open) return;
    if (typeof answer === "string") {
      say(answer, "error");
      go.disabled = chooser.disabled = false;
      show(...choices);
    } else if (!asked.preview) show(...outcomeOf(answer), h("footer", {}, done()));
    else if (answer.report.updated === null) await run({});
    else offer(answer, { overwrite: "false", take: "", leave: "", ...asked });
  }

  /** Ticks change what else follows, so the list is compared again before anything is written. */
  function offer({ report, fingerprint = "", isUnchecked }: Answer, asked: Record<string, string>): void {
    const { overwrite, take, leave } = asked;
    const [taken, left] = [take, leave].map((cells) => new Set(cells.split(",").filter(Boolean)));
    const ticked = () => ({ take: [...taken].join(), leave: [...left].join(), preview: "true" });
    const apply = () => run({ overwrite, take, leave, expect: fingerprint, partial: "true" });
    const replace = () => run({ overwrite: "true", ...ticked() });
    const cancel = () => button("Cancel", () => dialog.close(), { testid: "import-cancel" });
    const footer = h(
      "footer",
      {},
      report.clashed > 0 && button("Use the list’s values…", replace, { testid: "import-overwrite" }),
      !!report.updated && cancel(),
      report.updated
        ? button("Make the changes", apply, { class: "primary", testid: "import-apply" })
        : done(),
    );
    const choose = (cell: string, isWanted: boolean) => {
      // One that was taken is held back again.
      if (!(isWanted ? left : taken).delete(cell)) (isWanted ? taken : left).add(cell);
      const compare = () => run({ overwrite, ...ticked() });
      fill(
        footer,
        cancel(),
        button("Go on with these…", compare, { class: "primary", testid: "import-chosen" }),
      );
    };
    const caution = "Not every site has answered, so the list may replace values that were saved there.";
    show(...previewOf(report, choose), isUnchecked && h("p", { class: "caution" }, caution), footer);
  }

  const submit = (event: Event) => {
    event.preventDefault();
    void run(NOT_A_LIST.test(chooser.files?.[0].name ?? "") ? {} : { preview: "true" });
  };
  const form: HTMLFormElement = h("form", { on: { submit } }, ...choices);
  let dialog = openSheet("Import", { testid: "import" }, form);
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
