/** Short notices. A new one replaces an earlier one with the same key. */

import type { Notice } from "../../model/messages";
import { h } from "../dom";
import { icon } from "../icons";
import { on, send } from "../worker";

const SHOWN_MS = 4000;
const WARNING_MS = 9000;

export const toasts = h("div", { class: "toasts", role: "status" });
const shown = new Map<string, HTMLElement>();

export function toast({ key, text, tone, shape }: Notice, action?: [label: string, click: () => void]): void {
  const element = h(
    "div",
    { class: "toast", testid: "notice", "data-key": key },
    tone && icon("warning"),
    h("span", {}, text),
    shape && h("button", { type: "button", on: { click: () => send("goTo", shape, true) } }, "Show"),
    action && h("button", { type: "button", on: { click: action[1] } }, action[0]),
  );
  shown.get(key)?.remove();
  shown.set(key, element);
  toasts.append(element);
  setTimeout(() => element.remove(), tone ? WARNING_MS : SHOWN_MS);
}

on("notice", toast);
