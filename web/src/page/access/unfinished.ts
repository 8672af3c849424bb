/** What a sign-out could not end at once. Every page at this address goes on with it, and the sign-in page says what is left. */

import { h, whenChanged } from "../dom";
import { button } from "../panels/dialog";
import { forgetMissed, missedHosts, planLateRound } from "./round";
import { handInSlips, hasSlips } from "./slips";

const RETRY_MS = 2000;

async function repeat(step: () => Promise<void>): Promise<never> {
  for (;;) {
    await step();
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}

/** A tab that is in use cannot leave, so a host that answers again is visited at its next load. */
export function finishSigningOut(): void {
  void repeat(handInSlips);
  void planLateRound();
}

/** `isIdle` says whether the tab may leave for a moment. */
export function unfinishedSignOut(isIdle: () => boolean): HTMLElement {
  const element = h("div", { role: "status", testid: "unfinished-sign-out" });
  const warn = (text: string) => h("p", { class: "error" }, text);
  const show = whenChanged(element, ([isUntold, hosts]: [boolean, string]) => [
    isUntold &&
      warn(
        "The cluster has yet to hear of the sign-out, so this browser may still be signed in at other addresses. This page keeps trying.",
      ),
    hosts &&
      warn(
        `The sign-out has not reached ${hosts}. Anybody else who signed in there in this browser still is. This page keeps trying.`,
      ),
    hosts && button("Stop trying there", forgetMissed),
  ]);
  const update = () => show([hasSlips(), missedHosts().join(", ")]);
  update();
  setInterval(update, RETRY_MS / 4);
  void repeat(async () => {
    if ((await planLateRound()) && isIdle()) location.reload();
  });
  return element;
}
