/** Keeping to a colleague's view, until this person does something of their own. */

import { fill, h } from "../dom";
import { send } from "../worker";
import type { Link } from "./link";
import { tinted } from "./looks";
import { type Area, type Person, rectOf } from "./protocol";

const MODIFIERS = ["Shift", "Control", "Alt", "Meta", "Tab"];

export class Following {
  readonly element = h("div", { class: "following", testid: "following", hidden: true });
  /** The leader's view. It is passed on as this person's, or two who followed each other would zoom out for ever. */
  view: Area | null = null;
  private readonly label = h("span", { role: "status" });
  private leader: Person | null = null;

  constructor(private readonly link: Link) {
    const stop = () => this.follow(null);
    this.element.append(h("p", {}, this.label, h("button", { type: "button", on: { click: stop } }, "Stop")));
    const stopOnCanvas = ({ target }: Event) => target instanceof HTMLCanvasElement && stop();
    addEventListener("pointerdown", stopOnCanvas);
    addEventListener("wheel", stopOnCanvas, { passive: true });
    addEventListener("keydown", ({ key }) => MODIFIERS.includes(key) || stop());
    addEventListener("click", ({ target }) => (target as Element).closest(".navigator") && stop());
  }

  follow(leader: Person | null): void {
    if (!leader && !this.leader) return;
    [this.leader, this.view] = [leader, null];
    this.link.show({ follow: leader?.id ?? null });
    this.refresh();
  }

  /** A leader who has gone is waited for, since they may only be changing server. */
  refresh(): void {
    this.element.hidden = !this.leader;
    if (!this.leader) return;
    const present = this.link.people.get(this.leader.id);
    this.leader = present ?? this.leader;
    tinted(this.leader.tint, this.element);
    const label = present ? `Following ${present.name}` : `${this.leader.name} is not here now`;
    if (this.label.textContent !== label) fill(this.label, label);
    if (present?.view && String(present.view) !== String(this.view)) {
      this.view = present.view;
      this.link.show({ view: this.view });
      send("setView", rectOf(present.view), true);
    }
  }
}
