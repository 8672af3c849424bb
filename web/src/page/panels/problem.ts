/** Why an edit was turned down, and the ways out. The canvas highlights the constraints responsible. */

import type { Problem } from "../../model/calls";
import { h, whenChanged } from "../dom";
import { icon, iconButton } from "../icons";
import { call, on, send } from "../worker";
import { pointing } from "./constraints";

function render({ title, message, eq, bounds, fixes }: Problem) {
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
  const show = () => bounds && send("show", bounds, true);
  return [
    icon("warning"),
    h("h2", {}, title),
    iconButton("close", "Dismiss", () => call("dismiss", {}), { testid: "problem-dismiss" }),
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
      ...fixes.map(fix),
    ),
  ];
}

export function problemCard(): HTMLElement {
  const card = h("section", { class: "card problem", testid: "problem", role: "alert", hidden: true });
  const show = whenChanged(card, render);
  on("panel", ({ problem }) => {
    card.hidden = !problem;
    card.dataset.reason = problem?.reason ?? "";
    if (problem) show(problem);
  });
  return card;
}
