/** The bindings that `crates/wasm` exports, where each is described. */
declare module "loft-wasm" {
  export default function init(options: {
    module_or_path: Response;
  }): Promise<{ memory: WebAssembly.Memory }>;

  export class Journal {
    add(entry: Uint8Array): void;
  }

  export class Pieces {
    constructor(cluster: string, layout: string, secret: string);
    add(piece: Uint8Array): void;
    build(): boolean;
    fold(): Uint8Array | undefined;
    remnant(): Uint8Array | undefined;
    sidesBeside(piece: Uint8Array): Uint8Array | undefined;
  }

  export class HeldCopies {
    add(held: Uint8Array): void;
    addStored(pieces: Pieces): void;
    takeForLaterCluster(): Task | undefined;
  }

  export class Task {
    kind:
      | "connect"
      | "send"
      | "close"
      | "append"
      | "replace"
      | `keep-${"append" | "replace" | "flush" | "fold" | "erase" | "hold"}`;
    link: number;
    server: number;
    bytes: Uint8Array<ArrayBuffer>;
    name: string;
    free(): void;
  }

  export class Session {
    constructor(
      layout: string,
      secret: string,
      ways: Uint32Array,
      seed: bigint,
      journal: Journal,
      pieces: Pieces | undefined,
      now: number,
    );
    site: string;
    lacksImage: boolean;
    call(now: number, call: string): string;
    touch(now: number): void;
    askedAfter(moves?: number): void;
    branch(now: number, errand: string): string | undefined;
    writeLayout(pieces: { add(piece: Uint8Array<ArrayBuffer>): void }, held?: Uint8Array): void;
    showRelease(snapshot: Uint8Array): void;
    lacks(journal: Journal): number;
    digest(): string;
    get(attribute: string): string;
    counts(): Uint32Array;
    writer(): string;

    hold(held: HeldCopies, ended: string[]): void;
    asHeld(): Task | undefined;
    insistOn(memos: string[]): void;
    recall(memos: string[]): void;
    dismiss(now: number, entries?: string[]): void;
    restore(now: number, entries: string[]): string[];
    restoreStored(now: number, entry: string): string[];
    explain(entry: string): void;

    receive(now: number, link: number, message: Uint8Array): void;
    closed(link: number, cause: string): void;
    stored(isDurable: boolean): void;
    keep(pieces?: Pieces): void;
    hasOwnToKeep(): boolean;
    isDepositing(): boolean;
    send(now: number): void;
    nameNodes(names: string[]): void;
    setNodes(now: number, relays: Uint32Array, servers: Uint32Array, far: Uint32Array): void;
    setOnline(online: boolean): void;
    openOffline(): void;
    sync(): number;
    nextTimer(): number | undefined;
    advance(now: number): string;
    nextTask(): Task | undefined;

    look(camera: Float64Array): void;
    picture(): Uint32Array;
    texts(): string;
    takeFound(): boolean;
    survey(): boolean;
    setPalette(palette: string): void;
    paintBackdrop(): void;
    isMinimapStale(camera: Float64Array): boolean;
    paintMinimap(camera: Float64Array): boolean;
    takePatch(surface: number): Uint32Array | undefined;
  }
}
