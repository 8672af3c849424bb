/** The box for typing any constraint or check, with completion of ids and attributes. */

import type { Completion } from "../../model/calls";
import { count } from "../../model/words";
import { canvas } from "../canvas";
import { fill, h, looksAway } from "../dom";
import { icon } from "../icons";
import { call } from "../worker";
import { Choices } from "./choices";
import { objection } from "./recipes";

const input = h("input", {
  testid: "equation",
  placeholder: "B.x = A.right + 50",
  "aria-label": "Equation",
  spellcheck: "false",
  autocomplete: "off",
});

export function focusEquation(): void {
  input.closest("aside")?.classList.add("typing");
  input.focus();
}

export function equationBox(): HTMLElement {
  const caret = () => input.selectionStart ?? input.value.length;
  const preview = h("p", { class: "note", testid: "equation-preview" });
  const choices = new Choices<Completion>(
    "completion",
    ({ label, detail }) => [h("code", {}, label), h("span", {}, detail)],
    ({ text }) => {
      input.setRangeText(text, 0, caret(), "end");
      void suggest();
    },
  );

  async function suggest(): Promise<void> {
    const eq = input.value;
    const [completions, answer] = await Promise.all([
      call("complete", { typed: eq.slice(0, caret()) }),
      call("previewEquation", { eq }),
    ]);
    if (eq !== input.value || document.activeElement !== input) return;
    choices.show(completions);
    const clash = objection(answer);
    preview.classList.toggle("error", clash !== undefined);
    if (clash) fill(preview, `${clash} · Enter shows where`);
    else if (answer.refused === "inequality")
      fill(preview, "A check is watched, and moves nothing · Enter adds it");
    else if (answer.refused)
      fill(preview, "Tab completes · = pulls both ways · := is one-way · >= and <= push");
    else
      fill(
        preview,
        answer.moving > 0 && `May move up to ${count(answer.moving, "shape")} · `,
        "Enter adds it · Shift+Enter only checks it",
      );
  }

  let timesLeft = 0;

  /** The answer may come after the user has gone on, and then takes neither their text nor the focus. */
  async function define(isCheck: boolean): Promise<void> {
    const eq = input.value;
    const leftBefore = timesLeft;
    const add = () => (isCheck ? call("addCheck", { rule: eq }) : call("define", { eq }));
    if (!eq.trim() || !(await add()) || input.value !== eq) return;
    input.value = "";
    if (timesLeft === leftBefore) canvas.focus();
    else if (document.activeElement === input) void suggest();
  }

  input.oninput = input.onfocus = suggest;
  // While it has the keys it stays, even if a colleague deletes all that is selected.
  input.addEventListener("focus", focusEquation);
  input.onblur = (event) => {
    timesLeft++;
    choices.show([]);
    fill(preview);
    if (!looksAway(event)) input.closest("aside")?.classList.remove("typing");
    void call("previewDrag", { axis: null });
  };
  input.onkeydown = (event) => {
    if (choices.press(event, event.shiftKey ? [] : ["Tab"])) return;
    if (event.key === "Enter") void define(event.shiftKey);
    if (event.key === "Escape") {
      input.value = "";
      canvas.focus();
    }
  };
  return h(
    "footer",
    { class: "equation" },
    h("label", { class: "field" }, icon("formula"), input),
    choices.element,
    preview,
  );
}
