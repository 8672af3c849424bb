/** The layout's problems: their count in the top bar, and the list that it opens. */

import type { Wrong } from "../../model/calls";
import { count } from "../../model/words";
import { canEdit } from "../access/session";
import { fill, h, whenChanged } from "../dom";
import { filterQuery } from "../filter";
import { icon, iconButton } from "../icons";
import { call, latest, on, send } from "../worker";
import { remedies } from "./remedies";

const rows = h("ul", { class: "wrongs" });
const rest = h("p", { class: "note", testid: "problems-note" });
const card = h(
  "section",
  { class: "card problem-list", testid: "problems", "aria-label": "Problems", hidden: true },
  h(
    "header",
    {},
    h("h2", {}, "Problems"),
    iconButton("close", "Close", toggleProblems, { testid: "problems-close" }),
  ),
  rows,
  rest,
);
const badge = h("button", {
  type: "button",
  class: "tally",
  testid: "problem-count",
  "aria-expanded": "false",
  on: { click: toggleProblems },
});

export function toggleProblems(): void {
  card.hidden = !card.hidden;
  badge.ariaExpanded = String(!card.hidden);
  send("listProblems", !card.hidden);
}

function row(wrong: Wrong): HTMLElement {
  const { name, title, detail, shapes, double } = wrong;
  const click = () => send("goToProblem", shapes);
  const words = h(
    "div",
    {},
    h("span", {}, title),
    h("small", {}, [detail, name].filter(Boolean).join(" · ")),
  );
  const options = { type: "button", testid: "problem-entry", "data-name": name, on: { click } };
  const merge =
    !!double &&
    canEdit() &&
    h(
      "button",
      {
        type: "button",
        class: "link",
        testid: "problem-merge",
        on: { click: () => call("mergeDouble", { shape: double }) },
      },
      "Merge them",
    );
  const restate =
    wrong.slope &&
    canEdit() &&
    h(
      "button",
      {
        type: "button",
        class: "link",
        testid: "problem-restate",
        on: { click: () => call("restateSlopes", {}) },
      },
      "Do that for all such slopes",
    );
  return h("li", {}, h("button", options, icon("warning"), words), merge, restate, remedies(wrong));
}

function showRest(): void {
  const { count: total, complete } = latest.tally ?? { count: 0, complete: false };
  const unlisted = total - (latest.problems?.length ?? total);
  rest.classList.toggle("busy", !complete);
  if (!complete) fill(rest, "Looking through the layout…");
  else if (filterQuery())
    fill(
      rest,
      unlisted > 0 && `And ${count(unlisted, "more problem")}. `,
      "Only those of the filter’s shapes are listed.",
    );
  else if (total === 0)
    fill(rest, "Every check holds, and nothing is loose, flat, negative, waiting or in error.");
  else
    fill(
      rest,
      unlisted > 0 && `And ${count(unlisted, "more problem")}. `,
      "A release needs each one mended or accepted.",
    );
}

export function problemCount(): HTMLElement {
  const show = ({ count: total, complete }: { count: number; complete: boolean }) => {
    const found = total > 0 ? count(total, "problem") : complete && "No problems";
    const words = found ? found + (filterQuery() && " in the filter") : "Checking…";
    badge.dataset.count = total > 0 || complete ? String(total) : "";
    badge.ariaLabel = words;
    const short = total > 0 && h("b", {}, total.toLocaleString("en"));
    fill(badge, icon(total > 0 ? "warning" : "check"), h("span", {}, words), short);
    showRest();
  };
  show({ count: 0, complete: false });
  on("tally", show);
  on("filter", () => latest.tally && show(latest.tally));
  return badge;
}

export function problemList(): HTMLElement {
  const show = whenChanged(rows, (problems: Wrong[]) => problems.map(row));
  on("problems", (problems) => {
    const focused =
      rows.contains(document.activeElement) && (document.activeElement as HTMLElement).dataset.name;
    show(problems);
    [...rows.querySelectorAll("button")].find(({ dataset }) => dataset.name === focused)?.focus();
    showRest();
  });
  return card;
}
