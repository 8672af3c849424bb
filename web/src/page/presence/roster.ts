/** Who is here: a few faces in the top bar, and behind them the whole list and this person's name. */

import { count } from "../../model/words";
import { me } from "../access/session";
import { fill, h, whenChanged } from "../dom";
import { field } from "../panels/field";
import type { Link } from "./link";
import { face, firstTint } from "./looks";
import { MAX_NAME_CHARS, type Person, plainName, type Tint } from "./protocol";

const NAME_KEY = "loft/name";
const MOST_FACES = 4;
const MOST_ROWS = 50;

export class Roster {
  readonly button = h("button", {
    type: "button",
    class: "faces",
    testid: "people-open",
    popovertarget: "roster",
  });
  readonly menu = h("div", { id: "roster", class: "card roster", popover: true });
  name: string;
  tint: Tint;

  private readonly filter = h("input", { placeholder: "Find a colleague", "aria-label": "Find a colleague" });
  private readonly heading = h("h3");
  private readonly list = h("ul");
  private readonly showFaces = whenChanged(
    this.button,
    ([faces, more]: [Pick<Person, "name" | "tint">[], number]) => [
      ...faces.map(face),
      more > 0 && h("span", { class: "more" }, `+${more}`),
    ],
  );

  constructor(
    private readonly link: Link,
    private readonly follow: (person: Person) => void,
    renamed: () => void,
  ) {
    this.tint = firstTint(link.id);
    this.name = me.token
      ? me.name
      : plainName(localStorage.getItem(NAME_KEY) ?? "") || `Guest ${100 + (link.id % 900)}`;
    const options = {
      testid: "my-name",
      "aria-label": "Your name",
      maxlength: MAX_NAME_CHARS,
      readonly: me.token !== null,
    };
    const { input, show } = field(options, (typed) => {
      this.name = plainName(typed) || this.name;
      localStorage.setItem(NAME_KEY, this.name);
      show(this.name);
      this.refresh();
      renamed();
    });
    show(this.name);
    const mine = h("label", { class: "field" }, h("span", {}, "Your name"), input);
    this.menu.append(mine, this.heading, h("label", { class: "field" }, this.filter), this.list);
    this.menu.addEventListener("toggle", () => this.refresh());
    this.filter.oninput = () => this.refresh();
    this.refresh();
  }

  refresh(): void {
    const { link, list } = this;
    const others = [...link.people.values()];
    const faces = [{ tint: this.tint, name: this.name }, ...others].slice(0, MOST_FACES);
    this.showFaces([faces.map(({ name, tint }) => ({ name, tint })), others.length + 1 - faces.length]);
    this.button.ariaLabel =
      others.length > 0 ? `${count(others.length, "colleague")} here` : "Nobody else is here";
    if (!this.menu.matches(":popover-open")) return;

    const wanted = this.filter.value.trim().toLowerCase();
    const matching = others.filter(({ name }) => name.toLowerCase().includes(wanted));
    matching.sort((a, b) => a.name.localeCompare(b.name));
    const unlisted = matching.length - MOST_ROWS;
    (this.filter.parentElement as HTMLElement).hidden = others.length < 10 && wanted === "";
    fill(this.heading, this.button.ariaLabel);
    fill(
      list,
      ...matching.slice(0, MOST_ROWS).map((person) => this.row(person)),
      unlisted > 0 && h("li", { class: "note" }, `and ${unlisted} more`),
    );
  }

  private row(person: Person): HTMLElement {
    const on = { click: () => this.follow(person) };
    const button = h(
      "button",
      { type: "button", testid: "person", popovertarget: "roster", on },
      face(person),
      h("b", {}, person.name),
      h("span", {}, `site ${person.site}`),
      h("em", {}, "Follow"),
    );
    return h("li", {}, button);
  }
}
