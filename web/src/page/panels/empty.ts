/** What an empty layout shows. */

import { canEdit } from "../access/session";
import { h } from "../dom";
import { on } from "../worker";

export function emptyState(): HTMLElement {
  const element = h(
    "div",
    { class: "empty", testid: "empty", hidden: true },
    h("h2", {}, "Nothing here yet"),
    canEdit() &&
      h("p", {}, "Pick a symbol below and click to place it, or drop a draw.io or layout file here."),
  );
  on("status", ({ shapes }) => element.toggleAttribute("hidden", shapes > 0));
  return element;
}
