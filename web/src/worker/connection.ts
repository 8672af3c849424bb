/** Drives the copy: its sockets, its timer and its store. Which server to use, and when, is the copy's business. */

import type { Session, Task } from "loft-wasm";
import type { Branches } from "../model/branches";
import type { Arrival, Inbox } from "../model/inbox";
import type { Start, Status } from "../model/messages";
import { Socket } from "../model/socket";
import { Alarm } from "./alarm";
import type { Keeping } from "./keeping";
import { type NodeList, Nodes } from "./nodes";
import { publish, tell } from "./page";
import type { Store } from "./store";

export type CopyEvent =
  | { type: "ready" | "changed" | "explained" | "mismatch" | "stranded" | "outdated" }
  | { type: "inbox"; inbox: Inbox }
  | { type: "arrival"; arrival: Arrival }
  | { type: "memo"; memo: string }
  | { type: "freeze" | "survivor" | "belated" | "aside"; text: string }
  | { type: "apart"; storedMs: number; isAhead: boolean }
  | { type: "fate"; name: string; isLost: boolean }
  | { type: "synced"; id: number }
  | { type: "connected"; server: number }
  | { type: "disconnected"; cause: string; permanent: boolean; isUnknown: boolean }
  | { type: "branches"; branches: Branches; moves: number }
  | { type: "shelved"; branch: string }
  | { type: "unshelved" | "unkept" | "ended"; text: string }
  | { type: "nodes"; list: NodeList }
  | { type: "cutOff"; cutOff: boolean };

/** Frames are merged once for each drawn frame, or after this long in a tab that is not being drawn. */
const MERGE_MS = 50;
/** A change of server is quicker than this, and is not worth a word. */
const OFFLINE_AFTER_MS = 1000;

/** "Saving" is shown for at least this long, so that it does not flicker in a drag. */
const SAVING_MS = 200;
/** How often the page hears of counts that change with every edit. */
const COUNTS_MS = 1000;
/** A server saves a drag's steps within a frame or two, so while one is there they are stored only this often. */
const STREAM_STORE_MS = 250;

export class Connection {
  /** The index of the node that serves this copy, if one does. */
  server: number | null = null;
  /** Called when something has arrived that the next frame should merge. */
  onArrival = () => {};
  onEvent = (_event: CopyEvent) => {};
  /** Whether a gesture is making an edit in every frame. */
  isStreaming = () => false;
  /** How many edits of other tabs wait in this browser. */
  elsewhere = 0;
  /** How many do that this tab may not send. */
  withheld = 0;

  private readonly nodes: Nodes;
  private readonly sockets = new Map<number, Socket>();
  private readonly syncs = new Map<number, () => void>();
  private readonly onKept: (() => void)[] = [];
  private readonly alarm = new Alarm(() => this.advance());
  private lostAt = performance.now();
  private unsavedAt = Number.NEGATIVE_INFINITY;
  /** Whether own edits were on their way, to a server or to the stored copy, before this advance. */
  private wasSaving = false;
  private ready = false;
  private paused = false;
  private cutOff = false;
  private outdated = false;
  private refused = false;
  private stranded = false;
  /** Whether a node has refused it as another cluster would, or shows a certificate that is not trusted. */
  private unknown = false;
  private storing = false;
  /** When the last write ended, until the copy has been told. */
  private storedAt: number | null = null;
  private told = { gist: "", volatile: false, at: 0 };
  private storeFailed = false;
  /** Whether the last change to the journal has succeeded. */
  private isWritten = false;
  /** Edits that were handed back are on no branch, so the store keeps them for a later tab. */
  private hasUnshelved = false;
  private cause = "";

  constructor(
    private readonly session: Session,
    private readonly start: Start,
    private readonly store: Store | null,
    readonly keeping: Keeping,
  ) {
    this.nodes = new Nodes(start);
    this.nodes.onChange = () => this.chooseNodes();
    session.nameNodes(this.nodes.names());
    if (start.gateway !== null) this.chooseNodes();
    this.paused = start.isOffline;
    if (start.isOffline) session.openOffline();
    if (store) store.onLost = () => (this.storeFailed = true);
  }

  /** Merges what has arrived, and does what the copy asks. */
  advance(): void {
    const start = performance.now();
    const pauseMs = this.isStreaming() && this.server !== null ? STREAM_STORE_MS : 0;
    if (this.storedAt !== null && start >= this.storedAt + pauseMs) {
      [this.storing, this.storedAt] = [false, null];
      this.session.stored(this.isWritten);
    }
    const events: CopyEvent[] = JSON.parse(this.session.advance(start));
    if (events.some(({ type }) => type === "ready")) performance.measure("load", { start });
    this.carryOutTasks();
    for (const event of events) {
      this.note(event);
      this.onEvent(event);
    }
    this.report();
    if (this.server === null && !this.paused) this.nodes.probe();
    this.alarm.clear();
    this.alarm.ringBy(
      Math.min(this.session.nextTimer() ?? Number.MAX_VALUE, performance.now() + OFFLINE_AFTER_MS / 4),
    );
  }

  /** Sends own edits now. Merging and storing are left to the next frame, by when they are mostly saved. */
  sendEdits(): void {
    this.wasSaving ||= this.session.counts()[2] > 0;
    this.session.send(performance.now());
    this.carryOutTasks();
    this.alarm.ringBy(performance.now() + MERGE_MS);
  }

  /** Advances as soon as the work in hand is done. */
  flush(): void {
    this.alarm.ringBy(performance.now());
  }

  setOnline(online: boolean): void {
    this.paused = !online;
    this.session.setOnline(online);
    this.advance();
  }

  /** Holds all that it shows, until a node serves it. */
  suspectAnotherCluster(): void {
    if (!this.ready || this.server !== null) return;
    this.unknown = true;
    void this.keeping.holding.holdOwn(this.session);
  }

  /** Waits until own edits are saved, and this copy has all that any site had saved. */
  sync(): Promise<void> {
    this.flush();
    return new Promise((resolve) => this.syncs.set(this.session.sync(), resolve));
  }

  /** Waits until own edits are saved, or stored in this browser. */
  async kept(): Promise<void> {
    if (!this.store || this.storeFailed) throw new Error("this browser cannot store your edits");
    this.flush();
    return new Promise((resolve) => this.onKept.push(resolve));
  }

  /** Leaves the work to the next frame, so that a frame solves once however much arrives, unless edits wait for a server. */
  private arrived(): void {
    this.alarm.ringBy(performance.now() + (this.ready && this.server !== null ? MERGE_MS : 0));
    this.onArrival();
  }

  private carryOutTasks(): void {
    for (let task = this.session.nextTask(); task; task = this.session.nextTask()) {
      this.carryOut(task);
      task.free();
    }
  }

  private carryOut({ kind, link, server, bytes, name }: Task): void {
    this.keeping.carryOut(kind, bytes, this.wasSaving);
    if (kind === "connect") this.connect(link, server, bytes);
    else if (kind === "send") this.sockets.get(link)?.send(bytes);
    else if (kind === "keep-hold") this.keeping.hold(name, bytes);
    else if (kind === "close") this.close(link);
    else if (kind === "append" || kind === "replace") void this.keep(bytes, kind === "replace");
  }

  private connect(link: number, server: number, hello: Uint8Array<ArrayBuffer>): void {
    const { origin, name } = this.nodes.known[server];
    const socket = new Socket(`${origin}/layouts/${this.start.layout}/copy?bundles`, {
      open: () => socket.send(hello),
      message: (data) => {
        this.session.receive(performance.now(), link, new Uint8Array(data as ArrayBuffer));
        this.arrived();
      },
      closed: () => {
        this.session.closed(link, `${name} cannot be reached`);
        this.flush();
      },
    });
    this.sockets.set(link, socket);
  }

  private close(link: number): void {
    this.sockets.get(link)?.close();
    this.sockets.delete(link);
  }

  /** Edits are sent meanwhile, and also if they cannot be stored. */
  private async keep(entry: Uint8Array, replace: boolean): Promise<void> {
    [this.storing, this.isWritten] = [true, false];
    try {
      await this.keeping.written();
      await this.store?.write(entry, replace && !this.hasUnshelved);
      this.isWritten = true;
      if (replace) this.storeFailed = false;
    } catch (error) {
      this.storeFailed = true;
      const cause =
        error instanceof Error && error.name === "QuotaExceededError" ? "its storage is full" : error;
      const text = `This browser could not store your unsaved edits (${cause}). Keep the tab open until they are saved.`;
      tell("notice", { key: "store", tone: "warning", text });
    }
    this.storedAt = performance.now();
    this.arrived();
  }

  private chooseNodes(): void {
    const [relays, servers, far] = this.nodes.ways().map((indices) => Uint32Array.from(indices));
    this.session.nameNodes(this.nodes.names());
    this.session.setNodes(performance.now(), relays, servers, far);
    tell(
      "origins",
      [...relays, ...servers].map((index) => this.nodes.known[index].origin),
    );
  }

  private note(event: CopyEvent): void {
    if (event.type === "ready") {
      this.ready = true;
      this.keeping.holding.offer();
    } else if (event.type === "fate") {
      this.keeping.holding.hearFate(event.name, event.isLost);
    } else if (event.type === "unshelved") {
      this.hasUnshelved = true;
    } else if (event.type === "nodes") {
      this.nodes.learn(event.list);
    } else if (event.type === "cutOff") {
      this.cutOff = event.cutOff;
    } else if (event.type === "outdated") {
      this.outdated = true;
    } else if (event.type === "stranded") {
      this.stranded = true;
      void this.keeping.holding.holdOwn(this.session);
    } else if (event.type === "connected") {
      [this.server, this.refused, this.stranded, this.cause] = [event.server, false, false, ""];
      this.unknown = false;
      this.keeping.holding.releaseOwn();
    } else if (event.type === "disconnected") {
      if (this.server !== null) this.lostAt = performance.now();
      this.server = null;
      if (event.permanent || !this.refused) [this.cause, this.refused] = [event.cause, event.permanent];
      if (this.unknown || event.isUnknown) this.suspectAnotherCluster();
    } else if (event.type === "synced") {
      for (const [id, resolve] of this.syncs) {
        if (id <= event.id && this.syncs.delete(id)) resolve();
      }
    }
  }

  /** Tells the page at once of anything but counts. In a drag, edits stay volatile as far as it knows. */
  private report(): void {
    const [status, now] = [this.status(), performance.now()];
    if (!status.volatile) for (const resolve of this.onKept.splice(0)) resolve();
    const streaming = this.isStreaming() && this.server !== null;
    status.volatile ||= streaming && this.told.volatile;
    const gist = [
      status.state,
      status.paused,
      status.volatile,
      status.canStore,
      status.outdated,
      status.unknown,
      status.elsewhere,
      status.withheld,
      status.aside,
      status.node,
      status.cause,
      streaming || status.unsaved,
    ].join();
    if (gist === this.told.gist && now < this.told.at + COUNTS_MS) return;
    this.told = { gist, volatile: status.volatile, at: now };
    publish("status", status);
  }

  private status(): Status {
    const [shapes, constraints, made, aside, open] = this.session.counts();
    // A drag on a branch becomes an edit only at its drop.
    const unsaved = made + open;
    const lost = this.server === null && performance.now() - this.lostAt > OFFLINE_AFTER_MS;
    this.wasSaving = made > 0 || this.session.hasOwnToKeep();
    if (unsaved > 0 || this.keeping.lacksOwn) this.unsavedAt = performance.now();
    let state: Status["state"] = performance.now() - this.unsavedAt < SAVING_MS ? "saving" : "saved";
    if (this.refused) state = "refused";
    else if (this.stranded && !this.paused) state = "stranded";
    else if (!this.ready) state = "opening";
    else if (lost && this.session.isDepositing()) state = "unfed";
    else if (this.paused || lost) state = "offline";
    else if (this.cutOff) state = "cut-off";
    const canStore =
      (this.start.readOnly && !this.start.canComment) || (this.store !== null && !this.storeFailed);
    const volatile = open > 0 || (unsaved > 0 && (this.storing || !canStore));
    const { name: node = null, origin = null } = this.server === null ? {} : this.nodes.known[this.server];
    const { paused, cause, elsewhere, withheld } = this;
    return {
      state,
      unsaved,
      aside,
      elsewhere,
      withheld,
      paused,
      volatile,
      outdated: this.outdated,
      unknown: this.unknown,
      canStore,
      node,
      origin,
      cause,
      shapes,
      constraints,
    };
  }
}
