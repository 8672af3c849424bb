/**
 * **Word** of a sign-in: its slip, left at the cluster's hosts in other domains. A sign-out there that cannot reach the host of
 * the sign-in hands that in. It is a cookie, so that one visit does for every port and host of a domain.
 */

import { setCookie } from "./sign-outs";
import { keepSlip } from "./slips";

export type Word = { cluster: string; host: string; user: number; slip: string };

const prefixOf = (cluster: string) => `loft-word-${encodeURIComponent(cluster)}-`;

export function noteWord({ cluster, host, user, slip }: Word): void {
  setCookie(prefixOf(cluster) + encodeURIComponent(`${user}/${host}`), encodeURIComponent(slip));
}

/** A sign-out uses up all word. It owes the cluster the slips from the hosts that it has not reached. */
export function followWord(cluster: string, reached: string[], routes: string[]): void {
  for (const cookie of document.cookie.split("; ").filter((it) => it.startsWith(prefixOf(cluster)))) {
    const [name, slip] = cookie.split("=");
    const host = decodeURIComponent(name).split("/").at(-1) ?? "";
    if (!reached.includes(host)) keepSlip(decodeURIComponent(slip), { reached, routes });
    setCookie(name, "", 0);
  }
}
