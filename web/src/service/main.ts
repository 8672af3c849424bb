/**
 * The service worker, which keeps one edition of the editor's files, so that the page loads when its node does not answer.
 *
 * The page itself is asked of the node first, and names the other files by its edition. So a new edition reaches a tab at
 * its next load, and no tab mixes two.
 */

import { nodeOr } from "./node";

declare const self: ServiceWorkerGlobalScope;

/** The build fills it in. */
const EDITION = "LOFT_EDITION";
const FILES = ["style.css", "page.js", "worker.js", "fold.js", "loft.wasm"].map((it) => `${it}?${EDITION}`);

const { scope } = self.registration;
const cacheName = scope + EDITION;
const addresses = ["", "icon.svg", ...FILES].map((file) => scope + file);

/** Fetches the files that are not kept. A browser may clear them and leave this worker installed. */
async function fill(): Promise<void> {
  const add = async (address: string) => {
    if (await caches.match(address, { cacheName, ignoreVary: true })) return;
    const answer = await fetch(address);
    if (answer.headers.get("loft-edition") !== EDITION) throw new Error(`${address} is of another edition`);
    await (await caches.open(cacheName)).put(address, answer);
  };
  await Promise.all(addresses.map(add));
}

async function activate(): Promise<void> {
  const older = (await caches.keys()).filter((name) => name.startsWith(scope) && name !== cacheName);
  await Promise.all(older.map((name) => caches.delete(name)));
  await self.clients.claim();
}

async function page(request: Request): Promise<Response> {
  const [fresh, kept] = [fetch(request), await caches.match(scope, { cacheName, ignoreVary: true })];
  return kept ? nodeOr(fresh, kept) : fresh;
}

async function file(request: Request): Promise<Response> {
  return (await caches.match(request.url, { cacheName, ignoreVary: true })) ?? fetch(request);
}

self.addEventListener("install", (event) => event.waitUntil(fill().then(() => self.skipWaiting())));
self.addEventListener("activate", (event) => event.waitUntil(activate()));
self.addEventListener("fetch", (event) => {
  const { request } = event;
  if (request.mode === "navigate" && request.url.split(/[?#]/)[0] === scope) {
    event.respondWith(page(request));
    event.waitUntil(fill().catch(() => {}));
  } else if (addresses.includes(request.url)) event.respondWith(file(request));
});
