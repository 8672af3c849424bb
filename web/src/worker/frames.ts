/**
 * The frame loop. Each frame merges what has arrived, spends what is left of its budget on the problem list and the
 * minimap, and draws. A frame in which nothing has changed draws nothing.
 */

import type { Pointer } from "../model/messages";
import { Alarm } from "./alarm";
import type { Connection } from "./connection";
import type { Minimap } from "./draw/minimap";
import type { View } from "./draw/view";
import { scrollAtEdge } from "./gestures/edge";
import { publish, tellValues } from "./page";
import type { Stage } from "./stage";

/** Background work stops when the frame, its drawing included, has taken this long. */
const BUDGET_MS = 2.5;
/** Each kind still gets a slice, unless the frame would pass this. No more than a few frames in a row go without. */
const LATE_MS = 3;
const MOST_STARVED = 3;
/** Until the problem list has been read once, it has this long in each frame in which the user does nothing. */
const FIRST_SURVEY_MS = 12;
/** How often the panels follow changes that the user did not just ask for. */
const PANEL_MS = 200;
const MOST_TIMINGS = 20_000;

export class Frames {
  ready = false;
  /** The latest move, until it has been acted on. */
  private move: Pointer | null = null;
  private readonly moveAlarm = new Alarm(() => this.flushMove());
  private requested = false;
  /** Whether the canvas may be out of date, and whether it is for sure. */
  private dirty = false;
  private forced = false;
  private starved = 0;
  private unsurveyed = 0;
  private panelAt = 0;
  private hasPins = false;
  private restOfPanel = "";
  private readonly wake = new Alarm(() => this.request());
  private lastStart = 0;
  private timings = { scriptMs: [] as number[], intervalMs: [] as number[] };

  constructor(
    private readonly stage: Stage,
    private readonly connection: Connection,
    private readonly view: View,
    private readonly minimap: Minimap,
  ) {}

  request(): void {
    // A small layout can open before the page has sent its colours.
    if (this.requested || !this.ready || !this.stage.theme) return;
    this.requested = true;
    requestAnimationFrame(() => this.frame());
  }

  redraw(): void {
    this.forced = true;
    this.recheck();
  }

  /** Says that the layout has changed, though perhaps not in view. */
  recheck(): void {
    this.dirty = true;
    this.request();
  }

  /** Waits until all that has been asked for so far is on the canvas. */
  drawn(): Promise<void> {
    this.redraw();
    return new Promise((resolve) => requestAnimationFrame(() => resolve()));
  }

  /** A drag's step waits only for the messages that are queued, which may hold a later one. Other moves wait for a frame. */
  queueMove(pointer: Pointer): void {
    this.move = pointer;
    if (this.stage.gesture.busy) this.moveAlarm.ringBy(performance.now());
    this.redraw();
  }

  /** Acts on the waiting move now, so that what comes after it is in order. */
  flushMove(): void {
    const { move } = this;
    this.move = null;
    if (!move) return;
    this.stage.gesture.move?.(move);
    this.connection.sendEdits();
  }

  publishPanel(): void {
    this.panelAt = performance.now();
    const panel = this.stage.call("panel", {});
    // In a drag only the values change, and the page need not look at the rest again.
    const rest = JSON.stringify({
      ...panel,
      shape: panel.shape && { ...panel.shape, attributes: 0, bounds: 0 },
    });
    if (this.stage.gesture.busy && panel.shape && rest === this.restOfPanel) tellValues(panel.shape);
    else publish("panel", panel);
    this.restOfPanel = rest;
    this.stage.problems.publish();
    const discussion = this.stage.call("discussion", {});
    publish("discussion", discussion);
    if (discussion.open > 0 || this.hasPins) this.publishPins();
  }

  private publishPins(): void {
    const pins = this.stage.call("pins", {});
    this.hasPins = pins.length > 0;
    publish("pins", pins);
  }

  takeTimings() {
    const { timings } = this;
    this.timings = { scriptMs: [], intervalMs: [] };
    return timings;
  }

  private frame(): void {
    const { stage, view } = this;
    const start = performance.now();
    this.flushMove();
    this.connection.advance();
    const { dirty: changed, forced } = this;
    this.requested = this.dirty = this.forced = false;
    stage.fly();
    scrollAtEdge(stage);

    const deadline = start + BUDGET_MS;
    const isPanelDue = start - this.panelAt >= PANEL_MS;
    if (isPanelDue) this.publishPanel();
    const drawingMs = changed ? view.drawingMs : 0;
    const isLate = performance.now() + drawingMs > start + LATE_MS && this.starved < MOST_STARVED;
    this.starved = isLate ? this.starved + 1 : 0;

    // The problem list has a slice in some frames, and any time to spare.
    const isSurveyTurn = !isLate && this.unsurveyed >= MOST_STARVED;
    const left = isLate ? 0 : deadline - drawingMs - performance.now();
    const spare = stage.gesture.busy ? 0 : forced || stage.problems.isComplete ? left : FIRST_SURVEY_MS;
    const surveys = isSurveyTurn || spare > 0;
    const surveying = !surveys || stage.problems.work(performance.now() + spare);
    this.unsurveyed = surveys ? 0 : this.unsurveyed + 1;
    if (stage.session.takeFound() || changed) view.update(forced);
    if (surveying) this.request();
    const wait = isLate && !this.minimap.isBlank ? 0 : this.minimap.work(stage.gesture.busy ? 0 : deadline);
    if (wait !== null) this.requestIn(wait);
    this.minimap.draw();

    publish("camera", stage.camera);
    if (changed && this.hasPins) this.publishPins();
    publish("cursor", stage.gesture.cursor);
    publish("hint", stage.gesture.hint ?? "");
    if (isPanelDue || !stage.gesture.busy) publish("bounds", stage.overlay.bounds);
    if (!surveying && !stage.gesture.busy) stage.problems.publish();
    if (changed && !isPanelDue) this.requestIn(this.panelAt + PANEL_MS - start);

    if (changed && this.timings.scriptMs.length < MOST_TIMINGS) {
      this.timings.scriptMs.push(performance.now() - start);
      this.timings.intervalMs.push(start - this.lastStart);
    }
    this.lastStart = start;
  }

  private requestIn(delayMs: number): void {
    if (delayMs <= 0) this.request();
    else this.wake.ringBy(performance.now() + delayMs);
  }
}
