/** Who changed what: a row for each gesture, which shows it on the canvas. The server is asked only while it is open. */

import { type Activity, type Change, WIDE_SHAPES } from "../../model/activity";
import type { Deed, Rect } from "../../model/calls";
import { viewOf } from "../../model/camera";
import { shown, when } from "../../model/words";
import { canEdit } from "../access/session";
import { currentBranch } from "../branch";
import { type Child, fill, h, whenChanged } from "../dom";
import { filterQuery } from "../filter";
import { iconButton } from "../icons";
import { nameOf } from "../people";
import { requestJson, sentence } from "../server";
import { call, latest, on, send } from "../worker";
import { closePlan, showPlan } from "./plan";
import { haveSitesAnswered } from "./sites";
import { toast } from "./toasts";

const FIRST_CHANGES = 20;
/** The view or the selection must rest this long before the list follows it. */
const REST_MS = 400;
/** The pause between two questions: at least this long, and so many times as long as the last one took. */
const [REFRESH_MS, REFRESH_FACTOR] = [2000, 20];
const [SITES_MS, PATIENCE_MS] = [3000, 30_000];

const PLACES = { all: "Everywhere", view: "In view", selection: "The selection", filter: "In the filter" };
const AGES = [
  ["", "Any time"],
  ["3600", "Last hour"],
  ["86400", "Last day"],
  ["604800", "Last week"],
];

function choice(name: string, options: string[][]): HTMLSelectElement {
  const select = { testid: `activity-${name.toLowerCase()}`, "aria-label": name, on: { change: follow } };
  return h("select", select, ...options.map(([value, label]) => h("option", { value }, label)));
}

const [place, person, age] = [
  choice("Place", Object.entries(PLACES)),
  choice("Person", [["", "Anybody"]]),
  choice("Time", AGES),
];
const [cautions, rows, rest] = [h("div"), h("ol"), h("footer")];
const card = h(
  "section",
  { class: "card activity", testid: "activity", "aria-label": "Activity", hidden: true },
  h("header", {}, h("h2", {}, "Activity"), iconButton("close", "Close", toggleActivity)),
  h("div", { class: "narrowing" }, place, person, age),
  h("div", { class: "listed" }, cautions, rows, rest),
);

let [limit, timer, asking] = [FIRST_CHANGES, 0, new AbortController()];
/** The question that the rows answer, and the change that is on the canvas. */
let [asked, traced]: (string | null)[] = [null, null];
let turns = 0;
let stopTracing = new AbortController();

export function toggleActivity(): void {
  card.hidden = !card.hidden || !card.isConnected;
  asked = null;
  void trace(null);
  follow();
}

/** Opens the panel on all that has changed the selection. */
export function showWhoMoved(): void {
  [card.hidden, place.value, person.value, age.value] = [false, "selection", "", ""];
  follow();
}

function touching({ min, max }: Rect): Record<string, string> {
  return { region: String([...min.map(Math.floor), ...max.map(Math.ceil)]) };
}

/** The parameters for the chosen place, or why there is none. */
async function placed(): Promise<Record<string, string> | string> {
  const { panel, camera } = latest;
  if (place.value === "view" && camera) return touching(viewOf(camera));
  if (place.value === "filter") return filterQuery() ? { where: filterQuery() } : "No filter is set.";
  if (place.value !== "selection") return {};
  if (!panel?.selected) return "Select a shape to see who changed it.";
  if (panel.shape) return { shape: panel.shape.name };
  const where = await call("selectionQuery", {});
  return where
    ? { where }
    : "Too many shapes are selected. Pick them with the filter, and choose “In the filter”.";
}

/** Asks again if the question has changed. Showing a change moves the view, which then does not count. */
function follow(): void {
  const turn = ++turns;
  void placed().then((where) => turn === turns && askAbout(where));
}

function askAbout(where: Record<string, string> | string): void {
  const narrowed = {
    ...(person.value && { user: person.value }),
    ...(age.value && { since_seconds: age.value }),
  };
  const isAsked = !card.hidden && typeof where !== "string";
  const question = isAsked ? String(new URLSearchParams({ ...where, ...narrowed })) : null;
  if (question === asked && isAsked) return;
  [asked, limit] = [question, FIRST_CHANGES];
  showRows([]);
  showCautions([]);
  fill(
    rest,
    h("p", { class: isAsked ? "note busy" : "note" }, typeof where === "string" ? where : "Loading…"),
  );
  void refresh();
}

async function refresh(): Promise<void> {
  clearTimeout(timer);
  asking.abort();
  if (asked === null) return;
  asking = new AbortController();
  const [{ signal }, began] = [asking, performance.now()];
  const within = (ms: number) => AbortSignal.any([signal, AbortSignal.timeout(2 * ms)]);
  const path = `activity?limit=${limit}&timeout_ms=${PATIENCE_MS}${asked && "&"}${asked}`;
  const answer = await requestJson<Activity>(path, { signal: within(PATIENCE_MS) }).catch(sentence);
  const pauseMs = Math.max(REFRESH_MS, REFRESH_FACTOR * Math.min(performance.now() - began, SITES_MS));
  if (signal.aborted) return;
  if (typeof answer === "string") {
    showCautions([`${answer}${rows.firstChild ? " This list may be out of date." : ""}`]);
    fill(rest);
  } else {
    show(answer);
    const isWhole = await haveSitesAnswered(SITES_MS, within(SITES_MS));
    if (signal.aborted) return;
    showCautions([
      currentBranch() && "These are the live layout’s changes. This branch’s steps are not listed.",
      !isWhole && unsettled(answer),
      latest.status?.paused && "Your offline edits are not listed.",
    ]);
  }
  // Rows must not move under the pointer.
  const later = () => (timer = setTimeout(() => (rows.matches(":hover") ? later() : refresh()), pauseMs));
  later();
}

function unsettled({ settled_until, unsettled }: Activity): string {
  const since = settled_until ? ` since the one ${when(Date.parse(settled_until))}` : "";
  const people = unsettled.map((it) => `${nameOf(it)} ${when(Date.parse(it.time))}`).join(", ");
  const deed = new URLSearchParams(asked ?? "").has("shape")
    ? "set it, or what it follows"
    : "edited the layout";
  const known = people && ` These people have also ${deed}: ${people}.`;
  return `Not every site is answering. Changes${since} are provisional, and other sites' may be missing.${known}`;
}

function show({ changes, next, unsettled, forgotten_until, people = [] }: Activity): void {
  const offered = new Set([...person.options].map(({ value }) => value));
  const listed = [...changes, ...unsettled].map(({ user }) => user);
  const users = new Set([...people, ...listed].filter((it) => !offered.has(it)));
  person.append(...[...users].sort().map((value) => h("option", { value }, value)));
  const earlier = () => {
    limit = Math.min(4 * limit, 10_000);
    void refresh();
  };
  const note = (text: string) => h("p", { class: "note" }, text);
  showRows(changes);
  fill(
    rest,
    changes.length === 0 && note("No such change is remembered."),
    next && h("button", { type: "button", class: "link", on: { click: earlier } }, "Earlier changes"),
    forgotten_until && note(`Changes before those ${when(Date.parse(forgotten_until))} are no longer kept.`),
  );
}

const showRows = whenChanged(rows, (changes: Change[]) => changes.map(row));
const showCautions = whenChanged(cautions, (texts: (string | false | undefined)[]) =>
  texts.map((text) => text && h("p", { class: "caution", role: "alert", testid: "activity-caution" }, text)),
);

function row(change: Change): Child {
  const { what, moved, before = {}, after = {}, time } = change;
  const names = Object.keys({ ...before, ...after });
  const shifts = names.map((name) => `${name} ${shown(before[name])} → ${shown(after[name])}`);
  const standing = change.provisional ? " · provisional" : "";
  const click = () => trace(traced === change.change ? null : change.change);
  const options = { type: "button", testid: "activity-row", "data-change": change.change, on: { click } };
  return h(
    "li",
    {},
    h(
      "button",
      { ...options, "aria-pressed": String(traced === change.change) },
      h("span", { class: moved >= WIDE_SHAPES ? "error" : "" }, what.charAt(0).toUpperCase() + what.slice(1)),
      shifts.length > 0 && h("code", {}, shifts.join(", ")),
      h("small", { title: time }, `${nameOf(change)} ${when(Date.parse(time))}${standing}`),
    ),
    canEdit() &&
      change.freezes.length === 0 &&
      h(
        "button",
        { type: "button", class: "link", testid: "take-back", on: { click: () => takeBack(change) } },
        "Take back",
      ),
  );
}

function takeBack(change: Change): void {
  void trace(null);
  const title = `Take back: ${nameOf(change)} ${change.what}`;
  void showPlan({ title, label: "Take back", path: `activity/${change.change}/take-back` });
}

/** Shows one change on the canvas, or none. */
async function trace(change: string | null): Promise<void> {
  if (change === traced) return;
  traced = change;
  stopTracing.abort();
  stopTracing = new AbortController();
  const { signal } = stopTracing;
  for (const it of rows.querySelectorAll<HTMLElement>("[data-change]"))
    it.ariaPressed = String(it.dataset.change === change);
  send("trace", []);
  if (change === null) return;
  closePlan();
  try {
    send("trace", (await requestJson<{ shapes: Deed[] }>(`activity/${change}`, { signal })).shapes);
  } catch (error) {
    if (!signal.aborted) toast({ key: "activity", tone: "warning", text: sentence(error) });
  }
}

export function activityPanel(): HTMLElement {
  let [resting, selection] = [0, ""];
  const followSoon = (changed: keyof typeof PLACES) => {
    if (card.hidden || place.value !== changed) return;
    clearTimeout(resting);
    resting = setTimeout(follow, REST_MS);
  };
  on("camera", () => traced === null && followSoon("view"));
  on("filter", () => followSoon("filter"));
  on("panel", ({ selected, names }) => {
    if (selection === `${selected} ${names}`) return;
    selection = `${selected} ${names}`;
    void trace(null);
    followSoon("selection");
  });
  return card;
}
