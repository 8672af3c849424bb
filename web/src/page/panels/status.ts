/** Whether the work is safe: always in view, with the details a click away. */

import type { Node, Status } from "../../model/messages";
import { count } from "../../model/words";
import { isArchiving, isDemotion } from "../access/demotion";
import { secret } from "../access/secret";
import { canEdit, me } from "../access/session";
import { linkThrough } from "../address";
import { type Child, h, whenChanged } from "../dom";
import type { Offline } from "../offline";
import { onWaiting, waitingInWords, waitingLayouts, waitingRow } from "../other-layouts";
import { keepEdits } from "../unsaved";
import { latest, on } from "../worker";
import { button as action } from "./dialog";
import { downloadCopy, showStranded } from "./stranded";

const LABELS: Record<Status["state"], string> = {
  opening: "Opening",
  saved: "Saved",
  saving: "Saving",
  offline: "Offline",
  unfed: "Saving, no news",
  "cut-off": "Site cut off",
  refused: "Signed out",
  stranded: "Not saving",
};

const UNSAVED_STATES: Status["state"][] = ["offline", "refused", "stranded"];

const NOT_KEPT =
  "This browser cannot store your unsaved edits, so closing or reloading the tab would lose them.";

/** Why edits may not be saved here though their user is signed in, and until when, if that holds any up. */
function bar({ state, cause, withheld }: Status): { label: string; why: string; until: string } | null {
  const isRefused = state === "refused" && isDemotion(cause);
  if (!isRefused && withheld === 0) return null;
  return isArchiving(cause) || !me.may_comment
    ? { label: "Archived", why: "This layout is archived", until: "it is unarchived" }
    : { label: "View only", why: "You can only view this layout", until: "you are made an editor again" };
}

/** The state, and then every unsaved edit that this browser holds. */
function summary(status: Status, isWaiting: boolean): string {
  const { state, unsaved, elsewhere, withheld, canStore } = status;
  const [own, barred, others] = [(isWaiting ? unsaved : 0) + withheld, bar(status), waitingInWords()];
  const saved = barred?.label ?? (elsewhere === 0 && (others ? "Saved here" : LABELS.saved));
  const refused = barred && isDemotion(status.cause) ? barred.label : LABELS.refused;
  const parts = [
    state === "saved" ? saved : state === "refused" ? refused : LABELS[state],
    own > 0 && (canStore ? count(own, "unsaved edit") : `${count(own, "edit")} only in this tab`),
    elsewhere > 0 && `${count(elsewhere, "unsaved edit")} from another tab`,
    others,
  ];
  return parts.filter(Boolean).join(" · ");
}

function explanation(status: Status, offline: Offline): string {
  const { state, paused, cause, canStore, elsewhere } = status;
  const kept = canStore ? "Your unsaved edits are kept in this browser." : NOT_KEPT;
  const meanwhile = canStore
    ? "You can go on editing. Your edits are kept in this browser, and are sent when you are back."
    : NOT_KEPT;
  if (state === "offline")
    return paused ? meanwhile : `No server feeds this tab${cause && ` (${cause})`}. ${meanwhile}`;
  const barred = bar(status);
  if (barred && (state !== "refused" || isDemotion(cause)))
    return `${barred.why}. ${kept} They are sent when you open it after ${barred.until}.`;
  if (state === "refused")
    return `The server refused this tab: ${cause}. ${kept} Sign in again from the main menu.`;
  if (state === "stranded") return `This site’s servers lack changes that this tab has seen. ${kept}`;
  if (state === "unfed") {
    return "Your edits are being saved. But no server in reach can feed this tab, so colleagues’ edits do not show here, and yours may not show to them yet.";
  }
  if (state === "cut-off") {
    return "Your edits are being saved at this site. Other sites get them when the link is back. Until then, new constraints stay pending.";
  }
  if (!canEdit()) return "Colleagues’ edits show here as they are saved.";
  if (elsewhere > 0) {
    const edits = count(elsewhere, "unsaved edit");
    return offline.isChosenElsewhere
      ? `Another tab has ${edits} in this browser, and was told to work offline. Going online sends that work.`
      : `Another tab left ${edits} in this browser. Reload this tab to send that work.`;
  }
  if (status.aside > 0)
    return `${count(status.aside, "edit")} set aside: no server in reach can take that work until every site has been heard from. ${kept}`;
  return state === "saving"
    ? "Your latest edits are on their way. They are saved once most of this site’s servers have them on disk."
    : "All your edits of this layout are saved: most of this site’s servers have them on disk.";
}

export function status(here: Node, nodes: Node[], offline: Offline, keep: Child): HTMLElement[] {
  const button = h("button", {
    type: "button",
    class: "status",
    testid: "status",
    popovertarget: "status-menu",
    "aria-labelledby": "status-label",
  });
  const label = h("span", { id: "status-label", role: "status" });
  button.append(h("i"), label);

  const details = h("div");
  const showDetails = whenChanged(
    details,
    ([text, node, shapes, constraints]: [string, string | null, number, number]) => [
      h("p", {}, text),
      h(
        "dl",
        {},
        h("dt", {}, "Site"),
        h("dd", {}, here.site, ...others.map(visit)),
        h("dt", {}, "Server"),
        h("dd", { testid: "status-node" }, node ?? "none"),
        h("dt", {}, "Layout"),
        h("dd", {}, `${count(shapes, "shape")}, ${count(constraints, "constraint")}`),
      ),
    ],
  );
  const layouts = h("div");
  const toggle = h("button", {
    type: "button",
    class: "button",
    testid: "offline-toggle",
    popovertarget: "status-menu",
    on: { click: () => (latest.status?.paused ? offline.end() : offline.begin()) },
  });
  const others = nodes.filter(
    (node) => node.site !== here.site && node === nodes.find(({ site }) => site === node.site),
  );
  const visit = (node: Node) =>
    h(
      "button",
      {
        type: "button",
        class: "link",
        on: { click: () => open(linkThrough(node, secret()), "_blank", "noopener") },
      },
      `Open at ${node.site}`,
    );
  const closing = { popovertarget: "status-menu" };
  const save = action("Download this copy", downloadCopy, { ...closing, testid: "download-copy" });
  const advice = action("What can I do?", showStranded, { ...closing, class: "primary" });
  const sendLeft = async () => {
    await keepEdits();
    // Otherwise this tab would join the one that is offline.
    if (reload.value === "online") offline.end();
    location.reload();
  };
  const reload = action("Reload", sendLeft, { class: "primary", testid: "send-left" }) as HTMLButtonElement;
  const menu = h(
    "div",
    { id: "status-menu", class: "card menu", popover: true },
    details,
    layouts,
    keep,
    h("footer", {}, advice, reload, toggle, save),
  );

  const [showLabel, showToggle, showReload] = [label, toggle, reload].map((it) =>
    whenChanged(it, (text: string) => [text]),
  );
  const show = (status: Status) => {
    const { state, unsaved } = status;
    const waiting = status.aside > 0 || (unsaved > 0 && UNSAVED_STATES.includes(state));
    save.hidden = !(status.aside > 0 || UNSAVED_STATES.includes(state)) || state === "stranded";
    advice.hidden = state !== "stranded";
    if (button.dataset.state !== state) button.dataset.state = state;
    button.dataset.unsaved = String(unsaved);
    const isLeft = status.elsewhere > 0 && state === "saved";
    button.toggleAttribute("data-at-risk", isLeft || status.withheld > 0 || (waiting && !status.canStore));
    reload.hidden = !isLeft;
    reload.value = isLeft && offline.isChosenElsewhere ? "online" : "";
    showReload(reload.value ? "Go online and reload" : "Reload");
    button.toggleAttribute("data-others", waitingLayouts().length > 0);
    showLabel(summary(status, waiting));
    showToggle(status.paused ? "Go online" : "Work offline");
    showDetails([explanation(status, offline), status.node, status.shapes, status.constraints]);
  };
  on("status", show);
  onWaiting(() => {
    layouts.replaceChildren(...waitingLayouts().map(waitingRow));
    if (latest.status) show(latest.status);
  });
  return [button, menu];
}
