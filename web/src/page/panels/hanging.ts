/** Says that a branch of the selected pipe, or the pipe itself, has been left hanging. */

import type { Shape } from "../../model/calls";
import { h, whenChanged } from "../dom";
import { on } from "../worker";

const MOST_LISTED = 3;

export function hangingSection(): HTMLElement {
  const section = h("section", { hidden: true, testid: "hanging" });
  const show = whenChanged(section, (hanging: Shape["hanging"]) => [
    ...hanging
      .slice(0, MOST_LISTED)
      .map(([branch, pipe]) => h("p", { class: "error" }, `${branch} no longer reaches ${pipe}.`)),
    hanging.length > MOST_LISTED && h("p", { class: "error" }, `And ${hanging.length - MOST_LISTED} more.`),
    h("p", { class: "note" }, "Lengthen the pipe, or move the branch back onto it."),
  ]);
  on("panel", ({ shape }) => {
    section.hidden = !shape?.hanging.length;
    if (shape) show(shape.hanging);
  });
  return section;
}
