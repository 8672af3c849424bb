/**
 * The secret that this tab signs in with. It is chosen as the page loads and never changes, so all that a tab does is
 * done by the user whom it shows, whoever signs in beside it.
 *
 * A node gives the browser a token of its own to keep in place of one that is offered, which the cluster can end at a sign-out.
 *
 * The browser keeps each user's secret, and the latest one for new tabs. A tab keeps only its user's number, so
 * signing out leaves no secret in a tab that is closed or asleep.
 *
 * A browser that is killed loses its latest local storage. So the secrets have a duplicate, which is flushed to disk before a
 * tab opens as anybody, or has signed out.
 */

import { firstLayout, layout } from "../address";
import { erase, note } from "../keeping";
import type { Welcome } from "./session";
import { DATABASE, lastSignOut, noteSignOut } from "./sign-outs";

const LATEST = `loft/${firstLayout}/secret`;
const [USER, OFFERED] = [`loft/${firstLayout}/user`, `loft/${firstLayout}/offered`];
/** The cluster that the secrets are for, and the last sign-out from it before they were stored. */
const SINCE = `${LATEST}/since`;
const WELCOMES = `${LATEST}/welcome/`;
/** With a user's number, the last welcome, and the secret that it was for. */
const WELCOME = `${WELCOMES}${layout}/`;
/** It rises with each change to the items above. */
const VERSION = `loft/${firstLayout}/sign-in-version`;
const LOOK_INTERVAL_MS = 500;

type Items = Record<string, string>;
type Remembered = { key: string; secret: string; welcome: Welcome };
type Duplicate = { version: number; items: Items };

let chosen = "";

function held(): Duplicate {
  const items = Object.entries<string>(localStorage).filter(([key]) => `${key}/`.startsWith(`${LATEST}/`));
  return { version: Number(localStorage.getItem(VERSION)), items: Object.fromEntries(items) };
}

/** Sets some items, and removes those that are `null`. */
function change(
  items: Record<string, string | null>,
  version = Math.max(Date.now(), held().version + 1),
): void {
  const changes = Object.entries(items).filter(([key, item]) => localStorage.getItem(key) !== item);
  for (const [key, item] of changes) {
    if (item === null) localStorage.removeItem(key);
    else localStorage.setItem(key, item);
  }
  if (changes.length > 0) localStorage.setItem(VERSION, String(version));
}

const noItems = () => Object.fromEntries(Object.keys(held().items).map((key) => [key, null]));

/** Of the secrets in local storage and their duplicate, it has the newer replace the older. */
export async function settleSecrets(): Promise<void> {
  const { version = 0, items = {} } = (await note<Duplicate>(DATABASE, LATEST)) ?? {};
  if (version > held().version) change({ ...noItems(), ...items }, version);
  else if (version < held().version) await note(DATABASE, LATEST, held());
}

export function secret(): string {
  return chosen;
}

/** It only tells texts apart. */
const printOf = (text: string) => String([...text].reduce((sum, it) => (sum * 31 + it.charCodeAt(0)) | 0, 0));

const keyOfGiven = (user: number) => `${LATEST}/given/${user}`;

/** Whether the browser has stored its own token for a user in place of this one. */
export function wasExchanged(given: string, user: number): boolean {
  return localStorage.getItem(keyOfGiven(user)) === printOf(given);
}

export function isOffered(): boolean {
  return sessionStorage.getItem(OFFERED) !== null;
}

/** Every user's that this address has stored. */
export function storedSecrets(): string[] {
  const items = Object.entries(held().items);
  return items.filter(([key]) => /^\/\d+$/.test(key.slice(LATEST.length))).map(([, secret]) => secret);
}

/** The slip that the cluster gave for a stored secret, if it gave any. */
export function slipFor(stored: string): string | undefined {
  return allWelcomes(WELCOMES).find(({ secret }) => secret === stored)?.welcome.slip;
}

const keyOfTold = () => `${keyOfUser()}/told`;

/** Some word of a sign-in, and the hosts that have it. Releases before 0.7.0 did not keep the word. */
export type Told = { hosts: string[]; word?: string };

/** That of the chosen secret, or nothing before the first try. */
export function told(): Told | undefined {
  const { print, ...rest } = JSON.parse(localStorage.getItem(keyOfTold()) ?? "{}");
  return print === printOf(chosen) ? rest : undefined;
}

/** Every user's. */
export const allTold = (): Told[] =>
  Object.entries(held().items).flatMap(([key, item]) => (key.endsWith("/told") ? [JSON.parse(item)] : []));

export function noteTold(it: Told): void {
  change({ [keyOfTold()]: JSON.stringify({ print: printOf(chosen), ...it }) });
}

export function dropSecret(): void {
  chosen = "";
}

function keyOfUser(): string {
  return `${LATEST}/${sessionStorage.getItem(USER)}`;
}

/** Leaves a secret for this tab's next `chooseSecret`. The browser remembers it only once the cluster has taken it. */
export function offerSecret(offered: string): void {
  sessionStorage.setItem(OFFERED, offered);
}

/** Lets this tab take its secret to another layout, if the browser has not remembered it, since this layout refused it. */
export function passSecretOn(): void {
  if (localStorage.getItem(keyOfUser()) !== chosen) offerSecret(chosen);
}

export function withdrawOffer(): void {
  sessionStorage.removeItem(OFFERED);
}

function since(): { cluster?: string; signOut?: number } {
  return JSON.parse(localStorage.getItem(SINCE) ?? "{}");
}

/** Forgets the secrets, and says so, if the browser has since signed out at another of the cluster's addresses. */
function followSignOut(): boolean {
  const { cluster, signOut = 0 } = since();
  const isSignedOut = cluster !== undefined && lastSignOut(cluster) > signOut;
  if (isSignedOut) forgetSecrets();
  return isSignedOut;
}

export function chooseSecret(): string {
  followSignOut();
  chosen =
    sessionStorage.getItem(OFFERED) ??
    localStorage.getItem(keyOfUser()) ??
    localStorage.getItem(LATEST) ??
    "";
  return chosen;
}

/** The cluster has taken the chosen secret for this user's. Says whether the browser may go on using it. */
export function rememberSecret({ token_to_store, ...welcome }: Welcome): boolean {
  const [cluster, user] = [welcome.cluster, welcome.user.number];
  // Secrets that were stored without their cluster are older than any sign-out from it.
  if (since().cluster === undefined && lastSignOut(cluster) > 0) {
    forgetSecrets();
    if (!isOffered()) return false;
  }
  if (since().cluster !== cluster)
    change({ [SINCE]: JSON.stringify({ cluster, signOut: lastSignOut(cluster) }) });
  const isLatest = isOffered() || localStorage.getItem(LATEST) === chosen;
  if (token_to_store) change({ [keyOfGiven(user)]: printOf(chosen) });
  chosen = token_to_store ?? welcomes(WELCOME)[0]?.secret ?? chosen;
  if (isLatest) change({ [LATEST]: chosen });
  withdrawOffer();
  sessionStorage.setItem(USER, String(user));
  renewWelcomes(welcome);
  change({ [keyOfUser()]: chosen, [WELCOME + user]: JSON.stringify({ secret: chosen, welcome }) });
  return true;
}

function allWelcomes(prefix: string): Remembered[] {
  const items = Object.entries<string>(localStorage).filter(([key]) => key.startsWith(prefix));
  return items.map(([key, item]) => ({ key, ...JSON.parse(item) }));
}

const welcomes = (prefix: string): Remembered[] =>
  allWelcomes(prefix).filter(
    ({ secret, welcome }) => secret === chosen || wasExchanged(chosen, welcome.user.number),
  );

/** The chosen secret takes over from its user's last in every layout. So the end of that one shuts none. */
function renewWelcomes({ cluster, slip, user: { number, token, expires_s } }: Welcome): void {
  for (const { key, welcome } of allWelcomes(WELCOMES)) {
    if (welcome.cluster !== cluster || welcome.user.number !== number) continue;
    Object.assign(welcome.user, { token, expires_s });
    change({ [key]: JSON.stringify({ secret: chosen, welcome: { ...welcome, slip } }) });
  }
}

export function rememberedWelcome(): Welcome | undefined {
  return welcomes(WELCOME)[0]?.welcome;
}

/** Has the chosen secret open some layouts no more. Gives one of their welcomes, if it did. */
export function forgetWelcomes(goes: (layout: string) => boolean): Welcome | undefined {
  const old = welcomes(WELCOMES).filter(({ key }) => goes(key.slice(WELCOMES.length).split("/")[0]));
  change(Object.fromEntries(old.map(({ key }) => [key, null])));
  void settleSecrets();
  return old[0]?.welcome;
}

/** Every user's, since whoever comes to this browser next must find nobody signed in, and no layout. */
function forgetSecrets(): void {
  void erase(() => true);
  change(noItems());
  void settleSecrets();
}

/** Has every address that can hear of it forget its secrets. */
export function forgetSecretsEverywhere(): void {
  const { cluster } = since();
  forgetSecrets();
  if (cluster !== undefined) noteSignOut(cluster);
}

/** Calls back when another tab makes the browser forget this one's secret. */
export function onForgotten(leave: () => Promise<void>): void {
  let isLeaving = false;
  const listener = () => {
    if (!isLeaving) void leave();
    isLeaving = true;
  };
  setInterval(() => followSignOut() && listener(), LOOK_INTERVAL_MS);
  addEventListener("storage", ({ key, newValue }) => {
    // Whoever clears local storage means its duplicate too.
    if (key === null) localStorage.setItem(VERSION, String(Date.now()));
    if (key === null || ([keyOfUser(), LATEST].includes(key) && newValue === null)) listener();
  });
}
