/** How a person looks: their initial, and a colour that their own tab picks and tells everybody. */

import { COLOURS } from "../../model/colours";
import { h } from "../dom";
import type { Card, Tint } from "./protocol";

export function colourOf({ colour }: Tint): string {
  return COLOURS[colour % COLOURS.length];
}

export function firstTint(id: number): Tint {
  return { colour: id % COLOURS.length, since_ms: Date.now() };
}

/** A person's colour stays, unless somebody who came earlier has it and another is unused. */
export function tintAmong(id: number, own: Tint, others: Card[]): Tint {
  const isTaken = others.some(
    (it) => it.tint.colour === own.colour && (it.tint.since_ms - own.since_ms || it.id - id) < 0,
  );
  const unused = [...COLOURS.keys()].filter((colour) => others.every((it) => it.tint.colour !== colour));
  return isTaken && unused.length > 0 ? { ...own, colour: unused[id % unused.length] } : own;
}

export function tinted<Tinted extends HTMLElement>(tint: Tint, element: Tinted): Tinted {
  element.style.setProperty("--person", colourOf(tint));
  return element;
}

export function face({ name: [initial], tint }: Pick<Card, "name" | "tint">): HTMLElement {
  return tinted(tint, h("span", { class: "face", "aria-hidden": "true" }, initial.toUpperCase()));
}
