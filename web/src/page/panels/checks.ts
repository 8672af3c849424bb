/** What is wrong with the selected shape, and the checks that watch it. */

import type { Check, Wrong } from "../../model/calls";
import { count } from "../../model/words";
import { canEdit } from "../access/session";
import { h, whenChanged } from "../dom";
import { icon, iconButton } from "../icons";
import { call, on } from "../worker";
import { remedies } from "./remedies";

const MOST_WRONGS = 3;

export function wrongsSection(): HTMLElement {
  const section = h("section", { hidden: true, testid: "shape-problems" });
  const show = whenChanged(section, (problems: Wrong[]) => [
    ...problems
      .slice(0, MOST_WRONGS)
      .flatMap((wrong) => [h("p", { class: "error" }, `${wrong.title}.`), remedies(wrong)]),
    problems.length > MOST_WRONGS && h("p", { class: "error" }, "There are more in the problem list."),
  ]);
  on("panel", ({ shape }) => {
    section.hidden = !shape?.problems.length;
    if (shape) show(shape.problems);
  });
  return section;
}

function row({ name, rule, title, broken }: Check): HTMLElement {
  const remove = () => call("removeCheck", { check: name });
  return h(
    "li",
    { testid: "check", "data-name": name, "data-broken": String(broken !== null) },
    icon(broken ? "warning" : "check"),
    h(
      "div",
      { title: `${name}: ${rule}` },
      h("span", {}, title ?? rule, broken && h("em", { class: "error" }, "Broken")),
      h("code", {}, broken ?? (title ? rule : "It holds")),
    ),
    canEdit() && iconButton("close", "Remove", remove, { testid: "check-remove" }),
  );
}

export function checksSection(): HTMLElement {
  const section = h("section", { hidden: true });
  const show = whenChanged(section, ([checks, total]: [Check[], number]) => [
    h("h3", {}, "Checks", h("span", {}, total.toLocaleString("en"))),
    h("ul", { class: "constraints" }, ...checks.map(row)),
    total > checks.length && h("p", { class: "note" }, `and ${count(total - checks.length, "other")}`),
  ]);
  on("panel", ({ shape }) => {
    section.hidden = !shape?.checkCount;
    if (shape) show([shape.checks, shape.checkCount]);
  });
  return section;
}
