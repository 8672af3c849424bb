/** A tab goes on saving while any site can. */

import { box, scenario } from "./harness/scenario";
import { becomes } from "./harness/wait";

const setup = { layout: [box("A", 450, 150)], options: ["--servers", "3"] };

scenario("a tab saves at another site while its own cannot", setup, async ({ ann, bob, cluster }) => {
  const isAtHome = async () => (await ann.the("status-node").textContent())?.startsWith("a-");
  await Promise.all(["a-1", "a-2"].map((name) => cluster.kill(name)));
  await ann.move("A", [50, 0]);
  await bob.has({ "A.x": 500 });
  await becomes(isAtHome, false);

  await cluster.restart("a-1");
  await becomes(isAtHome, true);
  await ann.move("A", [50, 0]);
  await bob.has({ "A.x": 550 });
  // A restarted server vouches for no sync until it has heard from its whole site.
  await cluster.restart("a-2");
});
