/** Finding shapes by words or by a query, and threads by words, and going to one, selecting all, or filtering by it. */

import type { Answer, Found, Rest, Thread } from "../../model/calls";
import { count } from "../../model/words";
import { releaseName } from "../address";
import { titleOf } from "../comments/acts";
import { visitThread } from "../comments/card";
import { fill, h } from "../dom";
import { setFilter } from "../filter";
import { icon } from "../icons";
import { call, send } from "../worker";
import { Choices } from "./choices";
import { button, openDialog } from "./dialog";
import { selectMatches } from "./filter";

/** The next page is fetched when the list is scrolled to this near its end. */
const AHEAD_PX = 400;
/** They come after the first few shapes. */
const [LISTED_THREADS, SHAPES_FIRST] = [20, 5];

async function findThreads(words: string): Promise<Answer<"threads">> {
  if (!words.trim() || releaseName() !== null) return { threads: [], total: 0 };
  return call("threads", { sought: { on: null, state: null, words } });
}

export function openSearch(): void {
  const choices = new Choices<Found | Thread>(
    "search-result",
    (it) =>
      "thread" in it
        ? [
            icon("comment"),
            h("b", {}, titleOf(it.on)),
            h("span", {}, it.comments[0].text),
            h("code", {}, it.state),
          ]
        : [icon(it.symbol), h("b", {}, it.name), h("span", {}, it.label), h("code", {}, it.part)],
    (it) => {
      dialog.close();
      if ("thread" in it) void visitThread(it.thread);
      else send("goTo", it.name, true);
    },
  );
  const list = choices.element;
  const summary = h("span", { testid: "search-summary" });
  let [typed, answer]: [string, Answer<"search">] = ["", { found: [], total: 0, query: "", note: null }];

  let [listedShapes, discussed]: [number, Answer<"threads">] = [0, { threads: [], total: 0 }];

  /** A search of a large layout takes a while, so only one runs at a time, for the latest text. */
  let searching: Promise<void> | null = null;
  async function search(): Promise<void> {
    do {
      const skip = typed === input.value ? listedShapes : 0;
      typed = input.value;
      answer = await call("search", { query: typed, skip });
      if (skip === 0) discussed = await findThreads(typed);
      const { found } = answer;
      listedShapes = skip + found.length;
      if (skip > 0) choices.add(found);
      else
        choices.show([
          ...found.slice(0, SHAPES_FIRST),
          ...discussed.threads.slice(0, LISTED_THREADS),
          ...found.slice(SHAPES_FIRST),
        ]);
      const { total, note } = answer;
      fill(
        summary,
        total > 0 ? count(total, "shape") : "No shape matches",
        note && `: ${note}`,
        discussed.total > 0 && ` · ${count(discussed.total, "thread")}`,
      );
      footer.hidden = !typed.trim();
      for (const action of actions) action.hidden = total === 0;
    } while (typed !== input.value);
    searching = null;
  }
  list.onscroll = () => {
    const isNearEnd = list.scrollTop + list.clientHeight > list.scrollHeight - AHEAD_PX;
    if (isNearEnd && listedShapes < answer.total) searching ??= search();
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
