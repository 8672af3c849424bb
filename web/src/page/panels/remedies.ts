/** The buttons that mend a freeze, a pipe's end, a fitting, an order or a relation that is listed as a problem. */

import type { Wrong } from "../../model/calls";
import { canEdit } from "../access/session";
import { type Child, h } from "../dom";
import { call } from "../worker";
import { button } from "./dialog";
import { mendButton } from "./freezes";

export function remedies({ name, end, mend, order, restate }: Wrong): Child {
  if (mend) return h("div", { class: "remedies" }, mendButton(mend));
  if (!canEdit()) return false;
  const offer = (testid: string, text: string, act: () => unknown) =>
    button(text, () => void act(), { testid, "data-name": `${testid} ${name}` });
  if (order !== null)
    return h(
      "div",
      { class: "remedies" },
      offer("order-accept", "Keep this order", () => call("acceptOrder", { pipe: order })),
    );
  if (restate !== null)
    return h(
      "div",
      { class: "remedies" },
      offer("relation-restate", "Restate", () => call("restate", { check: restate, typed: null })),
    );
  if (!end) return false;
  const { attribute, isDeclared, touches } = end;
  return h(
    "div",
    { class: "remedies" },
    touches !== null && offer("end-tie", `Tie to ${touches}`, () => call("tieEnd", { attribute })),
    isDeclared
      ? offer("end-undeclare", "Clear the declaration", () => call("undeclare", { attribute }))
      : offer("end-declare", "Declare open", () => call("declareOpen", { attributes: [attribute] })),
  );
}
