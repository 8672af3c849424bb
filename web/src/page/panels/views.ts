/** Saved views: a filter and a place, under a name. This browser keeps them, and a link shares one. */

import type { Camera } from "../../model/camera";
import { viewLink } from "../address";
import { copyLink } from "../clipboard";
import { fill, h } from "../dom";
import { iconButton } from "../icons";
import { SharedValue } from "../shared-value";
import { latest } from "../worker";
import { toast } from "./toasts";

/** `hash` is the fragment of its address. */
type View = { name: string; hash: string };

export function savedViews(prefix: string): HTMLElement {
  const [views, list] = [new SharedValue<View[]>(`${prefix}/views`, []), h("ul")];
  const without = (name: string) => (all: View[]) => all.filter((view) => view.name !== name);
  const row = ({ name, hash }: View) => {
    const link = () => new URL(hash, location.href).href;
    const remove = () => views.change(without(name));
    return h(
      "li",
      {},
      h("a", { href: hash, testid: "view", title: name }, name),
      iconButton("link", "Copy a link", () => copyLink(link()), { testid: "view-link" }),
      iconButton("delete", "Delete", remove, { testid: "view-delete" }),
    );
  };
  views.onChange = () => fill(list, ...views.value.map(row));

  const name = h("input", {
    testid: "view-name",
    placeholder: "Name this view",
    "aria-label": "Name this view",
    required: true,
    pattern: ".*\\S.*",
    maxlength: 80,
  });
  const submit = async (event: Event) => {
    event.preventDefault();
    const view = { name: name.value.trim(), hash: new URL(viewLink(latest.camera as Camera)).hash };
    name.value = "";
    await views.change((all) =>
      [...without(view.name)(all), view].sort((a, b) => a.name.localeCompare(b.name)),
    );
    if (!views.isStored)
      toast({
        key: "views",
        tone: "warning",
        text: "This browser cannot store the view. Keep a link to it.",
      });
  };
  const save = h("button", { class: "button" }, "Save");
  const form = h("form", { on: { submit } }, h("div", { class: "field" }, name), save);
  return h("section", { class: "views" }, h("h3", {}, "Saved views"), list, form);
}
