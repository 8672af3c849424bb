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
    await becomes(() => tab.latest("branches"), { current: null, all: [] });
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
