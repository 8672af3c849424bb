/** The inbox's word on what a site's return has changed of the user's releases. */

import { layout } from "../address";
import { fill, h } from "../dom";
import { postJson, requestJson, sentence } from "../server";
import { showComparison } from "./comparison";
import { button } from "./dialog";
import { toast } from "./toasts";

/** While a site has yet to return. */
const LOOK_MS = 3000;

type Entry = { release: string; message: string; entries: string[] };

export const returnRows = h("ol");
let [timer, known, shown, changed] = [0, [] as string[], [] as Entry[], () => {}];
const dismissals = new BroadcastChannel(`${layout}/returns`);
dismissals.onmessage = () => void lookForReturns();

export function dismissReturns(): void {
  if (shown.length > 0) void dismiss({ entries: shown.flatMap((it) => it.entries) });
}

async function dismiss({ entries }: Pick<Entry, "entries">): Promise<void> {
  try {
    const { draft } = await postJson<{ draft: string }>("inbox/dismiss", { entries });
    await postJson("edits", { draft });
    dismissals.postMessage(null);
    await lookForReturns();
  } catch (error) {
    toast({ key: "return", tone: "warning", text: sentence(error) });
  }
}

function row(entry: Entry): HTMLElement {
  return h(
    "li",
    { testid: "loss", "data-kind": "release" },
    h("p", {}, sentence(entry.message)),
    h(
      "footer",
      {},
      button("Compare", () => showComparison(entry.release), { testid: "loss-show" }),
      button("Dismiss", () => dismiss(entry), { testid: "loss-dismiss" }),
    ),
  );
}

/** Asks the server, and goes on asking for as long as a site is awaited. `isNews` if there has been an earlier look. */
export async function lookForReturns(isNews = false): Promise<void> {
  const answer = await requestJson<{ entries: Entry[]; awaited: boolean }>("returns").catch(() => null);
  clearTimeout(timer);
  if (answer?.awaited ?? isNews) timer = window.setTimeout(lookForReturns, LOOK_MS, true);
  const names = answer?.entries.map((it) => it.release) ?? known;
  if (!answer || String(names) === String(known)) return;
  for (const { message } of answer.entries.filter((it) => isNews && !known.includes(it.release)))
    toast({ key: "return", tone: "warning", text: sentence(message) });
  [known, shown] = [names, answer.entries];
  fill(returnRows, ...answer.entries.map(row));
  changed();
}

export function onReturns(listener: () => void): void {
  changed = listener;
}
