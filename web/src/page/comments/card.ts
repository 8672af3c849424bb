/** The card that lists threads, shows one, or starts one. */

import type { Comment, Subject, Thread, ThreadState, Topic } from "../../model/calls";
import { count, when } from "../../model/words";
import { canComment, me } from "../access/session";
import { releaseName } from "../address";
import { currentBranch, runErrand } from "../branch";
import { type Child, fill, h, whenChanged } from "../dom";
import { iconButton } from "../icons";
import { askFirst, button } from "../panels/dialog";
import { call, on, send } from "../worker";
import { act, titleOf } from "./acts";
import { composer, moveDraft } from "./composer";

/** A place is shown with so many millimetres around it. */
const AROUND_MM = 2000;

export const commentsCard = h("section", {
  class: "card comments",
  testid: "comments",
  hidden: true,
  "aria-label": "Comments",
  on: { keydown: (event) => event.key === "Escape" && close() },
});

/** What the card is about: a thread, or the subject of one that is being started. */
export type Focus = { thread: string } | Subject | null;
const watchers: ((focus: Focus) => void)[] = [];
let refresh: () => unknown = () => {};
on("discussion", () => refresh());

export function watchFocus(watcher: (focus: Focus) => void): void {
  watchers.push(watcher);
}

function present(focus: Focus, update: () => unknown, ...children: Child[]): void {
  refresh = update;
  commentsCard.hidden = children.length === 0;
  fill(commentsCard, ...children);
  commentsCard.querySelector<HTMLElement>("textarea")?.focus();
  for (const watcher of watchers) watcher(focus);
  update();
}

function close(): void {
  present(null, () => {});
}

function heading(...children: Child[]): HTMLElement {
  return h("header", {}, ...children, iconButton("close", "Close", close, { testid: "comments-close" }));
}

function goTo({ on, at, gone }: Thread): void {
  if ("shape" in on && !gone) send("goTo", on.shape, true);
  else if ("branch" in on && !gone && currentBranch()?.name !== on.branch)
    void runErrand({ verb: "open", name: on.branch });
  else if (at)
    send(
      "show",
      { min: [at[0] - AROUND_MM, at[1] - AROUND_MM], max: [at[0] + AROUND_MM, at[1] + AROUND_MM] },
      true,
    );
}

/** Shows a thread, and what it is about. */
export async function visitThread(id: string): Promise<void> {
  showThread(id);
  const thread = await call("thread", { thread: id });
  if (thread) goTo(thread);
}

export function threadRow(
  { thread, on, state, comments }: Thread,
  open: (thread: string) => unknown = visitThread,
): HTMLElement {
  const { user, time_ms } = comments[comments.length - 1];
  const facts = [
    state === "resolved" && "Resolved",
    count(comments.length, "comment"),
    `${user} ${when(time_ms)}`,
  ];
  return h(
    "button",
    { type: "button", class: "thread-row", testid: "thread", on: { click: () => open(thread) } },
    h("b", {}, titleOf(on)),
    h("p", { dir: "auto" }, comments[0].text),
    h("small", {}, facts.filter(Boolean).join(" · ")),
  );
}

function commentRow({ comment, user, time_ms, text }: Comment): HTMLElement {
  const remove = () =>
    askFirst("Delete this comment?", "It cannot be brought back.", "Delete", () =>
      act({ op: "delete", comment }),
    );
  const mayDelete = canComment() && (user === me.name || me.role === "administrator");
  return h(
    "li",
    { testid: "comment" },
    h(
      "header",
      {},
      h("b", {}, user),
      h("small", {}, when(time_ms)),
      mayDelete && iconButton("delete", "Delete", remove, { testid: "comment-delete" }),
    ),
    h("p", { dir: "auto" }, text),
  );
}

export function showThread(thread: string): void {
  const [title, rows] = [h("div", { class: "title" }), h("ol")];
  const showTitle = whenChanged(title, ({ on, gone, state }: Pick<Thread, "on" | "gone" | "state">) => {
    const [op, verb] = state === "open" ? (["resolve", "Resolve"] as const) : (["reopen", "Reopen"] as const);
    const click = () => visitThread(thread);
    return [
      h(
        "h2",
        { testid: "thread-title" },
        h("button", { type: "button", title: "Show it", on: { click } }, titleOf(on)),
        gone && h("small", {}, "Not in the layout"),
      ),
      canComment() && button(verb, () => act({ op, thread }), { testid: `thread-${op}` }),
    ];
  });
  const showRows = whenChanged(rows, (comments: Comment[]) => comments.map(commentRow));
  const update = async () => {
    const now = await call("thread", { thread });
    // What has been typed stays, to be copied. So does the focus, or the next keys would be shortcuts.
    if (box)
      box.hidden = !now && !box.querySelector("textarea")?.value && !box.contains(document.activeElement);
    if (!now) {
      fill(title, h("h2", { testid: "thread-title" }, "This thread has been deleted"));
      return showRows([]);
    }
    const { on, gone, state, comments } = now;
    const hasGrown = comments.length > rows.childElementCount;
    showTitle({ on, gone, state });
    showRows(comments);
    if (hasGrown) rows.scrollTop = rows.scrollHeight;
  };
  const reply = async (text: string) => (await act({ op: "reply", thread, text })) !== null;
  const back = iconButton("back", "All threads", showList, { testid: "comments-back" });
  const box = canComment() && composer(thread, "Reply", reply);
  present({ thread }, update, heading(back, title), rows, box);
}

/** Shows the threads on something, with a box for starting another. */
export function discuss({ named, on }: Topic): void {
  const rows = h("div", { class: "threads" });
  const show = whenChanged(rows, (threads: Thread[]) => threads.map((it) => threadRow(it, showThread)));
  const update = async () =>
    show((await call("threads", { sought: { on, state: null, words: "" } })).threads);
  const key = JSON.stringify(on);
  const start = async (text: string) => {
    const thread = await act({ op: "start", on, text });
    if (thread === null) return false;
    moveDraft(key, thread);
    showThread(thread);
    return true;
  };
  const title = h("h2", { testid: "thread-title" }, titleOf(named));
  present(named, update, heading(title), rows, canComment() && composer(key, "Comment", start));
}

function showList(): void {
  let state: ThreadState = "open";
  const rows = h("div", { class: "threads" });
  const show = whenChanged(rows, ([threads, note]: [Thread[], string]) => [
    ...threads.map((it) => threadRow(it)),
    note && h("p", { class: "note" }, note),
  ]);
  const update = async () => {
    for (const tab of tabs) tab.ariaPressed = String(tab.value === state);
    const { threads, total } = await call("threads", { sought: { on: null, state, words: words.value } });
    const hint =
      state === "open" && !words.value && canComment() ? " Press C, and click a shape or a place." : "";
    const rest =
      total > threads.length ? `Search to find ${count(total - threads.length, "older thread")}.` : "";
    show([threads, total === 0 ? `No ${state} threads.${hint}` : rest]);
  };
  const words = h("input", {
    testid: "comments-search",
    placeholder: "Search",
    "aria-label": "Search the comments",
    on: { input: update },
  });
  const tab = (value: ThreadState, label: string) => {
    const choose = () => {
      state = value;
      return update();
    };
    return button(label, choose, { value, testid: `comments-${value}` });
  };
  const tabs: HTMLButtonElement[] = [tab("open", "Open"), tab("resolved", "Resolved")];
  present(
    null,
    update,
    heading(h("h2", {}, "Comments")),
    h("nav", {}, h("div", { class: "field" }, words), ...tabs),
    rows,
  );
}

export function toggleComments(): void {
  if (commentsCard.hidden && releaseName() === null) showList();
  else close();
}
