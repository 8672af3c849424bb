/**
 * Keys that are pressed between asking for a text box on the canvas and its opening. Only the worker knows whether one
 * will open, so they are held until it has answered. They then go to the box, or are shortcuts after all, in order.
 */

import { isTyping } from "./dom";

let held: KeyboardEvent[] | null = null;

export function holdKeysUntil(answered: Promise<unknown>): void {
  const keys = held ?? [];
  held = keys;
  void answered.finally(() => held === keys && releaseKeys());
}

export function releaseKeys(): void {
  const keys = held ?? [];
  held = null;
  for (const event of keys) {
    const target = document.activeElement ?? document.body;
    const isPlain = !(event.ctrlKey || event.metaKey) || event.getModifierState("AltGraph");
    if (isTyping(target) && isPlain && [...event.key].length === 1)
      document.execCommand("insertText", false, event.key);
    else if (isTyping(target) && event.key === "Backspace") document.execCommand("delete");
    // Space may have been let go by now, and would start a pan that never ends.
    else if (event.key !== " ") target.dispatchEvent(new KeyboardEvent("keydown", event));
  }
}

addEventListener(
  "keydown",
  (event) => {
    if (!held || isTyping(event.target)) return;
    held.push(event);
    event.preventDefault();
    event.stopImmediatePropagation();
  },
  { capture: true },
);
