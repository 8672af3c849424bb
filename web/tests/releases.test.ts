/** Releases, comparisons and a shape's history. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { LOFT } from "./harness/cluster";
import { box, scenario, tie } from "./harness/scenario";
import { becomes } from "./harness/wait";

const layout = [
  box("A", 450, 150),
  box("B", 650, 150),
  box("C", 450, 400),
  tie("gap", "B.x = A.right + 120"),
];

scenario("makes a release, compares it, exports it and opens it read-only", { layout }, async (scene) => {
  const { ann, bob, cluster, openTab } = scene;
  await ann.select("A");
  await ann.enter("attr-x", "460");
  await ann.choose("releases");
  await ann.page.keyboard.type("rev");
  assert.equal(await ann.the("release-name").inputValue(), "rev");
  await ann.the("release-note").fill("<b>For the pipe shop</b>");
  await ann.enter("release-name", "rev A");
  await ann.says("release-progress", /name is 1 to 64/);
  await ann.enter("release-name", "rev-A");
  await ann.says("release", /rev-A\s+<b>For the pipe shop<\/b>\s+3 shapes, released by admin/);
  const digest = (await ann.the("release-digest").textContent()) as string;

  await bob.has({ "B.x": 660 });
  await bob.select("B");
  await bob.enter("attr-x", "660.5");
  await ann.has({ "A.x": 460.5 });
  await ann.the("release-compare").click();
  await ann.says("shape-differences", /^2 shapes moved$/);
  assert.equal(await ann.the("difference").last().textContent(), "Bmoved0.5 mm (x +0.5, y 0)");
  await ann.the("difference").last().getByRole("button").click();
  await becomes(() => ann.selection(), ["B"]);

  await bob.choose("releases");
  const link = new URL((await bob.the("release-open").getAttribute("href")) as string, bob.page.url());
  const past = await openTab(1, link.href);
  await past.says("release-bar", /rev-A\s*Read-only/);
  await past.has({ "A.x": 460, "B.x": 660 });
  await past.move("A", [50, 0]);
  await past.select("A");
  await past.press("ArrowRight", "Delete");
  await past.the("why-x").click();
  await past.says("why-source", /Set by admin/);
  assert.deepEqual(await past.values("A.x"), [460]);

  await past.the("menu").click();
  await past.the("menu-export").click();
  await past.the("export-format").selectOption("jsonl");
  const [file] = await Promise.all([past.page.waitForEvent("download"), past.the("export-go").click()]);
  assert.equal(file.suggestedFilename(), "rev-A.jsonl");
  assert.equal(readFileSync(await file.path(), "utf8"), cluster.command("release", "export", "rev-A"));
  execFileSync(LOFT, ["release", "verify", await file.path(), "--digest", digest]);

  await Promise.all([past.page.waitForEvent("load"), past.the("release-leave").click()]);
  await past.opened();
  await past.has({ "A.x": 460.5 });
});

scenario(
  "lists who changed a shape, marks what was overridden, and names people who have left",
  { layout },
  async (scene) => {
    const { ann, cluster, openTab } = scene;
    cluster.command("user", "add", "cat", "--role", "editor");
    const token = cluster.command("token", "create", "cat").trim();
    const cat = await openTab(
      2,
      `${cluster.urlAt(2).replace(/secret=.*/, `secret=${token}`)}&view=0,0,1280,800`,
    );
    await ann.setOnline(false);
    await ann.select("C");
    await ann.enter("attr-y", "410");
    await cat.select("C");
    await cat.enter("attr-y", "420");
    await cat.sync();
    await cat.page.close();
    await ann.setOnline(true);

    const later = await openTab(0);
    await later.select("C");
    await later.the("history-toggle").click();
    await later.says(
      "history",
      /Set y to 420\s+cat at .*\s+Set y to 410\s+.* at .*\s+Overridden by cat\s+Created this box/,
    );
    await later.the("why-y").click();
    await later.says("why-source", /Set by cat at/);
    await later.enter("attr-label", "<i>Tank</i>");
    await later.says("history", /^History\s+Set label to “<i>Tank<\/i>”/);
    await later.select("C");
    await later.press("Delete");
    await later.undo();
    await later.says("history", /^History\s+Undo: Brought it back[\s\S]*\nDeleted it[\s\S]*\nSet y to 420/);
  },
);

scenario("a comparison says so when a site has not answered", { layout }, async ({ ann, bob, cluster }) => {
  execFileSync(LOFT, ["release", "create", "r1", "--cluster", cluster.file]);
  cluster.isolate(1);
  await bob.is("cut-off");
  await ann.choose("releases");
  await ann.the("release-compare").click();
  await ann.the("shape-differences").waitFor();
  assert.equal(await ann.the("compare-unsynced").count(), 1);
  cluster.isolate();
});

scenario("a history says so until every site has answered", { layout }, async ({ ann, bob, cluster }) => {
  await ann.select("A");
  await ann.the("history-toggle").click();
  await ann.says("history", /Created this box/);
  cluster.isolate(1);
  await bob.is("cut-off");
  await bob.select("A");
  await bob.enter("attr-label", "Bilge");
  await bob.the("history-toggle").click();
  for (const tab of [ann, bob]) await tab.says("history", /Not every site has answered/);
  cluster.isolate();
  await ann.says("history", /^History\s+Set label to “Bilge”/);
});

scenario("a release whose name turns out to be taken is listed", { layout }, async ({ ann, bob }) => {
  await ann.choose("releases");
  await ann.says("release-list", /No releases yet/);
  await bob.choose("releases");
  await bob.enter("release-name", "r1");
  await bob.says("release-progress", /Released r1/);
  await ann.enter("release-name", "r1");
  await ann.says("release-progress", /already/);
  await ann.says("release", /r1/);
});

scenario("a release that the browser asks for twice is said to be made", { layout }, async ({ ann }) => {
  await ann.page.route("**/releases", async (route) => {
    if (route.request().method() === "POST") await route.fetch();
    await route.continue();
  });
  await ann.choose("releases");
  await ann.enter("release-name", "r1");
  await ann.says("release-progress", /^Released r1/);
  await ann.says("release", /r1/);
  await ann.enter("release-name", "r1");
  await ann.says("release-progress", /already/);
});

scenario(
  "releases and exports without a site that is away, and tells of its return",
  { layout },
  async (scene) => {
    const { ann, cluster, openTab } = scene;
    const cy = await openTab(2);
    cluster.cut(["c", "a"], ["a", "c"], ["c", "b"], ["b", "c"]);
    await cy.is("cut-off");
    await cy.move("C", [50, 0]);
    await ann.choose("export");
    await ann.the("export-go").click();
    await ann.says("export-go", /^Export without site c$/);
    const [file] = await Promise.all([ann.page.waitForEvent("download"), ann.the("export-go").click()]);
    assert.match(readFileSync(await file.path(), "utf8"), /<title>without site c since 20/);

    await ann.choose("releases");
    await ann.enter("release-name", "rev-A");
    await ann.says("release-make", /^Release without site c$/);
    await ann.the("release-make").click();
    await ann.says("release-without", /^Made without site c, away since (?!at |on )/);
    await ann.page.keyboard.press("Escape");

    cluster.cut();
    await ann.says("losses-open", /1 release affected/);
    await ann.the("losses-open").click();
    await ann.says(
      "loss",
      /Site c is back, and the returning edits changed 1 of the shapes of release rev-A \(C\)/,
    );
    await ann.the("loss-dismiss").click();
    await becomes(() => ann.the("losses-open").isHidden(), true);
  },
);

scenario("what a site's return leaves stale is cleared", { layout, people: 3 }, async (scene) => {
  const { ann, cat, cluster, openTab } = scene;
  cluster.cut(["c", "a"], ["a", "c"], ["c", "b"], ["b", "c"]);
  await cat.is("cut-off");
  await cat.move("C", [50, 0]);
  await ann.choose("releases");
  await ann.enter("release-name", "rev-A");
  await ann.says("release-make", /^Release without site c$/);
  await ann.the("release-make").click();
  await ann.the("release-without").waitFor();
  await ann.press("Escape");
  await ann.choose("export");
  await ann.the("export-go").click();
  await ann.says("export-go", /^Export without site c$/);

  cluster.cut();
  await ann.says("losses-open", /1 release affected/);
  await ann.sync();
  const [file] = await Promise.all([ann.page.waitForEvent("download"), ann.the("export-go").click()]);
  assert.doesNotMatch(readFileSync(await file.path(), "utf8"), /without site c/);

  const other = await openTab(0);
  await other.says("losses-open", /1 release affected/);
  await ann.the("losses-open").click();
  await ann.the("losses-dismiss").click();
  for (const tab of [ann, other]) await becomes(() => tab.the("losses-open").isHidden(), true);
});
