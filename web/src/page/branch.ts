/** Going to a branch and back. The address names the branch on show, so a reload or a link opens it again. */

import type { Branch, Errand } from "../model/branches";
import { putBranchInAddress } from "./address";
import { toast } from "./panels/toasts";
import { sentence } from "./server";
import { ask, latest, on } from "./worker";

export function currentBranch(): Branch | undefined {
  return latest.branches?.all.find(({ name }) => name === latest.branches?.current);
}

/** Says whether it was done, and tells the user if not. */
export async function runErrand(errand: Errand): Promise<boolean> {
  const refusal = await ask("branch", errand);
  if (refusal) toast({ key: "branch", tone: "warning", text: sentence(refusal) });
  return !refusal;
}

/** For what a server does to the live layout. On a branch, it says so. */
export function isLive(what: string): boolean {
  if (!currentBranch()) return true;
  const text = `${what} works on the live layout, and you are on a branch.`;
  toast({ key: "branch", tone: "warning", text }, ["Leave it", () => runErrand({ verb: "leave" })]);
  return false;
}

export function keepBranchInAddress(): void {
  putBranchInAddress(latest.branches?.current ?? null);
  on("branches", ({ current }) => putBranchInAddress(current));
}
