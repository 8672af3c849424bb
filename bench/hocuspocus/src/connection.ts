// A client's connection, speaking only as much of the Hocuspocus protocol as editing needs.

import { once } from "node:events";
import { MessageType } from "@hocuspocus/server";
import * as decoding from "lib0/decoding";
import * as encoding from "lib0/encoding";
import { WebSocket } from "ws";
import * as Y from "yjs";

const DOCUMENT = "ship";
const Sync = { state: 0, missing: 1, update: 2 };
const TOKEN = 0;

/** Connects a client that has `doc` already, and returns the function that sends its updates. */
export async function connect(port: number, doc: Y.Doc, receive: (update: Uint8Array) => void) {
  const socket = new WebSocket(`ws://127.0.0.1:${port}`);
  const send = (type: MessageType, subtype: number, payload: Uint8Array) => {
    const message = encoding.encode((encoder) => {
      encoding.writeVarString(encoder, DOCUMENT);
      encoding.writeVarUint(encoder, type);
      encoding.writeVarUint(encoder, subtype);
      encoding.writeVarUint8Array(encoder, payload);
    });
    socket.send(message);
  };
  socket.on("close", (code, reason) => {
    throw new Error(`Hocuspocus closed a connection: ${code} ${reason}`);
  });
  socket.on("message", (message: Buffer) => {
    const decoder = decoding.createDecoder(message);
    decoding.readVarString(decoder);
    if (decoding.readVarUint(decoder) !== MessageType.Sync) return;
    const subtype = decoding.readVarUint(decoder);
    if (subtype === Sync.missing) socket.emit("synced");
    if (subtype === Sync.update) receive(decoding.readVarUint8Array(decoder));
  });
  await once(socket, "open");
  send(MessageType.Auth, TOKEN, new Uint8Array());
  send(MessageType.Sync, Sync.state, Y.encodeStateVector(doc));
  await once(socket, "synced");
  return (update: Uint8Array) => send(MessageType.Sync, Sync.update, update);
}
