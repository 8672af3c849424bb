/** The panel that filters the view, by ticks or by a query, and the bar that says that it is filtered. */

import type { Facet, Filter, Rest } from "../../model/calls";
import { SYSTEMS } from "../../model/calls";
import { count } from "../../model/words";
import { canvas } from "../canvas";
import { fill, h, whenChanged } from "../dom";
import { setFilter } from "../filter";
import { icon, iconButton } from "../icons";
import { call, latest, on, send } from "../worker";
import { button } from "./dialog";
import { savedViews } from "./views";

/** Each facet's title, and what the shapes with no value are called. */
const FACETS: Record<string, [string, string]> = {
  system: ["Systems", "No system"],
  deck: ["Decks", "No deck"],
  kind: ["Kinds", ""],
};
const RESTS: [Rest, string][] = [
  ["dim", "Dim the rest"],
  ["hide", "Hide the rest"],
];
/** Counting takes a pass over the layout, so the counts follow colleagues' edits only this often. */
const RECOUNT_MS = 5000;

const card = h("section", { class: "card filter", testid: "filter", "aria-label": "Filter", hidden: true });
const facets = h("div");
const showFacets = whenChanged(facets, (all: Facet[]) => all.map(facet));
let timer = 0;

export function toggleFilter(): void {
  card.hidden = !card.hidden;
  send("showFilter", !card.hidden);
  if (card.hidden) canvas.focus();
  void recount();
}

async function recount(): Promise<void> {
  clearTimeout(timer);
  if (card.hidden) return;
  timer = setTimeout(recount, RECOUNT_MS);
  const all = await call("facets", {});
  const focused =
    facets.contains(document.activeElement) && document.activeElement?.getAttribute("data-testid");
  showFacets(all);
  [...facets.querySelectorAll("input")].find(({ dataset }) => dataset.testid === focused)?.focus();
}

function facet({ attribute, values, more }: Facet): HTMLElement {
  const [title, none] = FACETS[attribute];
  const row = ([value, shapes, checked]: Facet["values"][number]) => {
    const change = () => call("tick", { attribute, value, on: box.checked });
    const box = h("input", {
      type: "checkbox",
      testid: `tick-${attribute}-${value}`,
      checked,
      on: { change },
    });
    const colour = attribute === "system" ? (SYSTEMS as readonly string[]).indexOf(value) : -1;
    if (colour > 0) box.style.accentColor = `var(--system-${colour})`;
    return h(
      "label",
      {},
      box,
      h("span", { title: value }, value || none),
      h("small", {}, shapes.toLocaleString("en")),
    );
  };
  const isUnused = values.every(([value, , checked]) => value === "" && !checked);
  const advice = `No shape has one. Select some, and set their attribute “${attribute}”.`;
  return h(
    "section",
    {},
    h("h3", {}, title),
    ...(isUnused ? [h("p", { class: "note" }, advice)] : values.map(row)),
    more > 0 && h("p", { class: "note" }, `And ${count(more, "other")}, which a query can name.`),
  );
}

export async function selectMatches(query: string): Promise<void> {
  await call("selectMatches", { query });
  canvas.focus();
}

/** `prefix` starts the keys of what this browser keeps for the user. */
export function filterPanel(prefix: string): HTMLElement {
  const note = h("p", { testid: "filter-note", role: "status" });
  const say = (text: string | null, tone: string) =>
    Object.assign(note, { textContent: text, className: tone, hidden: !text });
  // A click comes before the worker has answered the typing that it ends, so commands go by the text that shows.
  const apply = async (rest?: Rest) => {
    const error = await setFilter(input.value, rest);
    input.ariaInvalid = String(error !== null);
    say(error ?? latest.filter?.note ?? null, error ? "error" : "note");
    return error === null;
  };
  const enable = () => {
    for (const action of actions) action.disabled = !input.value && !shown;
  };
  const input = h("input", {
    testid: "filter-query",
    placeholder: "Tick below, or type: bore >= 100",
    "aria-label": "Query",
    spellcheck: "false",
    on: { change: () => apply(), input: enable },
  });
  const rests = RESTS.map(([rest, label]) => button(label, () => apply(rest), { testid: `filter-${rest}` }));
  const actions = [
    button("Select all", async () => (await apply()) && input.value && selectMatches(input.value), {
      testid: "filter-select",
    }),
    button("Fit", () => send("show", "all", true), { testid: "filter-fit" }),
    button("Clear", () => setFilter(""), { testid: "filter-reset" }),
  ];
  fill(
    card,
    h(
      "header",
      {},
      h("h2", {}, "Filter"),
      iconButton("close", "Close", toggleFilter, { testid: "filter-close" }),
    ),
    h("div", { class: "field" }, input),
    note,
    h("div", { class: "buttons" }, ...rests),
    h("div", { class: "buttons" }, ...actions),
    h("div", { class: "lists" }, facets, savedViews(prefix)),
  );

  // The count changes with colleagues' edits, which must not cut typing off.
  let shown: string | null = null;
  on("filter", ({ query, rest, note: doubt }) => {
    for (const [at, [name]] of RESTS.entries()) rests[at].ariaPressed = String(name === rest);
    if (query !== shown) {
      [shown, input.value, input.ariaInvalid] = [query, query, "false"];
      enable();
      void recount();
    }
    if (input.ariaInvalid === "false") say(doubt, "note");
  });
  let history = "";
  on("panel", ({ undo, redo }) => {
    if (history !== `${undo}/${redo}`) void recount();
    history = `${undo}/${redo}`;
  });
  return card;
}

export function filterBar(): HTMLElement {
  const words = h("button", { type: "button", testid: "filter-summary", on: { click: toggleFilter } });
  const clear = iconButton("close", "Clear the filter", () => setFilter(""), { testid: "filter-clear" });
  const bar = h("div", { class: "bar filtered", hidden: true }, words, clear);
  on("filter", ({ query, matches }: Filter) => {
    bar.hidden = !query;
    fill(words, icon("filter"), h("b", {}, count(matches, "shape")), h("code", {}, query));
  });
  return bar;
}
