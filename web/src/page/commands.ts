/** Every keyboard shortcut. The help sheet is made from the same list. */

import type { Point } from "../model/calls";
import { copySelection } from "./clipboard";
import { toggleComments } from "./comments/card";
import { deleteSelection } from "./deleting";
import { IS_MAC, isCovered, isTyping } from "./dom";
import { toggleActivity } from "./panels/activity";
import { focusEquation } from "./panels/equation";
import { toggleFilter } from "./panels/filter";
import { showHelp } from "./panels/help";
import { toggleProblems } from "./panels/problem-list";
import { openSearch } from "./panels/search";
import { toast } from "./panels/toasts";
import { chooseTool, currentTool, TOOLS } from "./panels/toolbar";
import { TURNS } from "./panels/turning";
import { holdKeysUntil } from "./typeahead";
import { ask, call, latest, send } from "./worker";

/** One with no `run` is a pointer gesture, or is carried out by the browser. */
export type Command = { label: string; keys: string[]; run?: () => unknown };

export async function travel(way: "undo" | "redo"): Promise<void> {
  const text = await call(way, {});
  if (text) toast({ key: "history", text });
}

function confirm(): void {
  const answered = ask("confirm");
  if (currentTool() === "select") holdKeysUntil(answered);
}

function toggleLock(): unknown {
  return call("constrain", { recipe: latest.panel?.recipes.includes("unlock") ? "unlock" : "lock", gap: "" });
}

export function commands(): Record<string, Command[]> {
  return {
    Tools: TOOLS.map(({ tool, label, key }) => ({ label, keys: [key], run: () => chooseTool(tool) })),
    Edit: [
      { label: "Undo", keys: ["Mod+Z"], run: () => travel("undo") },
      { label: "Redo", keys: ["Mod+Shift+Z", "Mod+Y"], run: () => travel("redo") },
      { label: "Copy", keys: ["Mod+C"], run: () => copySelection(false) },
      { label: "Cut", keys: ["Mod+X"], run: () => copySelection(true) },
      { label: "Paste at the pointer", keys: ["Mod+V"] },
      { label: "Duplicate", keys: ["Mod+D"], run: () => call("duplicate", {}) },
      { label: "Delete", keys: ["Delete", "Backspace"], run: () => deleteSelection() },
      ...TURNS.map(({ turn, label, key }) => ({ label, keys: [key], run: () => call("turn", { turn }) })),
      { label: "Relabel", keys: ["Enter", "F2"], run: confirm },
      { label: "Nudge", keys: ["Arrows"] },
      { label: "Nudge ten times as far", keys: ["Shift+Arrows"] },
      { label: "Drag without snapping", keys: ["Alt+drag"] },
      { label: "Lock or unlock", keys: ["Mod+Shift+L"], run: toggleLock },
      { label: "Type an equation", keys: ["="], run: focusEquation },
    ],
    "Select and view": [
      { label: "Add to the selection", keys: ["Shift+click"] },
      { label: "Select all", keys: ["Mod+A"], run: () => send("selectAll") },
      { label: "Cancel or deselect", keys: ["Escape"], run: () => send("cancel") },
      { label: "Search", keys: ["Mod+F", "Mod+K", "/"], run: openSearch },
      { label: "Filter", keys: ["Shift+F"], run: toggleFilter },
      { label: "Problems", keys: ["Shift+P"], run: toggleProblems },
      { label: "Activity", keys: ["Shift+A"], run: toggleActivity },
      { label: "Comments", keys: ["Shift+C"], run: toggleComments },
      { label: "Pan", keys: ["Space+drag"] },
      { label: "Zoom", keys: ["Mod+scroll"] },
      { label: "Zoom in", keys: ["+", "Mod+="], run: () => send("zoom", 1.5, null) },
      { label: "Zoom out", keys: ["-", "Mod+-"], run: () => send("zoom", 1 / 1.5, null) },
      { label: "Fit everything", keys: ["Shift+1"], run: () => send("show", "all", true) },
      { label: "Fit the selection", keys: ["Shift+2"], run: () => send("show", "selection", true) },
      { label: "This sheet", keys: ["?"], run: () => showHelp(commands()) },
    ],
  };
}

const ARROWS: Record<string, Point> = {
  ArrowLeft: [-1, 0],
  ArrowRight: [1, 0],
  ArrowUp: [0, -1],
  ArrowDown: [0, 1],
};

/** The ways to name a key press, the more literal first. Shift is part of a sign such as `?`. */
function namesOf(event: KeyboardEvent): string[] {
  const mod = (IS_MAC ? event.metaKey : event.ctrlKey) ? "Mod+" : "";
  const key = event.key.length === 1 ? event.key.toUpperCase() : event.key;
  const shift = event.shiftKey && /^\w/.test(key) && key !== "Escape" ? "Shift+" : "";
  const digit =
    event.shiftKey && event.code.startsWith("Digit") ? [`${mod}Shift+${event.code.slice(5)}`] : [];
  // On a keyboard with another script, a key stands for the Latin letter in its place.
  const isForeign = /^[^ -~]$/.test(event.key) && event.code.startsWith("Key");
  const latin = isForeign ? [`${mod}${event.shiftKey ? "Shift+" : ""}${event.code.slice(3)}`] : [];
  return [mod + shift + key, ...digit, ...latin];
}

export function listenToKeys(): void {
  // While text is being composed, Enter, Escape and the arrows are the input method's, in every field.
  addEventListener("keydown", (event) => event.isComposing && event.stopImmediatePropagation(), {
    capture: true,
  });
  const runnable = Object.values(commands())
    .flat()
    .filter((command) => command.run);
  addEventListener("keydown", (event) => {
    const onButton = event.target instanceof HTMLButtonElement && event.key === "Enter";
    // A drag is cancelled with Alt or Shift still held.
    const isCancel = event.key === "Escape";
    if (isTyping(event.target) || onButton || (event.altKey && !isCancel) || isCovered()) return;
    const command = namesOf(event).flatMap((name) => runnable.filter(({ keys }) => keys.includes(name)))[0];
    if (event.key in ARROWS) send("nudge", ARROWS[event.key], event.shiftKey, event.repeat);
    else if (command) command.run?.();
    else return;
    event.preventDefault();
  });
}
