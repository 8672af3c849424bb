/** A shape's exact values. The mark beside each says what decides it, and opens the reason why. */

import type { Attribute } from "../../model/calls";
import type { News } from "../../model/messages";
import { canEdit } from "../access/session";
import { canvas } from "../canvas";
import { fill, h, looksAway } from "../dom";
import { type Icon, icon, iconButton } from "../icons";
import { begunHere, call, on } from "../worker";
import { beginTyping, field } from "./field";
import { whyBox } from "./why";

const NAMES: Record<string, string> = {
  x: "X",
  y: "Y",
  w: "W",
  h: "H",
  x1: "X1",
  y1: "Y1",
  x2: "X2",
  y2: "Y2",
  bore: "Bore",
  label: "Label",
  part: "Part",
  length: "Length",
};
const MARKS: Record<Exclude<Attribute["state"], "measured">, [Icon, string]> = {
  source: ["source", "Set directly. By whom?"],
  follows: ["link", "Follows a constraint. Why?"],
  rides: ["attach-label", "Rides on a shape. Why?"],
  locked: ["lock", "Locked or computed. Why?"],
  frozen: ["freeze", "Held by a freeze. Why?"],
};

/** `shape` gives its shape's present id. */
function row(shape: () => string, attribute: Attribute, explain: (attribute: string) => void) {
  let fullName = attribute.name;
  const name = Object.hasOwn(NAMES, attribute.field) ? NAMES[attribute.field] : attribute.field;
  const options = {
    testid: `attr-${attribute.field}`,
    "aria-label": attribute.text ? name : `${name} in millimetres`,
  };
  const { input, show } = field(
    options,
    (typed) => call("setValue", { shape: shape(), field: attribute.field, typed }),
    shape,
  );
  const mark = iconButton("source", "", () => explain(fullName), { testid: `why-${attribute.field}` });
  const wide = attribute.text || name.length > 2;
  const element = h(
    "div",
    { class: wide ? "field wide" : "field" },
    h("label", {}, h("span", { title: name }, name), input),
    mark,
  );
  return {
    element,
    show({ name, value, state, error }: Attribute): void {
      fullName = name;
      show(value);
      if (input.ariaInvalid !== String(error)) input.ariaInvalid = String(error);
      if (element.dataset.state === state) return;
      element.dataset.state = state;
      mark.hidden = state === "measured";
      if (state === "measured") return;
      fill(mark, icon(MARKS[state][0]));
      mark.ariaLabel = MARKS[state][1];
    },
  };
}

function adder(shape: () => string): HTMLElement {
  const name = h("input", {
    placeholder: "Name",
    testid: "attr-new-name",
    required: true,
    "aria-label": "Name",
  });
  const value = h("input", {
    placeholder: "Text, or 50 mm",
    testid: "attr-new-value",
    "aria-label": "Value",
  });
  const close = () => {
    addAsBegun = undefined;
    form.reset();
    form.replaceWith(button);
    canvas.focus();
  };
  const keydown = (event: KeyboardEvent) => {
    if (event.key !== "Escape") return;
    // On the Add button, the key would otherwise clear the selection too.
    event.stopPropagation();
    close();
  };
  const add = () => call("addAttribute", { shape: shape(), field: name.value.trim(), typed: value.value });
  /** Adds it to the shape, and on the branch, that were shown when the form got the focus. */
  let addAsBegun: typeof add | undefined;
  const focusin = () => {
    if (!addAsBegun) void beginTyping(shape());
    addAsBegun ??= begunHere(add);
  };
  const focusout = (event: FocusEvent) => {
    if (!looksAway(event) && !form.contains(event.relatedTarget as Node | null)) addAsBegun = undefined;
  };
  const submit = async (event: Event) => {
    event.preventDefault();
    if (await (addAsBegun ?? add)()) close();
  };
  const form: HTMLFormElement = h(
    "form",
    { class: "adder", on: { submit, keydown, focusin, focusout } },
    name,
    value,
    h("button", { class: "button" }, "Add"),
  );
  const click = () => {
    button.replaceWith(form);
    name.focus();
  };
  const button = h(
    "button",
    { type: "button", class: "link", testid: "attr-add", hidden: !canEdit(), on: { click } },
    "Add an attribute",
  );
  return button;
}

export function attributesSection(): HTMLElement {
  const [grid, why] = [h("div", { class: "fields" }), whyBox()];
  const section = h(
    "section",
    { hidden: true },
    h("h3", {}, "Attributes", h("span", {}, "mm")),
    grid,
    why.element,
  );
  const rows = new Map<string, ReturnType<typeof row>>();
  let shown: { identity: string; name: string } | null = null;
  let fields = new Set<string>();

  /** A box that has the focus outlasts its attribute. Otherwise the next keys would be shortcuts. */
  function dropRows(): void {
    for (const [field, { element }] of rows) {
      if (fields.has(field) || element.contains(document.activeElement)) continue;
      rows.delete(field);
      element.remove();
    }
  }
  grid.addEventListener("focusout", () => setTimeout(dropRows));

  /** Rows are kept while their shape is shown, so that a colleague's change cannot cut typing off. */
  function show({ identity, name, attributes }: News["values"]): void {
    const shape = shown?.identity === identity ? shown : { identity, name };
    if (shape !== shown) {
      rows.clear();
      fill(
        grid,
        adder(() => shape.name),
      );
      why.toggle(null);
    }
    [shown, shape.name] = [shape, name];
    fields = new Set(attributes.map((it) => it.field));
    dropRows();
    let next = grid.lastElementChild;
    for (const attribute of attributes.toReversed()) {
      if (attribute.field === "system" && attribute.text) continue;
      const existing = rows.get(attribute.field) ?? row(() => shape.name, attribute, why.toggle);
      if (!rows.has(attribute.field)) next?.before(existing.element);
      rows.set(attribute.field, existing);
      existing.show(attribute);
      next = existing.element;
    }
    why.refresh();
  }

  on("values", show);
  let hadProblem = false;
  on("panel", ({ shape, problem }) => {
    // The path to a source would be drawn over the loop or the locks.
    if (problem && !hadProblem) why.toggle(null);
    hadProblem = problem !== null;
    section.hidden = !shape;
    if (shape) return show(shape);
    shown = null;
    why.toggle(null);
  });
  return section;
}
