/** Having a browser keep the layout. */

import type { Tab } from "./tab";

export async function installed(tab: Tab): Promise<void> {
  await tab.page.waitForFunction(() => navigator.serviceWorker.controller?.scriptURL.endsWith("service.js"));
}

export async function keep(tab: Tab): Promise<void> {
  await tab.the("status").click();
  // The text above it can change its height, and so move it from under the pointer.
  await tab.the("keep").press("Space");
  await tab.says("keep-note", /opens at this address with no network/);
  await tab.press("Escape");
  await installed(tab);
}
