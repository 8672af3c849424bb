/** The buttons that turn and mirror the selection. */

import type { Turn } from "../../model/calls";
import { h } from "../dom";
import { iconButton } from "../icons";
import { call } from "../worker";

export const TURNS: { turn: Turn; label: string; key: string }[] = [
  { turn: "anticlockwise", label: "Turn left", key: "Shift+L" },
  { turn: "clockwise", label: "Turn right", key: "Shift+R" },
  { turn: "mirror-across", label: "Mirror left to right", key: "Shift+H" },
  { turn: "mirror-down", label: "Mirror top to bottom", key: "Shift+V" },
];

export function turningSection(): HTMLElement {
  const buttons = TURNS.map(({ turn, label }) =>
    iconButton(turn, label, () => call("turn", { turn }), { testid: turn }),
  );
  return h("section", { class: "row" }, h("h3", {}, "Turn"), ...buttons);
}
