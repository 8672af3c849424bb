/** Building elements. Text only ever becomes a text node, so nothing in a layout can be taken for markup. */

export type Child = Node | string | false | null | undefined;
type Listeners = { [Name in keyof HTMLElementEventMap]?: (event: HTMLElementEventMap[Name]) => void };
export type Options = { class?: string; testid?: string; on?: Listeners } & Record<string, unknown>;

export function h<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  { testid, on = {}, ...attributes }: Options = {},
  ...children: Child[]
): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries<unknown>({ ...attributes, "data-testid": testid })) {
    if (value !== undefined && value !== false)
      element.setAttribute(name, value === true ? "" : String(value));
  }
  for (const [name, listener] of Object.entries(on))
    element.addEventListener(name, listener as EventListener);
  fill(element, ...children);
  return element;
}

export function fill(element: Element, ...children: Child[]): void {
  element.replaceChildren(...children.filter((child): child is Node | string => Boolean(child)));
}

/** Makes a function that fills an element, but only when given something other than last time. */
export function whenChanged<State>(
  element: Element,
  render: (state: State) => Child[],
): (state: State) => void {
  let shown: string | undefined;
  return (state) => {
    const key = JSON.stringify(state);
    if (key !== shown) fill(element, ...render(state));
    shown = key;
  };
}

export function isTyping(target: EventTarget | null): boolean {
  return target instanceof HTMLInputElement || target instanceof HTMLTextAreaElement;
}

/** Whether a dialog or a menu is in front of the canvas, and has the keys, or the page takes none. */
export function isCovered(): boolean {
  return document.body.inert || document.querySelector("dialog[open], :popover-open") !== null;
}

export const IS_MAC = /Mac|iPhone|iPad/.test(navigator.platform);

/** A shortcut such as `Mod+Shift+Z`, as keycaps. */
export function keycaps(shortcut: string): HTMLElement {
  const keys = shortcut.split(/\+(?!$)/).map((key) => (key === "Mod" ? (IS_MAC ? "⌘" : "Ctrl") : key));
  return h("span", { class: "keys" }, ...keys.map((key) => h("kbd", {}, key)));
}

/** Whether an element's loss of the focus is only its window's. The user has not left it, and will type on. */
export const looksAway = ({ target }: Event): boolean => target === document.activeElement;
