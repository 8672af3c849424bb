/** Why an edit was turned down or a constraint rejected, and the ways out. The canvas highlights the constraints responsible. */

import type { Problem, Rect } from "../../model/calls";
import { toScreen } from "../../model/camera";
import { fill, h } from "../dom";
import { icon, iconButton } from "../icons";
import { call, latest, on, send } from "../worker";
import { pointing } from "./constraints";

const MARGIN_PX = 24;
/** In a narrower window, a card beside the inspector would cover the lists on the left. */
const BOTH_SIDES_PX = 1088;

function render({ title, message, eq, bounds, fixes, check }: Problem, card: HTMLElement) {
  const fix = ({ label, constraint, eq }: Problem["fixes"][number], index: number) => {
    const click = () => call("pointAt", { constraints: [] }).then(() => call("fix", { index }));
    const options = { type: "button", class: "fix", testid: "problem-fix", "data-constraint": constraint };
    return h(
      "button",
      { ...options, on: { click, ...pointing([constraint]) } },
      h("span", {}, label),
      h("code", {}, eq),
    );
  };
  const show = () => {
    card.dataset.side = "left";
    if (bounds) send("show", bounds, true);
  };
  return [
    icon("warning"),
    h("h2", {}, title),
    iconButton("close", "Dismiss", () => call("closeProblem", {}), { testid: "problem-dismiss" }),
    h(
      "div",
      {},
      eq && h("code", { class: "refused" }, eq),
      h(
        "p",
        {},
        message,
        " ",
        bounds &&
          h(
            "button",
            { type: "button", class: "link", testid: "problem-show", on: { click: show } },
            "Show me",
          ),
      ),
      check &&
        h(
          "button",
          { type: "button", class: "fix", testid: "problem-check", on: { click: () => call("watch", {}) } },
          h("span", {}, "Keep it as a check, which is watched and moves nothing"),
          h("code", {}, check),
        ),
      ...fixes.map(fix),
    ),
  ];
}

/** The card's place under the header, or beside the inspector: whichever hides less of what it is about. */
function place(card: HTMLElement, bounds: Rect | null): void {
  const { camera } = latest;
  if (!bounds || !camera) return;
  const [min, max] = [toScreen(camera, bounds.min), toScreen(camera, bounds.max)];
  const hidden = (side: string) => {
    card.dataset.side = side;
    const { left, top, right, bottom } = card.getBoundingClientRect();
    const across = Math.min(right, max[0] + MARGIN_PX) - Math.max(left, min[0] - MARGIN_PX);
    const down = Math.min(bottom, max[1] + MARGIN_PX) - Math.max(top, min[1] - MARGIN_PX);
    return Math.max(across, 0) * Math.max(down, 0);
  };
  const hasRoom = innerWidth >= BOTH_SIDES_PX;
  card.dataset.side = hasRoom && hidden("right") < hidden("left") ? "right" : "left";
}

export function problemCard(): HTMLElement {
  const card = h("section", { class: "card problem", testid: "problem", role: "alert", hidden: true });
  let shown = "";
  on("panel", ({ problem }) => {
    const key = JSON.stringify(problem);
    if (key === shown) return;
    shown = key;
    card.hidden = !problem;
    card.dataset.reason = problem?.reason ?? "";
    card.dataset.side = "left";
    fill(card, ...(problem ? render(problem, card) : []));
    place(card, problem?.bounds ?? null);
  });
  return card;
}
