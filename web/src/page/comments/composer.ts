/** The box in which a comment is written. */

import { refreshKnown } from "../access/welcome";
import { h } from "../dom";
import { button } from "../panels/dialog";

/** What has been typed and not sent, by what it is for. It outlasts the box. */
const drafts = new Map<string, string>();
/** How many have left their boxes, and are no edits yet. */
let sending = 0;

export function hasUnsentComment(): boolean {
  return sending > 0 || [...drafts.values()].some((text) => text.trim() !== "");
}

/** Has the next box for one thing go on with what has been typed for another. */
export function moveDraft(from: string, to: string): void {
  drafts.set(to, drafts.get(from) ?? "");
  drafts.delete(from);
}

/** `send` answers whether the comment was taken. */
export function composer(key: string, verb: string, send: (text: string) => Promise<boolean>): HTMLElement {
  const placeholder = `${verb}, or mention somebody with @name`;
  const set = (text: string) => {
    box.value = text;
    drafts.set(key, text);
  };
  const submit = async () => {
    const text = box.value.trim();
    if (!text) return;
    set("");
    sending++;
    box.placeholder = `Sending “${text}”…`;
    if (!(await send(text).catch(() => false))) set(text + box.value);
    sending--;
    box.placeholder = placeholder;
  };
  const input = ({ data }: InputEvent) => {
    drafts.set(key, box.value);
    // By the time that the mention is sent, the tab knows who has a role.
    if (data?.includes("@")) void refreshKnown();
  };
  const keydown = (event: KeyboardEvent) => {
    if (event.key !== "Enter" || event.shiftKey) return;
    event.preventDefault();
    void submit();
  };
  const box: HTMLTextAreaElement = h("textarea", {
    testid: "comment-text",
    rows: 2,
    dir: "auto",
    "aria-label": verb,
    placeholder,
    on: { input, keydown },
  });
  box.value = drafts.get(key) ?? "";
  return h(
    "div",
    { class: "composer" },
    box,
    button(verb, submit, { class: "primary", testid: "comment-send" }),
  );
}
