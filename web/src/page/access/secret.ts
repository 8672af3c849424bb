/**
 * The secret that this tab signs in with. It is chosen as the page loads and never changes, so all that a tab does is
 * done by the user whom it shows, whoever signs in beside it.
 *
 * The browser keeps each user's secret, and the latest one for new tabs. A tab keeps only its user's number, so
 * signing out leaves no secret in a tab that is closed or asleep.
 */

import { layout } from "../address";
import { lastSignOut, noteSignOut } from "./sign-outs";

const LATEST = `loft/${layout}/secret`;
const [USER, OFFERED] = [`loft/${layout}/user`, `loft/${layout}/offered`];
/** The cluster that the secrets are for, and the last sign-out from it before they were stored. */
const SINCE = `${LATEST}/since`;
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
export function rememberSecret(cluster: string, user: number): boolean {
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
  return true;
}

/** Every user's, since whoever comes to this browser next must find nobody signed in. */
function forgetSecrets(): void {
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
