/** Signing in: before the layout opens, and again when a sign-in ends while it is open. */

import type { Node } from "../../model/messages";
import { count } from "../../model/words";
import { layout, releaseName, takeFromAddress } from "../address";
import { fill, h, whenChanged } from "../dom";
import { waitingInWords } from "../other-layouts";
import { cover, showCover } from "../panels/cover";
import { button, openSheet } from "../panels/dialog";
import { fetchLayouts, type Listed, layoutList } from "../panels/layouts";
import { downloadCopy } from "../panels/stranded";
import { Refused, sentence } from "../server";
import { finishTyping, hasDraft, keepEdits } from "../unsaved";
import { latest, on } from "../worker";
import { followDemotion, isDemotion } from "./demotion";
import {
  dropInvitation,
  goToProvider,
  holdInvitation,
  isInvited,
  providerName,
  returnFromProvider,
} from "./provider";
import {
  chooseSecret,
  offerSecret,
  onForgotten,
  passSecretOn,
  rememberSecret,
  secret,
  settleSecrets,
  wasExchanged,
  withdrawOffer,
} from "./secret";
import { beginSession, canEdit, leave, me, takeFarewell, takeReach, type Welcome } from "./session";
import { finishSigningOut, unfinishedSignOut } from "./unfinished";
import { askWelcome, askWhyRefused, eraseWithoutRole, welcome } from "./welcome";

const ASK_AGAIN_MS = 10_000;

/** A tab's user is fixed as it loads, so it loads again. */
async function signInWith(offered: string): Promise<void> {
  dropInvitation();
  offerSecret(offered);
  await keepEdits();
  location.reload();
}

async function accept(invitation: string): Promise<void> {
  holdInvitation(invitation);
  await keepEdits();
  location.reload();
}

/** A link that differs from the page's address only after the `#` does not load the page. */
function followLink(): void {
  const [given, invitation] = [takeFromAddress("secret"), takeFromAddress("invitation")];
  if (invitation) void accept(invitation);
  else if (given && (me.name === "" || (given !== secret() && !wasExchanged(given, me.number))))
    void signInWith(given);
}

function controls(problem: string): HTMLElement {
  const error = h("p", { class: "error", role: "alert", testid: "sign-in-problem" }, problem);
  const input = h("input", {
    type: "password",
    autocomplete: "off",
    testid: "secret",
    placeholder: "Paste a token or a link",
    "aria-label": "A token, a sign-in link, or the cluster’s secret",
    required: true,
  });
  const submit = (event: Event) => {
    event.preventDefault();
    const typed = input.value.trim();
    const link = new URLSearchParams(typed.split("#")[1]);
    const invitation = link.get("invitation");
    void (invitation ? accept(invitation) : signInWith(link.get("secret") ?? typed));
  };
  const element = h(
    "div",
    { class: "sign-in" },
    h("form", { on: { submit } }, input, h("button", { class: "button" }, "Sign in")),
    error,
    h(
      "p",
      { class: "note" },
      isInvited()
        ? "You are invited. The account that you sign in with at the provider is yours here from then on."
        : "An administrator can give you an invitation, a token or a link. The cluster’s secret works too.",
    ),
  );
  const go = () => goToProvider().catch((cause) => fill(error, sentence(cause)));
  const offer = (name: string | null) =>
    name && element.prepend(button(`Sign in through ${name}`, go, { class: "primary", testid: "provider" }));
  providerName().then(offer, (cause) => fill(error, sentence(cause)));
  return element;
}

/** For a user who came by the cluster's bare address, and has no role on its first layout. */
function leadTo(layouts: Listed[]): null {
  showCover("Layouts", layoutList(layouts));
  if (layouts.length === 1) {
    passSecretOn();
    location.replace(`../${layouts[0].id}/`);
  }
  return null;
}

/** What this node tells a signed-in user. Anybody else is asked to sign in, and gets `null`. */
export async function signIn(): Promise<Welcome | null> {
  let problem = "";
  let others: HTMLElement | undefined;
  addEventListener("hashchange", followLink);
  finishSigningOut();
  try {
    await returnFromProvider();
    const [given, invitation] = [takeFromAddress("secret"), takeFromAddress("invitation")];
    if (invitation) holdInvitation(invitation);
    if (given) {
      dropInvitation();
      offerSecret(given);
    }
    if (/[^ -~]/.test(chooseSecret())) throw new Error("the secret is wrong");
    if (secret() && !isInvited()) {
      const answer = await welcome();
      if (!rememberSecret(answer)) throw new Error("you have signed out");
      beginSession(answer);
      onForgotten(leave);
      await settleSecrets();
      void eraseWithoutRole(answer);
      return answer;
    }
  } catch (error) {
    withdrawOffer();
    problem = sentence(error);
    if (error instanceof Refused && error.status === 404) {
      onForgotten(leave);
      const layouts = await fetchLayouts().catch(() => []);
      if (location.search === "?layouts" && layouts.length > 0) return leadTo(layouts);
      others = layoutList(layouts);
    }
  }
  const reach = h("p", { class: "note" }, takeReach());
  const unfinished = unfinishedSignOut(() => !cover.querySelector("input")?.value);
  showCover(`Sign in to ${layout}`, others, reach, unfinished, controls(problem || takeFarewell()));
  cover.querySelector("input")?.focus();
  return null;
}

function fateOfWork(): string {
  const { cause = "", unsaved: own = 0, elsewhere = 0, withheld = 0, canStore = true } = latest.status ?? {};
  const unsaved = own + elsewhere + withheld;
  const where = canStore ? "in this browser" : "only in this tab, and closing it loses them";
  const kept = `You have ${count(unsaved, "unsaved edit")}, kept ${where}. Sign in again as ${me.name} to save your work. If the cluster has been restored from a backup, it cannot take it: download this copy first.`;
  const draft =
    hasDraft() && "What you were typing in the inspector has not been added, and signing in clears it.";
  const others = waitingInWords();
  const saved = canEdit() && !draft && !others && !latest.status?.unknown && "All your edits are saved.";
  const rescue = latest.held
    ? "This browser holds what it shows, and a restored cluster offers you that as a file."
    : "Download this copy before you leave.";
  const last =
    latest.status?.unknown &&
    `After a restore from a backup, this tab may be the last to have the changes since. ${rescue}`;
  return [sentence(cause), last, unsaved > 0 ? kept : saved, others && `This browser keeps ${others}.`, draft]
    .filter(Boolean)
    .join(" ");
}

const fate = h("p");
const showFate = whenChanged(fate, (text: string) => [text]);

export async function showSignedOut(): Promise<void> {
  await finishTyping();
  showFate(fateOfWork());
  document.querySelector<HTMLDialogElement>("[data-testid=signed-out]")?.close();
  const save =
    latest.status?.unknown && button("Download this copy", downloadCopy, { testid: "signed-out-download" });
  openSheet("You are signed out", { testid: "signed-out" }, fate, save && h("p", {}, save), controls(""));
}

/** Follows what has become of the sign-in while the cluster could not tell this tab. */
async function askAgain(): Promise<void> {
  try {
    const cause = `${me.name} has the ${(await askWelcome()).user.role} role`;
    if (isDemotion(cause)) await followDemotion(cause);
  } catch (error) {
    if (error instanceof Refused && error.status === 401 && releaseName() !== null) location.reload();
  }
}

/** Says so when the cluster stops taking this tab's sign-in or lowers its role, once for each cause. */
export function watchSignIn(nodes: Node[]): void {
  let [told, wasAway] = ["", false];
  // A tab that shows a release has no connection for the cluster to end.
  if (releaseName() !== null) setInterval(askAgain, ASK_AGAIN_MS);
  on("held", () => fate.isConnected && showFate(fateOfWork()));
  on("status", ({ state, cause, node }) => {
    if (node === null) wasAway ||= state === "offline" || state === "unfed";
    else if (wasAway) {
      wasAway = false;
      void askAgain();
    }
    // A drag goes on making edits under the dialog.
    if (fate.isConnected && state === "refused") showFate(fateOfWork());
    if (cause === told || !(state === "refused" || isDemotion(cause))) return;
    told = cause;
    if (state === "refused") askWhyRefused(nodes);
    void (isDemotion(cause) ? followDemotion(cause) : showSignedOut());
  });
}
