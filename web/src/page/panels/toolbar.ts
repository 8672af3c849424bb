/** The palette. */

import type { Tool } from "../../model/messages";
import { canComment, canEdit } from "../access/session";
import { fill, h } from "../dom";
import { iconButton } from "../icons";
import { ask, latest, on } from "../worker";
import { swatches } from "./swatches";

export const TOOLS: { tool: Tool; label: string; key: string; starts?: true }[] = [
  { tool: "select", label: "Select", key: "V" },
  { tool: "hand", label: "Hand", key: "H" },
  { tool: "comment", label: "Comment", key: "C" },
  { tool: "pipe", label: "Pipe run", key: "P", starts: true },
  { tool: "valve", label: "Valve", key: "A" },
  { tool: "flange", label: "Flange", key: "F" },
  { tool: "tee", label: "Tee", key: "E" },
  { tool: "pump", label: "Pump", key: "U", starts: true },
  { tool: "tank", label: "Tank", key: "K" },
  { tool: "exchanger", label: "Heat exchanger", key: "X" },
  { tool: "box", label: "Box", key: "R", starts: true },
  { tool: "ellipse", label: "Ellipse", key: "O" },
  { tool: "text", label: "Text", key: "T" },
  { tool: "frame", label: "Frame line", key: "L" },
];

/** The system that new shapes get. */
let system = "";

/** A tool that the worker has yet to take up. */
let asked: { tool: Tool } | null = null;

const LOOKING: Tool[] = ["select", "hand", "comment"];

export function chooseTool(tool: Tool): void {
  if (tool === "comment" ? !canComment() : !canEdit() && !LOOKING.includes(tool)) return;
  const choice = { tool };
  asked = choice;
  void ask("setTool", tool, system).then(() => {
    if (asked === choice) asked = null;
  });
}

/** The tool that the next click will use. */
export function currentTool(): Tool {
  return asked?.tool ?? latest.tool ?? "select";
}

export function toolbar(): HTMLElement {
  const buttons = TOOLS.map(({ tool, label, key }) =>
    iconButton(tool, `${label}  ${key}`, () => chooseTool(tool), { testid: `tool-${tool}` }),
  );
  const picker = swatches("tool-system", (chosen) => {
    system = chosen;
    picker.show(system);
    chooseTool(currentTool());
  });
  picker.show(system);
  const [hint, options] = [
    h("p", { class: "hint", testid: "hint" }),
    h("div", { class: "bar options" }, picker.element),
  ];
  on("hint", (text) => fill(hint, text));
  on("tool", (chosen) => {
    options.hidden = LOOKING.includes(chosen);
    for (const [index, { tool }] of TOOLS.entries()) buttons[index].ariaPressed = String(tool === chosen);
  });
  const groups = buttons.flatMap((button, index) => (TOOLS[index].starts ? [h("hr"), button] : [button]));
  return h(
    "div",
    { class: "tools" },
    hint,
    options,
    h(
      "div",
      { class: "bar", role: "toolbar" },
      ...(canEdit() ? groups : groups.slice(0, canComment() ? 3 : 2)),
    ),
  );
}
