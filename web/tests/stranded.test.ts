/** The cluster goes back to an older state, and loses changes that tabs have seen. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type { Cluster } from "./harness/cluster";
import { takeRescued } from "./harness/keeping";
import { box, scenario } from "./harness/scenario";
import { becomes } from "./harness/wait";

const layout = [box("A", 450, 150), box("B", 700, 300)];

/** Its author ends, or it would be stranded too, and write a file. */
async function saveLost(cluster: Cluster): Promise<void> {
  const native = await cluster.native(2);
  await native.ask({ op: "create", ...box("Lost", 450, 400) }, "saved");
  await native.close();
}

scenario(
  "stranded tabs say so, and their unsaved edits are saved or put on a branch",
  { layout },
  async ({ ann, bob, cluster }) => {
    const goBack = await cluster.keepState();
    await saveLost(cluster);
    await ann.sync();
    await bob.sync();
    for (const tab of [ann, bob]) await tab.setOnline(false);
    await ann.move("B", [50, 0]);
    await ann.select("Lost");
    await ann.enter("attr-label", "On a lost shape");
    await ann.move("A", [50, 0]);
    await bob.select("B");
    await bob.enter("attr-label", "From Bob");
    await bob.stored();
    await goBack();

    // Bob's new tab has only his stored edits, and Ann's has the whole copy.
    await bob.page.reload();
    for (const tab of [ann, bob]) await tab.setOnline(true);
    await ann.is("stranded");
    await ann.says("status", /Not saving · \d+ unsaved edits/);
    assert(await ann.the("stranded-reopen").isDisabled());
    const [file] = await Promise.all([
      ann.page.waitForEvent("download"),
      ann.the("stranded-download").click(),
    ]);
    assert.match(readFileSync(await file.path(), "utf8"), /"shape":"Lost".*On a lost shape/);
    await ann.the("stranded-reopen").click();
    await ann.wasTold(/kept on the branch unsaved-/);
    for (const tab of [ann, bob])
      await tab.has({ "A.x": 450, "B.x": 750, "B.label": "From Bob", "Lost.x": null });

    // The branch outlasts the tab, and the edits take effect only once.
    await bob.select("B");
    await bob.enter("attr-x", "800");
    await bob.sync();
    await ann.page.reload();
    await ann.opened();
    await ann.choose("branches");
    await ann.the("branch-open").click();
    await ann.says("review", /changes 1 shape[\s\S]*label cannot become "On a lost shape"/);
    await ann.the("review-publish").click();
    await bob.has({ "A.x": 500 });
    await ann.sync();
    await ann.has({ "B.x": 800 });
  },
);

scenario(
  "a stranded tab that keeps no layout is reloaded by hand, and offers all that it showed",
  { layout, people: 1 },
  async ({ ann, cluster }) => {
    const goBack = await cluster.keepState();
    await saveLost(cluster);
    await ann.sync();
    await goBack();
    await ann.is("stranded");
    await becomes(() => ann.latest("held"), true);
    await ann.page.reload();
    await ann.opened();
    await ann.has({ "Lost.x": null });
    assert.match(await takeRescued(ann), /"shape":"Lost"/);
  },
);

scenario(
  "a branch has the edits that are set aside, until they are sent",
  { layout },
  async ({ ann, bob, cluster }) => {
    const goBack = await cluster.keepState();
    await saveLost(cluster);
    await ann.page.close();
    await bob.sync();
    await bob.setOnline(false);
    await bob.select("B");
    await bob.enter("attr-label", "From Bob");
    await bob.stored();
    await goBack();
    for (const site of [0, 1]) await (await cluster.native(site)).digest();
    const [{ name }] = cluster.at(2);
    await cluster.kill(name);
    await bob.page.reload();
    await bob.wasTold(/out of sight/);
    await bob.opened();
    await bob.setOnline(true);

    await bob.has({ "B.label": "" });
    await bob.choose("branches");
    await bob.the("branch-open").click();
    await bob.has({ "B.label": "From Bob" });
    await bob.the("status").click();
    const [file] = await Promise.all([bob.page.waitForEvent("download"), bob.the("download-copy").click()]);
    assert.match(readFileSync(await file.path(), "utf8"), /"shape":"B".*From Bob/);
    await cluster.restart(name);
    await becomes(() => bob.latest("branches"), { current: null, all: [], late: [] });
    await bob.has({ "B.label": "From Bob" });
  },
);
