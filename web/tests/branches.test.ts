/** Trying a change on a branch, reviewing it, and publishing or discarding it. */

import assert from "node:assert/strict";
import { box, scenario, tie } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { becomes } from "./harness/wait";

const layout = [
  box("A", 450, 200),
  box("B", 580, 200),
  box("C", 450, 400),
  tie("c", "B.x = A.right + 50"),
  { check: "room", rule: "B.x <= 700" },
];

async function start(tab: Tab, name: string): Promise<void> {
  await tab.choose("branches");
  await tab.the("branch-name").fill(name);
  await tab.the("branch-make").click();
  await tab.says("branch-bar", /0 steps/);
}

scenario("a branch is reviewed by its link, published, and taken back", { layout }, async (scene) => {
  const { ann, bob, cluster } = scene;
  await start(ann, "Aft <b> & 1?");
  await ann.move("A", [200, 0]);
  await ann.says("branch-bar", /Aft <b> & 1\?.*1 step/s);
  await ann.the("branch-comments").click();
  await ann.enter("comment-text", "Is there room?");
  await ann.says("branch-comments", /\(1\)/);
  await bob.move("C", [100, 0]);
  await ann.has({ "B.x": 780, "C.x": 550 });
  await ann.sync();
  await ann.page.reload();
  await ann.opened();
  await ann.has({ "B.x": 780 });
  await ann.says("review", /changes 2 shapes.*1 new problem/s);

  await bob.sync();
  assert.deepEqual(await bob.values("B.x"), [580]);
  await bob.move("A", [50, 0]);
  await bob.sync();
  await ann.the("review-publish").click();
  await ann.says("review", /Look again.*A\.x has since been changed from 450 to 500, and would become 650/s);
  await ann.the("plan-show").click();
  assert.deepEqual(await ann.selection(), ["A"]);

  await bob.page.goto(new URL(new URL(ann.page.url()).search, bob.page.url()).href);
  await bob.says("review", /Publish anyway/);
  await bob.says("branch-comments", /\(1\)/);
  await bob.the("review-publish").click();
  await ann.wasTold(/has been published/);
  for (const tab of [ann, bob]) {
    await becomes(() => tab.latest("branches"), { current: null, all: [], late: [] });
    await tab.has({ "B.x": 780, "C.x": 550 });
    assert.equal(new URL(tab.page.url()).search, "");
  }
  const [{ change }] = JSON.parse(cluster.command("activity", "--json")).changes;
  cluster.command("take-back", change);
  await ann.has({ "B.x": 630 });
});

scenario("work on a branch is undone, lasts offline, and is discarded", { layout }, async ({ ann, bob }) => {
  await ann.setOnline(false);
  await start(ann, "idea");
  await ann.move("A", [200, 0]);
  await ann.press("Control+z");
  await ann.says("branch-bar", /0 steps/);
  await ann.press("Control+Shift+z");
  await ann.has({ "B.x": 780 });
  await ann.select("C");
  await ann.press("Control+d");
  await ann.says("branch-bar", /2 steps/);
  await ann.press("Control+z");
  await ann.says("branch-bar", /1 step/);
  await ann.select("C");
  await ann.press("Delete");
  await ann.stored();
  await ann.page.reload();
  await ann.opened();
  await ann.has({ "B.x": 780, "C.x": null });

  await ann.setOnline(true);
  await bob.choose("branches");
  await bob.says("branch", /2 steps/);
  await bob.the("branch-open").click();
  await bob.says("review", /changes 2 shapes and deletes 1 shape/);
  await bob.the("review-discard").click();
  await bob.the("confirm").click();
  await ann.wasTold(/has been discarded/);
  await ann.has({ "B.x": 580, "C.x": 450 });
});

async function join(tab: Tab): Promise<void> {
  await tab.choose("branches");
  await tab.the("branch-open").click();
  await tab.says("branch-bar", /Not live/);
}

scenario(
  "a value that is being typed on a branch stays out of the live layout",
  { layout },
  async (scene) => {
    const { ann, cluster } = scene;
    await start(ann, "aft");
    await ann.move("C", [100, 0]);
    await ann.sync();
    await ann.the("attr-y").fill("999");
    cluster.command("branch", "publish", "aft");
    await ann.wasTold(/has been published/);
    await ann.press("Enter");
    await ann.says("problem", /begun before this tab left the branch/);
    await ann.has({ "C.x": 550, "C.y": 400 });
    await ann.select("C");
    await ann.enter("attr-y", "450");
    await ann.has({ "C.y": 450 });
  },
);

scenario("what is about the live layout is not done on a branch", { layout }, async ({ ann }) => {
  await ann.move("C", [100, 0]);
  await ann.the("who-moved").click();
  await becomes(() => ann.the("take-back").count(), 2);
  await ann.the("take-back").first().click();
  await ann.says("plan", /changes 1 shape/);
  await start(ann, "aft");
  await ann.the("plan").waitFor({ state: "hidden" });
  await ann.select("C");
  await ann.says("activity", /live layout’s changes/);
  await ann.choose("releases");
  await ann.says("release-on-branch", /You are on a branch/);
  assert.equal(await ann.the("release-make").count(), 0);
});

scenario("colleagues on a branch hear of a loss, and undo only their own work", { layout }, async (scene) => {
  const { ann, bob } = scene;
  await start(ann, "aft");
  await join(bob);
  await ann.setOnline(false);
  await ann.move("A", [100, 0]);
  await bob.move("A", [-100, 0]);
  await ann.setOnline(true);
  await ann.wasTold(/your work on A is lost/);
  await ann.has({ "A.x": 350 });

  await ann.move("C", [100, 100]);
  await bob.has({ "C.x": 550 });
  await bob.select("C");
  await bob.enter("attr-x", "700");
  await ann.has({ "C.x": 700 });
  await ann.undo();
  await bob.has({ "C.x": 700, "C.y": 400 });
});

scenario(
  "work that misses a publication is in the inbox until it is published",
  { layout },
  async (scene) => {
    const { ann, bob } = scene;
    await start(ann, "aft");
    await join(bob);
    await ann.move("A", [50, 0]);
    await bob.has({ "A.x": 500 });
    await bob.setOnline(false);
    await bob.select("C");
    await bob.enter("attr-x", "550");
    await bob.says("branch-bar", /2 steps/);
    await ann.the("branch-review").click();
    await ann.the("review-publish").click();
    await ann.the("branch-bar").waitFor({ state: "hidden" });
    await bob.setOnline(true);
    for (const tab of [ann, bob]) await tab.wasTold(/Work reached the branch aft after it was published/);
    await ann.the("losses-open").click();
    await ann.the("loss-show").click();
    await ann.the("losses-close").click();
    await ann.the("review-publish").click();
    for (const tab of [ann, bob]) await tab.the("losses-open").waitFor({ state: "hidden" });
    await bob.has({ "C.x": 550 });
  },
);

scenario("a new branch lacks the comments of an older one with its name", { layout }, async (scene) => {
  const { ann, cluster } = scene;
  await start(ann, "aft");
  await ann.the("branch-comments").click();
  await ann.enter("comment-text", "Approved");
  await ann.says("branch-comments", /\(1\)/);
  await ann.sync();
  cluster.command("branch", "discard", "aft", "--yes");
  await ann.wasTold(/has been discarded/);
  await start(ann, "aft");
  await ann.says("branch-comments", /^Comments$/);
});

scenario("publishing does no more than the review showed", { layout }, async ({ ann, bob }) => {
  await start(ann, "aft");
  await ann.move("A", [50, 0]);
  await ann.the("branch-review").click();
  await ann.says("review", /changes 2 shapes.*no new problem/s);
  await bob.constrain("right-of", "B", "C");
  await bob.sync();
  await ann.the("review-publish").click();
  await ann.says("review", /Look again.*changes 3 shapes/s);
  assert.deepEqual(await bob.values("A.x"), [450]);
});

scenario("a tie that is turned or changed on a branch clashes with work on it", { layout }, async (scene) => {
  const { ann, bob } = scene;
  await start(ann, "aft");
  await ann.select("A", "B");
  await ann.the("clockwise").click();
  await ann.says("branch-bar", /1 step/);
  await bob.select("B");
  await bob.enter("constraint-gap", "70");
  await bob.sync();
  await ann.sync();
  await ann.the("branch-review").click();
  await ann.says("review", /has since been changed, and would be removed.*Publish anyway/s);
  await bob.the("constraint-remove").click();
  await bob.sync();
  await ann.the("review-publish").click();
  await ann.says("review", /Look again.*has since been removed, and would be made/s);
});

const many = Array.from({ length: 120 }, (_, at) => box(`Z${at}`, 3000 + 100 * at, 3000));

scenario("a question that a branch's end overtakes deletes nothing", { layout: many }, async (scene) => {
  const { ann, cluster } = scene;
  await start(ann, "aft");
  await ann.sync();
  await ann.the("canvas").focus();
  await ann.press("ControlOrMeta+a", "Delete");
  await ann.the("confirm").waitFor();
  cluster.command("branch", "discard", "aft", "--yes");
  await ann.wasTold(/This is the live layout/);
  await ann.the("confirm").click();
  await ann.says("problem", /begun before this tab left the branch/);
  await ann.has({ "Z0.x": 3000 });
});

scenario("a run and a selection end with their branch", { layout }, async ({ ann, cluster }) => {
  for (const name of ["run", "selection"]) {
    await start(ann, name);
    await ann.sync();
    await ann.select("C");
    if (name === "run") {
      await ann.press("p");
      for (const y of [300, 400]) await ann.click([800, y]);
    }
    await ann.selection();
    cluster.command("branch", "discard", name, "--yes");
    await ann.wasTold(new RegExp(`This is the live layout.*${name}`));
    const before = await ann.digest();
    await ann.press("Delete", "Enter");
    assert.equal(await ann.digest(), before);
  }
});

scenario("a drag that a publication overtakes is cancelled whole", { layout }, async ({ ann, cluster }) => {
  await start(ann, "aft");
  await ann.move("A", [50, 0]);
  await ann.sync();
  await ann.drag("C", [200, 0], async () => {
    await ann.has({ "C.x": 650 });
    cluster.command("branch", "publish", "aft");
    await ann.wasTold(/Your drag is cancelled/);
    await ann.pointAt([800, 500], 3);
  });
  await ann.sync();
  await ann.has({ "A.x": 500, "C.x": 450 });
  assert.deepEqual((await ann.latest("branches")).all, []);
});

scenario("a thread opens its branch, and can be read beside the review", { layout }, async ({ ann }) => {
  await start(ann, "aft");
  await ann.move("A", [200, 0]);
  await ann.the("branch-comments").click();
  await ann.enter("comment-text", "Approved");
  await ann.the("thread-resolve").waitFor();
  await ann.the("branch-review").click();
  await ann.says("review", /changes 2 shapes/);
  await ann.the("canvas").focus();
  await ann.press("Shift+A");
  await ann.the("activity-caution").first().waitFor();
  const room = await ann
    .the("comments")
    .locator("ol")
    .evaluate((it) => it.clientHeight);
  assert(room >= 55, `the comments have ${room} px`);
  await ann.the("branch-leave").click();
  await ann.the("branch-bar").waitFor({ state: "hidden" });
  await ann.the("thread-title").getByRole("button").click();
  await ann.the("branch-bar").waitFor();
});

scenario("a saved view keeps its branch, and is replaced only if asked", { layout }, async ({ ann }) => {
  await ann.the("filter-open").click();
  await ann.enter("view-name", "Live");
  await start(ann, "aft");
  await ann.enter("view-name", "Aft");
  await ann.enter("view-name", "Live");
  await ann.says("question", /Replace the view Live/);
  await ann.press("Escape");
  for (const [view, branch] of Object.entries({ Live: null, Aft: "aft" })) {
    await ann.the("view").filter({ hasText: view }).click();
    await becomes(async () => (await ann.latest("branches")).current, branch);
  }
});

scenario(
  "publishing asks about a value that was saved while one typed",
  { layout },
  async ({ ann, bob, cluster }) => {
    await start(ann, "aft");
    await ann.select("C");
    await ann.the("attr-x").click();
    await ann.press("End", "1");
    await bob.select("C");
    await bob.enter("attr-x", "800");
    await ann.has({ "C.x": 800 });
    await ann.press("Enter");
    await ann.says("branch-bar", /1 step/);
    await ann.sync();
    assert.match(
      cluster.command("branch", "compare", "aft"),
      /C\.x has since been set or tied, and would become 4501/,
    );
  },
);
