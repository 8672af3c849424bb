/** How a person looks: a colour that few others here have, and their initial. */

import { h } from "../dom";

/** White text is legible on each, and each shows on both papers. */
const COLOURS = ["#d6336c", "#7048e8", "#0c8599", "#d9480f", "#2b8a3e", "#ae3ec9", "#1971c2", "#9c6b00"];

/** A colour is kept for as long as its person is here. */
const given = new Map<number, string>();

/** Their id's own colour, which other tabs would choose too, unless another is less used. */
export function colourOf(id: number): string {
  let colour = given.get(id);
  if (colour === undefined) {
    const uses = (it: string) => [...given.values()].filter((other) => other === it).length;
    const choices = COLOURS.map((_, step) => COLOURS[(id + step) % COLOURS.length]);
    colour = choices.reduce((best, it) => (uses(it) < uses(best) ? it : best));
    given.set(id, colour);
  }
  return colour;
}

export function freeColours(isHere: (id: number) => boolean): void {
  for (const id of given.keys()) if (!isHere(id)) given.delete(id);
}

export function tinted<Tinted extends HTMLElement>(id: number, element: Tinted): Tinted {
  element.style.setProperty("--person", colourOf(id));
  return element;
}

export function face(id: number, name: string): HTMLElement {
  const [initial] = name;
  return tinted(id, h("span", { class: "face", "aria-hidden": "true" }, initial.toUpperCase()));
}
