/** Telling the page things. */

import type { Shape } from "../model/calls";
import type { News, ToPage } from "../model/messages";

const last = new Map<keyof News, string>();

export function tell<Name extends keyof News>(news: Name, value: News[Name]): void {
  postMessage({ news, value } as ToPage);
}

/** Tells the page the state of something, unless it has not changed. */
export function publish<Name extends keyof News>(news: Name, value: News[Name]): void {
  const text = JSON.stringify(value);
  if (last.get(news) !== text) {
    last.set(news, text);
    tell(news, value);
  }
}

/** Tells the page a shape's values without the rest of the panel, whose next state is then news whatever it is. */
export function tellValues({ identity, name, attributes }: Shape): void {
  last.delete("panel");
  tell("values", { identity, name, attributes });
}
