/** The problems that stand in the way of a release, each with a box that accepts it by name. */

import type { Wrong } from "../../model/calls";
import type { Unaccepted } from "../../model/past";
import { count } from "../../model/words";
import { fill, h } from "../dom";
import { call, send } from "../worker";

export class Accepting {
  private readonly rows = h("ul", { class: "wrongs" });
  private readonly summary = h("span", { testid: "release-problem-count" });
  readonly element = h(
    "div",
    { class: "accepting", testid: "release-problems", hidden: true },
    h(
      "p",
      { class: "caution" },
      this.summary,
      " Mend them, or tick each one that the release should have. It records which.",
    ),
    this.rows,
    h(
      "button",
      { type: "button", class: "link", testid: "release-accept-all", on: { click: () => this.tickAll() } },
      "Tick all that are listed",
    ),
  );

  /** `leave` closes the dialog, so that a problem can be seen. */
  constructor(private readonly leave: () => void) {}

  /** The names that are ticked. */
  accepted(): string[] {
    return this.boxes()
      .filter(({ checked }) => checked)
      .map(({ value }) => value);
  }

  /** Lists the problems as this tab has them, with nothing ticked. */
  async showOwn(): Promise<void> {
    const [problems, tally] = await Promise.all([call("problems", {}), call("tally", {})]);
    this.show([], problems, tally.count);
  }

  /** Keeps the rows that are ticked, and lists what a server has found besides. */
  async showRefused({ problems, count: total }: Unaccepted): Promise<void> {
    const own = new Map((await call("problems", {})).map((problem) => [problem.name, problem]));
    const ticked = [...this.rows.children].filter((row) => row.querySelector(":checked"));
    const others = problems.map(
      ({ name, message, shapes }) =>
        own.get(name) ?? {
          name,
          title: message,
          detail: null,
          double: null,
          end: null,
          mend: null,
          slope: false,
          order: null,
          restate: null,
          shapes,
        },
    );
    this.show(ticked, others, ticked.length + total);
  }

  private show(kept: Element[], problems: Wrong[], total: number): void {
    const listed = kept.length + problems.length;
    this.element.hidden = listed === 0;
    fill(
      this.summary,
      `The layout has ${count(total, "problem")}${listed < total ? `, of which ${listed.toLocaleString("en")} are listed` : ""}.`,
    );
    fill(this.rows, ...problems.map((problem) => this.row(problem)), ...kept);
  }

  private row({ name, title, detail, shapes }: Wrong): HTMLElement {
    const click = () => {
      this.leave();
      send("goToProblem", shapes);
    };
    const box = h("input", { type: "checkbox", value: name, testid: "release-accept" });
    const words = h(
      "div",
      {},
      h("span", {}, title),
      h("small", {}, [detail, name].filter(Boolean).join(" · ")),
    );
    const show = h(
      "button",
      { type: "button", class: "link", testid: "release-problem-show", on: { click } },
      "Show",
    );
    return h("li", { testid: "release-problem" }, h("label", {}, box, words), show);
  }

  private boxes(): HTMLInputElement[] {
    return [...this.rows.querySelectorAll("input")];
  }

  private tickAll(): void {
    for (const box of this.boxes()) box.checked = true;
  }
}
