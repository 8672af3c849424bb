/** Signing in through the cluster's OpenID Connect provider. This tab keeps the state and verifier meanwhile. */

import { firstLayout } from "../address";
import { postJson, requestJson } from "../server";
import { keepEdits } from "../unsaved";
import { offerSecret } from "./secret";

const KEY = `loft/${firstLayout}/signing-in`;
const INVITATION = `loft/${firstLayout}/invitation`;
/** The provider knows only the first layout's page, which sends its answer on. */
const redirect = new URL(`../${firstLayout}/`, location.href).href;

type Begun = { url: string; state: string; verifier: string };

/** The provider's host, if there is one. */
export async function providerName(): Promise<string | null> {
  const { provider } = await requestJson<{ provider: string | null }>("sign-in");
  return provider && new URL(provider).host;
}

/** Keeps an invitation for this tab's next sign-in through the provider. */
export const holdInvitation = (code: string): void => sessionStorage.setItem(INVITATION, code);

export const isInvited = (): boolean => sessionStorage.getItem(INVITATION) !== null;

export const dropInvitation = (): void => sessionStorage.removeItem(INVITATION);

export async function goToProvider(): Promise<void> {
  const { url, state, verifier } = await postJson<Begun>("sign-in/begin", { redirect });
  sessionStorage.setItem(
    KEY,
    JSON.stringify({
      state,
      verifier,
      path: location.pathname,
      search: location.search,
      hash: location.hash,
    }),
  );
  await keepEdits();
  location.assign(url);
}

/** If the provider has just sent this tab back, trades its code for a token, and restores the view. */
export async function returnFromProvider(): Promise<void> {
  const query = new URLSearchParams(location.search);
  if (!query.has("state")) return;
  const {
    state,
    verifier,
    path = location.pathname,
    search = "",
    hash = "",
  } = JSON.parse(sessionStorage.getItem(KEY) ?? "{}");
  if (path !== location.pathname) {
    location.replace(path + location.search);
    return new Promise(() => {});
  }
  sessionStorage.removeItem(KEY);
  history.replaceState(null, "", path + search + hash);
  if (query.get("state") !== state) throw new Error("this tab did not begin that sign-in");
  const code = query.get("code");
  if (!code) throw new Error(`the provider refused: ${query.get("error_description") ?? query.get("error")}`);
  const finish = { redirect, code, verifier, invitation: sessionStorage.getItem(INVITATION) };
  dropInvitation();
  offerSecret((await postJson<{ token: string }>("sign-in/finish", finish)).token);
}
