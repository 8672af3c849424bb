/** Whether this tab stores the layout, and how far it has got. */

import type { Session, Task } from "loft-wasm";
import type { Owner } from "../model/kept";
import type { Holding } from "./holding";
import { gather, Kept } from "./kept";
import { tell } from "./page";

export class Keeping {
  /** How many writes that hold own saved edits are under way. */
  private ownWrites = 0;

  constructor(
    private readonly session: Session,
    private readonly owner: Owner,
    private kept: Kept | null,
    readonly holding: Holding,
  ) {
    this.watch();
  }

  /** Whether a tab that opened now with no network would lack an own saved edit. */
  get lacksOwn(): boolean {
    return this.ownWrites > 0 || this.session.hasOwnToKeep();
  }

  /** Waits for every change so far. */
  async written(): Promise<void> {
    await this.kept?.written;
  }

  choose(isChosen: boolean): void {
    if (isChosen) this.kept ??= new Kept(this.owner, false);
    this.watch();
    this.session.keep(isChosen ? gather(this.owner, []) : undefined);
  }

  /** The stored copy is replaced only once this is on disk. */
  hold(name: string, bytes: Uint8Array): void {
    const holding = this.holding.add(name, bytes);
    this.kept?.changeOnlyAfter(holding);
    holding.catch((error) => {
      const text = `This browser keeps an older layout, which may have lost edits, and cannot store a newer one (${error}).`;
      tell("notice", { key: "kept", tone: "warning", text });
    });
  }

  /** Takes each of the copy's tasks. `hasEdited` says that a write may hold own edits. */
  carryOut(kind: Task["kind"], bytes: Uint8Array, hasEdited: boolean): void {
    const { kept } = this;
    if (!kept) return;
    if (kind === "connect") kept.noteDial();
    else if (kind === "keep-fold") kept.start("fold");
    else if (kind === "keep-append") kept.append(bytes);
    else if (kind === "keep-replace") kept.replace(bytes);
    else if (kind === "keep-flush") void this.confirm(Number(hasEdited));
    else if (kind === "keep-erase") {
      this.kept = null;
      tell("kept", false);
    }
    if (
      kind === "keep-replace" ||
      kind === "keep-fold" ||
      (kind === "keep-flush" && this.session.lacksImage)
    ) {
      this.session.lacksImage = false;
      if (isSecureContext) kept.start("image");
    }
  }

  private async confirm(ownWrites: number): Promise<void> {
    const { kept } = this;
    this.ownWrites += ownWrites;
    await this.written();
    this.ownWrites -= ownWrites;
    if (kept === this.kept) tell("kept", true);
  }

  /** Erasing it leaves the room to unsaved edits. */
  private watch(): void {
    const { kept } = this;
    if (!kept) return;
    kept.onFailure = (error) => {
      if (kept !== this.kept) return;
      const text = `This browser no longer keeps the layout (${error}), so opening it takes a server.`;
      tell("notice", { key: "kept", tone: "warning", text });
      this.choose(false);
      this.carryOut("keep-erase", new Uint8Array(), false);
    };
  }
}
