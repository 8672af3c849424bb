/**
 * Signing out at the cluster's other hosts. A browser lets unrelated ones, such as two IP addresses, share no cookie. So the
 * tab that signed out visits each that answers, and the page there steps back in the tab's history, which leads nowhere else.
 * One that does not answer is visited once it does. A sign-in makes such a round too, to leave word.
 */

import type { Node } from "../../model/messages";
import { firstLayout, ownPath, takeFromAddress } from "../address";
import { chooseSecret, noteTold, settleSecrets, told } from "./secret";
import type { Welcome } from "./session";
import { noteSignOut, settleSignOuts } from "./sign-outs";
import { handInSlips } from "./slips";
import { followSpentWord, followWord, noteWord, type Word } from "./word";

/** The pages that are still to be visited. */
const ROUND = "loft/sign-out-round";
/** With a page, it marks one that the browser has yet to visit, in this round or a later one. */
const OWED = `loft/${firstLayout}/visit/`;
/** The hosts that the last sign-out here has reached. */
const REACHED = `loft/${firstLayout}/reached`;
/** The slip of whoever made it. */
const OWN_SLIP = `loft/${firstLayout}/signed-out-by`;
/** The pages at which this tab is to leave word. */
const WORD_ROUND = "loft/word-round";
const PATIENCE_MS = 2000;
/** So many fit a request. */
const MOST_HOSTS = 128;

/** Whether a cookie of one host's surely reaches another. */
function isRelated(host: string, other = location.hostname): boolean {
  const parent = (name: string) => /^[^.]+\.(.+\..*[a-z])$/.exec(name)?.[1] ?? name;
  return parent(host) === parent(other);
}

const pagesOf = (nodes: Node[]) =>
  nodes.map(({ address }) => new URL(`//${address}${ownPath}`, location.href));

const hostOf = (page: string) => new URL(page).hostname;

const owedPages = () =>
  Object.keys(localStorage).flatMap((key) => (key.startsWith(OWED) ? [key.slice(OWED.length)] : []));

/** The hosts that a sign-out here reaches by its cookie, and by visits to some pages. */
export function hostsReached(nodes: Node[], visited: string[] = []): string[] {
  const reached = pagesOf(nodes).filter((page) => isRelated(page.hostname) || visited.includes(String(page)));
  return [...new Set([location, ...reached].map(({ hostname }) => hostname))].slice(0, MOST_HOSTS);
}

const unrelatedPages = (nodes: Node[]) => pagesOf(nodes).filter(({ hostname }) => !isRelated(hostname));

/** The hosts that a sign-out here reaches. The cluster ends the tokens that are stored at any other. */
export async function hostsInReach(nodes: Node[]): Promise<string[]> {
  return hostsReached(nodes, await answering(unrelatedPages(nodes).map(String)));
}

/** For the pages that the round visits, which follow the word that they have. */
export function noteReached(hosts: string[], ownSlip: string): void {
  localStorage.setItem(REACHED, hosts.join());
  localStorage.setItem(OWN_SLIP, ownSlip);
}

/** Leaves the round for this tab's next load. */
export function planRound(cluster: string, nodes: Node[]): void {
  const mark = new URLSearchParams({ "signed-out": cluster });
  for (const page of unrelatedPages(nodes)) localStorage.setItem(`${OWED}${page}#${mark}`, "");
  sessionStorage.setItem(ROUND, JSON.stringify(owedPages()));
}

/** The same for the hosts that a round has missed, if any answers now. Says whether one does. */
export async function planLateRound(): Promise<boolean> {
  const pages = await answering(owedPages());
  if (pages.length > 0) sessionStorage.setItem(ROUND, JSON.stringify(pages));
  return pages.length > 0;
}

export const missedHosts = () => [...new Set(owedPages().map(hostOf))].sort();

export function forgetMissed(): void {
  for (const page of owedPages()) localStorage.removeItem(OWED + page);
}

async function answering(pages: string[]): Promise<string[]> {
  const asking = { method: "HEAD", mode: "no-cors", signal: AbortSignal.timeout(PATIENCE_MS) } as const;
  const answers = await Promise.allSettled(pages.map((page) => fetch(page, asking)));
  return pages.filter((_, at) => answers[at].status === "fulfilled");
}

/** Takes this page's part in a round, if it has one. Says whether the tab is leaving it. */
export async function goRound(): Promise<boolean> {
  const [cluster, word] = [takeFromAddress("signed-out"), takeFromAddress("word")];
  if (word !== null) noteWord(JSON.parse(word));
  if (cluster !== null) {
    noteSignOut(cluster);
    chooseSecret();
    const reached = takeFromAddress("reached")?.split(",") ?? [];
    followWord(cluster, takeFromAddress("by") ?? "", [location.hostname, ...reached], ["sign-out/slip"]);
    await Promise.all([settleSignOuts(), settleSecrets(), handInSlips()]);
  }
  if (cluster !== null || word !== null) {
    history.back();
    return history.length > 1;
  }
  await followSpentWord();
  const planned: string[] = JSON.parse(sessionStorage.getItem(ROUND) ?? "[]");
  const [next, ...rest] = await answering(owedPages().filter((page) => planned.includes(page)));
  sessionStorage.removeItem(ROUND);
  if (next === undefined) return false;
  sessionStorage.setItem(ROUND, JSON.stringify(rest));
  for (const page of owedPages())
    if (isRelated(hostOf(page), hostOf(next))) localStorage.removeItem(OWED + page);
  const [reached, by] = [REACHED, OWN_SLIP].map((key) => localStorage.getItem(key) ?? "");
  return visit(`${next}&${new URLSearchParams({ reached, by })}`);
}

/**
 * Leaves word at the next host that has none of this tab's sign-in, and says whether the tab is leaving. Only a new sign-in waits
 * to hear which answer. One that answers later is visited at the tab's next load.
 */
export async function leaveWord({ cluster, nodes, user, ...welcome }: Welcome): Promise<boolean> {
  const earlier = told();
  const slip = earlier?.word ?? welcome.word ?? welcome.slip;
  const lacksWord = (page: string) => !earlier?.hosts.some((host) => isRelated(hostOf(page), host));
  const pages = unrelatedPages(nodes).map(String).filter(lacksWord);
  const planned: string[] = JSON.parse(sessionStorage.getItem(WORD_ROUND) ?? "[]");
  sessionStorage.removeItem(WORD_ROUND);
  if (!slip || pages.length === 0) return false;
  const plan = (pages: string[]) => sessionStorage.setItem(WORD_ROUND, JSON.stringify(pages));
  const [next, ...rest] = await answering(pages.filter((page) => !earlier || planned.includes(page)));
  noteTold({ hosts: [...(earlier?.hosts ?? []), ...(next === undefined ? [] : [hostOf(next)])], word: slip });
  if (next === undefined) {
    void answering(pages).then(plan);
    return false;
  }
  plan(rest);
  const word: Word = { cluster, host: location.hostname, user: user.number, slip };
  return visit(`${next}#${new URLSearchParams({ word: JSON.stringify(word) })}`);
}

async function visit(page: string): Promise<true> {
  // Until a page has loaded, the next takes its place in the history.
  if (document.readyState !== "complete") await new Promise((resolve) => addEventListener("load", resolve));
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
  setTimeout(() => location.assign(page));
  return true;
}
