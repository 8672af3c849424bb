/** Having a browser keep the layout. */

import { readFileSync } from "node:fs";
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

/** Downloads what a tab offers of edits that the cluster has lost, and says that the user has it. */
export async function takeRescued(tab: Tab): Promise<string> {
  await tab.the("rescued").waitFor();
  const [file] = await Promise.all([tab.page.waitForEvent("download"), tab.the("rescued-download").click()]);
  const text = readFileSync(await file.path(), "utf8");
  await tab.the("rescued-done").click();
  await tab.the("rescued").waitFor({ state: "detached" });
  return text;
}
