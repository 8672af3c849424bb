/** Both people hear of work that one of them wiped unseen, on a list that stays. */

import assert from "node:assert/strict";
import { box, scenario, tie } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { becomes } from "./harness/wait";

const layout = [box("A", 450, 150), box("B", 700, 300), box("C", 450, 450)];

function counts(tab: Tab, number: number): Promise<void> {
  return becomes(
    () => tab.page.locator("[data-testid=losses-open]:visible").allInnerTexts(),
    number ? [`${number} lost`] : [],
  );
}

async function relabel(tab: Tab, shape: string, label: string): Promise<void> {
  await tab.select(shape);
  await tab.enter("attr-label", label);
  await tab.has({ [`${shape}.label`]: label });
}

async function reload(tab: Tab): Promise<void> {
  await tab.page.reload();
  await tab.opened();
}

scenario(
  "an author whose edit is overridden is told, and so is the other",
  { layout },
  async ({ ann, bob }) => {
    await ann.setOnline(false);
    await ann.move("A", [50, 0]);
    await ann.has({ "A.x": 500 });
    // Which is later depends on two clocks, so either may win.
    await bob.move("A", [150, 0]);
    await bob.sync();
    await ann.setOnline(true);
    await ann.sync();
    const [x] = await ann.values("A.x");
    await bob.has({ "A.x": x });
    await (x === 600 ? ann : bob).wasTold(/A colleague changed A at the same time/);
    await (x === 600 ? bob : ann).wasTold(/You changed A without having seen/);
  },
);

scenario("a drag is overridden by one that goes on longer", { layout }, async ({ ann, bob }) => {
  await bob.holding("Alt", () =>
    bob.drag("A", [20, 0], async () => {
      await ann.has({ "A.x": 470 });
      await ann.move("A", [100, 0]);
      await bob.has({ "A.x": 570 });
      await ann.sync();
      await bob.page.waitForTimeout(500);
      await bob.pointAt([530, 180]);
    }),
  );
  await ann.has({ "A.x": 490 });
  await bob.wasTold(/You changed A without having seen/);
  await ann.the("losses-open").click();
  await ann.says("loss", /changed A at the same time as you[\s\S]*x\s+570\s+490/);
  await ann.the("loss-take-back").click();
  await bob.has({ "A.x": 570 });
  await counts(ann, 0);
});

scenario("those who work in turn are told nothing", { layout }, async ({ ann, bob }) => {
  for (const [tab, other, x] of [
    [ann, bob, 480],
    [bob, ann, 510],
    [ann, bob, 540],
  ] as const) {
    await tab.move("A", [30, 0]);
    await other.has({ "A.x": x });
  }
  await bob.select("A");
  await bob.press("Delete");
  await ann.has({ "A.x": null });
  for (const tab of [ann, bob]) await tab.sync();
  for (const tab of [ann, bob]) await counts(tab, 0);
});

scenario(
  "every loss of a return is listed until it is dealt with",
  { layout },
  async ({ ann, bob, openTab }) => {
    await ann.setOnline(false);
    await relabel(ann, "A", "Ann’s <b>A</b>");
    for (const shape of ["A", "B", "C"]) await relabel(bob, shape, `Bob’s ${shape}`);
    await bob.sync();
    await relabel(ann, "B", "Ann’s B");
    await ann.select("C");
    await ann.press("Delete");
    await ann.setOnline(true);
    for (const tab of [ann, bob]) {
      await counts(tab, 3);
      await reload(tab);
      await counts(tab, 3);
      await tab.the("losses-open").click();
    }
    await ann.says("loss", /label\s+“Ann’s <b>A<\/b>”\s+“Bob’s A”/);
    await ann.says("loss", /You deleted C while .* was working on it/);
    await bob.says("loss", /label\s+“Bob’s B”\s+“Ann’s B”/);

    await bob.page.getByRole("button", { name: "Bring it back" }).click();
    await ann.has({ "C.x": 450, "C.label": "Bob’s C" });
    await ann.page.getByRole("button", { name: "Restore theirs" }).click();
    await bob.has({ "B.label": "Bob’s B" });
    for (const tab of [ann, bob]) await counts(tab, 1);
    await bob.the("loss-dismiss").click();
    await counts(bob, 0);
    await bob.sync();
    const second = await openTab(0);
    await counts(second, 1);
    await ann.the("losses-dismiss").click();
    await counts(second, 0);
    await reload(ann);
    await counts(ann, 0);
  },
);

scenario("a drag is watched by the next tab, however soon that opens", { layout }, async ({ ann, bob }) => {
  await bob.setOnline(false);
  await ann.move("A", [40, 0]);
  await ann.selection();
  await ann.sync();
  await reload(ann);
  await bob.move("A", [-60, 0]);
  await bob.setOnline(true);
  await counts(ann, 1);
});

for (const isHeld of [true, false]) {
  scenario(
    `so is the last move of a key that is ${isHeld ? "held" : "tapped"}`,
    { layout },
    async ({ ann, bob }) => {
      await bob.setOnline(false);
      await ann.select("A");
      const { keyboard } = ann.page;
      for (let count = 0; count < 5; count++)
        await (isHeld ? keyboard.down("ArrowRight") : keyboard.press("ArrowRight"));
      if (isHeld) await keyboard.up("ArrowRight");
      await ann.selection();
      await ann.sync();
      await reload(ann);
      await bob.move("A", [-60, 0]);
      await bob.setOnline(true);
      await counts(ann, 1);
    },
  );
}

const tied = [...layout, tie("level", "B.y = A.y + 150")];

scenario(
  "an edit to a deleted shape is listed after a reopen",
  { layout: tied },
  async ({ ann, bob, openTab }) => {
    await ann.setOnline(false);
    await relabel(ann, "A", "Inlet");
    await ann.stored();
    await ann.page.close();
    await bob.select("A");
    await bob.press("Delete");
    await bob.has({ "A.x": null });
    await bob.sync();
    const again = await openTab(0);
    await bob.wasTold(/You deleted A while a colleague was working on it/);
    await again.the("losses-open").click();
    await again.says("loss", /deleted A, so your change to it is gone too[\s\S]*“Inlet”/);
    await again.the("loss-take-back").click();
    await bob.has({ "A.label": "Inlet", "A.x": 450 });
    await bob.move("A", [0, 20]);
    await again.has({ "B.y": 320 });
  },
);

scenario("a loss that cannot be taken back stays, with the reason", { layout }, async ({ ann, bob }) => {
  await ann.setOnline(false);
  await ann.move("A", [50, 0]);
  await bob.constrain("lock", "A");
  await bob.sync();
  await ann.setOnline(true);
  await ann.the("losses-open").click();
  await ann.the("loss-take-back").click();
  await ann.wasTold(/could be brought back: A.x is held/);
  assert.equal(await ann.the("loss").count(), 1);
});

scenario("what is typed has not seen what a colleague set meanwhile", { layout }, async ({ ann, bob }) => {
  const ways = [() => ann.the("attr-label").click(), () => ann.press("Enter")];
  for (const [index, shape] of ["A", "B"].entries()) {
    await ann.select(shape);
    await ways[index]();
    await ann.page.locator("input:focus").pressSequentially("Ann’s");
    await relabel(bob, shape, "Bob’s");
    await ann.has({ [`${shape}.label`]: "Bob’s" });
    await ann.press("Enter");
    for (const tab of [ann, bob]) await counts(tab, index + 1);
  }
  await bob.the("losses-open").click();
  await bob.says("loss", /label\s+“Bob’s”\s+“Ann’s”/);
});

scenario("saved work is still watched after a reload", { layout }, async ({ ann, bob }) => {
  await bob.setOnline(false);
  for (const shape of ["A", "B"]) await relabel(ann, shape, "Ann’s");
  await ann.sync();
  await reload(ann);
  await bob.select("A");
  await bob.press("Delete");
  await bob.setOnline(true);
  await ann.wasTold(/deleted A, so your change to it is gone too/);
  await bob.has({ "B.label": "Ann’s" });
  await relabel(bob, "B", "In turn");
  await ann.has({ "B.label": "In turn" });
  await ann.the("losses-open").click();
  await ann.the("loss-take-back").click();
  await bob.has({ "A.label": "Ann’s" });
  await ann.sync();
  await counts(ann, 0);
});

scenario("a second conflict on a value takes the place of the first", { layout }, async ({ ann, bob }) => {
  for (const round of [1, 2]) {
    await ann.select("A");
    await ann.the("attr-label").click();
    await ann.page.locator("input:focus").pressSequentially(`Ann ${round}`);
    await ann.selection();
    await relabel(bob, "A", `Bob ${round}`);
    await ann.has({ "A.label": `Bob ${round}` });
    await ann.press("Enter");
    await ann.sync();
    await bob.sync();
    await counts(bob, 1);
  }
  await bob.the("losses-open").click();
  await bob.says("loss", /“Bob 2”\s+“Ann 2”/);
});

scenario(
  "a shape comes back with what a colleague set while no tab was open",
  { layout },
  async ({ ann, bob, openTab }) => {
    await ann.setOnline(false);
    await relabel(ann, "A", "Inlet");
    await ann.stored();
    await ann.page.close();
    await bob.select("A");
    await bob.enter("attr-part", "P-7");
    await bob.has({ "A.part": "P-7" });
    await bob.press("Delete");
    await bob.has({ "A.x": null });
    await bob.sync();
    const again = await openTab(0);
    await again.the("losses-open").click();
    await again.the("loss-take-back").click();
    await bob.has({ "A.label": "Inlet", "A.part": "P-7" });
  },
);

scenario(
  "saved work that goes with its shape while no tab is open can be brought back",
  { layout },
  async ({ ann, bob, openTab }) => {
    await bob.setOnline(false);
    await relabel(ann, "A", "Inlet");
    await ann.sync();
    await ann.page.close();
    await bob.select("A");
    await bob.press("Delete");
    await bob.has({ "A.x": null });
    await bob.setOnline(true);
    await bob.sync();
    const again = await openTab(0);
    await again.the("losses-open").click();
    await again.the("loss-take-back").click();
    await bob.has({ "A.label": "Inlet", "A.x": 450 });
  },
);

scenario(
  "what a closed tab did is watched by one that stays open",
  { layout },
  async ({ ann, bob, openTab }) => {
    await bob.setOnline(false);
    const second = await openTab(0);
    await relabel(second, "A", "Inlet");
    await second.sync();
    await second.page.close();
    await relabel(bob, "A", "Outlet");
    await bob.setOnline(true);
    for (const tab of [ann, bob]) await counts(tab, 1);
  },
);

scenario("work that was brought back is not lost again for an offline twin", { layout }, async (scene) => {
  const { ann, bob, openTab } = scene;
  await bob.setOnline(false);
  await relabel(ann, "A", "Inlet");
  await ann.sync();
  const twin = await openTab(0);
  await ann.setOnline(false);
  await bob.select("A");
  await bob.press("Delete");
  await bob.setOnline(true);
  await twin.the("losses-open").click();
  await twin.the("loss-take-back").click();
  await twin.sync();
  await ann.setOnline(true);
  for (const tab of [ann, bob, twin]) {
    await tab.sync();
    await tab.has({ "A.label": "Inlet" });
    await counts(tab, 0);
  }
});

scenario("a user has one inbox in every browser and at every site", { layout, people: 3 }, async (scene) => {
  const { ann, bob, cat, cluster } = scene;
  cluster.command("user", "add", "kari", "--role", "editor");
  const token = cluster.command("token", "create", "kari").trim();
  const signIn = async (tab: Tab, site: number) => {
    await tab.page.goto("about:blank");
    await tab.open(`${cluster.urlAt(site).split("#")[0]}#secret=${token}&view=0,0,1280,800`);
  };
  await signIn(ann, 0);
  await bob.setOnline(false);
  await relabel(ann, "A", "Inlet");
  await ann.sync();
  await relabel(bob, "A", "Outlet");
  await bob.setOnline(true);
  await signIn(cat, 2);
  for (const tab of [ann, bob, cat]) await counts(tab, 1);
  await cat.the("losses-open").click();
  await cat.says("loss", /“Inlet”\s+“Outlet”/);
  await cat.the("loss-dismiss").click();
  for (const tab of [ann, cat]) await counts(tab, 0);
  await bob.sync();
  await counts(bob, 1);
});

scenario(
  "a site that is cut off tells the loser at once, and the winner after the heal",
  { layout },
  async (scene) => {
    const { ann, bob, cluster } = scene;
    cluster.isolate(2);
    await bob.setOnline(false);
    await relabel(ann, "A", "Inlet");
    await bob.select("A");
    await bob.press("Delete");
    await bob.setOnline(true);
    await ann.the("losses-open").click();
    await ann.says("loss", /deleted A[\s\S]*“Inlet”[\s\S]*Bring it back/);
    cluster.isolate();
    for (const tab of [ann, bob]) await tab.sync();
    for (const tab of [ann, bob]) await counts(tab, 1);
    await ann.says("loss", /at \d/);
  },
);

scenario(
  "a rejection stays through gestures and a reload until it is dismissed",
  { layout },
  async ({ ann, bob }) => {
    const isShown = async () => {
      await ann.says("problem", /rejected: it closes a loop\s+B\.y = A\.y \+ 170/);
      await ann.shows("--danger", [400, 130], [960, 430]);
    };
    await ann.setOnline(false);
    await ann.define("B.y = A.y + 170");
    await bob.define("B.y = A.y + 150");
    await bob.sync();
    await ann.setOnline(true);
    await ann.drag("C", [40, 0], isShown);
    await ann.press("ArrowRight", "Escape", "Escape");
    await relabel(ann, "C", "Spare");
    await isShown();
    await ann.sync();
    await reload(ann);
    await isShown();
    await ann.the("losses-open").click();
    await ann.says("loss", /rejected: it closes a loop\.\s+B\.y = A\.y \+ 170/);
    await ann.the("problem-dismiss").click();
    await counts(ann, 0);
    await ann.the("problem").waitFor({ state: "hidden" });
    await counts(bob, 0);
  },
);

scenario("a reload announces no loss again", { layout: [box("A", 450, 150)] }, async ({ ann, bob }) => {
  await ann.setOnline(false);
  await ann.move("A", [50, 0]);
  await ann.stored();
  await bob.move("A", [100, 0]);
  await ann.setOnline(true);
  await ann.wasTold(/their change stands/);
  await ann.sync();
  await ann.page.reload();
  await ann.opened();
  await becomes(async () => Boolean(await ann.latest("arrival")), true);
  await ann.sync();
  assert.deepEqual(await ann.page.evaluate("notices"), []);
  await ann.says("losses-open", /1 lost/);
});
