/** An administrator's forms for creating, renaming and archiving layouts. */

import { type Child, fill, h } from "../dom";
import { postJson, requestJson, sentence } from "../server";
import { openSheet } from "./dialog";
import type { Listed } from "./layouts";

/** The sheet stays open, with the cause, if `act` fails. */
function openForm(title: string, verb: string, act: () => Promise<void>, ...fields: Child[]): void {
  const go = h("button", { class: "button primary", testid: "layout-submit" }, verb);
  const state = h("p", { class: "error", role: "alert", testid: "layout-problem" });
  const submit = async (event: Event) => {
    event.preventDefault();
    [go.disabled, go.textContent, state.textContent] = [true, "Working…", ""];
    await act().then(
      () => dialog.close(),
      (cause) => fill(state, sentence(cause)),
    );
    [go.disabled, go.textContent] = [false, verb];
  };
  const dialog = openSheet(title, {}, h("form", { on: { submit } }, ...fields, state, h("footer", {}, go)));
}

function nameField(value: string): HTMLInputElement {
  return h("input", {
    value,
    required: true,
    autofocus: true,
    placeholder: "hull-12",
    testid: "layout-name",
  });
}

export function createLayout(layouts: Listed[], done: () => Promise<void>): void {
  const [name, release] = [nameField(""), h("select", { testid: "layout-release" })];
  const releaseField = h("label", { hidden: true }, "Release", release);
  const change = async () => {
    const chosen = source.value;
    releaseField.hidden = !chosen;
    release.required = Boolean(chosen);
    const only = (text: string) => [h("option", { value: "" }, text)];
    fill(release, ...only("Loading…"));
    const options = await requestJson<{ releases: { name: string }[] }>(`../${chosen}/releases`).then(
      ({ releases }) =>
        releases.length ? releases.map((it) => h("option", {}, it.name)) : only("It has none"),
      (cause) => only(sentence(cause)),
    );
    if (source.value === chosen) fill(release, ...options);
  };
  const source: HTMLSelectElement = h(
    "select",
    { testid: "layout-source", on: { change } },
    h("option", { value: "" }, "Nothing"),
    ...layouts.map(({ id, name }) => h("option", { value: id }, name)),
  );
  const create = async () => {
    const from = source.value ? { layout: source.value, release: release.value } : undefined;
    await postJson("../../layouts", { name: name.value.trim(), from });
    await done();
  };
  const fields = [h("label", {}, "Name", name), h("label", {}, "Start from", source), releaseField];
  openForm("New layout", "Create", create, ...fields);
}

export function changeLayout({ id: layout, name: old, state }: Listed, done: () => Promise<void>): void {
  const name = nameField(old);
  const archived = h("input", { type: "checkbox", checked: state === "archived", testid: "layout-archived" });
  const save = async () => {
    const change = async (op: string, more = {}) => {
      const { warning } = await postJson<{ warning?: string }>("../../directory", { op, layout, ...more });
      if (warning) throw new Error(warning);
    };
    if (name.value.trim() !== old) await change("rename_layout", { name: name.value.trim() });
    if (archived.checked !== (state === "archived"))
      await change(archived.checked ? "archive_layout" : "unarchive_layout");
    await done();
  };
  const fields = [
    h("label", {}, "Name", name),
    h("label", {}, archived, "Archived, so that it can only be read"),
  ];
  openForm(old, "Save", save, ...fields);
}
