/** A real OpenID Connect provider on loopback. Its sign-in page takes any name, with any password. */

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { Provider } from "oidc-provider";
import type { Page } from "playwright-core";

export const CLIENT = { id: "loft", secret: "known-to-the-provider" };

/** The logins `kari+heir` and `kari+stated` are other people with the address of `kari`. */
function addressOf(login: string): Record<string, string | boolean> {
  const [name, kind] = login.split("+");
  const email = `${name}@yard.example`;
  return kind === "stated" ? { email } : { email, email_verified: name !== "unverified" };
}

/** A `quirky` one takes the client's secret only in a request's body, and gives `updated_at` as text. */
export async function startProvider(
  redirects: string[],
  quirky: boolean,
): Promise<{ issuer: string; stop(): void }> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const issuer = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const method = quirky ? "client_secret_post" : "client_secret_basic";
  const updated_at = quirky ? "2026-06-16T03:23:10.426Z" : 1781580190;
  const provider = new Provider(issuer, {
    clients: [{ client_id: CLIENT.id, client_secret: CLIENT.secret, redirect_uris: redirects }],
    clientAuthMethods: [method],
    clientDefaults: { token_endpoint_auth_method: method },
    claims: { email: ["email", "email_verified", "updated_at"], profile: ["preferred_username"] },
    pkce: { required: () => true },
    findAccount: (_, sub) => ({
      accountId: sub,
      claims: () => ({ sub, updated_at, ...addressOf(sub) }),
    }),
  });
  // It would otherwise take the secret either way.
  provider.use((context, next) => {
    if (quirky && context.path === "/token") delete context.headers.authorization;
    return next();
  });
  // Its pages would otherwise fetch a font from the internet.
  provider.use(async (context, next) => {
    await next();
    if (typeof context.body === "string") context.body = context.body.replace(/@import url\(.*?\);/g, "");
  });
  server.on("request", provider.callback());
  return { issuer, stop: () => server.close().closeAllConnections() };
}

/** Fills in the provider's two pages. */
export async function logIn(page: Page, login: string): Promise<void> {
  await page.locator("[name=login]").fill(login);
  await page.locator("[name=password]").fill("any");
  await page.getByRole("button", { name: "Sign-in" }).click();
  await page.getByRole("button", { name: "Continue" }).click();
}
