/** Who changed the selected shape, and when. The server is asked only while the section is open. */

import type { Change, History } from "../../model/past";
import { shown, when } from "../../model/words";
import { type Child, h, whenChanged } from "../dom";
import { nameOf } from "../people";
import { requestJson, sentence } from "../server";
import { latest, on } from "../worker";
import { haveSitesAnswered, unansweredNote } from "./sites";

const FIRST_CHANGES = 10;
const REFRESH_MS = 1500;
/** How long the sites have to answer, and the pause before they are asked again. */
const SITES_MS = 3000;

/** The ids that the editor makes up say nothing, so a constraint that is still there is described. */
function described(constraint: string): string {
  const title = latest.panel?.shape?.constraints.find(({ name }) => name === constraint)?.title;
  return title ? `${constraint}, now “${title}”` : `the constraint ${constraint}`;
}

function written(change: Change & { did: "set" }): string[] {
  return [...Object.keys(change.values), ...(change.emptied ?? [])];
}

function deed(change: Change): string {
  if (change.did === "create") return change.returns ? "Brought it back" : `Created this ${change.kind}`;
  if (change.did === "define") return `Defined ${described(change.constraint)}`;
  if (change.did === "remove")
    return change.constraint ? `Removed the constraint ${change.constraint}` : "Removed a constraint";
  if ("check" in change) return `${change.did === "check" ? "Added" : "Removed"} the check ${change.check}`;
  if (change.did === "delete") return "Deleted it";
  const values = written(change).map((name) => `${name} to ${shown(change.values[name])}`);
  return `Set ${values.join(", ")}`;
}

function fates(change: Change): string[] {
  if (change.did === "define" && change.rejected)
    return [`Rejected, as ${change.rejected.replace(change.constraint, "it")}`];
  if (change.did !== "set") return [];
  const isWhole = change.overridden.length === written(change).length;
  const words = change.overridden.map((by) => {
    const what = isWhole ? "Overridden" : `${by.attribute} overridden`;
    const through = by.through ? ` through ${by.through}` : "";
    return `${what} by ${nameOf(by)}${through}${by.may_be_seen ? ", perhaps knowingly" : ""}`;
  });
  return [...new Set(words)];
}

const ROLES = { undo: "Undo: ", redo: "Redo: ", cancel: "Cancelled: " };

/** `changes` has the newest first. */
function row(change: Change, index: number, changes: Change[]): HTMLElement {
  const hasEnded = () => changes.some((it, at) => at <= index && it.other_shape && it.did === "delete");
  const whose = !change.other_shape
    ? ""
    : hasEnded()
      ? "Earlier under this id: "
      : "Another shape with this id: ";
  return h(
    "li",
    { testid: "change" },
    h("span", {}, whose + (change.role ? ROLES[change.role] : "") + deed(change)),
    h("p", { title: change.time }, `${nameOf(change)} ${when(Date.parse(change.time))}`),
    ...fates(change).map((fate) => h("em", { testid: "change-fate" }, fate)),
  );
}

/** Keeps a caution in `parent` while some site does not answer. Call the result whenever `isShown` may have changed. */
function watchSites(parent: HTMLElement, isShown: () => boolean): () => void {
  const show = whenChanged(parent, (isWhole: boolean) => [!isWhole && unansweredNote("history-unsynced")]);
  let isWatching = false;
  return async () => {
    if (isWatching) return;
    isWatching = true;
    while (isShown()) {
      // The server that keeps the time limit may itself be the one that hangs.
      show(await haveSitesAnswered(SITES_MS, AbortSignal.timeout(2 * SITES_MS)));
      await new Promise((resolve) => setTimeout(resolve, SITES_MS));
    }
    show(true);
    isWatching = false;
  };
}

export function historySection(): HTMLElement {
  const [caution, body] = [h("div"), h("div")];
  const summary = h("summary", { testid: "history-toggle" }, h("h3", {}, "History"));
  // It is at the foot of a panel that scrolls, so it would open out of sight.
  const toggle = () => refresh().then(() => details.open && section.scrollIntoView({ block: "nearest" }));
  const details: HTMLDetailsElement = h("details", { on: { toggle } }, summary, caution, body);
  const section: HTMLElement = h("section", { class: "history", testid: "history", hidden: true }, details);
  let [shape, limit, timer, asking]: [string | null, number, number, AbortController?] = [
    null,
    FIRST_CHANGES,
    0,
  ];

  const isShown = () => shape !== null && details.open;
  const askSites = watchSites(caution, isShown);
  const earlier = () => {
    limit = Math.min(4 * limit, 10_000);
    void refresh();
  };
  const show = whenChanged(body, (history: History | string | null): Child[] => {
    if (history === null) return [h("p", { class: "note busy" }, "Loading…")];
    if (typeof history === "string") return [h("p", { class: "note" }, history)];
    const { changes, more, forgotten_until, missing_batches, may_lack_ends } = history;
    const note = (text: string, tone = "note") => h("p", { class: tone, testid: "history-note" }, text);
    return [
      missing_batches > 0 &&
        note("Some changes may be missing. The server is asking the others for them.", "caution"),
      may_lack_ends && note("Loft before 0.3.0 did not record how every constraint ended.", "caution"),
      h("ol", {}, ...changes.map(row)),
      more && h("button", { type: "button", class: "link", on: { click: earlier } }, "Earlier changes"),
      !more &&
        forgotten_until &&
        note(`Older changes are no longer kept. History starts ${when(Date.parse(forgotten_until))}.`),
    ];
  });

  async function refresh(): Promise<void> {
    clearTimeout(timer);
    asking?.abort();
    if (shape === null || !isShown()) return;
    askSites();
    asking = new AbortController();
    const { signal } = asking;
    const query = new URLSearchParams({ shape, limit: String(limit), fold: "true" });
    const history = await requestJson<History>(`history?${query}`, { signal }).catch(sentence);
    if (signal.aborted) return;
    show(history);
    timer = setTimeout(refresh, REFRESH_MS);
  }

  on("panel", (panel) => {
    const selected = panel.shape?.name ?? null;
    if (selected === shape) return;
    [shape, limit, section.hidden] = [selected, FIRST_CHANGES, selected === null];
    show(null);
    void refresh();
  });
  return section;
}
