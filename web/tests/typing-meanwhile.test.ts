/** What is typed or cut goes where it was meant to, whatever a colleague does meanwhile. */

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { box, scenario, tie } from "./harness/scenario";
import type { Tab } from "./harness/tab";

const layout = [box("A", 450, 150, { steel: "316L" }), box("B", 650, 300), tie("gap", "B.x = A.right + 120")];

const removals: [string, [string, ...string[]], string, (bob: Tab) => Promise<unknown>][] = [
  ["set-all-name", ["A", "B"], "B", (bob) => bob.press("Delete")],
  ["attr-steel", ["A"], "A", (bob) => bob.enter("attr-steel", "")],
  ["constraint-gap", ["A"], "A", (bob) => bob.the("constraint-remove").click()],
];
for (const [testid, selected, other, remove] of removals) {
  scenario(
    `Backspace stays in ${testid} when a colleague removes its subject`,
    { layout },
    async ({ ann, bob }) => {
      await ann.select(...selected);
      await ann.the(testid).click();
      await ann.page.keyboard.type("305");
      await bob.select(other);
      await remove(bob);
      await hears(ann, bob);
      await ann.press("Backspace");
      await hears(bob, ann);
      await bob.has({ "A.x": 450 });
      assert.equal(await ann.the(testid).inputValue(), "30");
    },
  );
}

async function hears(hearer: Tab, author: Tab): Promise<void> {
  for (const tab of [author, hearer]) {
    await tab.sync();
    await tab.selection();
  }
}

scenario(
  "a new attribute is not given to its deleted shape's namesake",
  { layout },
  async ({ ann, bob, cluster }) => {
    await ann.select("A");
    await ann.the("attr-add").click();
    await ann.the("attr-new-name").fill("depth");
    await ann.the("attr-new-value").fill("50 mm");
    await bob.select("A");
    await bob.press("Delete");
    await ann.has({ "A.x": null });
    await bob.sync();
    const file = `${cluster.file}.new.jsonl`;
    writeFileSync(file, JSON.stringify(box("A", 100, 600)));
    cluster.command("import", file);
    await ann.has({ "A.x": 100 });
    await ann.press("Enter");
    await ann.says("problem", /deleted A while you were typing “50 mm”/);
    await ann.has({ "A.depth": null });
  },
);

scenario(
  "a form that was opened on a branch adds nothing to the live layout",
  { layout },
  async ({ ann, cluster }) => {
    await startBranch(ann);
    await ann.the("attr-add").click();
    cluster.command("branch", "discard", "aft", "--yes");
    await ann.wasTold(/live layout/);
    await ann.press("d", "Tab", "5", "Enter");
    await ann.says("problem", /begun before this tab left the branch/);
    await ann.has({ "A.d": null });
  },
);

const many = Array.from({ length: 120 }, (_, at) => box(`Z${at}`, 3000 + at * 100, 3000));

scenario(
  "a cut has not seen what was saved while its question was up",
  { layout: [...layout, ...many] },
  async ({ ann, bob }) => {
    await ann.the("canvas").focus();
    await ann.press("ControlOrMeta+a", "ControlOrMeta+x");
    await ann.the("confirm").waitFor();
    await bob.select("A");
    await bob.enter("attr-y", "100");
    await ann.has({ "A.y": 100 });
    await bob.sync();
    await ann.the("confirm").click();
    await bob.says("losses-open", /^1 lost/);
  },
);

async function startBranch(tab: Tab): Promise<void> {
  await tab.the("branch-bar").waitFor({ state: "hidden" });
  await tab.choose("branches");
  await tab.enter("branch-name", "aft");
  await tab.the("branch-bar").waitFor();
  await tab.move("A", [0, 50]);
  await tab.sync();
}

async function reviewBranchOf(author: Tab, reviewer: Tab): Promise<void> {
  await startBranch(author);
  await hears(reviewer, author);
  await reviewer.choose("branches");
  await reviewer.the("branch-open").click();
  await reviewer.the("review-publish").waitFor();
}

async function beginComment(tab: Tab, shape: string): Promise<void> {
  await tab.the("canvas").focus();
  await tab.press("c");
  await tab.click(shape);
}

scenario("Discard spares a branch's namesake", { layout }, async ({ ann, bob, cluster }) => {
  await reviewBranchOf(bob, ann);
  await ann.the("review-discard").click();
  cluster.command("branch", "publish", "aft");
  await startBranch(bob);
  await hears(ann, bob);
  await ann.the("confirm").click();
  await hears(bob, ann);
  assert.equal((await bob.latest("branches")).current, "aft");
  await ann.wasTold(/The branch aft has been published/);
});

scenario("a comment is not put on a branch's namesake", { layout }, async ({ ann, bob, cluster }) => {
  await reviewBranchOf(bob, ann);
  await ann.the("branch-comments").click();
  await ann.the("comment-text").fill("Approved");
  cluster.command("branch", "publish", "aft");
  await startBranch(bob);
  await hears(ann, bob);
  await ann.press("Enter");
  await ann.wasTold(/The branch aft has been published/);
  assert.equal(await ann.the("comment-text").inputValue(), "Approved");
  await hears(bob, ann);
  await bob.says("branch-comments", /^Comments$/);
});

for (const way of ["tool", "inspector"]) {
  scenario(
    `a comment by the ${way} is not put on a shape's namesake`,
    { layout },
    async ({ ann, cluster }) => {
      if (way === "tool") await beginComment(ann, "A");
      else await ann.select("A").then(() => ann.the("comment-on").click());
      await ann.the("comment-text").fill("Scrap it");
      const script = await cluster.native(0);
      await script.ask({ op: "delete", shape: "A" }, "saved");
      await script.ask({ op: "create", ...box("A", 500, 500) }, "saved");
      await ann.has({ "A.x": 500 });
      await ann.press("Enter");
      await ann.wasTold(/That shape has been deleted/);
      assert.equal(await ann.the("comment-text").inputValue(), "Scrap it");
      await ann.press("Escape");
      await beginComment(ann, "A");
      assert.equal(await ann.the("comment-text").inputValue(), "");
    },
  );
}

scenario("a reply's keys stay in its box when the thread is deleted", { layout }, async ({ ann, bob }) => {
  await beginComment(bob, "A");
  await bob.enter("comment-text", "Too low?");
  await ann.the("canvas").focus();
  await ann.press("Shift+C");
  await ann.the("thread").click();
  await ann.the("comment-text").click();
  await bob.the("comment-delete").click();
  await bob.the("confirm").click();
  await ann.says("thread-title", /has been deleted/);
  await ann.press("Shift+R");
  assert.equal(await ann.the("comment-text").inputValue(), "R");
});

scenario("the equation box outlasts the selected shape", { layout }, async ({ ann, bob }) => {
  await ann.select("B");
  await ann.the("equation").click();
  await ann.page.keyboard.type("A.y = ");
  await bob.select("B");
  await bob.press("Delete");
  await hears(ann, bob);
  await ann.the("selection-title").waitFor({ state: "hidden" });
  await ann.press("ControlOrMeta+a", "Backspace");
  assert.equal(await ann.the("equation").inputValue(), "");
  await ann.has({ "A.x": 450 });
});

const three = [box("A", 450, 150), box("B", 650, 300), box("C", 750, 500)];

scenario("a typed gap outlasts one of the selected shapes", { layout: three }, async ({ ann, bob }) => {
  await ann.select("A", "B", "C");
  await ann.the("recipe-gap").pressSequentially("50");
  await bob.select("C");
  await bob.press("Delete");
  await hears(ann, bob);
  await ann.press("Tab");
  await ann.says("selection-title", /2 shapes/);
  await ann.the("recipe-right-of").click();
  await bob.has({ "B.x": 580 });
});

scenario(
  "a label's box that was opened on a branch spares the live one",
  { layout },
  async ({ ann, cluster }) => {
    await startBranch(ann);
    await ann.click("A", 2);
    await ann.the("prompt").waitFor();
    cluster.command("branch", "publish", "aft");
    await ann.the("branch-bar").waitFor({ state: "hidden" });
    await ann.press("Q", "Enter");
    await ann.says("problem", /begun before this tab left the branch/);
  },
);

const pipe = {
  shape: "P",
  kind: "pipe",
  x1: 470,
  y1: 370,
  x2: 870,
  y2: 370,
  z1: 100,
  z2: 100,
  spec: "CS150",
};

scenario("the boxes for pipes have seen only what they showed", { layout: [pipe] }, async ({ ann, bob }) => {
  await ann.select("P");
  await bob.select("P");
  // Typing that is given up leaves the next box alone.
  await ann.the("attr-bore").fill("5");
  await ann.press("Escape");
  await bob.enter("piping-welds", "150");
  await ann.has({ "P.field_welds": 150 });
  await ann.enter("piping-welds", "250");
  await bob.has({ "P.field_welds": 250 });

  await ann.the("piping-spec").fill("SS10");
  await ann.selection();
  await bob.enter("piping-spec", "CU");
  await ann.has({ "P.spec": "CU" });
  await ann.press("Enter");
  await bob.has({ "P.spec": "SS10" });
  await hears(bob, ann);
  await bob.says("losses-open", /^1 lost/);
  await bob.the("losses-open").click();
  await bob.says("losses", /CU/);
});
