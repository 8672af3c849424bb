/** The box in which a comment is written. */

import { h } from "../dom";
import { button } from "../panels/dialog";

/** What has been typed and not sent, by what it is for. It outlasts the box. */
const drafts = new Map<string, string>();

export function hasUnsentComment(): boolean {
  return [...drafts.values()].some((text) => text.trim() !== "");
}

/** Has the next box for one thing go on with what has been typed for another. */
export function moveDraft(from: string, to: string): void {
  drafts.set(to, drafts.get(from) ?? "");
  drafts.delete(from);
}

/** `send` answers whether the comment was taken. */
export function composer(key: string, verb: string, send: (text: string) => Promise<boolean>): HTMLElement {
  const set = (text: string) => {
    box.value = text;
    drafts.set(key, text);
  };
  const submit = async () => {
    const text = box.value.trim();
    if (!text) return;
    set("");
    if (!(await send(text))) set(text + box.value);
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
    placeholder: `${verb}, or mention somebody with @name`,
    on: { input: () => drafts.set(key, box.value), keydown },
  });
  box.value = drafts.get(key) ?? "";
  return h(
    "div",
    { class: "composer" },
    box,
    button(verb, submit, { class: "primary", testid: "comment-send" }),
  );
}
