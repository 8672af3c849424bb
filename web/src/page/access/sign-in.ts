/** Signing in: before the layout opens, and again when a sign-in ends while it is open. */

import { count } from "../../model/words";
import { forgetSecret, layout, rememberSecret, takeSecret } from "../address";
import { fill, h } from "../dom";
import { cover, showCover } from "../panels/cover";
import { button, openSheet } from "../panels/dialog";
import { Refused, requestJson, sentence } from "../server";
import { latest, on } from "../worker";
import { followDemotion, isDemotion } from "./demotion";
import { goToProvider, providerName, returnFromProvider } from "./provider";
import { canEdit, me, type Welcome } from "./session";

const RETRY_MS = 500;

function controls(problem: string): HTMLElement {
  const error = h("p", { class: "error", role: "alert", testid: "sign-in-problem" }, problem);
  const input = h("input", {
    type: "password",
    autocomplete: "off",
    testid: "secret",
    placeholder: "Paste a token",
    "aria-label": "A token, or the cluster’s secret",
    required: true,
  });
  const submit = (event: Event) => {
    event.preventDefault();
    rememberSecret(input.value.trim());
    location.reload();
  };
  const element = h(
    "div",
    { class: "sign-in" },
    h("form", { on: { submit } }, input, h("button", { class: "button" }, "Sign in")),
    error,
    h(
      "p",
      { class: "note" },
      "An administrator can give you a token or a link. The cluster’s secret works too.",
    ),
  );
  const go = () => goToProvider().catch((cause) => fill(error, sentence(cause)));
  const offer = (name: string | null) =>
    name && element.prepend(button(`Sign in through ${name}`, go, { class: "primary", testid: "provider" }));
  providerName().then(offer, (cause) => fill(error, sentence(cause)));
  return element;
}

/** Waits out a node that is starting, and so cannot tell who is who yet. */
async function welcome(): Promise<Welcome> {
  for (;;) {
    try {
      return await requestJson<Welcome>("nodes");
    } catch (error) {
      if (!(error instanceof Refused && error.status === 503)) throw error;
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}

/** What this node tells a signed-in user. Anybody else is asked to sign in, and gets `null`. */
export async function signIn(): Promise<Welcome | null> {
  let problem = "";
  try {
    await returnFromProvider();
    const secret = takeSecret();
    if (/[^ -~]/.test(secret)) {
      forgetSecret();
      throw new Error("the secret is wrong");
    }
    if (secret) {
      const answer = await welcome();
      Object.assign(me, answer.user);
      return answer;
    }
  } catch (error) {
    problem = sentence(error);
  }
  showCover(`Sign in to ${layout}`, controls(problem));
  cover.querySelector("input")?.focus();
  return null;
}

export function showSignedOut(): void {
  const { cause = "", unsaved = 0, volatile = false } = latest.status ?? {};
  const where = volatile ? "only in this tab, and closing it loses them" : "in this browser";
  const kept = `You have ${count(unsaved, "unsaved edit")}, kept ${where}. Sign in again as ${me.name} to save your work.`;
  // A viewer's tab does not count the edits that wait in the browser from when its user was an editor.
  const saved = canEdit() && "All your edits are saved.";
  openSheet(
    "You are signed out",
    { testid: "signed-out" },
    h("p", {}, sentence(cause), " ", unsaved > 0 ? kept : saved),
    controls(""),
  );
}

/** Says so when the cluster stops taking this tab's sign-in or lowers its role, once for each cause. */
export function watchSignIn(): void {
  let told = "";
  on("status", ({ state, cause }) => {
    if (cause === told || !(state === "refused" || isDemotion(cause))) return;
    told = cause;
    if (isDemotion(cause)) return followDemotion(cause);
    document.querySelector<HTMLDialogElement>("[data-testid=signed-out]")?.close();
    showSignedOut();
  });
}
