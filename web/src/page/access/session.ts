/** Who is signed in. */

import type { Node } from "../../model/messages";
import { count } from "../../model/words";
import { layout, ownPath, releaseName } from "../address";
import { h } from "../dom";
import { download } from "../download";
import { erase } from "../keeping";
import { layoutsWithUnsaved } from "../left-behind";
import { forgetOffline } from "../offline";
import { cover, showCover } from "../panels/cover";
import { button } from "../panels/dialog";
import { keepEdits } from "../unsaved";
import { ask, latest, stopWorker } from "../worker";
import { hostsInReach, hostsReached, noteReached, planRound } from "./round";
import {
  allTold,
  dropSecret,
  forgetSecretsEverywhere,
  secret,
  settleSecrets,
  slipFor,
  storedSecrets,
  type Told,
  withdrawOffer,
} from "./secret";
import { settleSignOuts } from "./sign-outs";
import { dropSlip, isEnded, keepSlip, TELLING_MS, tell } from "./slips";
import { beside, followWord } from "./word";

const FAREWELL = "loft/farewell";
const REACH = "loft/sign-out-reach";

export const ROLES = ["viewer", "editor", "administrator"] as const;
export type Role = (typeof ROLES)[number];

/** `number` is 0, and `token` null, for whoever holds the cluster's secret. */
export type User = {
  name: string;
  number: number;
  role: Role;
  /** Nobody may in an archived layout. */
  may_comment: boolean;
  token: string | null;
  expires_s: number | null;
};
export type Welcome = {
  /** The name that the layout was created with. */
  layout: string;
  renamed_to?: string;
  /** The page's machine has no node of this layout, and the others can be dialled directly. */
  is_detour?: true;
  cluster: string;
  node: string;
  nodes: Node[];
  user: User;
  may_keep: boolean;
  /** All who have a role on the layout. One that was remembered from 0.5.0 does not say. */
  people?: string[];
  /** The browser's own, to keep in place of the one that it has shown. */
  token_to_store?: string;
  /** What tells the cluster of a sign-out after the token has been forgotten. */
  slip?: string;
  /** What to leave at other hosts. */
  word?: string;
};

/** Known before any panel is built. Until then it allows nothing. */
export const me: User = {
  name: "",
  number: 0,
  role: "viewer",
  may_comment: false,
  token: null,
  expires_s: null,
};

/** What the layout is called now, and who can be mentioned in it. Addresses and storage go by its first name. */
export const known: { name: string; people: string[] | null } = { name: layout, people: null };

let cluster = "";
let nodes: Node[] = [];

export function learnFrom({ layout, renamed_to, people }: Welcome): void {
  Object.assign(known, { name: renamed_to ?? layout, people: people ?? null });
}

export function beginSession(welcome: Welcome): void {
  Object.assign(me, welcome.user);
  ({ cluster, nodes } = welcome);
  learnFrom(welcome);
}

export function canEdit(): boolean {
  return me.role !== "viewer" && releaseName() === null;
}

export function canComment(): boolean {
  return me.may_comment && releaseName() === null;
}

/** Secrets, each with its slip. */
type Forgotten = Map<string, string | undefined>;

/** Signs out every tab of this browser, whether or not the cluster can be told yet. */
export function signOut(): Promise<void> {
  const forgotten: Forgotten = new Map([secret(), ...storedSecrets()].map((it) => [it, slipFor(it)]));
  const told = allTold();
  keepSlips(forgotten, told, hostsReached(nodes), Date.now() + 2 * TELLING_MS);
  forgetSecretsEverywhere();
  planRound(cluster, nodes);
  return leave(() => tellCluster(forgotten, told));
}

const slipRoutes = () =>
  ["", ...nodes.map(({ address }) => `//${address}${ownPath}`)].map((it) => `${it}sign-out/slip`);

const anySlip = (forgotten: Forgotten) => [...forgotten.values()].find(Boolean) ?? "";

function keepSlips(forgotten: Forgotten, told: Told[], reached: string[], draftUntil?: number): void {
  const [ownSlip, routes] = [anySlip(forgotten), slipRoutes()];
  noteReached(reached, ownSlip);
  for (const slip of forgotten.values()) if (slip) keepSlip(slip, { reached, routes, draftUntil });
  for (const { hosts, word } of told) {
    if (!word) continue;
    if (hosts.every((it) => reached.includes(it))) dropSlip(beside(word, ownSlip));
    else keepSlip(beside(word, ownSlip), { reached, routes, draftUntil });
  }
}

async function tellCluster(forgotten: Forgotten, told: Told[]): Promise<void> {
  const reached = await hostsInReach(nodes);
  keepSlips(forgotten, told, reached);
  followWord(cluster, anySlip(forgotten), reached, slipRoutes());
  const isSeenTo = ([secret, slip]: [string, string | undefined]) =>
    tell("sign-out", secret, reached).then(
      () => {
        if (slip) dropSlip(slip);
        return true;
      },
      (error) => slip !== undefined || isEnded(error),
    );
  const rest = (await Promise.all([...forgotten].map(isSeenTo))).every(Boolean)
    ? "Anybody else who signed in at another address in this browser must sign out there."
    : "The cluster could not be told, so sign out at any other address too, or have your token revoked.";
  sessionStorage.setItem(REACH, `Signed out at ${reached.join(", ")}. ${rest}`);
}

const tellOfOwnSecret = async () => tell("sign-out", secret(), await hostsInReach(nodes));

function take(key: string): string {
  const item = sessionStorage.getItem(key) ?? "";
  sessionStorage.removeItem(key);
  return item;
}

/** What this tab had to say of unsaved edits as it signed out, if anything. */
export const takeFarewell = () => take(FAREWELL);

/** How far this tab's sign-out has reached, if it has just made one. */
export const takeReach = () => take(REACH);

function noteFarewell(unsaved: number, layouts: string[]): void {
  const others = layouts.filter((it) => it !== layout);
  const parts = [
    unsaved > 0 && count(unsaved, "unsaved edit"),
    others.length > 0 && `unsaved edits in ${others.join(", ")}`,
  ];
  const held = parts.filter(Boolean).join(" here and ");
  if (held)
    sessionStorage.setItem(
      FAREWELL,
      `${me.name} has ${held}, kept in this browser until they sign in again.`,
    );
}

/** A reload can be cancelled, so this leaves nothing to stay for but a download of the edits that are only in this tab. */
async function shut(): Promise<void> {
  const copy = latest.status?.volatile && (await ask("layoutFile").catch(() => undefined));
  stopWorker();
  dropSecret();
  me.token = null;
  showCover(
    "You are signed out",
    copy && h("p", {}, "Some edits are only in this tab, and leaving it loses them."),
    copy &&
      button("Download this copy", () => download(`${known.name}.jsonl`, copy), { testid: "download-copy" }),
    button("Sign in", () => location.reload()),
  );
  document.body.replaceChildren(cover);
  document.body.inert = false;
}

/** This tab's part in signing out. */
export async function leave(tellCluster: () => Promise<unknown> = tellOfOwnSecret): Promise<void> {
  withdrawOffer();
  const kept = keepEdits();
  document.body.inert = true;
  await kept;
  const { unsaved: own = 0, elsewhere = 0, withheld = 0, canStore } = latest.status ?? {};
  const unsaved = canStore ? own + elsewhere + withheld : 0;
  noteFarewell(unsaved, []);
  // A frozen tab can hold up a database, whose work then goes on without this one.
  const late = new Promise((resolve) => setTimeout(resolve, TELLING_MS));
  await Promise.allSettled([
    tellCluster(),
    settleSignOuts(),
    settleSecrets(),
    Promise.race([erase(() => true), late]),
    Promise.race([layoutsWithUnsaved(cluster, me.number).then((it) => noteFarewell(unsaved, it)), late]),
  ]);
  await shut();
  forgetOffline();
  location.reload();
}
