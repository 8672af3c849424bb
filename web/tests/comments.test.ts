/** Threads of comments: starting, following, finding and resolving them, as an editor and as a viewer. */

import assert from "node:assert/strict";
import { box, scenario } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { addUser, openAs, pageAt } from "./harness/users";
import { becomes } from "./harness/wait";

const layout = [box("A", 450, 150), box("B", 700, 400)];
const MARKUP = "<img src=x onerror=alert(1)> **too low**";

/** The point that each pin marks. */
async function pinned(tab: Tab): Promise<string[]> {
  return (await tab.the("pin").evaluateAll((pins) => pins.map((pin) => pin.style.translate))).sort();
}

async function comment(tab: Tab, place: Parameters<Tab["click"]>[0], text: string): Promise<void> {
  await tab.the("tool-comment").click();
  await tab.click(place);
  await tab.says("comment-send", /Comment/);
  await tab.enter("comment-text", text);
  await tab.the("thread-resolve").waitFor();
}

scenario(
  "a thread follows its shape, stays text, is found, and is resolved",
  { layout },
  async ({ ann, bob }) => {
    await comment(ann, "A", MARKUP);
    await comment(ann, [600, 600], "Room for a hatch?");
    await becomes(() => pinned(bob), ["490px 180px", "600px 600px"]);
    await bob.move("A", [0, 100]);
    await becomes(() => pinned(ann), ["490px 280px", "600px 600px"]);
    await bob.press("Delete");
    await becomes(() => pinned(ann), ["490px 180px", "600px 600px"]);
    await bob.undo();
    await becomes(() => pinned(ann), ["490px 280px", "600px 600px"]);

    await bob.the("search-open").click();
    await bob.enter("search", "TOO low");
    await becomes(() => bob.the("comment").locator("p").allTextContents(), [MARKUP]);
    assert.equal(await bob.the("comments").locator("img").count(), 0);
    await bob.enter("comment-text", "Raised");
    await bob.the("thread-resolve").click();
    await becomes(() => pinned(ann), ["600px 600px"]);

    await ann.the("comment-delete").click();
    await ann.the("confirm").click();
    await becomes(() => pinned(ann), []);
    await ann.the("comments-back").click();
    await ann.the("comments-resolved").click();
    await ann.says("comments", /too low.*Resolved · 2 comments/s);
  },
);

scenario("a viewer's offline comment outlasts its tab, and mentions an editor", { layout }, async (scene) => {
  const { ann, bob, cluster } = scene;
  await openAs(ann, pageAt(cluster, 0), await addUser(cluster, "Åse Berg", "viewer"));
  await openAs(bob, pageAt(cluster, 1), await addUser(cluster, "Bob", "editor"));
  await ann.setOnline(false);
  await comment(ann, "B", "@bob is this welded?");
  await ann.stored();
  await ann.page.reload();
  await ann.opened();
  await becomes(() => ann.the("pin").count(), 1);
  await ann.setOnline(true);

  await bob.says("losses-open", /^1 mention$/);
  await bob.the("losses-open").click();
  await bob.says("mention", /Åse Berg mentioned you on B.*is this welded/s);
  await bob.the("mention-show").click();
  await bob.says("comment", /Åse Berg/);
  assert.equal(await bob.the("comment-delete").count(), 0);
  await bob.enter("comment-text", "Yes, @Åse Berg.");
  await bob.the("losses-open").waitFor({ state: "hidden" });

  await ann.the("losses-open").click();
  await ann.the("mention-dismiss").click();
  await ann.the("losses-open").waitFor({ state: "hidden" });
  await ann.is("saved");
});

scenario(
  "a branch is discussed, and a thread on its new shape outlasts its publishing",
  { layout },
  async (scene) => {
    const { ann, bob, cluster } = scene;
    await ann.choose("branches");
    await ann.enter("branch-name", "aft");
    await ann.the("branch-comments").click();
    await ann.enter("comment-text", "Will this do?");
    await ann.says("branch-comments", /\(1\)/);
    await ann.the("tool-ellipse").click();
    await ann.move([500, 500], [60, 40]);
    await comment(ann, [530, 520], "A new one");
    await ann.select("B");
    await ann.the("clockwise").click();
    await ann.move([530, 520], [100, 0]);
    await becomes(() => pinned(ann), ["630px 520px"]);
    await ann.says("branch-bar", /3 steps/);
    await ann.sync();
    const [{ thread }] = JSON.parse(cluster.command("comment", "list", "--branch", "aft", "--json")).threads;
    cluster.command("comment", "resolve", thread);
    await ann.says("branch-comments", /^Comments$/);

    await becomes(() => pinned(bob), ["530px 520px"]);
    cluster.command("branch", "publish", "aft");
    await becomes(() => pinned(bob), ["630px 520px"]);
    await bob.has({ "B.w": 60 });
  },
);

scenario("a deleted thread takes no reply", { layout }, async ({ ann }) => {
  await comment(ann, "A", "Too low");
  await ann.the("comment-delete").click();
  await ann.the("confirm").click();
  await ann.says("thread-title", /has been deleted/);
  await ann.the("comment-text").waitFor({ state: "hidden" });
});

scenario("a mention waits for no server, or its tab asks before it is left", { layout }, async (scene) => {
  const { ann, bob, cluster } = scene;
  await openAs(bob, pageAt(cluster, 1), await addUser(cluster, "Bob", "editor"));
  await openAs(ann, pageAt(cluster, 0), await addUser(cluster, "Ann", "editor"));
  // The page's questions about who has a role are neither answered nor given up.
  await ann.page.evaluate(() => {
    window.fetch = () => new Promise(() => {});
  });
  await comment(ann, "A", "@bob do not cut it yet");
  await bob.says("losses-open", /^1 mention$/);
  await ann.is("saved");

  await ann.enter("comment-text", "@cat nor you");
  await ann.selection();
  assert.match((await ann.the("comment-text").getAttribute("placeholder")) ?? "", /Sending “@cat nor you”/);
  assert(await ann.page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true }))));
});
