/** The worker: a full copy, the gestures and the canvas, all off the page's main thread. */

import { Journal, Session } from "loft-wasm";
import type { Requests, Start, ToPage, ToWorker } from "../model/messages";
import { Connection } from "./connection";
import { Minimap } from "./draw/minimap";
import { Raster, SURFACES } from "./draw/raster";
import { Picture } from "./draw/shapes";
import { View } from "./draw/view";
import { countLacking, watchEntries } from "./elsewhere";
import { Frames } from "./frames";
import { Commenting } from "./gestures/commenting";
import { Idle } from "./gestures/idle";
import { Piping } from "./gestures/piping";
import { Placing } from "./gestures/placing";
import { Holding } from "./holding";
import { Keeping } from "./keeping";
import { gather, Kept } from "./kept";
import { announce } from "./notices";
import { tell } from "./page";
import { requests } from "./requests";
import { type Context, Stage } from "./stage";
import { Store } from "./store";
import { loadWasm } from "./wasm";

const wasm = loadWasm();
const handlers: Partial<Requests> = { start };
let askedAfter: (moves?: number) => void = () => {};

/** The store opens while the WebAssembly compiles. */
const storeName = ({ cluster, layout, user }: Start) => `loft/${cluster}/${layout}/${user}`;

/** Gives the function that reads the entries which this tab may not send, if it may not send all. */
async function openWithheld(setup: Start): Promise<(() => Promise<Uint8Array[]>) | null> {
  if (!setup.readOnly || setup.release) return null;
  const store = await Store.open(storeName(setup), true, () => {}).catch(() => null);
  return store && (() => store.withheld(setup.canComment));
}

async function openStore(setup: Start, journal: Promise<Journal>): Promise<Store | null> {
  const warn = (text: string) => tell("notice", { key: "store", tone: "warning", text });
  try {
    const store = await Store.open(storeName(setup), setup.readOnly, (error) =>
      warn(`Some edits that this browser had stored cannot be read (${error}).`),
    );
    await store.restore(await journal);
    return store;
  } catch (error) {
    warn(`This browser cannot store edits (${error}), so unsaved ones last only as long as this tab.`);
    return null;
  }
}

async function start(setup: Start): Promise<void> {
  const kept = setup.isKept ? new Kept(setup) : null;
  const reading = kept?.read();
  const holding = new Holding(setup);
  const readingHeld = setup.release ? null : holding.read();
  const journal = wasm.then(async ({ memory }) => {
    const start = performance.now();
    await kept?.restoreImage(memory);
    performance.measure("image", { start });
    return new Journal();
  });
  const store = setup.readOnly && !setup.canComment ? null : await openStore(setup, journal);
  const readWithheld = await openWithheld(setup);
  const withheld = (await readWithheld?.().catch(() => null)) ?? [];
  const [{ memory }] = await Promise.all([wasm, journal, readingHeld]);
  const [seed] = crypto.getRandomValues(new BigUint64Array(1));
  const relays = setup.nodes.filter(({ role }) => role === "relay").length;
  const far = setup.nodes.filter(({ site }) => site !== setup.nodes[0].site).length;
  const { layout, secret, nodes } = setup;
  const ways = Uint32Array.of(relays, nodes.length - relays - far, far);
  const pieces = reading && gather(setup, await reading);
  const session = new Session(layout, secret, ways, seed, await journal, pieces, performance.now());
  holding.resume(session);
  if (setup.memos) session.insistOn(setup.memos);
  else if (kept) kept.isGivenUp = true;
  session.site = nodes[0].site;
  askedAfter = (moves) => session.askedAfter(moves);

  const stage = new Stage(session, setup.readOnly);
  const connection = new Connection(session, setup, store, new Keeping(session, setup, kept, holding));
  const surface = (canvas: OffscreenCanvas) => canvas.getContext("2d", { alpha: false }) as Context;
  const minimap = new Minimap(stage, surface(setup.minimap), new Raster(session, memory, SURFACES.minimap));
  const raster = new Raster(session, memory, SURFACES.backdrop);
  const view = new View(stage, surface(setup.canvas), new Picture(session, memory), raster);
  const frames = new Frames(stage, connection, view, minimap);

  stage.redraw = () => frames.redraw();
  stage.restFor = (tool) => {
    if (tool === "select") return new Idle(stage);
    if (tool === "hand") return { cursor: "grab", cancel: () => stage.rest("select") };
    if (tool === "comment") return new Commenting(stage);
    return tool === "pipe" ? new Piping(stage) : new Placing(stage, tool);
  };
  connection.isStreaming = () => stage.gesture.busy === true;
  connection.onArrival = () => frames.request();
  connection.onEvent = (event) => {
    announce(event);
    if (event.type === "branches") stage.hearMoves(event.moves);
    if (event.type === "ready") {
      frames.ready = true;
      frames.redraw();
      tell("ready", null);
      if (!setup.release) void holding.adoptEarlier();
      connection.withheld = countLacking(session, withheld.splice(0));
      if (readWithheld) void watchEntries(session, readWithheld, (edits) => (connection.withheld = edits));
      if (store)
        void watchEntries(
          session,
          () => store.foreign(),
          (edits) => (connection.elsewhere = edits),
        );
    }
    if (event.type === "changed") frames.recheck();
    if (event.type === "explained") {
      frames.publishPanel();
      frames.redraw();
    }
  };
  Object.assign(handlers, requests({ stage, frames, connection, minimap, memory }));
  stage.rest();
  if (setup.release) {
    session.showRelease(new Uint8Array(setup.release));
    connection.onEvent({ type: "ready" });
  }
  connection.advance();
}

function handle({ name, args, moves }: ToWorker): unknown {
  askedAfter(moves);
  const answer = (handlers[name] as (...args: unknown[]) => unknown)(...args);
  askedAfter();
  return answer;
}

addEventListener("message", async ({ data, data: { id } }: MessageEvent<ToWorker>) => {
  try {
    const answer = await handle(data);
    if (id > 0) postMessage({ id, answer } satisfies ToPage);
  } catch (error) {
    postMessage({ id, error: String(error) } satisfies ToPage);
    reportError(error);
  }
});

// A trap may have left the copy half changed, so it must not go on.
addEventListener("error", ({ error }) => {
  if (error instanceof WebAssembly.RuntimeError) {
    tell("crash", String(error));
    close();
  }
});
