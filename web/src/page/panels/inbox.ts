/** The user's inbox: a count in the top bar, and the list behind it. */

import type { Late } from "../../model/branches";
import type { Freeze } from "../../model/calls";
import type { Inbox, Loss, Report } from "../../model/inbox";
import { count, shown, when } from "../../model/words";
import { canComment, canEdit, me } from "../access/session";
import { Mentions } from "../comments/sections";
import { type Child, fill, h, whenChanged } from "../dom";
import { icon } from "../icons";
import { findName } from "../people";
import { SharedValue } from "../shared-value";
import { StoredLosses, type StoredReport } from "../stored-losses";
import { ask, on, send } from "../worker";
import { openBranch } from "./branches";
import { button } from "./dialog";
import { mendButton } from "./freezes";
import { dismissReturns, lookForReturns, onReturns, returnRows } from "./returns";
import { toast } from "./toasts";

const LISTED = 50;
/** How often an open list reads the present values. */
const VALUES_MS = 500;
/** The browser remembers that it has announced so many reports. */
const MOST_ANNOUNCED = 500;

const keyOf = ({ kind, entries }: Report) => `${kind} ${entries.toSorted().at(-1)}`;

function lossSentence({ kind, deleted, sure, shape, heldBy, frozen }: Loss, who: string): string {
  const name = shape ?? "a shape";
  const whose = who.replace(/^A(?= colleague$|nother tab)/, "a");
  if ((heldBy || frozen) && !deleted) {
    const change = kind === "overwrote" ? `A change by ${whose}` : "Your change";
    if (heldBy) return `${change} to ${name} gave way. It is held by ${heldBy}.`;
    return `${change} to ${name} gave way to a freeze, which no longer holds it.`;
  }
  if (kind === "overwrote") {
    return deleted
      ? `You deleted ${name} while ${whose} was working on it.`
      : `You changed ${name} without having seen a change by ${whose}, and yours stands.`;
  }
  if (deleted && !sure) return `${who} deleted ${name}, and a change of yours may have gone with it.`;
  if (deleted) return `${who} deleted ${name}, so your change to it is gone too.`;
  return `${who} changed ${name} ${sure ? "at the same time as you" : "while you were out of touch"}, and their change stands.`;
}

function sentence(report: Report, who = "A colleague"): string {
  if (report.kind === "renamed")
    return `A colleague made a ${report.thing} ${report.from} just before you did, so yours is now ${report.to}.`;
  if ("message" in report) return `${report.message}.`;
  if (report.kind === "rejected")
    return `Your constraint was rejected: it ${report.reason === "cycle" ? "closes a loop" : "competes with a lock"}.`;
  return lossSentence(report, report.isOwnWriter ? "Another tab of yours" : who);
}

/** Gives the count for the top bar, and the list. */
export function inbox(scope: string): [HTMLElement, HTMLElement] {
  let open: Inbox = { count: 0, reports: [] };
  const stored = new StoredLosses(scope, render);
  const mentions = new Mentions(render);
  const names = new Map<string, Promise<string>>();
  const opener = h("button", {
    type: "button",
    class: "status inbox-open",
    testid: "losses-open",
    hidden: true,
    on: { click: () => show(Boolean(card.hidden)) },
  });
  const card = h("section", {
    class: "card inbox",
    testid: "losses",
    hidden: true,
    "aria-label": "Inbox",
    on: { keydown: (event) => event.key === "Escape" && show(false) },
  });
  const [rows, rest] = [h("ol"), h("p", { class: "note" })];
  const dismissAll = () => {
    stored.dismiss(stored.reports());
    mentions.dismissAll();
    dismissReturns();
    if (canEdit()) send("dismiss", null);
  };
  const header = h(
    "header",
    {},
    h("h2", {}, "Inbox"),
    canComment() && button("Dismiss all", dismissAll, { testid: "losses-dismiss" }),
    button("Close", () => show(false), { testid: "losses-close" }),
  );
  const breaches = h("ol");
  const showBreaches = whenChanged(breaches, (own: Freeze[]) =>
    own.map(({ breach, sign }) =>
      h(
        "li",
        { testid: "loss", "data-kind": "breach" },
        h("p", {}, `${breach}.`),
        h("footer", {}, mendButton(sign.name)),
      ),
    ),
  );
  const lateWork = h("ol");
  const showLateWork = whenChanged(lateWork, (all: Late[]) =>
    all.map(({ name, message }) =>
      h(
        "li",
        { testid: "loss", "data-kind": "late" },
        h("p", {}, `${message}.`),
        h(
          "footer",
          {},
          button("Review", () => openBranch(name), { testid: "loss-show" }),
        ),
      ),
    ),
  );
  card.append(header, breaches, lateWork, returnRows, mentions.element, rows, rest);
  /** A row stays in the page while its report does, so that no click or focus is lost when others come and go. */
  let made = new Map<string, HTMLElement>();

  function show(isShown: boolean): void {
    card.hidden = !isShown;
    render();
  }

  function dismiss(report: Report | StoredReport): void {
    if ("stored" in report) stored.dismiss([report]);
    else send("dismiss", report.entries);
  }

  async function restore(report: Report | StoredReport): Promise<void> {
    const [reason] = await ("stored" in report
      ? ask("restoreStored", JSON.stringify(report.stored))
      : ask("restore", report.entries));
    if (reason)
      toast({ key: "take-back", tone: "warning", text: `Not all of it could be brought back: ${reason}.` });
    else if ("stored" in report) stored.dismiss([report]);
  }

  function table({ kind, shape, values }: Loss): Child {
    const headings = ["", kind === "overridden" ? "Yours" : "Theirs", "Now"];
    const line = ({ field, attribute, value }: Loss["values"][number]) =>
      h(
        "tr",
        {},
        h("th", { scope: "row" }, field),
        h("td", {}, shown(value)),
        h("td", { testid: "loss-now", "data-attribute": shape === null ? "" : attribute }),
      );
    const head = h("tr", {}, ...headings.map((text) => h("th", { scope: "col" }, text)));
    return values.length > 0 && h("table", {}, head, ...values.map(line));
  }

  /** What a row says below its title, and its buttons. */
  function parts(report: Report, title: HTMLElement): [Child[], Child[]] {
    const showing = (shape: string) =>
      button("Show", () => send("goTo", shape, true), { testid: "loss-show" });
    if (report.kind === "renamed") return [[], [report.thing === "shape" && showing(report.to)]];
    const back = (verb: string, canRestore: boolean) =>
      canRestore && canEdit() && button(verb, () => restore(report), { testid: "loss-take-back" });
    if (report.kind === "ousted") return [[], [back("Bring it back", report.canRestore)]];
    if ("message" in report) return [[], []];
    if (report.kind === "rejected") {
      const explain = button("Show why", () => send("explain", report.entries[0]), { testid: "loss-show" });
      return [[h("code", {}, report.eq)], [explain]];
    }
    const { shape, writer, deleted } = report;
    if (writer && !names.has(writer)) names.set(writer, findName(writer));
    if (writer) void names.get(writer)?.then((name) => fill(title, sentence(report, name)));
    const verb = deleted ? "Bring it back" : report.kind === "overridden" ? "Restore mine" : "Restore theirs";
    return [
      [table(report), ...report.constraints.map((eq) => h("code", {}, eq))],
      [shape !== null && !deleted && showing(shape), back(verb, report.canRestore)],
    ];
  }

  function row(report: Report): HTMLElement {
    const title = h("p", {}, sentence(report));
    const [details, buttons] = parts(report, title);
    const canDismiss = canEdit() || "stored" in report;
    return h(
      "li",
      { testid: "loss", "data-kind": report.kind },
      title,
      ...details,
      h(
        "footer",
        {},
        h("time", {}, report.provisional ? "Not final yet" : when(report.timeMs)),
        ...buttons,
        canDismiss && button("Dismiss", () => dismiss(report), { testid: "loss-dismiss" }),
      ),
    );
  }

  async function showValues(): Promise<void> {
    if (card.hidden) return;
    const cells = [...rows.querySelectorAll<HTMLElement>("[data-attribute]")];
    const values = await ask(
      "values",
      cells.map(({ dataset }) => dataset.attribute as string),
    );
    for (const [at, cell] of cells.entries())
      cell.textContent = values[at] === null ? "gone" : shown(values[at]);
  }

  function render(): void {
    const earlier = stored.reports();
    const total = open.count + earlier.length + breaches.childElementCount + lateWork.childElementCount;
    const releases = returnRows.childElementCount;
    opener.hidden = total + releases + mentions.count === 0;
    card.hidden ||= opener.hidden;
    opener.ariaExpanded = String(!card.hidden);
    opener.classList.toggle("only-mentions", total + releases === 0);
    const counts = [
      total > 0 && `${total} lost`,
      releases > 0 && `${count(releases, "release")} affected`,
      mentions.count > 0 && count(mentions.count, "mention"),
    ];
    fill(opener, icon(total + releases > 0 ? "warning" : "comment"), counts.filter(Boolean).join(" · "));
    const listed = card.hidden ? [] : [...open.reports, ...earlier].slice(0, LISTED);
    const keyed = listed.map((report) => [JSON.stringify(report), report] as const);
    made = new Map(keyed.map(([key, report]) => [key, made.get(key) ?? row(report)]));
    const wanted = [...made.values()];
    for (const old of [...rows.children]) if (!wanted.includes(old as HTMLElement)) old.remove();
    for (const [at, element] of wanted.entries())
      if (rows.children[at] !== element) rows.insertBefore(element, rows.children[at] ?? null);
    rest.hidden = total <= LISTED;
    fill(rest, `${total - LISTED} more appear as you deal with these.`);
    void showValues();
  }

  setInterval(showValues, VALUES_MS);
  onReturns(render);
  let hasLooked = false;
  on("status", ({ state }) => {
    if (state !== "saved" || hasLooked) return;
    hasLooked = true;
    void lookForReturns();
  });
  on("inbox", (now) => {
    open = now;
    render();
  });
  on("panel", ({ breached }) => {
    const before = breaches.childElementCount;
    showBreaches(breached.filter(({ sign }) => sign.owner === me.name));
    if (breaches.childElementCount !== before) render();
  });
  let toldLate: string[] = [];
  on("branches", ({ late }) => {
    for (const { name, message } of late.filter((it) => !toldLate.includes(it.name)))
      toast({ key: "late", tone: "warning", text: `${message}.` }, ["Review", () => openBranch(name)]);
    toldLate = late.map((it) => it.name);
    showLateWork(late);
    render();
  });
  const announced = new SharedValue<string[]>(`${scope}/announced`, []);
  const beforeLoad = announced.change().then(() => new Set(announced.value));
  on("arrival", async ({ report, others: all }) => {
    const [listed, old] = [open.reports.map(keyOf), await beforeLoad];
    await announced.change((keys) => [...new Set([...listed, ...keys])].slice(0, MOST_ANNOUNCED));
    const isOld = old.has(keyOf(report));
    // The worker counts each as new just once.
    const others = all - listed.filter((key) => old.delete(key)).length;
    if (isOld && others < 0) return;
    const text =
      sentence(report) + (others > 0 ? ` Your inbox has ${count(others, "other new notice")}.` : "");
    toast({ key: "inbox", tone: "warning", text }, ["Review", () => show(true)]);
  });
  return [opener, card];
}
