/** One-click constraints. Pointing at one says what it would define, and shows what would move. */

import type { Preview, Recipe } from "../../model/calls";
import { count } from "../../model/words";
import { type Child, fill, h } from "../dom";
import { icon } from "../icons";
import { call, on } from "../worker";

const PLACE: [Recipe, string][] = [
  ["right-of", "Right of"],
  ["left-of", "Left of"],
  ["above", "Above"],
  ["below", "Below"],
];
const ALIGN: [Recipe, string][] = [
  ["align-left", "Align left edges"],
  ["align-centre", "Align centres"],
  ["align-right", "Align right edges"],
  ["align-top", "Align tops"],
  ["align-middle", "Align middles"],
  ["align-bottom", "Align bottoms"],
];
const OTHERS: [Recipe, string][] = [
  ["attach-pipe", "Attach pipe end"],
  ["attach-label", "Attach label"],
  ["same-size", "Same size"],
  ["equal-length", "Equal length"],
  ["at-least", "At least"],
  ["label-matches-part", "Label = part"],
  ["distribute-across", "Distribute across"],
  ["distribute-down", "Distribute down"],
  ["lock", "Lock"],
  ["unlock", "Unlock"],
];
const MOST_EQUATIONS = 2;

/** What would go wrong with a constraint, for the reasons that come of where it is and not of how it is typed. */
export function objection({ refused }: Preview): string | undefined {
  return {
    cycle: "Would close a loop",
    conflict: "Would compete with a lock",
    displaces: "Would move what is to stay",
  }[refused ?? ""];
}

function movement({ moving }: Preview): string {
  return moving === 0 ? "Nothing will move" : `Will move ${count(moving, "shape")}`;
}

export function recipesSection(): HTMLElement {
  const gap = h("input", { testid: "recipe-gap", placeholder: "as now", "aria-label": "Gap in millimetres" });
  const preview = h("div", { class: "preview", testid: "recipe-preview" });
  const buttons = new Map<Recipe, HTMLElement>();

  async function describe(recipe: Recipe, label: string): Promise<void> {
    const answer = await call("previewRecipe", { recipe, gap: gap.value });
    const more = answer.equations.length - MOST_EQUATIONS;
    const equations = answer.equations.slice(0, MOST_EQUATIONS).map((eq) => h("code", {}, eq));
    fill(
      preview,
      h(
        "b",
        { class: objection(answer) && "error" },
        `${label} · ${(objection(answer) ?? movement(answer)).toLowerCase()}`,
      ),
      ...equations,
      more > 0 && h("code", {}, `and ${more} more`),
    );
  }

  function button([recipe, label]: [Recipe, string], ...text: Child[]): HTMLElement {
    const clear = () => call("previewDrag", { axis: null }).then(() => fill(preview));
    const click = () => call("constrain", { recipe, gap: gap.value }).then(clear);
    const point = () => describe(recipe, label);
    const focus = () => element.matches(":focus-visible") && point();
    // A click on another button takes the focus while the pointer is showing that one's preview.
    const blur = () => [...buttons.values()].some((it) => it.matches(":hover")) || clear();
    const on = { click, pointerenter: point, pointerleave: clear, focus, blur };
    const element: HTMLElement = h(
      "button",
      { type: "button", class: "button", testid: `recipe-${recipe}`, "aria-label": label, on },
      icon(recipe as "lock"),
      ...text,
    );
    buttons.set(recipe, element);
    return element;
  }

  const place = h(
    "div",
    { class: "recipes" },
    ...PLACE.map((it) => button(it)),
    h("label", { class: "field" }, h("span", {}, "Gap"), gap),
  );
  const align = h("div", { class: "recipes" }, ...ALIGN.map((it) => button(it)));
  const others = h("div", { class: "recipes named" }, ...OTHERS.map((it) => button(it, it[1])));
  const note = h("p", { class: "note", testid: "recipe-note" });
  let before = { selected: 0, names: [] as string[] };
  on("panel", ({ recipes, selected, names }) => {
    // Only the first names are told, so the last may be new though none has been added.
    const hasShrunk = selected < before.selected && [0, 1].every((at) => before.names.includes(names[at]));
    // A gap that was typed for other shapes would throw these across the drawing.
    if (!hasShrunk && JSON.stringify(before.names) !== JSON.stringify(names)) gap.value = "";
    before = { selected, names };
    for (const [recipe, element] of buttons) element.hidden = !recipes.includes(recipe);
    place.hidden = align.hidden = !recipes.includes("right-of");
    others.hidden = recipes.length === 0;
    note.hidden = selected !== 1 && recipes.length > 0;
    fill(
      note,
      selected === 1
        ? "Shift-click another shape to make it follow this one."
        : "Select fewer shapes to constrain them with one click.",
    );
  });
  return h("section", { class: "constrain" }, h("h3", {}, "Constrain"), place, align, others, note, preview);
}
