/** What a node tells a signed-in user. The browser remembers it, for when the node in the page's address does not answer. */

import { keptName } from "../../model/kept";
import type { Node } from "../../model/messages";
import { layout } from "../address";
import { erase } from "../keeping";
import { Refused, requestJson } from "../server";
import { forgetWelcome, rememberedWelcome } from "./secret";
import type { Welcome } from "./session";

const RETRY_MS = 500;
const PATIENCE_MS = 3000;

const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** A sign-in that is refused no longer opens the layout. If it was ended before its time, the layout is erased too. */
export async function askWelcome(path = "nodes"): Promise<Welcome> {
  try {
    return await requestJson<Welcome>(path);
  } catch (error) {
    const old = rememberedWelcome();
    if (old && error instanceof Refused && [401, 404].includes(error.status)) {
      forgetWelcome();
      const hasExpired = old.user.expires_s !== null && old.user.expires_s * 1000 <= Date.now();
      const name = keptName({ cluster: old.cluster, layout, user: old.user.number });
      if (!hasExpired) void erase((it) => it === name);
    }
    throw error;
  }
}

/** A refused copy has no node, and the one in the page's address may be dead. So this asks them all. */
export function askWhyRefused(nodes: Node[]): void {
  const paths = nodes.map(({ address }) => `//${address}${location.pathname}nodes`);
  for (const path of ["nodes", ...paths]) askWelcome(path).catch(() => {});
}

/** With nothing remembered, it waits out a node that is starting, and so cannot tell who is who yet. */
export async function welcome(): Promise<Welcome> {
  const remembered = rememberedWelcome();
  const late = remembered ? [pause(PATIENCE_MS).then(() => remembered)] : [];
  for (;;) {
    try {
      return await Promise.race([askWelcome(), ...late]);
    } catch (error) {
      if (remembered && !(error instanceof Refused && error.status < 500)) return remembered;
      if (!(error instanceof Refused && error.status === 503)) throw error;
      await pause(RETRY_MS);
    }
  }
}
