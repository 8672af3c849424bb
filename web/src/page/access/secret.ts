/**
 * The secret that this tab signs in with. It is chosen as the page loads and never changes, so all that a tab does is
 * done by the user whom it shows, whoever signs in beside it.
 *
 * The browser keeps each user's secret, and the latest one for new tabs. A tab keeps only its user's number, so
 * signing out leaves no secret in a tab that is closed or asleep.
 */

import { firstLayout, layout } from "../address";
import { erase } from "../keeping";
import type { Welcome } from "./session";
import { lastSignOut, noteSignOut } from "./sign-outs";

const LATEST = `loft/${firstLayout}/secret`;
const [USER, OFFERED] = [`loft/${firstLayout}/user`, `loft/${firstLayout}/offered`];
/** The cluster that the secrets are for, and the last sign-out from it before they were stored. */
const SINCE = `${LATEST}/since`;
/** With a user's number, the last welcome, and the secret that it was for. */
const WELCOME = `${LATEST}/welcome/${layout}/`;
const LOOK_INTERVAL_MS = 500;

let chosen = "";

export function secret(): string {
  return chosen;
}

function keyOfUser(): string {
  return `${LATEST}/${sessionStorage.getItem(USER)}`;
}

/** Leaves a secret for this tab's next `chooseSecret`. The browser remembers it only once the cluster has taken it. */
export function offerSecret(offered: string): void {
  sessionStorage.setItem(OFFERED, offered);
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
export function rememberSecret(welcome: Welcome): boolean {
  const [cluster, user] = [welcome.cluster, welcome.user.number];
  // Secrets that were stored without their cluster are older than any sign-out from it.
  if (since().cluster === undefined && lastSignOut(cluster) > 0) {
    forgetSecrets();
    if (sessionStorage.getItem(OFFERED) === null) return false;
  }
  if (since().cluster !== cluster)
    localStorage.setItem(SINCE, JSON.stringify({ cluster, signOut: lastSignOut(cluster) }));
  if (sessionStorage.getItem(OFFERED) !== null) localStorage.setItem(LATEST, chosen);
  withdrawOffer();
  sessionStorage.setItem(USER, String(user));
  localStorage.setItem(keyOfUser(), chosen);
  localStorage.setItem(WELCOME + user, JSON.stringify({ secret: chosen, welcome }));
  return true;
}

/** The items of local storage with which a new tab would be signed in as this one is. */
export function signInItems(): Record<string, string> {
  const keys = [SINCE, keyOfUser(), WELCOME + sessionStorage.getItem(USER)];
  const items = Object.entries<string>(localStorage).filter(([key]) => keys.includes(key));
  return { ...Object.fromEntries(items), [LATEST]: chosen };
}

export function rememberedWelcome(): Welcome | undefined {
  const items = Object.entries<string>(localStorage).filter(([key]) => key.startsWith(WELCOME));
  return items.map(([, item]) => JSON.parse(item)).find(({ secret }) => secret === chosen)?.welcome;
}

export function forgetWelcome(): void {
  localStorage.removeItem(WELCOME + rememberedWelcome()?.user.number);
}

/** Every user's, since whoever comes to this browser next must find nobody signed in, and no layout. */
function forgetSecrets(): void {
  void erase(() => true);
  for (const key of Object.keys(localStorage)) {
    if (key === LATEST || key.startsWith(`${LATEST}/`)) localStorage.removeItem(key);
  }
}

/** Has every address that can hear of it forget its secrets. */
export function forgetSecretsEverywhere(): void {
  const { cluster } = since();
  forgetSecrets();
  if (cluster !== undefined) noteSignOut(cluster);
}

/** Calls back when another tab makes the browser forget this one's secret. */
export function onForgotten(listener: () => void): void {
  setInterval(() => followSignOut() && listener(), LOOK_INTERVAL_MS);
  addEventListener("storage", ({ key, newValue }) => {
    if (key === null || (key === keyOfUser() && newValue === null)) listener();
  });
}
