/** Seeing colleagues, and following one. */

import assert from "node:assert/strict";
import { box, scenario } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { becomes, eventually } from "./harness/wait";

const layout = [box("A", 450, 150), box("B", 700, 300)];

function cursors(tab: Tab): Promise<string[]> {
  return tab
    .the("cursor")
    .evaluateAll((all) => all.map((it) => `${it.textContent} at ${it.style.translate}`).sort());
}

scenario(
  "shows who is here, and cursors and selections in view",
  { layout, people: 3 },
  async ({ ann, bob, cat }) => {
    await bob.takeName("Bob");
    await cat.takeName("Cat");
    await bob.select("A");
    await cat.pointAt([800, 500]);
    await becomes(() => cursors(ann), ["Bob at 490px 180px", "Cat at 800px 500px"]);
    const colour = await ann
      .the("cursor")
      .filter({ hasText: "Bob" })
      .evaluate((it) => it.style.getPropertyValue("--person"));
    await ann.shows(colour, [440, 142], [540, 148]);
    await bob.press("Escape");
    await ann.showsNo(colour, [440, 142], [540, 148]);

    await cat.page.mouse.wheel(5000, 0);
    await becomes(() => cursors(ann), ["Bob at 490px 180px"]);
    await ann.the("people-open").click();
    await ann.says("person", /^B\s+Bob\s+site b\s+C\s+Cat\s+site c$/);
    await cat.page.close();
    await becomes(() => ann.the("person").count(), 1);
    await bob.page.reload();
    await bob.opened();
    await bob.pointAt([600, 400]);
    await eventually(async () => assert.match(String(await cursors(ann)), /^Bob at \w+ \w+$/));
  },
);

scenario(
  "follows a colleague through dying servers, until a click",
  { layout, options: [] },
  async (scene) => {
    const { ann, bob, cluster } = scene;
    const left = async () => Math.round((await ann.view()).min[0]);
    await bob.takeName("Bob");
    await ann.the("people-open").click();
    await ann.the("person").filter({ hasText: "Bob" }).click();
    await ann.says("following", /Following Bob/);
    await bob.pointAt([600, 400]);
    for (const [index, { name }] of cluster.at(1).entries()) {
      await cluster.kill(name);
      await bob.page.mouse.wheel(5000, 0);
      await becomes(left, 5000 * (index + 1));
      await cluster.restart(name);
    }
    await becomes(() => cursors(ann), ["Bob at 600px 400px"]);

    await ann.page.mouse.click(800, 600);
    await ann.the("following").waitFor({ state: "hidden" });
    await bob.page.mouse.wheel(100, 0);
    await becomes(() => cursors(ann), ["Bob at 700px 400px"]);
    assert.equal(await left(), 15_000);
  },
);

scenario("two with unlike windows can follow each other", { layout }, async ({ ann, bob }) => {
  await bob.page.setViewportSize({ width: 800, height: 800 });
  await becomes(() => bob.view(), { min: [0, 0], max: [800, 800] });
  const left = async (tab: Tab) => Math.round((await tab.view()).min[0]);
  for (const tab of [ann, bob]) {
    await tab.the("people-open").click();
    await tab.the("person").click();
    await becomes(() => left(ann), -240);
  }
  // Each of these makes a round of the loop that would widen both views.
  for (const x of [500, 510, 520, 530, 540]) {
    await bob.page.mouse.move(x, 400);
    await eventually(async () => assert.match(String(await cursors(ann)), new RegExp(` ${x + 240}px 400px`)));
  }
  assert.deepEqual([await left(ann), await left(bob)], [-240, 0]);
});
