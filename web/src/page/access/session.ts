/** Who is signed in. */

import type { Node } from "../../model/messages";
import { count } from "../../model/words";
import { releaseName } from "../address";
import { erase } from "../keeping";
import { forgetOffline } from "../offline";
import { request } from "../server";
import { keepEdits } from "../unsaved";
import { latest } from "../worker";
import { forgetSecretsEverywhere, settleSecrets } from "./secret";
import { settleSignOuts } from "./sign-outs";

const SIGN_OUT_MS = 5000;
const FAREWELL = "loft/farewell";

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

export function canEdit(): boolean {
  return me.role !== "viewer" && releaseName() === null;
}

export function canComment(): boolean {
  return me.may_comment && releaseName() === null;
}

/** Signs out every tab of this browser, whether or not the cluster can be told to end the token. */
export function signOut(): Promise<void> {
  forgetSecretsEverywhere();
  return leave();
}

/** What this tab had to say as it signed out, if anything. */
export function takeFarewell(): string {
  const farewell = sessionStorage.getItem(FAREWELL) ?? "";
  sessionStorage.removeItem(FAREWELL);
  return farewell;
}

/** This tab's part in signing out. */
export async function leave(): Promise<void> {
  const kept = keepEdits();
  document.body.inert = true;
  await kept;
  const { unsaved: own = 0, elsewhere = 0, canStore } = latest.status ?? {};
  const unsaved = own + elsewhere;
  const farewell = `${me.name} has ${count(unsaved, "unsaved edit")}, kept in this browser until they sign in again.`;
  if (unsaved > 0 && canStore) sessionStorage.setItem(FAREWELL, farewell);
  await Promise.allSettled([
    request("sign-out", { method: "POST", signal: AbortSignal.timeout(SIGN_OUT_MS) }),
    settleSignOuts(),
    settleSecrets(),
    // A frozen tab can hold it up, and it then goes on without this one.
    Promise.race([erase(() => true), new Promise((resolve) => setTimeout(resolve, SIGN_OUT_MS))]),
  ]);
  // Edits that are only in this tab make the browser ask first, and its user may stay to download them.
  document.body.inert = false;
  forgetOffline();
  location.reload();
}
