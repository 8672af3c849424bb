/** The dialog that exports the layout, the view or a region. The server writes the file. */

import type { Rect } from "../../model/calls";
import { type Camera, viewOf } from "../../model/camera";
import { count } from "../../model/words";
import { known } from "../access/session";
import { refreshKnown } from "../access/welcome";
import { isLive } from "../branch";
import { h } from "../dom";
import { download } from "../download";
import { filterQuery } from "../filter";
import { request, sentence } from "../server";
import { latest } from "../worker";
import { openSheet } from "./dialog";
import { numberBox, numberIn } from "./number";
import { absentSites, siteNames, waitForSites } from "./sites";
import { toast } from "./toasts";

const FORMATS = {
  svg: "SVG picture",
  pdf: "PDF sheets, to scale",
  dxf: "DXF drawing, for CAD",
  drawio: "draw.io diagram",
  bom: "Bill of materials",
  cuts: "Cut list",
  spools: "Spool sheets, as PDF",
  pcf: "PCF, for isometric and shop software",
  csv: "CSV list of shapes and their attributes",
  jsonl: "Loft layout file, with every constraint",
};
/** A parameter of the request that only some formats have. */
type Setting = { formats: string[]; name: string; label: string; placeholder: string };
const BILLS = ["bom", "cuts"];
const SETTINGS: Setting[] = [
  { formats: BILLS, name: "by", label: "Group by attributes", placeholder: "such as system" },
  { formats: ["bom"], name: "since", label: "Difference from release", placeholder: "none" },
  { formats: ["pdf", "spools"], name: "paper", label: "Paper, A0 to A4", placeholder: "A3" },
  { formats: ["pdf"], name: "scale", label: "Scale", placeholder: "to fit, or 1:50" },
  { formats: ["pdf", "spools"], name: "title", label: "Title", placeholder: "the layout’s name" },
];
const CORNERS = ["Left", "Top", "Right", "Bottom"];

/** `path` and `release` are given to export a release. */
export function showExport(path = "export", release?: string): void {
  if (release === undefined && !isLive("Export")) return;
  const option = ([value, label]: [string, string]) => h("option", { value }, label);
  const format = h(
    "select",
    { testid: "export-format", autofocus: true, on: { change: () => showSettings() } },
    ...Object.entries(FORMATS).map(option),
  );
  const settings = h("div", { class: "fields", hidden: true });
  const fields = SETTINGS.map(({ name, label, placeholder }) =>
    h("label", {}, label, h("input", { type: "text", name, placeholder, testid: `export-${name}` })),
  );
  const showSettings = () => {
    settings.replaceChildren(...fields.filter((_, at) => SETTINGS[at].formats.includes(format.value)));
    settings.hidden = settings.childElementCount === 0;
  };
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

  let [waits, without] = [path === "export", [] as string[]];
  async function write(): Promise<void> {
    const chosen = format.value;
    const isBill = BILLS.includes(chosen);
    const query = new URLSearchParams(isBill ? { cuts: String(chosen === "cuts") } : { format: chosen });
    if (isBill && release) query.set("release", release);
    for (const input of settings.querySelectorAll("input"))
      if (input.value.trim()) query.set(input.name, input.value.trim());
    if (new FormData(form).get("scope") !== "all")
      query.set("region", (await Promise.all(corners.map(numberIn))).join());
    if (where && filtered.checked) query.set("where", where);
    say("Writing the file…", "note busy");
    // A site may have come back while the dialog was open.
    const absent = without.length > 0 ? await absentSites() : [];
    if (without.some((site) => !absent.includes(site))) [without, go.textContent] = [[], "Export"];
    const sites = waits && latest.status?.state !== "refused" && (await waitForSites(without));
    if (sites && sites.absent.length > 0) {
      [without, go.textContent] = [sites.absent, `Export without ${siteNames(sites.absent)}`];
      throw new Error(
        `there is no answer from ${siteNames(without)}. The file can have all that the others have saved`,
      );
    }
    if (sites && !sites.isReady) {
      [waits, go.textContent] = [false, "Export anyway"];
      throw new Error("not every site has answered, so the file may lack recent edits, yours among them");
    }
    query.set("sync", String(waits));
    if (waits && without.length > 0) query.set("without", without.join());
    const answer = await request(`${isBill ? "bom" : path}?${query}`);
    if (answer.headers.get("loft-shapes") === "0") throw new Error("there are no shapes there");
    await refreshKnown();
    const name = release ?? known.name;
    const ending = isBill ? `-${chosen}.csv` : chosen === "spools" ? "-spools.pdf" : `.${chosen}`;
    download(name + ending, await answer.blob());
    const leftOut = Number(answer.headers.get("loft-left-out"));
    const text = `The file leaves out ${count(leftOut, "shape")} whose place or size is an error.`;
    if (leftOut > 0) toast({ key: "export", tone: "warning", text });
    const shortfall = answer.headers.get("loft-shortfall");
    if (shortfall) toast({ key: "shortfall", tone: "warning", text: `The file is not whole: ${shortfall}.` });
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
    settings,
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
