/** Finding a shape by its id, label or part number. */

import type { Found } from "../../model/calls";
import { count } from "../../model/words";
import { fill, h } from "../dom";
import { icon } from "../icons";
import { call, send } from "../worker";
import { Choices } from "./choices";
import { openDialog } from "./dialog";

export function openSearch(): void {
  const choices = new Choices<Found>(
    "search-result",
    ({ symbol, name, label, part }) => [
      icon(symbol),
      h("b", {}, name),
      h("span", {}, label),
      h("code", {}, part),
    ],
    ({ name }) => {
      dialog.close();
      send("goTo", name, true);
    },
  );
  const summary = h("footer", { testid: "search-summary" });

  /** A search of a large layout takes a while, so only one runs at a time, for the latest text. */
  let searching: Promise<void> | null = null;
  async function search(): Promise<void> {
    for (let query: string | null = null; query !== input.value; ) {
      query = input.value;
      const { found, total } = await call("search", { query });
      choices.show(found);
      const some = total > found.length ? `The best ${found.length} of ` : "";
      fill(summary, query.trim() && (total > 0 ? some + count(total, "shape") : "No shape matches"));
    }
    searching = null;
  }
  async function keydown(event: KeyboardEvent): Promise<void> {
    if (event.key === "Enter") await searching;
    choices.press(event, ["Enter"]);
  }

  const input = h("input", {
    testid: "search",
    placeholder: "Search by id, label or part number",
    spellcheck: "false",
    on: { input: () => (searching ??= search()), keydown },
  });
  const dialog = openDialog(
    { class: "card search" },
    h("header", {}, icon("search"), input),
    choices.element,
    summary,
  );
}
