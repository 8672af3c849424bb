/** Why a value is what it is: the path to its source, and who set that. */

import type { Source, Why } from "../../model/calls";
import { count, when } from "../../model/words";
import { h, whenChanged } from "../dom";
import { iconButton } from "../icons";
import { findName } from "../people";
import { call, send } from "../worker";

/** A long path takes a while to follow, so a value that keeps changing is explained no more often than this. */
const REFRESH_MS = 600;

/** A branch's steps are dated this far ahead, to outrank all live edits. */
const BRANCH_AHEAD_MS = (3 * 2 ** 50) / 1000;

function origin({ how, timeMs }: Source, who: string): string {
  if (timeMs > BRANCH_AHEAD_MS) return "It comes from this branch";
  const act = {
    created: `Created by ${who}`,
    set: `Set by ${who}`,
    locked: `Locked by ${who}`,
    frozen: `Frozen by ${who}`,
    thawed: `Left here when ${who} thawed it`,
    kept: `Left here when ${who} removed a constraint`,
  };
  return `${act[how]} ${when(timeMs)}`;
}

function sourceRow(source: Source, who: string, testid: string): HTMLElement {
  const goTo = { type: "button", class: "link", on: { click: () => send("goTo", source.shape, true) } };
  return h(
    "li",
    { class: "source", testid },
    h("span", {}, h("button", goTo, source.attribute), ` is ${source.value || "empty"}`),
    h("p", {}, origin(source, who)),
  );
}

export function whyBox() {
  const element = h("div", { class: "why", testid: "why", hidden: true });
  let [attribute, timer]: [string | null, number] = [null, 0];

  const show = whenChanged(
    element,
    ([name, { steps, skipped, source, offset }, who]: [string, Why, string[]]) => {
      const rows = steps.map(({ title, eq }) =>
        h("li", { testid: "why-step" }, h("span", {}, title), h("code", {}, eq)),
      );
      if (skipped > 0)
        rows.splice(
          rows.length / 2,
          0,
          h("li", { class: "skipped" }, `${count(skipped, "more constraint")}`),
        );
      return [
        h(
          "header",
          {},
          h("h4", {}, `Why ${name}?`),
          iconButton("close", "Close", () => toggle(null)),
        ),
        h(
          "ol",
          {},
          ...rows,
          sourceRow(source, who[0], "why-source"),
          offset && sourceRow(offset, who[1], "why-offset"),
        ),
      ];
    },
  );

  async function explain(): Promise<void> {
    const name = attribute;
    const why = name === null ? null : await call("why", { attribute: name });
    const author = (source?: Source | null) => (!source || source.own ? "you" : findName(source.writer));
    const who = await Promise.all([why?.source, why?.offset].map(author));
    if (name !== attribute) return;
    element.hidden = !why;
    if (name && why) show([name, why, who]);
    await call("pointAt", { constraints: why?.path ?? [] });
  }

  function toggle(name: string | null): void {
    if (name === null && attribute === null) return;
    attribute = name === attribute ? null : name;
    void explain();
  }

  function refresh(): void {
    if (attribute === null || timer) return;
    timer = setTimeout(() => explain().finally(() => (timer = 0)), REFRESH_MS);
  }

  return { element, toggle, refresh };
}
