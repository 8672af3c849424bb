/** Queries in the search box, the filter's panel, saved and shared views, and changing all matches at once. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { box, scenario } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { becomes } from "./harness/wait";

const layout = [
  box("A", 450, 150, { system: "ballast", deck: 1 }),
  box("B", 600, 150, { system: "ballast", deck: 2 }),
  box("C", 750, 150, { system: "fuel", deck: 2 }),
  box("Bad", 750, 400, { system: "fuel", h: -20 }),
];

const picks = (tab: Tab, shapes: number) => tab.says("filter-summary", new RegExp(`^${shapes} shapes?`));

scenario(
  "selects all that a query finds, and sets an attribute of them",
  { layout },
  async ({ ann, bob }) => {
    await ann.press("/");
    await ann.the("search").fill("deck >");
    await ann.says("search-summary", /at character 7: expected a number/);
    await ann.the("search").fill("deck >= 2");
    await ann.says("search-summary", /^2 shapes/);
    await ann.the("search-select").click();
    await becomes(() => ann.selection(), ["B", "C"]);
    await ann.the("set-all-name").fill("material");
    await ann.enter("set-all-value", "CuNi");
    await bob.has({ "A.material": null, "B.material": "CuNi", "C.material": "CuNi" });
  },
);

scenario("a value for all has not seen what a colleague set meanwhile", { layout }, async ({ ann, bob }) => {
  await ann.select("A", "B");
  await ann.the("set-all-name").fill("label");
  await ann.the("set-all-value").fill("Ann’s");
  await ann.selection();
  await bob.select("B");
  await bob.enter("attr-label", "Bob’s");
  await ann.has({ "B.label": "Bob’s" });
  await ann.press("Enter");
  await bob.the("losses-open").click();
  await bob.says("loss", /label\s+“Bob’s”\s+“Ann’s”/);
  await ann.wasTold(/You changed B without having seen/);
});

const many = Array.from({ length: 230 }, (_, at) => box(`S${at}`, at * 100, 0, { system: "bilge" }));

scenario("lists every match as it is scrolled to", { layout: many }, async ({ ann }) => {
  await ann.press("/");
  await ann.the("search").fill("bilge");
  await ann.says("search-summary", /^230 shapes/);
  await becomes(async () => {
    await ann.the("search-result").last().scrollIntoViewIfNeeded();
    return ann.the("search-result").count();
  }, 230);
});

scenario("ticks filter the canvas, the problems and an export", { layout }, async ({ ann, bob }) => {
  await ann.says("problem-count", /1 problem/);
  await ann.the("filter-open").click();
  await ann.the("tick-system-ballast").check();
  await picks(ann, 2);
  await ann.says("problem-count", /No problems in the filter/);
  await ann.the("filter-hide").click();
  await ann.click("A");
  await becomes(() => ann.selection(), ["A"]);
  await ann.click("C");
  await becomes(() => ann.selection(), []);

  await bob.select("C");
  await bob.the("system-ballast").click();
  await picks(ann, 3);
  await ann.the("tick-deck-2").check();
  await picks(ann, 2);
  assert.equal(await ann.the("filter-query").inputValue(), 'system = "ballast" and deck = "2"');

  await ann.choose("export");
  await ann.the("export-format").selectOption("jsonl");
  const [file] = await Promise.all([ann.page.waitForEvent("download"), ann.the("export-go").click()]);
  const lines = readFileSync(await file.path(), "utf8")
    .trim()
    .split("\n");
  assert.deepEqual(
    lines.map((line) => JSON.parse(line).shape),
    ["B", "C"],
  );

  await ann.enter("filter-query", "deck in (");
  await ann.says("filter-note", /at character 10/);
  await picks(ann, 2);
});

scenario("a view is shared by its link, and saved across a reload", { layout }, async ({ ann, openTab }) => {
  await ann.press("/");
  await ann.the("search").fill('system = "fuel" && deck = 2');
  await ann.the("search-hide").click();
  await picks(ann, 1);
  await ann.the("link-view").click();
  const visitor = await openTab(0, await ann.page.evaluate(() => navigator.clipboard.readText()));
  await visitor.says("filter-summary", /^1 shape\s+system = "fuel" && deck = 2/);
  await visitor.page.close();

  await ann.the("filter-open").click();
  await ann.enter("view-name", "Fuel on 2");
  await ann.says("view", /Fuel on 2/);
  await ann.the("filter-clear").click();
  await becomes(async () => ann.page.url().includes("where"), false);
  await ann.page.reload();
  await ann.opened();
  await ann.the("filter-open").click();
  await ann.the("view").click();
  await picks(ann, 1);
  assert.equal(await ann.the("filter-hide").getAttribute("aria-pressed"), "true");
});

scenario(
  "releases only what the filter picks, though there is a problem elsewhere",
  { layout },
  async ({ ann }) => {
    await ann.the("filter-open").click();
    await ann.the("tick-system-ballast").check();
    await picks(ann, 2);
    await ann.choose("releases");
    await ann.enter("release-name", "ballast-A");
    await ann.says("release", /Only where system = "ballast".*2 shapes/s);
  },
);

scenario("a command of the filter takes the query that was just typed", { layout }, async ({ ann }) => {
  await ann.the("filter-open").click();
  for (const [query, shapes] of [
    ['system = "fuel"', ["C", "Bad"]],
    ["deck = 1", ["A"]],
  ] as const) {
    await ann.the("filter-query").fill(query);
    await ann.the("filter-select").click();
    await becomes(async () => (await ann.selection()).toSorted(), shapes.toSorted());
  }
  await ann.the("filter-query").fill("deck = 2");
  await ann.the("filter-hide").click();
  await ann.says("filter-summary", /^2 shapes\s*deck = 2/);
});

scenario("a link to a filtered view of a released part keeps its filter", { layout }, async (scene) => {
  const { cluster, openTab } = scene;
  cluster.command("release", "create", "block", "--where", 'system = "ballast"');
  const page = cluster.urlAt(0).replace("#", "?release=block#");
  for (const [filter, shapes] of [
    ["", 2],
    ["&where=deck+%3D+1&rest=dim", 1],
  ] as const) {
    const tab = await openTab(0, page + filter);
    await picks(tab, shapes);
    await tab.page.close();
  }
});
