/** The status names every unsaved edit that the browser holds, and why it waits. */

import assert from "node:assert/strict";
import type { Cluster } from "./harness/cluster";
import { box, scenario } from "./harness/scenario";
import { Tab } from "./harness/tab";
import { addUser, loft, openAs, pageAt, VIEW } from "./harness/users";
import { eventually } from "./harness/wait";

const setup = { layout: [box("A", 450, 150)], people: 1 as const };

Tab.expected = /^Presence: (the sign-in has|.* now has the)/;

async function labelOffline(tab: Tab, label = "Bilge"): Promise<void> {
  await tab.setOnline(false);
  await tab.select("A");
  await tab.enter("attr-label", label);
  await tab.stored();
}

async function goOnline(tab: Tab): Promise<void> {
  await tab.the("status").click();
  await tab.the("offline-toggle").click();
}

/** Has a tab open a sister of the layout, which is called aurora now. */
async function openSister(tab: Tab, cluster: Cluster): Promise<string> {
  await loft(cluster, "release", "create", "first");
  await loft(cluster, "layout", "create", "hull", "--from", "main@first");
  await loft(cluster, "layout", "rename", "hull", "aurora");
  const url = new URL(`../hull/#${VIEW}`, pageAt(cluster, 0)).href;
  await tab.open(url);
  return url;
}

scenario("archiving is named as the cause, before and after a reload", setup, async ({ ann, cluster }) => {
  await openSister(ann, cluster);
  await labelOffline(ann);
  await loft(cluster, "layout", "archive", "aurora");
  await goOnline(ann);
  await ann.says(
    "demoted",
    /layout is archived[\s\S]*1 unsaved edit, kept in this browser, and saved if it is unarchived/,
  );
  await ann.says("status", /^Archived · 1 unsaved edit$/);
  assert.equal(await ann.the("signed-out").count(), 0);
  await ann.the("go-on").click();
  await ann.says("me", /View only/);
  await ann.opened();
  assert.equal(await ann.the("status").innerText(), "Archived · 1 unsaved edit");

  await loft(cluster, "layout", "unarchive", "aurora");
  await eventuallyEditable(ann);
  await ann.sync();
  await ann.has({ "A.label": "Bilge" });
  await ann.says("status", /^Saved$/);
  await ann.page.close();
});

/** Each node hears of a change to a layout in its own time. */
async function eventuallyEditable(tab: Tab): Promise<void> {
  await eventually(async () => {
    await tab.page.reload();
    await tab.opened();
    assert.equal(await tab.page.locator("body.view-only").count(), 0);
  });
}

scenario("a former editor's tab counts the edits that it may not send", setup, async ({ ann, cluster }) => {
  await openAs(ann, pageAt(cluster, 0), await addUser(cluster, "Ann", "editor"));
  await labelOffline(ann);
  await loft(cluster, "user", "role", "Ann", "viewer");
  await goOnline(ann);
  await ann.says("status", /^View only · 1 unsaved edit$/);
  await ann.the("go-on").click();
  await ann.says("me", /View only/);
  await ann.opened();
  assert.equal(await ann.the("status").innerText(), "View only · 1 unsaved edit");
});

scenario("edits that wait in another layout are named until they are sent", setup, async (scene) => {
  const { ann, cluster, openTab } = scene;
  const other = await openTab(0);
  const url = await openSister(other, cluster);
  await labelOffline(other);
  await other.page.close();
  await ann.says("status", /^Saved here · unsaved edits in aurora$/);
  const sender = await openTab(0, url);
  await sender.has({ "A.label": "Bilge" });
  await ann.page.bringToFront();
  await ann.says("status", /^Saved$/);

  await labelOffline(sender, "Ballast");
  await sender.page.close();
  await ann.page.reload();
  await ann.says("status", /unsaved edits in aurora$/);
  await ann.the("status").click();
  await ann.the("discard-waiting").click();
  await ann.the("confirm").click();
  await ann.says("status", /^Saved$/);
});

scenario("an offline tab names another tab's edits beside its own", setup, async ({ ann, openTab }) => {
  const other = await openTab(0);
  for (const tab of [other, ann]) await labelOffline(tab);
  await other.page.close();
  await ann.says("status", /^Offline · 1 unsaved edit · 1 unsaved edit from another tab$/);
  await ann.page.close();
});
