/** The selected shape's constraints, and which way each flows now. */

import type { Constraint, Family } from "../../model/calls";
import { count } from "../../model/words";
import { canEdit } from "../access/session";
import { h, whenChanged } from "../dom";
import { type Icon, icon, iconButton } from "../icons";
import { call, latest, on } from "../worker";
import { field } from "./field";

const ICONS: Record<Family, Icon> = {
  lock: "lock",
  gap: "gap",
  align: "align-left",
  joint: "attach-pipe",
  square: "square",
  size: "same-size",
  text: "label-matches-part",
  ride: "attach-label",
  formula: "formula",
  bound: "at-least",
};

/** Listeners that pick constraints out on the canvas while the pointer is on an element. */
export function pointing(constraints: string[]) {
  return {
    pointerenter: () => call("pointAt", { constraints }),
    pointerleave: () => call("pointAt", { constraints: [] }),
  };
}

function flow({ computes, from, oneWay, eq, check }: Constraint): string {
  if (check !== null) return eq;
  if (!computes) return "Waiting: another constraint is in its way";
  return from ? `${from} → ${computes}${oneWay ? " · one-way" : ""}` : eq;
}

function words(constraint: Constraint): HTMLElement[] {
  const { title, pending, broken, computes, check } = constraint;
  return [
    h(
      "span",
      {},
      title,
      pending && h("em", {}, computes ? "Pending" : "Waiting"),
      check !== null && !computes && !pending && !broken && h("em", {}, "Watched"),
      broken && h("em", { class: "error" }, check === null ? "Error" : "Broken"),
    ),
    h("code", { testid: "constraint-flow", class: check === null ? undefined : "typed" }, flow(constraint)),
  ];
}

/** Several bounds may share one constraint. */
function keyOf({ name, check }: Constraint): string {
  return JSON.stringify([name, check]);
}

/** Adds a function to `rows` that shows the constraint's latest words and gap. */
function row(constraint: Constraint, rows: Map<string, (latest: Constraint) => void>): HTMLElement {
  const { name, family, pending, gap, check } = constraint;
  const gapField = field({ testid: "constraint-gap", "aria-label": "Gap in millimetres" }, (typed) =>
    check === null ? call("setGap", { constraint: name, typed }) : call("restate", { check, typed }),
  );
  const text = h("div", {});
  const showWords = whenChanged(text, words);
  const show = (latest: Constraint) => {
    text.title = `${name}: ${latest.eq}`;
    showWords(latest);
    gapField.show(latest.gap ?? "");
  };
  show(constraint);
  rows.set(keyOf(constraint), show);
  const removal = () =>
    check === null ? call("remove", { constraint: name }) : call("removeCheck", { check });
  const remove = () => call("pointAt", { constraints: [] }).then(removal);
  return h(
    "li",
    { testid: "constraint", "data-name": name, "data-pending": String(pending), on: pointing([name]) },
    icon(ICONS[family]),
    text,
    gap !== null && gapField.input,
    canEdit() && iconButton("close", "Remove", remove, { testid: "constraint-remove" }),
  );
}

export function constraintsSection(): HTMLElement {
  const section = h("section", { hidden: true });
  const rows = new Map<string, (latest: Constraint) => void>();
  const show = whenChanged(section, ([constraints, total]: [Constraint[], number]) => {
    rows.clear();
    return [
      h("h3", {}, "Constraints", h("span", {}, total.toLocaleString("en"))),
      h("ul", { class: "constraints" }, ...constraints.map((it) => row(it, rows))),
      total > constraints.length &&
        h("p", { class: "note" }, `and ${count(total - constraints.length, "newer one")}`),
    ];
  });
  /** While a box has the focus the rows stay, and only their words and gaps follow the news. */
  function update(): void {
    const [shape, focus] = [latest.panel?.shape, document.activeElement];
    const isTyping = focus instanceof HTMLInputElement && section.contains(focus);
    section.hidden = !shape || !(shape.constraintCount || isTyping);
    if (!shape) return;
    if (!isTyping) show([shape.constraints, shape.constraintCount]);
    for (const constraint of shape.constraints) rows.get(keyOf(constraint))?.(constraint);
  }
  on("panel", update);
  section.addEventListener("focusout", ({ relatedTarget }) => {
    if (!section.contains(relatedTarget as Node | null)) setTimeout(update);
  });
  return section;
}
