/** The nodes that this copy has heard of. Each keeps its index, so an event can name one that has gone. */

import type { Start } from "../model/messages";

type Listed = { name: string; address: string };
/** `ways` has the relays of this copy's site, its servers, and the servers of other sites. */
export type NodeList = { version: number; ways: Listed[][] };

/** How long a node has to answer, and then how long until it is asked again. */
const PROBE_MS = 5000;

export class Nodes {
  /** Called when the ways have changed. */
  onChange = () => {};
  readonly known: { name: string; address: string; origin: string }[];
  private version = 0;
  private listed: number[][];
  /** Behind a gateway, whether each other node has answered, and else when it was asked. */
  private readonly probed = new Map<number, true | number>();

  constructor(private readonly start: Start) {
    const { nodes } = start;
    this.known = [...nodes];
    const wayOf = (at: number) => (nodes[at].site !== nodes[0].site ? 2 : Number(nodes[at].role !== "relay"));
    this.listed = [0, 1, 2].map((way) => [...nodes.keys()].filter((at) => wayOf(at) === way));
  }

  names(): string[] {
    return this.known.map(({ name }) => name);
  }

  /** The indices of the relays, servers and far servers to dial. Behind a gateway, it and those that have answered. */
  ways(): number[][] {
    const { gateway } = this.start;
    if (gateway === null) return this.listed;
    const ways = this.listed.map((way) => way.filter((at) => at === gateway || this.probed.get(at) === true));
    return ways[1].length > 0 ? ways : [[], [gateway], ways[2]];
  }

  /** Behind a gateway, asks the nodes that have not answered yet. Nothing waits for that. */
  probe(): void {
    for (const at of this.start.gateway === null ? [] : this.listed.flat()) {
      const last = this.probed.get(at) ?? -PROBE_MS;
      if (at === this.start.gateway || last === true || performance.now() < last + PROBE_MS) continue;
      this.probed.set(at, performance.now());
      const asking = { method: "HEAD", mode: "no-cors", signal: AbortSignal.timeout(PROBE_MS) } as const;
      const answered = () => {
        this.probed.set(at, true);
        this.onChange();
      };
      fetch(
        `${this.known[at].origin.replace("ws", "http")}/layouts/${this.start.layout}/icon.svg`,
        asking,
      ).then(answered, () => {});
    }
  }

  learn({ version, ways }: NodeList): void {
    if (version <= this.version) return;
    this.version = version;
    const { protocol } = new URL(this.known[0].origin);
    const indexOf = ({ name, address }: Listed) => {
      const index = this.known.findIndex((it) => it.name === name && it.address === address);
      return index >= 0 ? index : this.known.push({ name, address, origin: `${protocol}//${address}` }) - 1;
    };
    this.listed = ways.map((nodes) => nodes.map(indexOf));
    this.onChange();
  }
}
