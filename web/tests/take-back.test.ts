/** Taking a colleague's change back, restoring shapes from a release, and applying a sister's changes. */

import assert from "node:assert/strict";
import { box, scenario, tie } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { becomes } from "./harness/wait";

const layout = [box("A", 450, 200), box("B", 580, 200), box("C", 450, 400), tie("c", "B.x = A.right + 50")];

/** Previews taking back the oldest change after the import, once so many are listed. */
async function preview(tab: Tab, rows: number): Promise<void> {
  await tab.page.mouse.move(900, 700);
  await becomes(() => tab.the("take-back").count(), rows);
  await tab
    .the("take-back")
    .nth(rows - 2)
    .click();
}

scenario(
  "a drag is taken back once, a later one stays, and that can be undone",
  { layout },
  async (scene) => {
    const { ann, bob } = scene;
    await bob.move("A", [200, 100]);
    await ann.has({ "B.x": 780 });
    await ann.move("B", [50, 0]);
    await ann.the("who-moved").click();
    await preview(ann, 3);
    await ann.says("plan", /This changes 2 shapes\./);
    assert.equal(await ann.the("plan-question").count(), 0);
    assert.deepEqual(await ann.values("A.x"), [700]);
    await ann.the("plan-confirm").click();
    await bob.has({ "A.x": 500, "A.y": 200, "B.x": 630 });

    await preview(ann, 4);
    await ann.says("plan", /nothing to do/);
    await ann.the("plan-close").click();
    await ann.press("Control+z");
    await bob.has({ "A.x": 700, "A.y": 300 });

    await preview(ann, 5);
    await ann.says("plan", /This changes 2 shapes\./);
    await bob.enter("attr-x", "800");
    await bob.sync();
    await ann.the("plan-confirm").click();
    await ann.says("plan", /Look again[\s\S]*A\.x has since been set or tied by admin/);
    assert.deepEqual(await ann.values("A.x"), [800]);
    await ann.the("plan-confirm").click();
    await bob.has({ "A.x": 600, "A.y": 200 });
  },
);

scenario("a take-back that would no longer do what it showed is shown again", { layout }, async (scene) => {
  const { ann, bob, cluster } = scene;
  const eve = await cluster.native(2);
  const edit = async (request: Parameters<typeof eve.ask>[0]) => {
    await eve.ask(request, "saved");
    await ann.sync();
  };
  await edit({ op: "move", shapes: ["A", "C"], dx: 100 });
  await edit({ op: "set", values: { "A.x": 560 } });
  await ann.select("A");
  await ann.the("who-moved").click();
  await preview(ann, 3);
  await ann.says("plan", /changes 3 shapes[\s\S]*A\.x has since been set/);

  await edit({ op: "set", values: { "C.x": 700 } });
  await ann.the("plan-confirm").click();
  await ann.says("plan", /Look again[\s\S]*C\.x has since been set or tied by admin, and would become 600/);
  await edit({ op: "move", shapes: ["C"], dx: -100 });
  await ann.the("plan-confirm").click();
  await ann.says("plan", /Look again[\s\S]*would become 500/);
  assert.deepEqual(await ann.values("A.x", "C.x"), [560, 600]);
  await ann.the("plan-confirm").click();
  await bob.has({ "A.x": 460, "C.x": 500 });
});

scenario("the selection, or what the filter picks, is restored from a release", { layout }, async (scene) => {
  const { ann, bob, cluster } = scene;
  const releases = () => ann.choose("releases");
  await releases();
  await ann.the("release-name").fill("r1");
  await ann.the("release-make").click();
  await ann.says("release-progress", /Released r1/);
  await ann.the("sheet-close").click();
  await bob.move("A", [100, 0]);
  await bob.move("C", [200, 0]);
  await bob.sync();
  await (await cluster.native(2)).ask({ op: "delete", shape: "B" }, "saved");
  await ann.has({ "B.x": null, "C.x": 650 });

  await ann.select("C");
  await releases();
  await ann.the("release-restore").click();
  await ann.the("plan-confirm").click();
  await bob.has({ "A.x": 550, "C.x": 450 });

  await ann.press("Escape");
  await ann.the("filter-open").click();
  await ann.enter("filter-query", "y < 300");
  await ann.says("filter-summary", /^1 shape/);
  await releases();
  await ann.the("release-restore").click();
  await ann.says("plan", /adds 1 shape, changes 1 shape, and adds 1 rule/);
  await ann.the("plan-confirm").click();
  await bob.has({ "A.x": 450, "B.x": 580 });
  await ann.press("Control+z");
  await bob.has({ "A.x": 550, "B.x": null });
});

scenario("a sister's changes are applied as far as they fit", { layout }, async (scene) => {
  const { ann, cluster, openTab } = scene;
  cluster.command("release", "create", "r1");
  cluster.command("layout", "create", "hull", "--from", "main@r1");
  await ann.move("A", [100, 0]);
  await ann.move("C", [100, 0]);
  await ann.sync();
  cluster.command("release", "create", "r2");
  const sister = await openTab(0, new URL("../hull/#view=0,0,1280,800", cluster.urlAt(0)).href);
  await sister.move("C", [200, 0]);
  await sister.sync();
  await sister.choose("releases");
  await sister.the("sister").click();
  await sister.the("sister-preview").click();
  await sister.says("plan", /changes 2 shapes[\s\S]*C\.x is 650 here, and not 450/);
  await sister.the("plan-confirm").click();
  await sister.has({ "A.x": 550, "B.x": 680, "C.x": 650 });
  await sister.sync();
  await sister.page.close();
});

scenario("a sister's changes keep to the filter, and name each shape", { layout }, async (scene) => {
  const { ann, cluster, openTab } = scene;
  cluster.command("release", "create", "r1");
  cluster.command("layout", "create", "hull", "--from", "main@r1");
  await ann.move("A", [100, 0]);
  await ann.move("C", [100, 0]);
  await ann.sync();
  cluster.command("release", "create", "r2");
  const place = new URLSearchParams({ view: "0,0,1280,800", where: 'id = "C"' });
  const sister = await openTab(0, new URL(`../hull/#${place}`, cluster.urlAt(0)).href);
  await sister.choose("releases");
  await sister.the("sister").click();
  await sister.the("sister-preview").click();
  await sister.the("plan-details").click();
  await sister.says("plan-shape", /^C x 450 → 550 Show$/);
  await sister.the("plan-confirm").click();
  await sister.has({ "A.x": 450, "C.x": 550 });
  await sister.sync();
  await sister.page.close();
});
