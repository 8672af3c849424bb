/** How a person looks: the same colour in every tab, and their initial. */

import { h } from "../dom";

/** White text is legible on each, and each shows on both papers. */
const COLOURS = ["#d6336c", "#7048e8", "#0c8599", "#d9480f", "#2b8a3e", "#ae3ec9", "#1971c2", "#9c6b00"];

export function colourOf(id: number): string {
  return COLOURS[id % COLOURS.length];
}

export function tinted<Tinted extends HTMLElement>(id: number, element: Tinted): Tinted {
  element.style.setProperty("--person", colourOf(id));
  return element;
}

export function face(id: number, name: string): HTMLElement {
  const [initial] = name;
  return tinted(id, h("span", { class: "face", "aria-hidden": "true" }, initial.toUpperCase()));
}
