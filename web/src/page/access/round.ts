/**
 * Signing out at the cluster's other hosts. A browser lets unrelated ones, such as two IP addresses, share no cookie. So the
 * tab that signed out visits each that answers, and the page there steps back in the tab's history, which leads nowhere else.
 */

import type { Node } from "../../model/messages";
import { ownPath, takeFromAddress } from "../address";
import { chooseSecret, settleSecrets } from "./secret";
import { noteSignOut, settleSignOuts } from "./sign-outs";

/** The pages that are still to be visited. */
const ROUND = "loft/sign-out-round";
const PATIENCE_MS = 2000;
/** So many fit a request. */
const MOST_HOSTS = 128;

/** One that a cookie of this host's surely reaches. */
function isRelated(host: string): boolean {
  const parent = (name: string) => /^[^.]+\.(.+\..*[a-z])$/.exec(name)?.[1] ?? name;
  return parent(host) === parent(location.hostname);
}

const pagesOf = (nodes: Node[]) =>
  nodes.map(({ address }) => new URL(`//${address}${ownPath}`, location.href));

/** The hosts that a sign-out here reaches. The cluster ends the tokens that are stored at any other. */
export async function hostsInReach(nodes: Node[]): Promise<string[]> {
  const pages = pagesOf(nodes);
  const visited = await answering(pages.filter(({ hostname }) => !isRelated(hostname)).map(String));
  const reached = pages.filter((page) => isRelated(page.hostname) || visited.includes(String(page)));
  return [...new Set([location, ...reached].map(({ hostname }) => hostname))].slice(0, MOST_HOSTS);
}

/** Leaves the round for this tab's next load. */
export function planRound(cluster: string, nodes: Node[]): void {
  const unrelated = pagesOf(nodes).filter(({ hostname }) => !isRelated(hostname));
  const mark = new URLSearchParams({ "signed-out": cluster });
  sessionStorage.setItem(ROUND, JSON.stringify(unrelated.map((page) => `${page}#${mark}`)));
}

async function answering(pages: string[]): Promise<string[]> {
  const asking = { method: "HEAD", mode: "no-cors", signal: AbortSignal.timeout(PATIENCE_MS) } as const;
  const answers = await Promise.allSettled(pages.map((page) => fetch(page, asking)));
  return pages.filter((_, at) => answers[at].status === "fulfilled");
}

/** Takes this page's part in a round, if it has one. Says whether the tab is leaving it. */
export async function goRound(): Promise<boolean> {
  const cluster = takeFromAddress("signed-out");
  if (cluster !== null) {
    noteSignOut(cluster);
    chooseSecret();
    await Promise.all([settleSignOuts(), settleSecrets()]);
    history.back();
    return history.length > 1;
  }
  const [next, ...rest] = await answering(JSON.parse(sessionStorage.getItem(ROUND) ?? "[]"));
  sessionStorage.removeItem(ROUND);
  if (next === undefined) return false;
  const others = rest.filter((page) => new URL(page).hostname !== new URL(next).hostname);
  sessionStorage.setItem(ROUND, JSON.stringify(others));
  // Until a page has loaded, the next takes its place in the history.
  if (document.readyState !== "complete") await new Promise((resolve) => addEventListener("load", resolve));
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
  setTimeout(() => location.assign(next));
  return true;
}
