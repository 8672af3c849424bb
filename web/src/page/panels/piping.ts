/** The inspector's word on pipes: their specification, their heights, and what one is made of. */

import type { Piping } from "../../model/calls";
import { canEdit } from "../access/session";
import { h, whenChanged } from "../dom";
import { call, on } from "../worker";
import { field } from "./field";

export function pipingSection(): HTMLElement {
  /** The selected pipe, if nothing else is. */
  let pipe: string | undefined;
  function box(name: string, testid: string, placeholder: string, commit: (typed: string) => unknown) {
    const { input, show } = field({ testid, placeholder }, commit, () => pipe);
    const element = h("div", { class: "field wide" }, h("label", {}, h("span", {}, name), input));
    return { element, input, show };
  }
  const height = (name: string, testid: string, last: boolean | null) =>
    box(name, testid, "mixed", (typed) => call("setHeight", { last, typed }));
  const spec = box("Specification", "piping-spec", "none", (typed) => call("setSpec", { typed }));
  const whole = height("Height", "piping-height", null);
  const ends = [height("At its start", "piping-start", false), height("At its end", "piping-end", true)];
  const welds = box(
    "Field welds at",
    "piping-welds",
    "1200; -300",
    (typed) => pipe && call("setValue", { shape: pipe, field: "field_welds", typed }),
  );
  const to = h("input", {
    placeholder: "To the height",
    testid: "riser-height",
    "aria-label": "To the height",
  });
  const submit = async (event: Event) => {
    event.preventDefault();
    if (await call("addRiser", { typed: to.value })) riser.reset();
  };
  const riser: HTMLFormElement = h(
    "form",
    { class: "adder", on: { submit } },
    to,
    h("button", { class: "button", testid: "riser-add" }, "Add a riser"),
  );
  const parts = h("ol", { class: "parts", testid: "piping-parts" });
  const showParts = whenChanged(parts, (all: Piping["parts"]) =>
    all.map(([name, length]) => h("li", {}, h("span", {}, name), h("span", {}, length))),
  );
  const section = h(
    "section",
    { hidden: true, testid: "piping" },
    h("h3", {}, "Piping", h("span", {}, "mm")),
    h(
      "div",
      { class: "fields" },
      spec.element,
      whole.element,
      ...ends.map((it) => it.element),
      welds.element,
      canEdit() && riser,
    ),
    parts,
  );
  on("panel", ({ piping, selected, names }) => {
    section.hidden = !piping;
    if (!piping) return;
    const [start, end] = piping.heights;
    spec.show(piping.spec ?? "");
    spec.input.placeholder = piping.spec === null ? "mixed" : "none";
    whole.show(start === end ? start : "");
    for (const [at, it] of ends.entries()) it.show(piping.heights[at]);
    for (const element of [riser, ...ends.map((it) => it.element)]) element.hidden = selected > 1;
    pipe = selected === 1 ? names[0] : undefined;
    welds.show(piping.fieldWelds);
    welds.element.hidden = selected > 1 || !piping.spec;
    showParts(piping.parts);
  });
  return section;
}
