/** Choosing two releases of another layout, whose difference is to be made in this one. */

import { type Release, releasePath } from "../../model/past";
import { fill, h } from "../dom";
import { filterQuery } from "../filter";
import { request, requestJson, sentence } from "../server";
import { button, openSheet } from "./dialog";
import { fetchLayouts } from "./layouts";
import { showPlan } from "./plan";

export function chooseSistersChanges(): void {
  const [layout, from, to] = ["layout", "from", "to"].map((name) =>
    h("select", { testid: `sister-${name}` }),
  );
  const where = filterQuery();
  const filtered = h("input", { type: "checkbox", checked: true, testid: "sister-filtered" });
  const progress = h("div", { role: "status" });
  const busyWith = (work: () => Promise<void>) => async () => {
    [layout.disabled, look.disabled] = [true, true];
    fill(progress, h("p", { class: "note busy" }, "Loading…"));
    const failure = await work().then(() => to.length < 2 && "Choose a layout with two releases.", sentence);
    fill(progress, failure && h("p", { class: "error" }, failure));
    [layout.disabled, look.disabled] = [false, to.length < 2];
  };
  async function listReleases(): Promise<void> {
    for (const it of [from, to]) fill(it);
    if (!layout.value) return;
    const { releases } = await requestJson<{ releases: Release[] }>(`../${layout.value}/releases`);
    for (const it of [from, to]) fill(it, ...releases.map(({ name }) => h("option", {}, name)));
    from.selectedIndex = 1;
  }
  async function listLayouts(): Promise<void> {
    const others = (await fetchLayouts()).filter(({ id }) => !location.pathname.endsWith(`/${id}/`));
    fill(layout, ...others.map(({ id, name }) => h("option", { value: id }, name)));
    await listReleases();
  }
  async function preview(): Promise<void> {
    const query = new URLSearchParams({ to: to.value, ...(where && filtered.checked && { where }) });
    const path = releasePath(from.value, `/difference?${query}`);
    const part = query.has("where") ? `, where ${where}` : "";
    const title = `The changes of ${layout.selectedOptions[0].text}, from ${from.value} to ${to.value}${part}`;
    const body = await (await request(`../${layout.value}/${path}`)).text();
    if (!dialog.open) return;
    dialog.close();
    await showPlan({ title, label: "Apply", path: "apply", body });
  }
  const look: HTMLButtonElement = button("Preview", busyWith(preview), {
    class: "primary",
    testid: "sister-preview",
  });
  layout.addEventListener("change", busyWith(listReleases));
  const dialog = openSheet(
    "Apply a sister's changes",
    {},
    h("label", {}, "Layout", layout),
    h("label", {}, "Its release without the changes", from),
    h("label", {}, "Its release with them", to),
    where && h("label", {}, filtered, "Only the shapes that the filter picks"),
    progress,
    h("footer", {}, look),
  );
  void busyWith(listLayouts)();
}
