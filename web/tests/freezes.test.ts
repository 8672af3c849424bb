/** Freezing a block, being stopped by it, mending it and thawing it. */

import colours from "../../crates/drawing/look/colours.json";
import { box, scenario, tie } from "./harness/scenario";
import { becomes } from "./harness/wait";

const layout = [
  box("A", 450, 150, { system: "ballast", label: "Pump" }),
  box("B", 600, 150, { system: "ballast", label: "Filter" }),
  box("C", 750, 150, { system: "fuel" }),
  tie("ab", "B.x = A.x + 150"),
  tie("bc", "C.x = B.x + 150"),
];
const FROST = colours["frozen-soft"].light;

scenario(
  "a frozen selection looks frozen, stops a colleague, and is thawed",
  { layout },
  async ({ ann, bob }) => {
    await ann.select("A", "B");
    await ann.the("freeze-open").click();
    await ann.the("freeze-note").fill("in the pipe shop");
    await ann.enter("freeze-name", "block-12");
    await ann.select("C");
    await bob.shows(FROST, [440, 140], [540, 220]);

    await bob.move("A", [0, 100]);
    await bob.says("problem", /A is frozen.*admin's freeze block-12 \(in the pipe shop\)/s);
    await bob.says("frozen", /block-12.*in the pipe shop.*Frozen by admin/s);
    await bob.move("C", [100, 0]);
    await bob.says("problem", /C is held by a freeze.*block-12/s);
    await bob.select("B");
    await bob.press("Delete");
    await bob.says("problem", /B is in admin's freeze block-12/);

    await ann.select("B");
    await ann.the("freeze-thaw").click();
    await ann.the("confirm").click();
    await bob.showsNo(FROST, [440, 140], [540, 220]);
    await bob.has({ "A.x": 450, "A.y": 150, "C.x": 750 });
    await bob.enter("attr-x", "610");
    await ann.has({ "A.x": 460, "C.x": 760 });
  },
);

scenario("a laptop's deletion is a breach, which one click mends", { layout }, async ({ ann, bob }) => {
  await bob.setOnline(false);
  await ann.the("filter-open").click();
  await ann.the("tick-system-ballast").click();
  await ann.says("filter-summary", /^2 shapes/);
  await ann.choose("freezes");
  await ann.enter("freeze-name", "ballast");
  await ann.sync();

  await bob.select("A");
  await bob.enter("attr-y", "400");
  await bob.select("B");
  await bob.press("Delete");
  await bob.has({ "B.x": null });
  await bob.select("C");
  await bob.enter("attr-x", "900");
  await bob.setOnline(true);
  await ann.wasTold(/B was deleted from admin's freeze ballast/);
  await ann.says("problem-count", /1 problem/);
  await bob.has({ "A.y": 150 });
  await bob.wasTold(/Your change to A gave way\. It is held by admin's freeze ballast/);
  await ann.choose("freezes");
  await ann.says("freeze", /deleted/);
  await ann.press("Escape");

  await ann.the("losses-open").click();
  await ann.the("losses").getByTestId("freeze-mend").click();
  await ann.wasTold(/being mended, but not with every tie: bc, on C and B, no longer fits/);
  await bob.has({ "B.x": 600, "B.label": "Filter" });
  await ann.says("problem-count", /No problems/);
  await bob.choose("freezes");
  await bob.the("freeze-select").click();
  await becomes(async () => (await bob.selection()).sort(), ["A", "B"]);
});

scenario("after a thaw the inbox still blames the freeze", { layout }, async ({ ann, bob }) => {
  await bob.setOnline(false);
  await bob.select("A");
  await bob.enter("attr-y", "400");
  await ann.select("A");
  await ann.the("freeze-open").click();
  await ann.enter("freeze-name", "aft");
  await ann.sync();
  await bob.setOnline(true);
  await bob.sync();
  await ann.the("freeze-thaw").click();
  await ann.the("confirm").click();
  await bob.the("losses-open").click();
  await bob.says("loss", /Your change to A gave way to a freeze, which no longer holds it/);
});

scenario("a rejected freeze stays in its owner's inbox", { layout }, async ({ ann, bob }) => {
  await ann.setOnline(false);
  await ann.select("A", "B");
  await ann.the("freeze-open").click();
  await ann.enter("freeze-name", "aft");
  await bob.select("A", "B");
  await bob.press("Delete");
  await bob.sync();
  await ann.setOnline(true);
  await ann.the("losses-open").click();
  await ann.says("loss", /aft was not frozen/);
});

scenario("Thaw spares a freeze's namesake", { layout }, async ({ ann, bob }) => {
  async function freeze(): Promise<void> {
    await bob.the("freeze-open").click();
    await bob.enter("freeze-name", "block-12");
    await bob.the("freeze-thaw").waitFor();
    for (const tab of [bob, ann]) await tab.sync();
  }
  for (const tab of [ann, bob]) await tab.select("A");
  await freeze();
  for (const tab of [ann, bob]) await tab.the("freeze-thaw").click();
  await bob.the("confirm").click();
  await bob.the("frozen").waitFor({ state: "hidden" });
  await freeze();
  await ann.the("confirm").click();
  await ann.wasTold(/thawed already/);
  await ann.the("freeze-thaw").waitFor();
});
