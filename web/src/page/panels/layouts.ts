/** The layouts that the user has a role on, as links. An administrator can change them there. */

import { passSecretOn, secret } from "../access/secret";
import { ownPath, root } from "../address";
import { h } from "../dom";
import { connectedRoot, requestJson, sentence } from "../server";
import { button, openSheet } from "./dialog";
import { changeLayout, createLayout } from "./manage-layouts";

/** From this many on, there is a box to find one by. */
const MANY = 9;
const PATIENCE_MS = 3000;

export type Listed = {
  id: string;
  name: string;
  state: "creating" | "open" | "archived";
  role: string;
  crowded_racks?: { site: string; rack: string }[];
};

export async function fetchLayouts(): Promise<Listed[]> {
  const { layouts } = await requestJson<{ layouts: Listed[] }>("../../layouts");
  return ["open", "archived"].flatMap((wanted) => layouts.filter(({ state }) => state === wanted));
}

/** The page's own origin, which has all that the browser has stored, unless only the copy's node answers. */
async function livingOrigin(): Promise<string> {
  const connected = connectedRoot();
  const asking = { method: "HEAD", signal: AbortSignal.timeout(PATIENCE_MS) };
  return connected === root
    ? connected
    : fetch("../../layouts", asking).then(
        () => root,
        () => connected,
      );
}

/** A line for each rack whose death would hold up exports and releases. */
function rackWarnings(layouts: Listed[]): HTMLElement[] {
  const names = new Map<string, string[]>();
  for (const { name, crowded_racks = [] } of layouts) {
    for (const { site, rack } of crowded_racks) {
      const place = `rack ${rack} at site ${site}`;
      names.set(place, [...(names.get(place) ?? []), name]);
    }
  }
  return [...names].map(([place, [first, ...others]]) =>
    h(
      "p",
      { class: "caution", testid: "crowded-rack" },
      `If ${place} dies, exports and releases of ${first}${others.length > 0 ? ` and ${others.length} more` : ""} wait. `,
      "That site needs machines in three racks.",
    ),
  );
}

export function layoutList(layouts: Listed[], origin = root): HTMLElement {
  const click = (event: Event) => {
    if (origin === root) return passSecretOn();
    // The secret is not in the link, which could be copied.
    event.preventDefault();
    location.assign(
      `${(event.currentTarget as HTMLAnchorElement).href}#${new URLSearchParams({ secret: secret() })}`,
    );
  };
  // What the browser stores for a layout goes by its address, which a new name must not change.
  const links = layouts.map(({ id, name, state, role }) =>
    h(
      "a",
      {
        class: "button",
        testid: "layout",
        href: new URL(`../${id}/`, origin + ownPath),
        on: { click },
      },
      name,
      h("span", { class: "note" }, state === "open" ? role : state),
    ),
  );
  const isAdministrator = layouts.some(({ role }) => role === "administrator");
  const refresh = async () => list.replaceWith(layoutList(await fetchLayouts(), origin));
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
    ...(isAdministrator ? rackWarnings(layouts) : []),
    layouts.length >= MANY && wanted,
    ...rows,
  );
  return list;
}

export async function showLayouts(): Promise<void> {
  const list = await Promise.all([fetchLayouts(), livingOrigin()]).then(
    (found) => layoutList(...found),
    (cause) => h("p", { class: "error" }, sentence(cause)),
  );
  openSheet("Layouts", { testid: "layouts" }, list);
}
