/** Acting on threads, and naming what they are about. */

import type { Act, Subject } from "../../model/calls";
import { millimetres } from "../../model/words";
import { me } from "../access/session";
import { toast } from "../panels/toasts";
import { call } from "../worker";

/** Answers with the thread's id, unless it is refused, which the user is told. */
export async function act(act: Act): Promise<string | null> {
  const user = { name: me.name, isAdministrator: me.role === "administrator" };
  const answer = await call("comment", { user, act });
  if ("thread" in answer) return answer.thread;
  toast({ key: "comment", tone: "warning", text: answer.refusal });
  return null;
}

export function titleOf(on: Subject): string {
  if ("place" in on) return `x ${millimetres(on.place[0])} · y ${millimetres(on.place[1])}`;
  return "shape" in on ? on.shape : `Branch ${on.branch}`;
}
