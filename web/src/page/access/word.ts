/**
 * **Word** of a sign-in, left at the cluster's hosts in other domains. It is a cookie, so that one visit does for every port and
 * host of a domain. It works both ways:
 *
 * - A sign-out there that cannot reach the host of the sign-in hands it in.
 * - So does a sign-out at the host of the sign-in that cannot reach there, and a page there asks about that as it loads.
 *
 * Other programs can read the cookie, so the cluster takes word only beside the slip of whoever signs out.
 */

import { noteSignOut, setCookie } from "./sign-outs";
import { keepSlip, tell } from "./slips";

/** Until the cluster is at level 9, `slip` is a plain one. */
export type Word = { cluster: string; host: string; user: number; slip: string };

const PREFIX = "loft-word-";
const ASKING_MS = 500;

const prefixOf = (cluster: string) => `${PREFIX}${encodeURIComponent(cluster)}-`;
const isSealed = (word: string) => word.startsWith("word.");

export const beside = (word: string, ownSlip: string) => (isSealed(word) ? `${word}~${ownSlip}` : word);

export function noteWord({ cluster, host, user, slip }: Word): void {
  setCookie(prefixOf(cluster) + encodeURIComponent(`${user}/${host}`), encodeURIComponent(slip));
}

function cookies(prefix: string): { name: string; word: string }[] {
  const own = document.cookie.split("; ").filter((it) => it.startsWith(prefix));
  return own.map((it) => it.split("=")).map(([name, word]) => ({ name, word: decodeURIComponent(word) }));
}

/** A sign-out uses up all word. It owes the cluster that from the hosts which it has not reached. */
export function followWord(cluster: string, ownSlip: string, reached: string[], routes: string[]): void {
  for (const { name, word } of cookies(prefixOf(cluster))) {
    const host = decodeURIComponent(name).split("/").at(-1) ?? "";
    if (!reached.includes(host)) keepSlip(beside(word, ownSlip), { reached, routes });
    setCookie(name, "", 0);
  }
}

/** Signs this host out if any of its word has been handed in. A later answer ends the tabs that have opened meanwhile. */
export async function followSpentWord(): Promise<void> {
  const follow = async ({ name, word }: { name: string; word: string }) => {
    if (!isSealed(word) || !(await (await tell("sign-out/word", word, [])).json())) return;
    noteSignOut(decodeURIComponent(name.slice(PREFIX.length).replace(/-\d+%2F.*$/, "")));
    setCookie(name, "", 0);
  };
  const late = new Promise((resolve) => setTimeout(resolve, ASKING_MS));
  await Promise.race([Promise.allSettled(cookies(PREFIX).map(follow)), late]);
}
