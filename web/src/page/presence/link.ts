/** The presence socket. It sends the latest pose and nothing older, and leaves a dead server for the next. */

import { Socket } from "../../model/socket";
import {
  BEAT_MS,
  type Identity,
  type News,
  NO_POSE,
  type Person,
  type Pose,
  SEND_MS,
  SILENCE_MS,
  VERSION,
} from "./protocol";

const RETRY_MS = 500;

export class Link {
  readonly id = crypto.getRandomValues(new Uint32Array(1))[0];
  /** Everybody else. It is empty while there is no connection. */
  readonly people = new Map<number, Person>();
  /** Called once `people` has taken in some news. */
  onNews = (_news: News) => {};

  private readonly pose = { ...NO_POSE };
  private sent = NO_POSE;
  private sentAt = 0;
  private socket: Socket | null = null;
  private identity: Identity | null = null;
  private visit = 0;
  private sendTimer = 0;
  /** Runs out when the server has been silent, or when it is time to try the next. */
  private dialTimer = 0;

  constructor(
    private readonly urls: () => string[],
    private readonly secret: string,
  ) {}

  /** Is present as somebody from now on, or with `null` absent. */
  appearAs(identity: Identity | null): void {
    if (JSON.stringify(identity) === JSON.stringify(this.identity)) return;
    this.identity = identity;
    this.dial();
  }

  show(change: Partial<Pose>): void {
    Object.assign(this.pose, change);
    this.sendTimer ||= setTimeout(() => this.send(), this.sentAt + SEND_MS - performance.now());
  }

  private dial(): void {
    this.hangUp();
    if (this.identity === null) return;
    const person = { id: this.id, visit: ++this.visit, ...this.identity };
    const urls = this.urls();
    const socket = new Socket(urls[(this.id + this.visit) % urls.length], {
      open: () => {
        socket.send(JSON.stringify({ version: VERSION, secret: this.secret, guest: { person } }));
        this.sent = NO_POSE;
        this.send();
      },
      message: (data) => this.hear(JSON.parse(data as string)),
      closed: () => {
        this.hangUp();
        this.dialIn(RETRY_MS);
      },
    });
    this.socket = socket;
    this.dialIn(SILENCE_MS);
  }

  private dialIn(delayMs: number): void {
    clearTimeout(this.dialTimer);
    this.dialTimer = setTimeout(() => this.dial(), delayMs);
  }

  private hangUp(): void {
    clearTimeout(this.dialTimer);
    this.socket?.close();
    this.socket = null;
    if (this.people.size > 0) this.apply({ left: [...this.people.keys()] });
  }

  /** The heartbeat answers the server's, because a hidden tab's timers hardly run. */
  private hear(news: News): void {
    if (news.refused) console.warn(`Presence: ${news.refused}`);
    this.dialIn(SILENCE_MS);
    this.apply(news);
    if (performance.now() - this.sentAt >= BEAT_MS) this.send();
  }

  private apply(news: News): void {
    const change = (id: number, pose: Partial<Pose>) => Object.assign(this.people.get(id) ?? {}, pose);
    for (const id of news.left ?? []) this.people.delete(id);
    for (const card of news.joined ?? []) this.people.set(card.id, { ...card, ...NO_POSE });
    for (const [id, cursor] of news.cursors ?? []) change(id, { cursor });
    for (const [id, selection] of news.selections ?? []) change(id, { selection });
    for (const [id, view] of news.views ?? []) change(id, { view });
    this.onNews(news);
  }

  private send(): void {
    const { socket, pose, sent } = this;
    clearTimeout(this.sendTimer);
    this.sendTimer = 0;
    if (!socket?.isIdle) return;
    const fields = Object.keys(pose) as (keyof Pose)[];
    const changed = fields.filter((field) => JSON.stringify(pose[field]) !== JSON.stringify(sent[field]));
    if (changed.length === 0 && performance.now() - this.sentAt < BEAT_MS) return;
    socket.send(JSON.stringify(changed.map((field) => ({ [field]: pose[field] }))));
    [this.sent, this.sentAt] = [{ ...pose }, performance.now()];
  }
}
