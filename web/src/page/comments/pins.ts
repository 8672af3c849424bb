/** The marks of open threads, over the canvas. */

import type { Point } from "../../model/calls";
import { toScreen } from "../../model/camera";
import { count } from "../../model/words";
import { wheel } from "../canvas";
import { h } from "../dom";
import { latest, on } from "../worker";
import { type Focus, showThread, watchFocus } from "./card";

export function pins(): HTMLElement {
  const fresh = h("span", { class: "pin", "aria-current": "true", hidden: true }, "+");
  const element = h("div", { class: "pins", on: { wheel } }, fresh);
  let [shown, focus]: [Map<string, HTMLElement>, Focus] = [new Map(), null];

  function put(pin: HTMLElement, at: Point): void {
    if (latest.camera) pin.style.translate = `${toScreen(latest.camera, at).join("px ")}px`;
  }

  function add(thread: string): HTMLElement {
    const click = () => showThread(thread);
    return element.appendChild(
      h("button", { type: "button", class: "pin", testid: "pin", tabindex: -1, on: { click } }),
    );
  }

  function render(): void {
    const before = shown;
    shown = new Map();
    for (const { thread, at, comments } of latest.pins ?? []) {
      const pin = before.get(thread) ?? add(thread);
      before.delete(thread);
      shown.set(thread, pin);
      if (pin.textContent !== String(comments)) pin.textContent = String(comments);
      pin.ariaLabel = count(comments, "comment");
      pin.ariaCurrent = String(focus !== null && "thread" in focus && focus.thread === thread);
      put(pin, at);
    }
    for (const pin of before.values()) pin.remove();
    const place = focus !== null && "place" in focus ? focus.place : null;
    fresh.hidden = place === null;
    if (place) put(fresh, place);
  }

  on("pins", render);
  on("camera", render);
  watchFocus((now) => {
    focus = now;
    render();
  });
  return element;
}
