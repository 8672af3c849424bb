/** Signing out and revocation, with several layouts. */

import assert from "node:assert/strict";
import type { Cluster } from "./harness/cluster";
import { keep } from "./harness/keeping";
import { box, scenario } from "./harness/scenario";
import { Tab } from "./harness/tab";
import { addUser, loft, openAs, pageAt, VIEW } from "./harness/users";
import { becomes } from "./harness/wait";

const layout = [box("A", 450, 150)];

Tab.expected = /^Presence: (the sign-in has|the user has)/;

/** Signs a tab in as an editor of `main` and of its sister `hull`, and opens `hull`. */
async function openSister(tab: Tab, cluster: Cluster): Promise<string> {
  await loft(cluster, "release", "create", "first");
  await loft(cluster, "layout", "create", "hull", "--from", "main@first");
  const token = await addUser(cluster, "Ann", "editor");
  await loft(cluster, "user", "role", "Ann", "editor", "--layout", "hull");
  const hull = new URL("../hull/", pageAt(cluster, 0)).href;
  const headers = { authorization: `Bearer ${token}` };
  await becomes(async () => (await fetch(`${hull}nodes`, { headers })).status, 200);
  await openAs(tab, hull, token);
  return token;
}

function isKept(tab: Tab, name: string): Promise<boolean> {
  return tab.page.evaluate(async (part) => {
    const databases = await indexedDB.databases();
    return databases.some((it) => it.name?.startsWith("kept-by-") && it.name.includes(part));
  }, `/${name}/`);
}

scenario("signing out holds after a layout is opened in a new tab", { layout }, async (scene) => {
  const { ann, cluster } = scene;
  await openAs(ann, pageAt(cluster, 0), await addUser(cluster, "Ann", "editor"));
  await ann.choose("layouts");
  const opened = ann.page.context().waitForEvent("page");
  await ann.the("layout").click({ modifiers: ["Control"] });
  await (await opened).close();
  await ann.press("Escape");
  const loaded = ann.page.waitForEvent("load");
  await ann.choose("sign-out");
  await loaded;
  const signedIn = ann.the("me").filter({ hasText: "Ann" });
  await signedIn.or(ann.the("secret")).waitFor();
  const isSignedIn = await signedIn.isVisible();
  assert.ok(!isSignedIn, "she is signed in again");
  await ann.page.close();
});

scenario("a revocation erases every layout's stored copy", { layout }, async (scene) => {
  const { ann, cluster } = scene;
  await openSister(ann, cluster);
  await keep(ann);
  await ann.open(`${pageAt(cluster, 0)}#${VIEW}`);
  await keep(ann);
  await becomes(() => isKept(ann, "main"), true);
  await loft(cluster, "token", "revoke", "--user", "Ann");
  await ann.says("signed-out", /revoked/);
  await becomes(() => isKept(ann, "main"), false);
  await becomes(() => isKept(ann, "hull"), false);
  await ann.page.close();
});

scenario("signing out mentions another layout's unsaved edits", { layout }, async (scene) => {
  const { ann, cluster } = scene;
  await openSister(ann, cluster);
  await ann.setOnline(false);
  await ann.move("A", [50, 0]);
  await ann.stored();
  await ann.page.close();
  const main = await scene.openTab(0, pageAt(cluster, 0));
  await main.says("me", /Ann/);
  await main.choose("sign-out");
  await main.says("cover", /Sign in to main/);
  await main.says("cover", /Ann has unsaved edits in hull, kept in this browser/);
  await main.page.close();
});

scenario("opening one layout erases another on which the role has gone", { layout }, async (scene) => {
  const { ann, cluster } = scene;
  await openSister(ann, cluster);
  await keep(ann);
  await ann.open(`${pageAt(cluster, 0)}#${VIEW}`);
  await keep(ann);
  await loft(cluster, "user", "remove", "Ann", "--layout", "hull");
  assert.ok(await isKept(ann, "hull"));
  await becomes(async () => {
    await ann.page.reload();
    await ann.opened();
    return isKept(ann, "hull");
  }, false);
  assert.ok(await isKept(ann, "main"));
  await ann.page.close();
});

scenario("a new sign-in opens every kept layout, and outlasts the old", { layout }, async (scene) => {
  const { ann, cluster } = scene;
  const old = await openSister(ann, cluster);
  const hull = new URL("../hull/", pageAt(cluster, 0)).href;
  await keep(ann);
  const [id = ""] = (await loft(cluster, "token", "list")).match(/[0-9a-f]{16}/) ?? [];
  await openAs(ann, pageAt(cluster, 0), (await loft(cluster, "token", "create", "Ann")).trim());
  await loft(cluster, "token", "revoke", id);
  const bookmark = await ann.page.context().newPage();
  await bookmark.goto(`${hull}#secret=${old}`);
  await bookmark
    .getByText(/revoked/)
    .first()
    .waitFor();
  await bookmark.close();
  await ann.page.route("**/hull/nodes", (route) => route.abort());
  await ann.open(`${hull}#${VIEW}`);
  assert.ok(await isKept(ann, "hull"));
  await ann.page.close();
});
