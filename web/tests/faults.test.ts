/** The browser's part in a fault test: it passes on a sound cluster, and fails on one that loses edits. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";
import { missingFrom } from "../faults/judge";
import type { Step } from "../faults/work";
import { Cluster, start } from "./harness/cluster";
import { eventually } from "./harness/wait";

type Line = Record<string, unknown> & { problems: string[] };

/** Runs the script at the first site, and does `meanwhile` after its first step. */
async function run(cluster: Cluster, meanwhile: (step: Line) => Promise<unknown>): Promise<[number, Line]> {
  const options = ["--cluster", cluster.file, "--site", cluster.sites[0], "--seconds", "8"];
  const script = start([process.execPath, join(__dirname, "../faults/main.js"), ...options]);
  const ended = once(script.child, "exit");
  for (;;) {
    const line = JSON.parse(await script.line());
    if (line.event === "report") return [(await ended)[0], line];
    if (line.number === 1) await meanwhile(line);
  }
}

test("the script passes when its relay and a server die", async (t) => {
  const cluster = await Cluster.start(["--sites", "1", "--relays", "1"]);
  t.after(() => cluster.stop());
  const [status, report] = await run(cluster, () => Promise.all([cluster.kill("a-r1"), cluster.kill("a-1")]));
  assert.deepEqual([status, report.problems, report.saved], [0, [], report.steps]);
});

test("the script fails when one of its edits is undone", async (t) => {
  const cluster = await Cluster.start(["--sites", "1", "--servers", "1"]);
  t.after(() => cluster.stop());
  const native = await cluster.native(0);
  const [status, report] = await run(cluster, async ({ shape }) => {
    const attribute = `${shape}.y`;
    // A step is reported once it shows in the tab, which is before other copies have it.
    await eventually(async () => {
      const { values } = await native.ask({ op: "get", attrs: [attribute] }, "values");
      assert.notDeepEqual(values, { [attribute]: null });
    });
    await native.ask({ op: "set", values: { [attribute]: 0 } }, "saved");
  });
  assert.equal(status, 1);
  assert.match(report.problems.join(), /has moved|lost: /);
});

test("a step that the history lacks, or has out of order, is missing", () => {
  const steps = [1, 2, 1].map((x): Step => ({ did: "drag", shape: "A", values: { x } }));
  const missing = (...xs: number[]) =>
    missingFrom(
      xs.map((x) => ({ values: { x, y: 0 } })),
      steps,
    ).length;
  assert.deepEqual([missing(1, 5, 2, 1), missing(1, 2), missing(1, 1, 2), missing()], [0, 1, 1, 3]);
});
