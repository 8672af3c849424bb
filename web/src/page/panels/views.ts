/** Saved views: a filter, a place and a branch, under a name. This browser keeps them, and a link shares one. */

import type { Camera } from "../../model/camera";
import { releaseName, viewLink } from "../address";
import { runErrand } from "../branch";
import { copyLink } from "../clipboard";
import { fill, h } from "../dom";
import { iconButton } from "../icons";
import { SharedValue } from "../shared-value";
import { latest } from "../worker";
import { askFirst } from "./dialog";
import { toast } from "./toasts";

/** `hash` is the fragment of its address. One of the live layout has no branch. */
type View = { name: string; hash: string; branch?: string };

const branchOnShow = () => latest.branches?.current ?? undefined;

export function savedViews(prefix: string): HTMLElement {
  const [views, list] = [new SharedValue<View[]>(`${prefix}/views`, []), h("ul")];
  const without = (name: string) => (all: View[]) => all.filter((view) => view.name !== name);
  const row = ({ name, hash, branch }: View) => {
    const search = branch === undefined ? "" : `?${new URLSearchParams({ branch })}`;
    const isHere = () => branch === branchOnShow();
    const link = () => new URL(isHere() ? hash : location.pathname + search + hash, location.href).href;
    const click = (event: Event) => {
      if (isHere()) return;
      if (releaseName() === null)
        return void runErrand(branch === undefined ? { verb: "leave" } : { verb: "open", name: branch });
      event.preventDefault();
      location.assign(link());
    };
    const remove = () => views.change(without(name));
    return h(
      "li",
      {},
      h("a", { href: hash, testid: "view", title: name, on: { click } }, name),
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
  const submit = (event: Event) => {
    event.preventDefault();
    const { hash } = new URL(viewLink(latest.camera as Camera));
    const view = { name: name.value.trim(), hash, branch: branchOnShow() };
    if (views.value.every((it) => it.name !== view.name)) void store(view);
    else
      askFirst(`Replace the view ${view.name}?`, "The one of that name is lost.", "Replace", () =>
        store(view),
      );
  };
  const store = async (view: View) => {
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
