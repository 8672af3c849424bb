/** The layouts that the user has a role on, as links. An administrator can change them there. */

import { passSecretOn } from "../access/secret";
import { h } from "../dom";
import { requestJson, sentence } from "../server";
import { button, openSheet } from "./dialog";
import { changeLayout, createLayout } from "./manage-layouts";

/** From this many on, there is a box to find one by. */
const MANY = 9;

export type Listed = { id: string; name: string; state: "creating" | "open" | "archived"; role: string };

export async function fetchLayouts(): Promise<Listed[]> {
  const { layouts } = await requestJson<{ layouts: Listed[] }>("../../layouts");
  return ["open", "archived"].flatMap((wanted) => layouts.filter(({ state }) => state === wanted));
}

export function layoutList(layouts: Listed[]): HTMLElement {
  // What the browser stores for a layout goes by its address, which a new name must not change.
  const links = layouts.map(({ id, name, state, role }) =>
    h(
      "a",
      { class: "button", testid: "layout", href: `../${id}/`, on: { click: passSecretOn } },
      name,
      h("span", { class: "note" }, state === "open" ? role : state),
    ),
  );
  const isAdministrator = layouts.some(({ role }) => role === "administrator");
  const refresh = async () => list.replaceWith(layoutList(await fetchLayouts()));
  const rows = layouts.map((layout, index) => {
    const options = { testid: "layout-change", "aria-label": `Change ${layout.name}` };
    return h(
      "div",
      {},
      links[index],
      isAdministrator && button("Change…", () => changeLayout(layout, refresh), options),
    );
  });
  const input = () => {
    for (const [index, { name }] of layouts.entries())
      rows[index].hidden = !name.toLowerCase().includes(wanted.value.trim().toLowerCase());
  };
  const label = "Find a layout";
  const wanted = h("input", { type: "search", placeholder: label, "aria-label": label, on: { input } });
  const list: HTMLElement = h(
    "nav",
    { class: "layouts", "aria-label": "Layouts" },
    isAdministrator && button("New layout…", () => createLayout(layouts, refresh), { testid: "layout-new" }),
    layouts.length >= MANY && wanted,
    ...rows,
  );
  return list;
}

export async function showLayouts(): Promise<void> {
  const list = await fetchLayouts().then(layoutList, (cause) => h("p", { class: "error" }, sentence(cause)));
  openSheet("Layouts", { testid: "layouts" }, list);
}
