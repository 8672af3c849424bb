/** What other panels show of comments. */

import type { Mention, Thread, Topic } from "../../model/calls";
import { when } from "../../model/words";
import { canComment, me } from "../access/session";
import { currentBranch } from "../branch";
import { fill, h, whenChanged } from "../dom";
import { button } from "../panels/dialog";
import { toast } from "../panels/toasts";
import { call, latest, on } from "../worker";
import { act, titleOf } from "./acts";
import { discuss, showThread, threadRow, visitThread } from "./card";

const LISTED_MENTIONS = 50;

/** Until a layout has had a thread, nothing need be asked. */
const hasThreads = () => Boolean(latest.discussion?.version);

/** The inspector's list of the selected shape's open threads. */
export function commentsSection(): HTMLElement {
  const section = h("section", { class: "shape-threads", hidden: true });
  let selected: Topic | undefined;
  const show = whenChanged(section, ([topic, threads]: [Topic, Thread[]]) => {
    const open = threads.filter(({ state }) => state === "open");
    const link = {
      type: "button",
      class: "link",
      testid: "comment-on",
      on: { click: () => discuss(topic) },
    };
    const resolved = threads.length > open.length ? ` (${threads.length - open.length} resolved)` : "";
    return [...open.map((it) => threadRow(it, showThread)), h("button", link, `Comment${resolved}`)];
  });
  async function update(): Promise<void> {
    const topic = selected;
    section.hidden = topic === undefined;
    if (topic === undefined) return;
    const sought = { on: topic.on, state: null, words: "" };
    show([topic, hasThreads() ? (await call("threads", { sought })).threads : []]);
  }
  on("discussion", update);
  on("panel", ({ shape }) => {
    const topic = shape ? { named: { shape: shape.name }, on: { shape: shape.origin } } : undefined;
    if (JSON.stringify(topic) === JSON.stringify(selected)) return;
    selected = topic;
    void update();
  });
  return section;
}

/** The button that opens the threads of the branch on show, and counts the open ones. */
export function branchComments(): HTMLElement {
  const open = () => {
    const branch = currentBranch();
    if (branch) discuss({ named: { branch: branch.name }, on: { branch: branch.identity } });
  };
  const opener = button("Comments", open, { testid: "branch-comments" });
  async function update(): Promise<void> {
    const branch = latest.branches?.current;
    if (!branch) return;
    const { total } = await call("threads", { sought: { on: { branch }, state: "open", words: "" } });
    fill(opener, total > 0 ? `Comments (${total})` : "Comments");
  }
  on("discussion", update);
  on("branches", update);
  return opener;
}

/** The inbox's list of mentions. */
export class Mentions {
  readonly element = h("ol");
  private all: Mention[] | null = null;

  constructor(changed: () => void) {
    const show = whenChanged(this.element, (all: Mention[]) => all.map(mentionRow));
    on("discussion", async () => {
      const all = hasThreads() ? await call("mentions", { user: me.name }) : [];
      const known = this.all && new Set(this.all.map(({ comment }) => comment));
      const news = known && all.find(({ comment, user }) => !known.has(comment) && user !== me.name);
      if (news) toast({ key: "mention", text: sentence(news) }, ["Show", () => visitThread(news.thread)]);
      this.all = all;
      show(all.slice(0, LISTED_MENTIONS));
      changed();
    });
  }

  get count(): number {
    return this.all?.length ?? 0;
  }

  dismissAll(): void {
    for (const { thread } of this.all ?? []) void act({ op: "dismiss", thread });
  }
}

function sentence({ user, on }: Mention): string {
  return `${user} mentioned you on ${titleOf(on)}.`;
}

function mentionRow(mention: Mention): HTMLElement {
  const { thread, text, time_ms } = mention;
  return h(
    "li",
    { testid: "mention" },
    h("p", {}, sentence(mention)),
    h("blockquote", { dir: "auto" }, text),
    h(
      "footer",
      {},
      h("time", {}, when(time_ms)),
      button("Show", () => visitThread(thread), { testid: "mention-show" }),
      canComment() && button("Dismiss", () => act({ op: "dismiss", thread }), { testid: "mention-dismiss" }),
    ),
  );
}
