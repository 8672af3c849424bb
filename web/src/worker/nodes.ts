/** The nodes that this copy has heard of. Each keeps its index, so an event can name one that has gone. */

import type { Start } from "../model/messages";

type Listed = { name: string; address: string };
/** `ways` has the relays of this copy's site, its servers, and the servers of other sites. */
export type NodeList = { version: number; ways: Listed[][] };

export class Nodes {
  readonly known: { name: string; address: string; origin: string }[];
  private version = 0;

  constructor(first: Start["nodes"]) {
    this.known = [...first];
  }

  /** The indices of a list's ways, if the list is news. */
  learn({ version, ways }: NodeList): number[][] | null {
    if (version <= this.version) return null;
    this.version = version;
    const { protocol } = new URL(this.known[0].origin);
    const indexOf = ({ name, address }: Listed) => {
      const index = this.known.findIndex((it) => it.name === name && it.address === address);
      return index >= 0 ? index : this.known.push({ name, address, origin: `${protocol}//${address}` }) - 1;
    };
    return ways.map((nodes) => nodes.map(indexOf));
  }
}
