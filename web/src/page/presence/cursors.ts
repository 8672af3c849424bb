/** Colleagues' cursors, with their names. */

import { toScreen } from "../../model/camera";
import { h } from "../dom";
import { latest } from "../worker";
import { tinted } from "./looks";
import type { Person } from "./protocol";

export class Cursors {
  readonly element = h("div", { class: "cursors", "aria-hidden": "true" });
  private readonly shown = new Map<Person, HTMLElement>();

  /** A cursor glides to where it has moved, but keeps up at once with a view that has. */
  show(people: Iterable<Person>, glide: boolean): void {
    const gone = new Set(this.shown.keys());
    this.element.classList.toggle("gliding", glide);
    for (const person of people) {
      if (!person.cursor || !latest.camera) continue;
      const [x, y] = toScreen(latest.camera, person.cursor);
      (this.shown.get(person) ?? this.add(person)).style.translate = `${x}px ${y}px`;
      gone.delete(person);
    }
    for (const person of gone) {
      this.shown.get(person)?.remove();
      this.shown.delete(person);
    }
  }

  private add(person: Person): HTMLElement {
    const cursor = tinted(person.tint, h("div", { testid: "cursor" }, h("i"), h("span", {}, person.name)));
    this.shown.set(person, cursor);
    this.element.append(cursor);
    return cursor;
  }
}
