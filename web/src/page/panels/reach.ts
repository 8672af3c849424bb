/** How much a drag of the selection would move. Pointing at a figure shows which shapes. */

import type { Axis } from "../../model/calls";
import { count } from "../../model/words";
import { fill, h } from "../dom";
import { icon } from "../icons";
import { ask, call, on } from "../worker";

/** The selection must rest this long first: a marquee changes it at every frame. */
const SETTLE_MS = 120;

function amount(shapes: number): string {
  return shapes >= 1000 ? shapes.toLocaleString("en") : shapes ? count(shapes, "shape") : "Nothing";
}

export function reachSection(): HTMLElement {
  const figure = (axis: Axis) => {
    const on = {
      pointerenter: () => call("previewDrag", { axis }),
      pointerleave: () => call("previewDrag", { axis: null }),
    };
    return h("div", { testid: `reach-${axis}`, on });
  };
  const figures = [figure("x"), figure("y")];
  let [key, subject, timer] = ["", "", 0];

  function show(counts: number[] | null): void {
    for (const [index, element] of figures.entries()) {
      element.dataset.count = String(counts?.[index] ?? "");
      fill(element, icon(index ? "down" : "across"), counts ? amount(counts[index]) : "…");
    }
  }

  async function measure(): Promise<void> {
    const asked = key;
    const counts = await ask("dragReach");
    if (asked !== key) return;
    if (counts) show(counts);
    else timer = setTimeout(measure, SETTLE_MS);
  }

  on("panel", ({ names, selected, shape, undo, redo, recipes }) => {
    const wanted = JSON.stringify([
      names,
      selected,
      shape?.constraints.map(({ name }) => name),
      undo,
      redo,
      recipes,
    ]);
    if (wanted === key) return;
    key = wanted;
    // Nothing is measured during a gesture, and the last selection's figures must not stand for this one's.
    if (subject !== `${selected} ${names}`) show(null);
    subject = `${selected} ${names}`;
    clearTimeout(timer);
    if (selected > 0) timer = setTimeout(measure, SETTLE_MS);
  });
  return h(
    "section",
    { class: "row" },
    h("h3", {}, "A drag moves"),
    h("div", { class: "reach" }, ...figures),
  );
}
