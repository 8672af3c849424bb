/** Finding shapes by words or by a query, and going to one, selecting all, or filtering by it. */

import type { Answer, Found, Rest } from "../../model/calls";
import { count } from "../../model/words";
import { fill, h } from "../dom";
import { setFilter } from "../filter";
import { icon } from "../icons";
import { call, send } from "../worker";
import { Choices } from "./choices";
import { button, openDialog } from "./dialog";
import { selectMatches } from "./filter";

/** The next page is fetched when the list is scrolled to this near its end. */
const AHEAD_PX = 400;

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
  const list = choices.element;
  const summary = h("span", { testid: "search-summary" });
  let [typed, answer]: [string, Answer<"search">] = ["", { found: [], total: 0, query: "", note: null }];

  /** A search of a large layout takes a while, so only one runs at a time, for the latest text. */
  let searching: Promise<void> | null = null;
  async function search(): Promise<void> {
    do {
      const skip = typed === input.value ? list.childElementCount : 0;
      typed = input.value;
      answer = await call("search", { query: typed, skip });
      if (skip > 0) choices.add(answer.found);
      else choices.show(answer.found);
      const { total, note } = answer;
      fill(summary, total > 0 ? count(total, "shape") : "No shape matches", note && `: ${note}`);
      footer.hidden = !typed.trim();
      for (const action of actions) action.hidden = total === 0;
    } while (typed !== input.value);
    searching = null;
  }
  list.onscroll = () => {
    const isNearEnd = list.scrollTop + list.clientHeight > list.scrollHeight - AHEAD_PX;
    if (isNearEnd && list.childElementCount < answer.total) searching ??= search();
  };

  const withAll = (act: (query: string) => unknown) => async () => {
    await searching;
    if (answer.total === 0) return;
    dialog.close();
    await act(answer.query);
  };
  const filter = (rest: Rest) => withAll((query) => setFilter(query, rest));
  const actions = [
    button("Select all", withAll(selectMatches), { testid: "search-select", title: "Shift+Enter" }),
    button("Dim the rest", filter("dim"), { testid: "search-dim" }),
    button("Hide the rest", filter("hide"), { testid: "search-hide" }),
  ];
  const footer = h("footer", { hidden: true }, summary, ...actions);

  async function keydown(event: KeyboardEvent): Promise<void> {
    if (event.key === "Enter") await searching;
    if (event.key === "Enter" && event.shiftKey) actions[0].click();
    else choices.press(event, ["Enter"]);
  }

  const input = h("input", {
    testid: "search",
    placeholder: "Words, or a query: system = ballast and bore >= 100",
    spellcheck: "false",
    on: { input: () => (searching ??= search()), keydown },
  });
  const dialog = openDialog({ class: "card search" }, h("header", {}, icon("search"), input), list, footer);
}
