/** What a node tells a signed-in user. The browser remembers it, for when the node in the page's address does not answer. */

import { heldName, keptName } from "../../model/kept";
import type { Node } from "../../model/messages";
import { layout, ownPath } from "../address";
import { erase, isChosen } from "../keeping";
import { layoutsWithUnsaved } from "../left-behind";
import { Refused, requestJson } from "../server";
import { latest } from "../worker";
import { forgetWelcomes, isOffered, rememberedWelcome } from "./secret";
import { learnFrom, type Welcome } from "./session";

const RETRY_MS = 500;
const PATIENCE_MS = 3000;

/** The refusals that do not say that a sign-in was ended. A restored cluster gives the last two. */
const NOT_ENDED = /has expired|is another cluster's|the secret is wrong/;

const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** A test for the names of a user's stored copies of some layouts. */
function copiesOf({ cluster, user }: Welcome, goes: (layout: string) => boolean): (name: string) => boolean {
  return (name) => {
    const layout = name.split("/")[2];
    const owner = { cluster, layout, user: user.number };
    return [keptName(owner), heldName(owner)].includes(name) && goes(layout);
  };
}

/** A sign-in that is refused no longer opens any layout. If it was ended before its time, they are erased too. */
export async function askWelcome(path = "nodes", headers = {}): Promise<Welcome> {
  try {
    return await requestJson<Welcome>(path, { headers });
  } catch (error) {
    if (error instanceof Refused && error.status === 401) {
      const old = forgetWelcomes(() => true);
      if (old && !NOT_ENDED.test(error.message)) void erase(copiesOf(old, () => true));
    }
    const old = error instanceof Refused && error.status === 404 && rememberedWelcome();
    if (old) void eraseIfSaved(old, (it) => it === layout);
    throw error;
  }
}

/** Brings the layout's name and people up to date, and says so, if a node soon answers. */
export async function refreshKnown(): Promise<boolean> {
  if (latest.status?.paused) return false;
  const fresh = await requestJson<Welcome>("nodes", { signal: AbortSignal.timeout(PATIENCE_MS) }).catch(
    () => null,
  );
  if (fresh) learnFrom(fresh);
  return fresh !== null;
}

/** Erases the user's stored copies of other layouts on which the user no longer has a role. */
export async function eraseWithoutRole(welcome: Welcome): Promise<void> {
  const others = Object.keys(localStorage).filter(copiesOf(welcome, (it) => it !== layout));
  if (!others.some(isChosen)) return;
  type Listing = { layouts: { names: string[] }[]; complete: boolean };
  const listing = await requestJson<Listing>("../../layouts").catch(() => null);
  if (!listing?.complete) return;
  await eraseIfSaved(welcome, (it) => !listing.layouts.some(({ names }) => names.includes(it)));
}

/** A layout on which the user has no role may have been deleted. Unsaved edits can then be read only with its copy. */
async function eraseIfSaved(welcome: Welcome, isLost: (layout: string) => boolean): Promise<void> {
  const unsaved = await layoutsWithUnsaved(welcome.cluster, welcome.user.number);
  const goes = (it: string) => isLost(it) && !unsaved.includes(it);
  forgetWelcomes(goes);
  await erase(copiesOf(welcome, goes));
}

/** A refused copy has no node, and the one in the page's address may be dead. So this asks them all. */
export function askWhyRefused(nodes: Node[]): void {
  const paths = nodes.map(({ address }) => `//${address}${ownPath}nodes`);
  for (const path of ["nodes", ...paths]) askWelcome(path).catch(() => {});
}

/** With nothing remembered, it waits out a node that is starting, and so cannot tell who is who yet. */
export async function welcome(): Promise<Welcome> {
  const remembered = rememberedWelcome();
  const late = remembered ? [pause(PATIENCE_MS).then(() => remembered)] : [];
  const headers = { "loft-page-host": location.hostname, ...(!isOffered() && { "loft-was-stored": "true" }) };
  for (;;) {
    try {
      return await Promise.race([askWelcome("nodes", headers), ...late]);
    } catch (error) {
      if (remembered && !(error instanceof Refused && error.status < 500)) return remembered;
      if (!(error instanceof Refused && error.status === 503)) throw error;
      await pause(RETRY_MS);
    }
  }
}
