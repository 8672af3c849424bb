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
    await ann.choose("branches");
    await ann.enter("branch-name", "aft");
    await ann.the("branch-bar").waitFor();
    await ann.move("A", [0, 50]);
    await ann.sync();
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
