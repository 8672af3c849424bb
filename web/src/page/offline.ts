/**
 * **Work offline.** A tab that opens takes up every edit that waits in the browser, so it joins the tabs that are offline
 * by choice, and they go online together.
 *
 * Each such tab has a mark in local storage, which it takes away as it closes, and puts back after a reload. A tab that
 * is killed leaves its mark, so nothing is sent until somebody chooses to go online.
 */

import { send } from "./worker";

const CHOICE = "/offline/";

/** Has this tab's next load start online. */
export function forgetOffline(): void {
  for (const key of Object.keys(sessionStorage)) if (key.endsWith(CHOICE)) sessionStorage.removeItem(key);
}

export class Offline {
  private readonly endings: BroadcastChannel;
  private readonly prefix: string;
  private readonly mark: string;

  constructor(scope: string) {
    this.prefix = scope + CHOICE;
    this.mark = this.prefix + crypto.getRandomValues(new BigUint64Array(1));
    this.endings = new BroadcastChannel(this.prefix);
    this.endings.onmessage = () => this.isChosen && this.leave();
    addEventListener("pagehide", () => localStorage.removeItem(this.mark));
    addEventListener("pageshow", ({ persisted }) => persisted && this.isChosen && this.hold());
  }

  /** Says whether this tab was offline by choice before its reload, or another is, and if so stays that way. */
  join(): boolean {
    if (this.isChosen || this.marks().length > 0) this.hold();
    return this.isChosen;
  }

  begin(): void {
    send("setOnline", false);
    this.hold();
  }

  end(): void {
    for (const mark of this.marks()) localStorage.removeItem(mark);
    this.endings.postMessage(null);
    this.leave();
  }

  /** Whether another tab is offline by choice, or was when it was killed. */
  get isChosenElsewhere(): boolean {
    return this.marks().some((mark) => mark !== this.mark);
  }

  private get isChosen(): boolean {
    return sessionStorage.getItem(this.prefix) !== null;
  }

  private marks(): string[] {
    return Object.keys(localStorage).filter((key) => key.startsWith(this.prefix));
  }

  private hold(): void {
    sessionStorage.setItem(this.prefix, "");
    localStorage.setItem(this.mark, "");
  }

  private leave(): void {
    sessionStorage.removeItem(this.prefix);
    localStorage.removeItem(this.mark);
    send("setOnline", true);
  }
}
