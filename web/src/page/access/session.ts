/** Who is signed in. */

import type { Node } from "../../model/messages";
import { releaseName } from "../address";
import { request } from "../server";
import { keepEdits } from "../unsaved";
import { forgetSecrets } from "./secret";

const SIGN_OUT_MS = 5000;

export const ROLES = ["viewer", "editor", "administrator"] as const;
export type Role = (typeof ROLES)[number];

/** `number` is 0, and `token` null, for whoever holds the cluster's secret. */
export type User = {
  name: string;
  number: number;
  role: Role;
  token: string | null;
  expires_s: number | null;
};
export type Welcome = { cluster: string; node: string; nodes: Node[]; user: User };

/** Known before any panel is built. Until then it allows nothing. */
export const me: User = { name: "", number: 0, role: "viewer", token: null, expires_s: null };

export function canEdit(): boolean {
  return me.role !== "viewer" && releaseName() === null;
}

/** Signs out every tab of this browser, whether or not the cluster can be told to end the token. */
export function signOut(): Promise<void> {
  forgetSecrets();
  return leave();
}

/** This tab's part in signing out. */
export async function leave(): Promise<void> {
  const kept = keepEdits();
  document.body.inert = true;
  await kept;
  await Promise.allSettled([
    request("sign-out", { method: "POST", signal: AbortSignal.timeout(SIGN_OUT_MS) }),
  ]);
  // Edits that are only in this tab make the browser ask first, and its user may stay to download them.
  document.body.inert = false;
  location.reload();
}
