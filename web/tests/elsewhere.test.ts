/** A tab goes on saving while any site can. */

import { box, scenario } from "./harness/scenario";
import { becomes } from "./harness/wait";

const setup = { layout: [box("A", 450, 150)], options: ["--servers", "3"] };

scenario("a tab saves at another site while its own cannot", setup, async ({ ann, bob, cluster }) => {
  const isAtHome = async () => (await ann.the("status-node").textContent())?.startsWith("a-");
  await Promise.all(["a-1", "a-2"].map((name) => cluster.kill(name)));
  await ann.move("A", [50, 0]);
  await bob.has({ "A.x": 500 });
  // The survivor may show nothing that only it holds, so news must come from another site.
  await bob.move("A", [0, 50]);
  await ann.has({ "A.y": 200 });
  await becomes(isAtHome, false);

  await cluster.kill("a-3");
  await ann.move("A", [50, 0]);
  await bob.has({ "A.x": 550 });
  await becomes(isAtHome, false);

  await Promise.all(["a-1", "a-2", "a-3"].map((name) => cluster.restart(name)));
  await becomes(isAtHome, true);
  await ann.move("A", [50, 0]);
  await bob.has({ "A.x": 600 });
});

scenario(
  "a tab that saves unseen does not say that it is offline",
  { layout: setup.layout },
  async ({ ann, bob, cluster }) => {
    cluster.cut(["a", "b"], ["b", "a"], ["a", "c"], ["c", "a"]);
    await ann.is("cut-off");
    await ann.move("A", [50, 0]);
    await becomes(() => ann.the("status").getAttribute("data-unsaved"), "0");
    await cluster.kill("a-1");
    await ann.move("A", [50, 0]);
    await ann.is("unfed");
    await becomes(() => ann.the("status").getAttribute("data-unsaved"), "0");

    cluster.cut();
    await cluster.restart("a-1");
    await ann.is("saved");
    await bob.has({ "A.x": 550 });
  },
);
