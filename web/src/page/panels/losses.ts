/** What was lost between you and colleagues: a count in the top bar, and the list behind it. */

import { caughtUp, type Entry, fieldOf, type Loss, notedUs, type Value } from "../../model/losses";
import type { History } from "../../model/past";
import { count, shown, when } from "../../model/words";
import { canEdit } from "../access/session";
import { fill, h } from "../dom";
import { icon } from "../icons";
import { Losses } from "../losses";
import { findName } from "../people";
import { requestJson } from "../server";
import { ask, call, on, send } from "../worker";
import { button, openSheet } from "./dialog";
import { toast } from "./toasts";

const LISTED = 50;
const HISTORY_MS = 10_000;

/** How often an open list reads the present values. */
const VALUES_MS = 500;

function sentence({ event, deleted, sure, shape }: Loss, who = "A colleague"): string {
  const name = shape ?? "a shape";
  const whose = who === "A colleague" ? "a colleague" : who;
  if (event === "overwrote") {
    return deleted
      ? `You deleted ${name} while ${whose} was working on it.`
      : `You changed ${name} without having seen a change by ${whose}, and yours stands.`;
  }
  if (deleted) return `${who} deleted ${name}, so your change to it is gone too.`;
  return `${who} changed ${name} ${sure ? "at the same time as you" : "while you were out of touch"}, and their change stands.`;
}

/** A deleted shape that the servers no longer list is known only as an earlier tab saw it. The history has more. */
async function upToDate({ restore, shape, asOfUs: noted }: Entry): Promise<Entry["restore"]> {
  if (!restore || shape === null || noted === undefined) return restore;
  const query = new URLSearchParams({ shape, limit: "10000", fold: "true" });
  try {
    const { changes } = await requestJson<History>(`history?${query}`, {
      signal: AbortSignal.timeout(HISTORY_MS),
    });
    const asOfUs = notedUs(noted, changes);
    if (!changes.some(({ did, time_us }) => did === "delete" && time_us > asOfUs))
      throw new Error("it is behind");
    const later = changes.filter(({ time_us }) => time_us > asOfUs);
    if (later.some(({ did }) => did === "create")) throw new Error("its id has been used again");
    const added = later.flatMap((it) =>
      it.did === "define" && !it.rejected ? [it.constraint] : it.did === "check" ? [it.check] : [],
    );
    const caught = caughtUp(restore, asOfUs, changes);
    const missing = added.filter((id) => !caught.edits.some((it) => (it.constraint ?? it.check) === id));
    if (missing.length > 0) {
      const text = `${shape} comes back without ${missing.join(", ")}, which a colleague added while you were away.`;
      toast({ key: "stale", tone: "warning", text });
    } else {
      // Whatever a constraint did to it is not in this shape's history.
      const text = `${shape} was deleted long ago, and may come back with an older number or place.`;
      toast({ key: "stale", tone: "warning", text });
    }
    return caught;
  } catch {
    const text = `${shape} comes back as you last saw it, so it may lack later changes.`;
    toast({ key: "stale", tone: "warning", text });
    return restore;
  }
}

/** A held key makes a run of edits, whose keepsake waits for its end. */
function reportHeldKeys(): void {
  let isHeld = false;
  const report = (now: boolean) => {
    if (now !== isHeld) send("holdKey", now);
    isHeld = now;
  };
  addEventListener("keydown", (event) => report(event.repeat), { capture: true });
  addEventListener("keyup", () => report(false), { capture: true });
  addEventListener("blur", () => report(false));
}

export function lossList(scope: string): HTMLElement[] {
  const losses = new Losses(scope);
  const names = new Map<string, Promise<string>>();
  const opener = h("button", {
    type: "button",
    class: "status losses-open",
    testid: "losses-open",
    popovertarget: "losses",
  });
  const card = h("section", {
    id: "losses",
    class: "card menu losses",
    testid: "losses",
    popover: "manual",
    "aria-label": "Lost work",
    on: {
      toggle: () => render(),
      keydown: (event) => event.key === "Escape" && card.hidePopover(),
    },
  });
  let cells: { attribute: string; cell: HTMLElement }[] = [];
  let timer = 0;

  function askWhether(entry: Entry): void {
    const choice = (label: string, same: boolean, testid: string) =>
      button(
        label,
        () => {
          dialog.close();
          return takeBack(entry, same);
        },
        { testid },
      );
    const dialog: HTMLDialogElement = openSheet(
      `There is a shape ${entry.shape} again`,
      { testid: "same-shape" },
      h(
        "p",
        {},
        "It differs from the one that was deleted. Somebody may have brought that back and changed it, or made another.",
      ),
      h(
        "footer",
        {},
        choice("Put the lost work on it", true, "same-yes"),
        choice("Bring the old one back beside it", false, "same-no"),
      ),
    );
  }

  async function takeBack(entry: Entry, same?: boolean): Promise<void> {
    const restore = await upToDate(entry);
    const refusals = await call("takeBack", {
      text: JSON.stringify(restore),
      identity: entry.identity,
      neighbours: entry.neighbours,
      same,
    });
    if (!refusals) return askWhether(entry);
    const [refusal] = refusals;
    if (refusal)
      toast({ key: "take-back", tone: "warning", text: `Not all of it could be brought back: ${refusal}.` });
    else losses.dismiss([entry]);
  }

  function change(entry: Entry, attribute: string, value: Value): HTMLElement {
    const cell = h("td", { testid: "loss-now" }, entry.shape === null ? "deleted" : "");
    if (entry.shape !== null) cells.push({ attribute, cell });
    return h("tr", {}, h("th", { scope: "row" }, fieldOf(entry, attribute)), h("td", {}, shown(value)), cell);
  }

  function row(entry: Entry): HTMLElement {
    const { shape, writer, constraints } = entry;
    const [title, values] = [h("p", {}, sentence(entry)), Object.entries(entry.lost).sort()];
    if (writer && !names.has(writer)) names.set(writer, findName(writer));
    if (writer) void names.get(writer)?.then((name) => fill(title, sentence(entry, name)));
    const isOwn = entry.event === "overridden";
    const headings = ["", isOwn ? "Yours" : "Theirs", "Now"].map((text) => h("th", { scope: "col" }, text));
    const verb = entry.deleted ? "Bring it back" : isOwn ? "Restore mine" : "Restore theirs";
    return h(
      "li",
      { testid: "loss" },
      title,
      values.length > 0 &&
        h(
          "table",
          {},
          h("tr", {}, ...headings),
          ...values.map(([name, value]) => change(entry, name, value)),
        ),
      ...constraints.map((eq) => h("code", {}, eq)),
      h(
        "footer",
        {},
        h("time", {}, when(entry.timeMs)),
        shape && !entry.deleted && button("Show", () => send("goTo", shape, true), { testid: "loss-show" }),
        entry.restore && canEdit() && button(verb, () => takeBack(entry), { testid: "loss-take-back" }),
        button("Dismiss", () => losses.dismiss([entry]), { testid: "loss-dismiss" }),
      ),
    );
  }

  async function showValues(): Promise<void> {
    const asked = cells;
    const values = await ask(
      "values",
      asked.map(({ attribute }) => attribute),
    );
    for (const [at, { cell }] of asked.entries())
      cell.textContent = values[at] === null ? "gone" : shown(values[at]);
  }

  function render(): void {
    const { entries, dropped, isStored } = losses.read();
    opener.hidden = entries.length === 0;
    fill(opener, icon("warning"), `${entries.length + dropped} lost`);
    if (entries.length === 0) card.hidePopover();
    clearInterval(timer);
    if (!card.matches(":popover-open")) return;
    cells = [];
    const note = (text: string) => h("p", { class: "note" }, text);
    fill(
      card,
      h(
        "header",
        {},
        h("h2", {}, "Lost work"),
        button("Dismiss all", () => losses.dismiss(entries), { testid: "losses-dismiss" }),
        button("Close", () => card.hidePopover(), { testid: "losses-close" }),
      ),
      !isStored && note("This browser cannot store the list, so it lasts only as long as this tab."),
      h("ol", {}, ...entries.slice(-LISTED).reverse().map(row)),
      entries.length > LISTED && note(`${entries.length - LISTED} more appear as you deal with these.`),
      dropped > 0 && note(`${count(dropped, "older one")} did not fit in the list. See the shapes’ history.`),
    );
    void showValues();
    timer = setInterval(showValues, VALUES_MS);
  }

  losses.onChange = render;
  on("notes", (notes) => losses.note(notes));
  on("watched", (keepsake) => losses.bequeath(keepsake));
  on("ready", async () => {
    reportHeldKeys();
    send("inherit", await losses.inherit());
  });
  on("losses", async (news) => {
    const [first, ...rest] = await losses.add(news);
    const others = new Set(rest.map(({ identity }) => identity).filter((it) => it !== first.identity)).size;
    const text =
      sentence(first) + (others > 0 ? ` Work on ${count(others, "other shape")} was lost too.` : "");
    toast({ key: "losses", tone: "warning", text }, ["Review", () => card.showPopover()]);
  });
  queueMicrotask(render);
  return [opener, card];
}
