/** What a later tab is left with. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Batch, caughtUp, type Loss, notedUs, recognised, worthKeeping } from "../src/model/losses";
import type { Change } from "../src/model/past";

test("idle tabs do not push a closed tab's keepsake out", () => {
  const keepsake = (until_us: number, writer: number, us: number) =>
    JSON.stringify({ until_us, writers: [[writer, us]] });
  const closed = keepsake(0, 1, 20);
  const idle = [1, 2, 3, 4].map((renewal) => keepsake(renewal, 1, 10));
  assert.deepEqual(worthKeeping([closed, ...idle]), [closed, ...idle.slice(1)]);
  const busy = [2, 3, 4, 5].map((writer) => keepsake(9, writer, 30));
  assert.deepEqual(worthKeeping([closed, ...busy]), [closed, ...busy]);
});

test("a shape comes back with a text that was typed before its note and arrived after", () => {
  const noted: Batch = { op: "batch", edits: [{ op: "create", shape: "B", x: 40, part: "OLD" }] };
  const changes = [
    { did: "delete", time_us: 30 },
    { did: "set", time_us: 10, values: { part: "NEW" } },
    { did: "set", time_us: 5, values: { part: "OLD", x: 0 } },
  ] as unknown as Change[];
  assert.deepEqual(caughtUp(noted, 20, changes).edits, [{ op: "create", shape: "B", x: 40, part: "NEW" }]);
});

test("a shape does not come back with a text that a constraint replaced before its note", () => {
  const noted: Batch = { op: "batch", edits: [{ op: "create", shape: "B", part: "NEW" }] };
  const changes = [
    { did: "delete", time_us: 30 },
    { did: "remove", time_us: 10, constraint: "c" },
    { did: "set", time_us: 5, values: { part: "OLD" } },
  ] as unknown as Change[];
  assert.deepEqual(caughtUp(noted, 20, changes).edits, noted.edits);
});

test("a note with no time, as 0.2.0 stored it, takes later texts from the history too", () => {
  const remake: Batch = { op: "batch", edits: [{ op: "create", shape: "B", x: 40, part: "OLD" }] };
  const loss = { deleted: true, restore: null, lost: {}, constraints: [] } as unknown as Loss;
  const { asOfUs } = recognised(loss, { identity: "1", shape: "B", remake });
  assert(asOfUs !== undefined, "the history is not asked");
  const changes = [
    { did: "delete", time_us: 30 },
    { did: "set", time_us: 25, values: { part: "NEW" } },
    { did: "set", time_us: 5, values: { part: "OLD", x: 0 } },
  ] as unknown as Change[];
  assert.deepEqual(caughtUp(remake, notedUs(asOfUs, changes), changes).edits, [
    { op: "create", shape: "B", x: 40, part: "NEW" },
  ]);
});
