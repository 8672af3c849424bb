/**
 * **Work offline.** A tab that opens takes up every edit that waits in the browser, so it joins the tabs that are offline
 * by choice, and they go online together. Each spell offline is a lock that its tabs share, which ends with the last of them.
 */

import { send } from "./worker";

export class Offline {
  /** The spells that this tab is in, each with the way to leave it. */
  private readonly spells = new Map<string, () => void>();
  private readonly endings: BroadcastChannel;
  private readonly prefix: string;

  constructor(scope: string) {
    this.prefix = `${scope}/offline/`;
    this.endings = new BroadcastChannel(this.prefix);
    this.endings.onmessage = ({ data }: MessageEvent<string[]>) => {
      if (data.some((name) => this.spells.has(name))) this.end();
    };
  }

  /** Joins the tabs that are offline by choice, and says whether there are any. A page on plain HTTP has no locks. */
  async join(): Promise<boolean> {
    const { held = [] } = (await navigator.locks?.query()) ?? {};
    const names = new Set(held.map(({ name = "" }) => name).filter((name) => name.startsWith(this.prefix)));
    for (const name of names) this.hold(name);
    return names.size > 0;
  }

  begin(): void {
    this.hold(this.prefix + crypto.getRandomValues(new BigUint64Array(1)));
    send("setOnline", false);
  }

  end(): void {
    this.endings.postMessage([...this.spells.keys()]);
    for (const leave of this.spells.values()) leave();
    this.spells.clear();
    send("setOnline", true);
  }

  private hold(name: string): void {
    const left = new Promise<void>((leave) => this.spells.set(name, leave));
    void navigator.locks?.request(name, { mode: "shared" }, () => left);
  }
}
