/**
 * Sign-outs that the cluster has yet to hear of. The browser forgets its tokens at once, and keeps for each a slip, which is good
 * for nothing but that sign-out.
 */

import { firstLayout } from "../address";
import { Refused, request } from "../server";

const OWED = `loft/${firstLayout}/slip/`;
export const TELLING_MS = 5000;

/** `routes` are where it can be handed in. Until `draftUntil`, the sign-out may yet find that it reaches more hosts. */
type Owed = { reached: string[]; routes: string[]; draftUntil?: number };

const owed = () => Object.entries<string>(localStorage).filter(([key]) => key.startsWith(OWED));

export const hasSlips = () => owed().length > 0;
export const keepSlip = (slip: string, it: Owed) => localStorage.setItem(OWED + slip, JSON.stringify(it));
export const dropSlip = (slip: string) => localStorage.removeItem(OWED + slip);

/** Shows a secret or a slip, with the hosts at which the browser forgets its tokens. */
export function tell(route: string, shown: string, reached: string[]): Promise<Response> {
  const headers = { authorization: `Bearer ${shown}`, "content-type": "application/json" };
  const body = JSON.stringify({ reached });
  return request(route, { method: "POST", headers, body, signal: AbortSignal.timeout(TELLING_MS) });
}

/** Whether a sign-out failed since its token has ended anyway. */
export const isEnded = (error: unknown) => error instanceof Refused && error.status === 401;

async function handIn(slip: string, { reached, routes, draftUntil = 0 }: Owed): Promise<void> {
  const left = draftUntil - Date.now();
  if (left > 0 && left <= 2 * TELLING_MS) return;
  for (const route of routes)
    if (await tell(route, slip, reached).then(() => true, isEnded)) return dropSlip(slip);
}

export async function handInSlips(): Promise<void> {
  await Promise.all(owed().map(([key, item]) => handIn(key.slice(OWED.length), JSON.parse(item))));
}
