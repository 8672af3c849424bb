/** The sheet that shows, imports and exports specifications. */

import type { Specs } from "../../model/calls";
import { count } from "../../model/words";
import { canEdit } from "../access/session";
import { releaseName } from "../address";
import { isLive } from "../branch";
import { type Child, fill, h, whenChanged } from "../dom";
import { download } from "../download";
import { request, sentence } from "../server";
import { call } from "../worker";
import { askFirst, button, openSheet } from "./dialog";
import { encodingChoice, importFile } from "./import";
import { toast } from "./toasts";

const REFRESH_MS = 1000;
const ATTRIBUTES: Record<string, string> = { heights: "z, z1 or z2", specs: "spec" };

const warn = (error: unknown) => toast({ key: "specs", tone: "warning", text: sentence(error) });

function section({ name, pipes, rows }: Specs["specs"][number]): Child {
  const save = async () =>
    download(`${name}.csv`, await (await request(`specs/${encodeURIComponent(name)}`)).blob());
  const columns = [...new Set(rows.flatMap((row) => Object.keys(row)))].filter((it) => it !== "frozen");
  const line = (row: (typeof rows)[number]) =>
    h(
      "tr",
      { title: row.frozen ? "Frozen" : undefined },
      ...columns.map((it) => h("td", {}, String(row[it] ?? ""))),
    );
  return h(
    "section",
    { testid: "spec" },
    h(
      "header",
      {},
      h("h3", {}, name, h("small", {}, ` ${count(pipes, "pipe")}`)),
      rows.length > 0 &&
        releaseName() === null &&
        button("Export", () => save().catch(warn), { testid: "spec-export" }),
    ),
    rows.length === 0
      ? h("p", { class: "error" }, "This has not been imported.")
      : h(
          "div",
          { class: "changes" },
          h("table", {}, h("tr", {}, ...columns.map((it) => h("th", {}, it))), ...rows.map(line)),
        ),
  );
}

function turnedOff(what: string): Child {
  const turnOn = () => request(`turn-on/${what}`, { method: "POST" }).catch(warn);
  const effect = `Every ${ATTRIBUTES[what]} will then count in problems and papers. This cannot be undone.`;
  return h(
    "p",
    { class: "note" },
    `This layout had ${ATTRIBUTES[what]} before that meant anything to Loft, so ${what} are not turned on. `,
    canEdit() &&
      button("Turn on…", () => askFirst(`Turn on ${what}?`, effect, "Turn on", turnOn), {
        testid: "turn-on",
      }),
  );
}

function form(): Child {
  const name = h("input", { testid: "spec-name", required: true, maxlength: 64, placeholder: "CS150" });
  const chooser = h("input", { type: "file", accept: ".csv,.tsv,.txt", required: true, testid: "spec-file" });
  const encoding = encodingChoice();
  const state = h("p", { role: "status", testid: "spec-state" });
  const submit = async (event: Event) => {
    event.preventDefault();
    const file = chooser.files?.[0];
    if (!file || !isLive("Import")) return;
    try {
      const { report } = await importFile(file, { spec: name.value.trim(), encoding: encoding.value });
      const notes = report.notes.map((it) => ` ${sentence(`${it.text}: ${it.examples.join(", ")}`)}`);
      state.className = "note";
      fill(
        state,
        `It has ${count(report.rows?.[0] ?? 0, "row")}, and ${report.rows?.[1]} changed.`,
        ...notes,
      );
    } catch (error) {
      state.className = "error";
      fill(state, sentence(error));
    }
  };
  return h(
    "form",
    { on: { submit } },
    h(
      "div",
      { class: "fields" },
      h("label", {}, "Name, new or to replace", name),
      h("label", {}, "The file’s encoding", encoding),
    ),
    h("label", {}, "A CSV list with a row for each bore", chooser),
    h("footer", {}, state, h("button", { class: "button primary", testid: "spec-import" }, "Import")),
  );
}

export function showSpecs(): void {
  const list = h("div");
  const show = whenChanged(list, ({ specs, pipes_without, turned_off }: Specs) => [
    ...turned_off.map(turnedOff),
    h("p", { class: "note" }, `Pipes with no specification, and so no allowances: ${pipes_without}.`),
    ...specs.map(section),
  ]);
  const dialog = openSheet(
    "Specifications",
    { class: "wide specs", testid: "specs" },
    list,
    canEdit() && form(),
  );
  const refresh = async () => {
    show(await call("specs", {}));
    if (dialog.open) setTimeout(refresh, REFRESH_MS);
  };
  void refresh();
}
