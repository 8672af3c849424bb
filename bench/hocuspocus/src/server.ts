// A Hocuspocus server on loopback. It holds one document and saves nothing.

import { Server } from "@hocuspocus/server";
import * as Y from "yjs";
import { fingerprint } from "./document.ts";
import { busy, serve } from "./processes.ts";

let held: Y.Doc;

const service = {
  async listen({ layout, flushDelayMs }: { layout: Uint8Array; flushDelayMs: number }) {
    const server = new Server({
      address: "127.0.0.1",
      port: 0,
      quiet: true,
      // The clients send no presence, which is what would keep an idle one connected.
      timeout: 3_600_000,
      flushDelay: flushDelayMs,
      async onLoadDocument({ document }) {
        Y.applyUpdate(document, layout);
        held = document;
      },
    });
    await server.listen();
    return server.address.port;
  },
  busy,
  fingerprint: (_: null) => fingerprint(held),
};

export type ServerService = typeof service;
serve(service);
