/** Acting on threads, and naming what they are about. */

import type { Act, Subject } from "../../model/calls";
import { millimetres } from "../../model/words";
import { known, me } from "../access/session";
import { refreshKnown } from "../access/welcome";
import { toast } from "../panels/toasts";
import { call } from "../worker";

/** Answers with the thread's id, unless it is refused, which the user is told. */
export async function act(act: Act): Promise<string | null> {
  const user = { name: me.name, isAdministrator: me.role === "administrator" };
  const attempt = (people: string[] | null) => call("comment", { user, act, people });
  // No comment waits for a server, unless its mention is of nobody that this tab has heard of.
  let [answer, isStale] = [await attempt(known.people), false];
  if ("refusal" in answer && "text" in act && act.text.includes("@")) {
    isStale = !(await refreshKnown());
    if (!isStale) answer = await attempt(known.people);
  }
  if ("thread" in answer) return answer.thread;
  const anyway = isStale ? await attempt(null) : answer;
  const text =
    "thread" in anyway ? `The comment stands, but check its mention. ${answer.refusal}` : anyway.refusal;
  toast({ key: "comment", tone: "warning", text });
  return "thread" in anyway ? anyway.thread : null;
}

export function titleOf(on: Subject): string {
  if ("place" in on) return `x ${millimetres(on.place[0])} · y ${millimetres(on.place[1])}`;
  return "shape" in on ? on.shape : `Branch ${on.branch}`;
}
