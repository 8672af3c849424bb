/** Who changed what, and the guards against changing a great deal by accident. */

import assert from "node:assert/strict";
import { box, scenario, tie } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { addUser, openAs, pageAt } from "./harness/users";
import { becomes } from "./harness/wait";

const layout = [
  box("A", 450, 200),
  box("B", 580, 200),
  box("Far", 9000, 200),
  tie("c", "B.x = A.right + 50"),
];
const IMPORT = "Created A, B, Far; added 1 rule";

function lists(tab: Tab, ...expected: string[]): Promise<void> {
  return becomes(() => tab.the("activity-row").locator("span").allTextContents(), expected);
}

scenario("the activity names all that moved a shape, and shows a change", { layout }, async (scene) => {
  const { ann, bob, cluster } = scene;
  await bob.move("A", [100, 0]);
  await bob.enter("attr-w", "110");
  await bob.sync();
  await (await cluster.native(2)).ask({ op: "delete", shape: "Far" }, "saved");
  await ann.has({ "B.x": 710 });
  await ann.move("B", [0, 200]);

  await ann.the("who-moved").click();
  await lists(ann, "Moved B", "Moved A and 1 more", "Moved A and 1 more", IMPORT);
  await ann.says("activity", /y 200 → 400[\s\S]*x 680 → 710[\s\S]*x 580 → 680/);
  await ann.the("activity-place").selectOption("all");
  await lists(ann, "Moved B", "Deleted Far", "Moved A and 1 more", "Moved A and 1 more", IMPORT);
  await ann.the("activity-place").selectOption("view");
  await ann.the("activity-person").selectOption("admin");
  await ann.the("activity-time").selectOption("3600");
  await lists(ann, "Moved B", "Moved A and 1 more", "Moved A and 1 more", IMPORT);

  await ann.click([900, 600]);
  await ann.the("activity-row").nth(2).click();
  await ann.shows("--follow", [400, 80], [1280, 660]);
  await ann.the("activity-place").selectOption("all");
  await ann.the("activity-row").getByText("Deleted Far").click();
  await becomes(async () => (await ann.view()).min[0] > 8000, true);
});

scenario("at a site that is cut off, a change is listed and taken back", { layout }, async (scene) => {
  const { ann, cluster } = scene;
  await ann.sync();
  cluster.isolate(0);
  await ann.move("A", [100, 0]);
  await ann.select("B");
  await ann.the("who-moved").click();
  await ann.says("activity-caution", /are provisional, and other sites' may be missing/);
  await lists(ann, "Moved A and 1 more", IMPORT);
  const provisional = () => ann.the("activity-row").getByText("provisional").count();
  await becomes(provisional, 1);
  await ann.the("take-back").first().click();
  await ann.the("plan-confirm").click();
  // The list stands still under the pointer.
  await ann.page.mouse.move(600, 600);
  await becomes(provisional, 2);
  cluster.isolate();
  await becomes(provisional, 0);
  await lists(ann, "Moved A and 1 more", "Moved A and 1 more", IMPORT);
  await becomes(() => ann.the("activity-caution").count(), 0);
});

const systems = Array.from({ length: 1201 }, (_, it) => ({
  ...box(`S${it}`, 450 + (it % 40), 200 + it / 4),
  system: it === 600 ? "fuel" : "ballast",
}));

scenario(
  "the activity of a large selection has no other shape's changes",
  { layout: systems },
  async (scene) => {
    const { ann, cluster } = scene;
    const eve = await cluster.native(2);
    await eve.ask({ op: "delete", shape: "S600" }, "saved");
    await ann.sync();
    await ann.click([900, 600]);
    await ann.press("Control+a");
    await eve.ask({ op: "create", ...box("Other", 460, 300) }, "saved");
    await eve.ask({ op: "move", shapes: ["S7"], dx: 5 }, "saved");
    await ann.sync();
    await ann.the("who-moved").click();
    await ann.says("activity", /Moved S7/);
    assert.equal(await ann.the("activity-row").count(), 2);
  },
);

const block = Array.from({ length: 1200 }, (_, it) => [
  box(`S${it}`, 2000 + 100 * it, 200),
  tie(`c${it}`, `S${it}.x = A.x + ${1550 + 100 * it}`),
]).flat();

scenario(
  "a drag that moves a thousand shapes says so, and a large deletion asks first",
  { layout: [box("A", 450, 200), ...block] },
  async ({ ann, bob }) => {
    await ann.select("A");
    await ann.says("hint", /A drag of this moves up to 1,201 shapes/);
    await ann.holding("Alt", () =>
      ann.drag("A", [60, 0], () => ann.says("hint", /moving up to 1,201 shapes/)),
    );
    await ann.says("notice", /That drag moved up to 1,201 shapes/);

    await ann.press("Control+a", "Delete");
    await ann.says("question", /Delete 1,201 shapes\?/);
    await ann.the("question").getByText("Cancel").click();
    assert.deepEqual(await ann.values("A.x"), [510]);
    await ann.the("delete").click();
    await ann.the("confirm").click();
    await bob.has({ "A.x": null, "S1199.x": null });
  },
);

scenario("a person can be chosen whose rows are not loaded", { layout }, async ({ ann, bob, cluster }) => {
  await openAs(bob, pageAt(cluster, 1), await addUser(cluster, "bob", "editor"));
  await bob.move("A", [50, 0]);
  await bob.sync();
  await ann.sync();
  await ann.select("A");
  await ann.press(...Array(25).fill("ArrowDown"));
  await ann.sync();
  await ann.press("Shift+A");
  await ann.the("activity-person").selectOption("bob");
  await ann.says("activity-row", /bob/);
});
