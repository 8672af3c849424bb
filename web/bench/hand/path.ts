/** The hand's path, on which no place comes twice, so that a place tells which move is being shown. */

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import type { Point } from "../../src/model/calls";
import { summary } from "../report";
import type { Browser } from "./browser";

/** Where the dragged shape was seen to be, in pixels from where it began, and when, in milliseconds since 1970. */
export type Sighting = { at: number; place: Point };

/** A little slower than the screen, so that moves come at every phase of its frames. */
const MOVE_MS = 1000 / 59;
const STEP_PX = 12;
const ROW_STEPS = 32;
const ROW_PX = 6;
const TOLERANCE_PX = 2.5;
export const MOST_SECONDS = 40;
/** The path stays within this. */
export const EXTENT: Point = [STEP_PX * ROW_STEPS, (ROW_PX * MOST_SECONDS * 1000) / MOVE_MS / ROW_STEPS];
const ALT = 1;

export const now = () => performance.timeOrigin + performance.now();

/** To and fro along x, and down a row at each turn. */
export function placeAt(step: number): Point {
  const [row, along] = [Math.floor(step / ROW_STEPS), step % ROW_STEPS];
  return [STEP_PX * (row % 2 ? ROW_STEPS - along : along), ROW_PX * row];
}

function stepAt([x, y]: Point): number {
  const [row, column] = [Math.round(y / ROW_PX), Math.round(x / STEP_PX)];
  const step = row * ROW_STEPS + (row % 2 ? ROW_STEPS - column : column);
  const isThere = placeAt(step).every((px, axis) => Math.abs(px - [x, y][axis]) <= TOLERANCE_PX);
  assert(isThere && step >= 0, `the shape was shown at ${[x, y]}, where the hand never was`);
  return step;
}

/** A mouse with Alt held, so that nothing snaps. */
export class Hand {
  /** When each step was made. It starts at step 0. */
  readonly movedAt = [0];

  constructor(
    private readonly browser: Browser,
    private readonly start: Point,
  ) {}

  async press(): Promise<void> {
    await this.send("mouseMoved", 0, 0);
    await this.send("mousePressed", 0, 1);
  }

  /** Moves on time, whether or not the browser has dealt with the moves before. */
  async drag(seconds: number): Promise<void> {
    const [begin, sent] = [now(), [] as Promise<unknown>[]];
    for (let step = 1; step * MOVE_MS <= seconds * 1000; step++) {
      await sleep(Math.max(0, begin + step * MOVE_MS - now()));
      this.movedAt.push(now());
      sent.push(this.send("mouseMoved", step, 1));
    }
    await Promise.all(sent);
  }

  /** Lets go where it began. */
  async release(): Promise<void> {
    await this.send("mouseMoved", 0, 1);
    await this.send("mouseReleased", 0, 0);
  }

  isLast(place: Point): boolean {
    return stepAt(place) === this.movedAt.length - 1;
  }

  /**
   * Every move counts, until it or a later one is seen. It fails unless each sighting is of a move that had been
   * made, none goes back, and the last is of the last move.
   */
  time(sightings: Sighting[]) {
    const { movedAt } = this;
    const [delays, updates]: number[][] = [[], []];
    for (const { at, place } of sightings) {
      const step = stepAt(place);
      assert(movedAt[step] < at, `move ${step} was shown before it was made`);
      assert(step >= delays.length, `move ${step} was shown after move ${delays.length}`);
      if (step > delays.length) updates.push(at);
      while (delays.length < step) delays.push(at - movedAt[delays.length + 1]);
    }
    assert.equal(delays.length, movedAt.length - 1, "the last move was never shown");
    const pauses = updates.slice(1).map((at, index) => at - updates[index]);
    const perSecond = Math.round((1000 * updates.length) / (delays.length * MOVE_MS));
    return { ...summary(delays), perSecond, longestPause: summary(pauses).max };
  }

  private send(type: "mouseMoved" | "mousePressed" | "mouseReleased", step: number, buttons: number) {
    const [x, y] = placeAt(step).map((px, axis) => px + this.start[axis]);
    const button = type === "mouseMoved" && buttons === 0 ? "none" : "left";
    const clickCount = type === "mouseMoved" ? 0 : 1;
    const event = { type, x, y, button, buttons, clickCount, modifiers: ALT } as const;
    return this.browser.send("Input.dispatchMouseEvent", event);
  }
}
