/** The panels say nothing stale, stay in sight, and work from the keyboard. */

import assert from "node:assert/strict";
import { box, scenario, tie } from "./harness/scenario";
import { becomes, eventually } from "./harness/wait";

const layout = [
  box("A", 450, 150),
  box("B", 650, 150),
  box("C", 450, 400),
  tie("gap", "B.x = A.right + 120"),
];

scenario("the reach of one selection is never shown for another", { layout }, async ({ ann }) => {
  await ann.select("A");
  await ann.says("reach-x", /^2 shapes$/);
  await ann.drag("C", [60, 0], async () => {
    await ann.says("selection-title", /^C$/);
    assert.notEqual(await ann.the("reach-x").innerText(), "2 shapes");
  });
  await ann.says("reach-x", /^1 shape$/);
});

scenario("the inspector works from the keyboard", { layout }, async ({ ann }) => {
  await ann.select("C");
  await ann.the("attr-add").click();
  await ann.press("Escape");
  await ann.the("attr-new-name").waitFor({ state: "detached" });

  await ann.select("C", "B");
  await ann.the("recipe-gap").focus();
  await ann.press("Tab");
  await ann.says("recipe-preview", /Align left edges · will move 2 shapes/);
  await ann.the("equation").pressSequentially("A.");
  await ann.says("completion", /A\.x/);
  await ann.press("Shift+Tab");
  await becomes(() => ann.the("completion").count(), 0);
  assert.equal(await ann.the("equation").inputValue(), "A.");
});

scenario("history opens in sight, and describes constraints", { layout }, async ({ ann }) => {
  await ann.page.setViewportSize({ width: 1280, height: 720 });
  await ann.select("B");
  await ann.the("history-toggle").click();
  await ann.says("history", /Defined gap, now “B is right of A”/);
  await eventually(async () => {
    const [last, below] = await Promise.all([
      ann.the("change").last().boundingBox(),
      ann.the("equation").boundingBox(),
    ]);
    assert(last && below && last.y + last.height < below.y);
  });
});

scenario("colleagues differ in colour while there are colours left", { layout }, async ({ ann, openTab }) => {
  for (let more = 0; more < 6; more++) await openTab(1);
  await ann.the("people-open").click();
  const colours = () =>
    ann.page
      .locator(".face")
      .evaluateAll((all) => new Set(all.map((it) => it.style.getPropertyValue("--person"))).size);
  await becomes(colours, 8);
});

scenario("a refusal takes the canvas from an explanation", { layout }, async ({ ann }) => {
  await ann.select("B");
  await ann.the("why-x").click();
  await ann.says("why-source", /A\.x/);
  await ann.define("B.x = A.x + 5");
  await ann.pointAt([700, 600]);
  await ann.the("why").waitFor({ state: "hidden" });
  await ann.showsNo("--accent", [540, 150], [640, 175]);
  await ann.shows("--danger", [540, 150], [640, 175]);
});
