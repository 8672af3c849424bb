/** A tab whose user is given a lower role, or whose layout is archived. Its panels were built for more, so the page is loaded again. */

import { count } from "../../model/words";
import { fill, h } from "../dom";
import { button, openSheet } from "../panels/dialog";
import { hasDraft, keepEdits } from "../unsaved";
import { latest, on } from "../worker";
import { me, ROLES } from "./session";
import { askWelcome } from "./welcome";

/** A node says this when it refuses an edit there. When it ends a connection for that, it names the viewer's role. */
export const isArchiving = (cause: string) => cause.startsWith("the layout is archived");

/** A node names the role when it ends a connection for a demotion, and when it refuses a viewer's edit. */
export function isDemotion(cause: string): boolean {
  const role = cause.match(/ has the (\w+) role$/)?.[1];
  return isArchiving(cause) || ROLES.slice(0, ROLES.indexOf(me.role)).some((lower) => lower === role);
}

/** It asks first if there are unsaved edits, which a viewer's tab neither shows nor sends. */
export async function followDemotion(cause: string): Promise<void> {
  await keepEdits();
  const { unsaved = 0, volatile = false } = latest.status ?? {};
  const reload = () => location.reload();
  if (unsaved === 0 && !hasDraft()) {
    reload();
    return;
  }
  // An editor can still save, and the tab keeps only a menu entry that the server refuses.
  if (!cause.endsWith("viewer role") && !isArchiving(cause)) return;
  const isArchived = isArchiving(cause) || (await askWelcome().catch(() => null))?.user.may_comment === false;
  if (document.querySelector("[data-testid=demoted]")) return;
  const fate = volatile
    ? "only in this tab, and going on loses them"
    : `in this browser, and saved if ${isArchived ? "it is unarchived" : "you are made an editor again"}`;
  const kept = h("p");
  const recount = (edits: number) => fill(kept, `You have ${count(edits, "unsaved edit")}, kept ${fate}.`);
  recount(unsaved);
  // A drag goes on making edits under the dialog.
  on("status", (status) => recount(status.unsaved));
  openSheet(
    isArchived ? "This layout is archived" : "You can now only view this layout",
    { testid: "demoted" },
    unsaved > 0 && kept,
    hasDraft() && h("p", {}, "What you were typing in the inspector has not been added."),
    h("footer", {}, button("Go on as a viewer", reload, { class: "primary", testid: "go-on" })),
  ).addEventListener("close", () => volatile || reload());
}
