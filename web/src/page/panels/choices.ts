/** A list under a text box, chosen from with the arrow keys or the pointer. */

import { type Child, fill, h } from "../dom";

export class Choices<Item> {
  readonly element: HTMLElement;
  private items: Item[] = [];
  private current = 0;

  constructor(
    private readonly testid: string,
    private readonly render: (item: Item) => Child[],
    private readonly choose: (item: Item) => void,
  ) {
    this.element = h("ul", { class: "choices", role: "listbox" });
  }

  show(items: Item[]): void {
    this.items = [];
    fill(this.element);
    this.add(items);
    this.mark(0);
  }

  add(items: Item[]): void {
    this.items.push(...items);
    const row = (item: Item) => {
      // The text box keeps the focus.
      const on = { mousedown: (event: Event) => event.preventDefault(), click: () => this.choose(item) };
      return h("li", { role: "option", testid: this.testid, on }, ...this.render(item));
    };
    this.element.append(...items.map(row));
  }

  /** Acts on a key if it is an arrow or one of `accept`. Returns whether it did. */
  press(event: KeyboardEvent, accept: string[]): boolean {
    const { length } = this.items;
    const step = { ArrowDown: 1, ArrowUp: length - 1 }[event.key];
    if (length === 0 || (step === undefined && !accept.includes(event.key))) return false;
    event.preventDefault();
    if (step === undefined) this.choose(this.items[this.current]);
    else this.mark((this.current + step) % length);
    return true;
  }

  private mark(index: number): void {
    this.current = index;
    for (const [at, row] of [...this.element.children].entries()) row.ariaSelected = String(at === index);
    this.element.children[index]?.scrollIntoView({ block: "nearest" });
  }
}
