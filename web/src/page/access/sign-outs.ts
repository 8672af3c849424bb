/**
 * When this browser last signed out of a cluster. Storage belongs to one address, so this is a cookie, which
 * other ports of the host can read, and other hosts in its domain.
 *
 * A browser that is killed loses its latest cookies and local storage, so there is a duplicate that is flushed to disk.
 */

import { note } from "../keeping";

/** The longest that browsers keep one. */
const LIFETIME_S = 400 * 24 * 3600;

/** Opening waits for this database, so it holds nothing that a frozen tab may be busy with. */
export const DATABASE = "sign-outs-of-loft";
const LAST = "last";

type SignOut = { cluster: string; value: number };

let flushed: Promise<SignOut | undefined> | undefined;

const nameOf = (cluster: string) => `loft-signed-out-${encodeURIComponent(cluster)}`;

/** It rises with each sign-out, and is 0 before the first. */
export function lastSignOut(cluster: string): number {
  const own = document.cookie.split("; ").filter((cookie) => cookie.startsWith(`${nameOf(cluster)}=`));
  return Math.max(0, ...own.map((cookie) => Number(cookie.split("=")[1]) || 0));
}

export function noteSignOut(cluster: string): void {
  const value = Math.max(Date.now(), lastSignOut(cluster) + 1);
  setCookie(nameOf(cluster), value);
  flushed = note(DATABASE, LAST, { cluster, value });
}

/** Waits until the last sign-out is on disk, and brings it back if only the disk has it. */
export async function settleSignOuts(): Promise<void> {
  const last = await (flushed ?? note<SignOut>(DATABASE, LAST));
  if (last && last.value > lastSignOut(last.cluster)) setCookie(nameOf(last.cluster), last.value);
}

/** Sets one for this host and each domain above it. */
export function setCookie(name: string, value: number | string, lifetimeS = LIFETIME_S): void {
  const cookie = `${name}=${value}; path=/; max-age=${lifetimeS}; samesite=lax`;
  // The browser drops those for a public suffix, or for part of an IP address.
  const domains = location.hostname
    .split(".")
    .map((_, start, all) => `; domain=${all.slice(start).join(".")}`);
  // biome-ignore lint/suspicious/noDocumentCookie: the Cookie Store API needs HTTPS
  for (const domain of ["", ...domains]) document.cookie = cookie + domain;
}
