// Plays some of a script's clients, each on its own connection, and notes when every edit reaches them.
//
// With shared copies the player has one document, fed by its first client. The others only note what arrives.

import { setTimeout as sleep } from "node:timers/promises";
import * as Y from "yjs";
import { connect } from "./connection.ts";
import { apply, type Edit, fingerprint } from "./document.ts";
import { busy, now, serve } from "./processes.ts";

export type Line = { at: number; client: number; edit: Edit };
/** An edit that was sent: its client, the last tick of that client's Yjs clock in it, and when it was due. */
export type Sent = { client: number; tick: number; dueMs: number };
type Client = { doc: Y.Doc; send: (update: Uint8Array) => void; clocks: Map<number, number> };

/** Client 0 has this Yjs id. Real ids are random 32-bit numbers, so they take as many bytes. */
const FIRST_ID = 2 ** 31;

const clients = new Map<number, Client>();
/** For each author and each tick of its clock, when it last reached one of this player's clients. */
const arrivals: number[][] = [];

function note(clocks: Client["clocks"], update: Uint8Array): void {
  const time = now();
  for (const [id, clock] of Y.parseUpdateMeta(update).to) {
    const author = id - FIRST_ID;
    arrivals[author] ??= [];
    for (let tick = clocks.get(author) ?? 0; tick < clock; tick++) arrivals[author][tick] = time;
    clocks.set(author, clock);
  }
}

const service = {
  async open(setup: { layout: Uint8Array; port: number; numbers: number[]; shared: boolean }) {
    for (const number of setup.numbers) {
      const borrowed = setup.shared ? clients.get(setup.numbers[0])?.doc : undefined;
      const [doc, clocks] = [borrowed ?? new Y.Doc(), new Map<number, number>()];
      if (!borrowed) Y.applyUpdate(doc, setup.layout);
      const send = await connect(setup.port, doc, (update) => {
        if (!borrowed) Y.applyUpdate(doc, update);
        note(clocks, update);
      });
      clients.set(number, { doc, send, clocks });
    }
  },

  async play({ lines, startMs }: { lines: Line[]; startMs: number }) {
    const sent: Sent[] = [];
    for (const { at, client, edit } of lines) {
      const { doc, send } = clients.get(client) as Client;
      const dueMs = startMs + at;
      while (now() < dueMs) await sleep(dueMs - now());
      const onUpdate = (update: Uint8Array) => {
        send(update);
        sent.push({ client, tick: Y.getState(doc.store, doc.clientID) - 1, dueMs });
      };
      doc.clientID = FIRST_ID + client;
      doc.on("update", onUpdate);
      doc.transact(() => apply(doc, edit));
      doc.off("update", onUpdate);
    }
    return sent;
  },

  /** Waits until every client has every author's last edit. */
  async drain(lastEdits: Sent[]) {
    for (const { clocks } of clients.values()) {
      while (lastEdits.some(({ client, tick }) => (clocks.get(client) ?? 0) <= tick)) await sleep(50);
    }
    return arrivals;
  },

  busy,
  fingerprints: (_: null) => [...new Set([...clients.values()].map(({ doc }) => doc))].map(fingerprint),
};

export type PlayerService = typeof service;
serve(service);
