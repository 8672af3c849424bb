/**
 * A WebSocket that keeps clear of Chromium's throttle, which delays every new one by up to five seconds when most of
 * a tab's have failed in the last minutes. So after a failure, a node must first answer a plain request.
 */

export type Listener = {
  open(): void;
  message(data: ArrayBuffer | string): void;
  /** It has ended or could not be opened, and not by `close`. */
  closed(): void;
};

let lastFailed = false;

export class Socket {
  private socket: WebSocket | null = null;
  private hasOpened = false;
  private readonly ended = new AbortController();

  constructor(
    url: string,
    private readonly listener: Listener,
  ) {
    this.dial(url).catch(() => this.end());
  }

  /** Whether it is open, and has sent all that it was given. */
  get isIdle(): boolean {
    return this.socket?.readyState === WebSocket.OPEN && this.socket.bufferedAmount === 0;
  }

  send(data: Uint8Array<ArrayBuffer> | string): void {
    if (this.socket?.readyState === WebSocket.OPEN) this.socket.send(data);
  }

  close(): void {
    this.ended.abort();
    if (!this.socket) return;
    lastFailed ||= !this.hasOpened;
    Object.assign(this.socket, { onopen: null, onmessage: null, onclose: null }).close();
    this.socket = null;
  }

  private async dial(url: string): Promise<void> {
    if (lastFailed) {
      const { signal } = this.ended;
      const asking = { method: "HEAD", mode: "no-cors", cache: "no-store", signal } as const;
      const { status } = await fetch(url.replace("ws", "http"), asking);
      // A proxy answers for a node that is down.
      if (status >= 500 || signal.aborted) return this.end();
    }
    this.socket = new WebSocket(url);
    this.socket.binaryType = "arraybuffer";
    this.socket.onopen = () => {
      [this.hasOpened, lastFailed] = [true, false];
      this.listener.open();
    };
    this.socket.onmessage = ({ data }) => this.listener.message(data);
    this.socket.onclose = () => this.end();
  }

  private end(): void {
    if (this.ended.signal.aborted) return;
    this.close();
    this.listener.closed();
  }
}
