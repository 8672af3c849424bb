/** The user's unsaved edits in other layouts. They wait in this browser until a tab of their own layout sends them. */

import { passSecretOn } from "./access/secret";
import { layout, releaseName } from "./address";
import { h } from "./dom";
import { discardUnsaved, layoutsWithUnsaved } from "./left-behind";
import { askFirst } from "./panels/dialog";
import { fetchLayouts } from "./panels/layouts";

const LOOK_MS = 3000;

/** A layout that the user can no longer open has only its id for a name. */
export type Waiting = { id: string; name: string; discard(): Promise<void> };

let waiting: Waiting[] = [];
const listeners: (() => void)[] = [];

export const waitingLayouts = () => waiting;

/** Such as "unsaved edits in hull", if there are any. */
export function waitingInWords(): string | false {
  const names = waiting.length > 2 ? `${waiting.length} layouts` : waiting.map((it) => it.name).join(" and ");
  return waiting.length > 0 && `unsaved edits in ${names}`;
}

export function onWaiting(listener: () => void): void {
  listeners.push(listener);
}

function report(layouts: Waiting[]): void {
  waiting = layouts;
  for (const listener of listeners) listener();
}

/** A tab that shows a release sends nothing, so its own layout counts too. */
export async function watchOtherLayouts(cluster: string, user: number): Promise<void> {
  for (let last: string[] | undefined; ; await new Promise((resolve) => setTimeout(resolve, LOOK_MS))) {
    if (last && document.hidden) continue;
    const found = await layoutsWithUnsaved(cluster, user).catch(() => []);
    // An open tab that is in touch has saved its edits by the next look.
    const ids = found.filter(
      (id) => (id !== layout || releaseName() !== null) && (last?.includes(id) ?? true),
    );
    last = found;
    if (ids.join() === waiting.map(({ id }) => id).join()) continue;
    report(ids.map((id) => ({ id, name: id, discard: () => discardUnsaved(cluster, id, user) })));
    if (ids.length > 0) void rename();
  }
}

async function rename(): Promise<void> {
  const listed = await fetchLayouts().catch(() => []);
  report(waiting.map((it) => ({ ...it, name: listed.find(({ id }) => id === it.id)?.name ?? it.name })));
}

export function waitingRow({ id, name, discard }: Waiting): HTMLElement {
  const effect = "They are in no other place, and cannot be brought back.";
  const ask = () => askFirst(`Discard your unsaved edits in ${name}?`, effect, "Discard", discard);
  return h(
    "p",
    { testid: "waiting-layout" },
    `This browser holds edits of ${name} that are not known to be saved. `,
    h("a", { class: "link", href: `../${id}/`, on: { click: passSecretOn } }, `Open ${name}`),
    " to send them, or ",
    h(
      "button",
      { type: "button", class: "link", testid: "discard-waiting", on: { click: ask } },
      "discard them",
    ),
    ".",
  );
}
