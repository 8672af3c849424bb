// Plays a Loft script against Hocuspocus, open loop, and prints a report with the fields that `loft load` has.
//
//   node src/main.ts LAYOUT SCRIPT full|shared FLUSH_DELAY_MS

import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { type Edit, encodeLayout, readLines } from "./document.ts";
import type { Line, PlayerService } from "./player.ts";
import { now, start } from "./processes.ts";
import type { ServerService } from "./server.ts";

type ScriptLine = { at: number; client: number } & (Edit | { op: "online" });

/** Time for garbage collection after opening, and then for the players to be given their lines. */
const [SETTLE_MS, LEAD_MS] = [2_000, 100];
const PATIENCE_MS = 300_000;
/** A player with a full-size document takes about 2 GB. */
const MOST_PLAYERS = 20;

const [layoutPath, scriptPath, copies, flushDelay] = process.argv.slice(2);
const layout = encodeLayout(layoutPath);
const script = readLines<ScriptLine>(scriptPath);
const lines = script.flatMap(({ at, client, ...edit }): Line[] =>
  edit.op === "online" ? [] : [{ at, client, edit }],
);
const numbers = [...new Set(script.map((line) => line.client))];

const server = start<ServerService>("server.ts");
const port = await server("listen", { layout, flushDelayMs: Number(flushDelay) });
const count = Math.min(MOST_PLAYERS, availableParallelism(), numbers.length);
const players = Array.from({ length: count }, (_, index) => ({
  call: start<PlayerService>("player.ts"),
  plays: (client: number) => client % count === index,
}));
const shared = copies === "shared";
await Promise.all(
  players.map(({ call, plays }) => call("open", { layout, port, numbers: numbers.filter(plays), shared })),
);

const measureBusy = () =>
  Promise.all([server("busy", null), ...players.map(({ call }) => call("busy", null))]);
await sleep(SETTLE_MS);
await measureBusy();
const startMs = now() + LEAD_MS;
setTimeout(() => assert.fail("some edits never arrived"), (script.at(-1)?.at ?? 0) + PATIENCE_MS);
const playing = players.map(({ call, plays }) =>
  call("play", { lines: lines.filter((line) => plays(line.client)), startMs }),
);
const sent = (await Promise.all(playing)).flat();
const [serverBusy, ...playersBusy] = await measureBusy();
const lastEdits = [...new Map(sent.map((edit) => [edit.client, edit])).values()];
const arrivals = await Promise.all(players.map(({ call }) => call("drain", lastEdits)));
const digests = await Promise.all([
  server("fingerprint", null),
  ...players.map(({ call }) => call("fingerprints", null)),
]);
assert.equal(new Set(digests.flat()).size, 1, "the copies differ");
assert(sent.length > 0.95 * lines.length, "too many edits named shapes that their author lacked");

const latencies = Float64Array.from(
  sent,
  ({ client, tick, dueMs }) => Math.max(...arrivals.map((times) => times[client][tick])) - dueMs,
).sort();
const [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1].map(
  (part) => latencies[Math.ceil(part * sent.length) - 1],
);
console.log(
  JSON.stringify({
    clients: numbers.length,
    edits: lines.length,
    visible_ms: { p50, p99, p999, max },
    busy: { server: serverBusy, players: Math.max(...playersBusy) },
  }),
);
process.exit();
