/** The dialog that exports the layout, the view or a region. The server writes the file. */

import type { Rect } from "../../model/calls";
import { type Camera, viewOf } from "../../model/camera";
import { count } from "../../model/words";
import { layout } from "../address";
import { h } from "../dom";
import { download } from "../download";
import { filterQuery } from "../filter";
import { request, sentence } from "../server";
import { ask, latest } from "../worker";
import { openSheet } from "./dialog";
import { numberBox, numberIn } from "./number";
import { toast } from "./toasts";

const FORMATS = {
  svg: "SVG picture",
  dxf: "DXF drawing, for CAD",
  drawio: "draw.io diagram",
  csv: "CSV list of parts and pipe lengths",
  jsonl: "Loft layout file, with every constraint",
};
const CORNERS = ["Left", "Top", "Right", "Bottom"];
const SYNC_WAIT_MS = 5000;

/** Whether this tab's edits are saved, and every site has answered, within a few seconds. */
export function isSynced(): Promise<boolean> {
  const late = new Promise<boolean>((resolve) => setTimeout(resolve, SYNC_WAIT_MS, false));
  return Promise.race([ask("sync").then(() => true), late]);
}

/** `path` and `name` are given to export something other than the live layout. */
export function showExport(path = "export", name = layout): void {
  const option = ([value, label]: [string, string]) => h("option", { value }, label);
  const format = h(
    "select",
    { testid: "export-format", autofocus: true },
    ...Object.entries(FORMATS).map(option),
  );
  const corners = CORNERS.map((corner) => numberBox(`export-${corner.toLowerCase()}`));
  const region = h(
    "div",
    { class: "fields", hidden: true },
    ...corners.map((input, at) => h("label", {}, `${CORNERS[at]} (mm)`, input)),
  );
  const view = viewOf(latest.camera as Camera);
  const show = ({ min, max }: Rect) => {
    const sides = [...min.map(Math.floor), ...max.map(Math.ceil)];
    for (const [at, input] of corners.entries()) input.value = String(sides[at]);
  };
  show(view);
  const scope = (value: string, label: string, area: Rect) => {
    const change = () => {
      region.hidden = value !== "region";
      show(area);
    };
    const options = { type: "radio", name: "scope", value, checked: value === "all", on: { change } };
    return h("label", {}, h("input", { ...options, testid: `export-${value}` }), label);
  };
  const where = filterQuery();
  const filtered = h("input", { type: "checkbox", checked: true, testid: "export-filtered" });
  const state = h("p", { class: "note", testid: "export-state", role: "status", hidden: true });
  const say = (text: string, tone = "note") =>
    Object.assign(state, { textContent: text, className: tone, hidden: false });
  const go = h("button", { class: "button primary", testid: "export-go" }, "Export");

  let waits = path === "export";
  async function write(): Promise<void> {
    const query = new URLSearchParams({ format: format.value });
    if (new FormData(form).get("scope") !== "all")
      query.set("region", (await Promise.all(corners.map(numberIn))).join());
    if (where && filtered.checked) query.set("where", where);
    say("Writing the file…", "note busy");
    if (waits && latest.status?.state !== "refused" && !(await isSynced())) {
      [waits, go.textContent] = [false, "Export anyway"];
      throw new Error("not every site has answered, so the file may lack recent edits, yours among them");
    }
    query.set("sync", String(waits));
    const answer = await request(`${path}?${query}`);
    if (answer.headers.get("loft-shapes") === "0") throw new Error("there are no shapes there");
    download(`${name}.${format.value}`, await answer.blob());
    const leftOut = Number(answer.headers.get("loft-left-out"));
    const text = `The file leaves out ${count(leftOut, "shape")} whose place or size is an error.`;
    if (leftOut > 0) toast({ key: "export", tone: "warning", text });
    dialog.close();
  }
  const submit = async (event: Event) => {
    event.preventDefault();
    go.disabled = true;
    await write().catch((error) => say(sentence(error), "error"));
    go.disabled = false;
  };
  const form: HTMLFormElement = h(
    "form",
    { on: { submit } },
    h("label", {}, "Format", format),
    scope("all", "The whole layout", view),
    scope("view", "What is in view", view),
    scope(
      "region",
      latest.bounds ? "A region, starting from the selection" : "A region",
      latest.bounds ?? view,
    ),
    region,
    where && h("label", {}, filtered, "Only the shapes that the filter picks"),
    state,
    h("footer", {}, go),
  );
  const dialog = openSheet("Export", { testid: "export" }, form);
}
