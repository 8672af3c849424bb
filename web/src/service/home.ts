/**
 * The service worker for the addresses from which a node only redirects: `/`, and a layout's without its last slash.
 * It redirects them itself when the node does not answer. `/` then leads to the layout that this script came from.
 */

import { nodeOr } from "./node";

declare const self: ServiceWorkerGlobalScope;

function targetOf({ pathname, origin }: URL): URL | undefined {
  const path = pathname.slice(new URL(self.registration.scope).pathname.length);
  if (path === "") return new URL(".", self.location.href);
  return /^layouts\/[^/]+$/.test(path) ? new URL(`${pathname}/`, origin) : undefined;
}

self.addEventListener("install", () => self.skipWaiting());
self.addEventListener("fetch", (event) => {
  const { request } = event;
  const target = request.mode === "navigate" && targetOf(new URL(request.url));
  if (target) event.respondWith(nodeOr(fetch(request), Response.redirect(target)));
});
