/** The review of the branch on show: a server compares it with the live layout, and publishes it. */

import type { Branch, Comparison, Publication } from "../../model/branches";
import { count } from "../../model/words";
import { canEdit } from "../access/session";
import { currentBranch, runErrand } from "../branch";
import { type Child, fill, h } from "../dom";
import { findName } from "../people";
import { requestJson, sentence } from "../server";
import { ask, latest, on, send } from "../worker";
import { askFirst, button } from "./dialog";
import { cautions, summary } from "./plan";
import { haveSitesAnswered } from "./sites";
import { toast } from "./toasts";

/** More shapes than this are counted, and not shown. */
const MOST_SHAPES = 100_000;
const MOST_PROBLEMS = 50;
const SITES_MS = 3000;
const LOOK_MS = 100;

export const reviewCard = h("section", {
  class: "card plan",
  testid: "review",
  "aria-label": "Review",
  hidden: true,
});
/** The branch as it was when the card was last asked for. An answer for any other is not wanted. */
let current: Branch | null = null;

const pathOf = ({ name }: Branch) => `branches/${encodeURIComponent(name)}`;

function close(): void {
  if (current) send("trace", []);
  [current, reviewCard.hidden] = [null, true];
}

on("branches", () => {
  const branch = currentBranch();
  if (branch?.name !== current?.name) close();
  else if (branch?.version !== current?.version) void review({ staysPut: true });
});

/** Unless the view `staysPut`, it goes to what the branch changes. */
export async function review({ staysPut } = { staysPut: false }): Promise<void> {
  const branch = structuredClone(currentBranch());
  if (!branch) return;
  current = branch;
  const comparison = await attempt(branch, "Comparing…", () => compare(branch));
  if (comparison) present(branch, comparison, staysPut);
}

async function compare(branch: Branch): Promise<Comparison> {
  // The server needs this tab's steps.
  for (await ask("report"); current === branch && latest.status?.state === "saving"; await ask("report")) {
    if (latest.status.unsaved === latest.status.aside) break;
    await new Promise((resolve) => setTimeout(resolve, LOOK_MS));
  }
  return requestJson(`${pathOf(branch)}?limit=${MOST_SHAPES}`);
}

/** Gives nothing if it has failed, or is no longer wanted. */
async function attempt<T>(branch: Branch, meanwhile: string, work: () => Promise<T>): Promise<T | undefined> {
  show(branch, [h("p", { class: "note busy" }, meanwhile)]);
  try {
    if (latest.status?.paused) throw new Error("this needs a server, and you are working offline");
    const answer = await work();
    if (current === branch) return answer;
  } catch (error) {
    if (current === branch)
      show(
        branch,
        [h("p", { class: "error" }, sentence(error))],
        button("Try again", () => review()),
      );
  }
}

async function askToDiscard({ name, identity, workers }: Branch): Promise<void> {
  const names = await Promise.all(workers.map(async (writer) => findName(writer)));
  const whose = names.length > 0 ? `, by ${names.join(", ")},` : "";
  const effect = `Its steps${whose} are thrown away, for everybody. The live layout does not change.`;
  askFirst(`Discard ${name}?`, effect, "Discard", () => runErrand({ verb: "discard", name: identity }));
}

function show(branch: Branch, body: Child[], action?: Child): void {
  const { name, note } = branch;
  const discard = () => void askToDiscard(branch);
  fill(
    reviewCard,
    h("h2", {}, name),
    note && h("p", { class: "note" }, note),
    h("div", { role: "status" }, ...body),
    h(
      "footer",
      {},
      button("Close", close, { testid: "review-close" }),
      canEdit() && button("Discard…", discard, { testid: "review-discard" }),
      action,
    ),
  );
  reviewCard.hidden = false;
}

function present(branch: Branch, comparison: Comparison, staysPut: boolean, warning?: string): void {
  const { outcome, questions, problems, problem_count, shapes } = comparison;
  const problem = ({ message, shapes }: Comparison["problems"][number]) => {
    const click = () => send("goToProblem", shapes);
    return h("button", { type: "button", class: "link", testid: "review-problem", on: { click } }, message);
  };
  const [label, tone] = questions.length > 0 ? ["Publish anyway", "risky"] : ["Publish", "primary"];
  const body = [
    warning && h("p", { class: "error" }, warning),
    h("p", {}, summary(comparison)),
    ...cautions(comparison),
    h(
      "p",
      {},
      `It makes ${problem_count > 0 ? `${count(problem_count, "new problem")}:` : "no new problem."}`,
    ),
    ...problems.slice(0, MOST_PROBLEMS).map(problem),
  ];
  const mayPublish = canEdit() && (outcome === "ready" || outcome === "ask");
  const action = () => publish(branch, comparison);
  show(branch, body, mayPublish && button(label, action, { class: tone, testid: "review-publish" }));
  // Without their origins they are outlined where they were, which is where the live layout has them.
  send(
    "trace",
    shapes.map(({ shape, did, before, after }) => ({ shape, did, before, after })),
    staysPut,
  );
}

/** Colleagues have gone on working during the review, so the server goes ahead only with the result that was seen. */
async function publish(branch: Branch, seen: Comparison): Promise<void> {
  const changed = await attempt(branch, "Publishing…", async () => {
    await haveSitesAnswered(SITES_MS, AbortSignal.timeout(2 * SITES_MS));
    if (current !== branch) return;
    const query = `version=${seen.version}&yes=${seen.result}&limit=0`;
    const answer = await requestJson<Publication>(`${pathOf(branch)}/publish?${query}`, { method: "POST" });
    if (!answer.published) return compare(branch);
    for (const { message } of answer.rejected?.slice(0, 1) ?? [])
      toast({
        key: "rejected",
        tone: "warning",
        text: sentence(`a constraint lost to other work: ${message}`),
      });
  });
  if (changed) present(branch, changed, true, "The layout has changed meanwhile. Look again.");
}
