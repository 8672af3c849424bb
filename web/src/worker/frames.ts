/**
 * The frame loop. Each frame takes the latest pointer move, merges what has arrived, spends what is left of its
 * budget on the index and the rasters, and draws. A frame in which nothing has changed draws nothing.
 */

import type { Pointer } from "../model/messages";
import type { Connection } from "./connection";
import { drawColleagues } from "./draw/colleagues";
import { drawGrid } from "./draw/grid";
import { drawLinks } from "./draw/links";
import type { Minimap } from "./draw/minimap";
import { sizeCanvas } from "./draw/pen";
import type { Raster } from "./draw/raster";
import { drawSelection } from "./draw/selection";
import { drawPicture } from "./draw/shapes";
import { scrollAtEdge } from "./gestures/edge";
import { publish } from "./page";
import type { Context, Stage } from "./stage";

/** Background work stops when the frame, its drawing included, has taken this long. Each kind gets one slice anyway. */
const BUDGET_MS = 3.5;
/** A crowded view's raster gets this long however busy the frame is, and longer while it lags behind the camera. */
const LEAST_PAINT_MS = 1.5;
const CATCH_UP_PAINT_MS = 7;
/** How often the panels follow changes that the user did not just ask for. */
const PANEL_MS = 200;
const MOST_TIMINGS = 20_000;

export class Frames {
  ready = false;
  /** The move that the next frame will act on. */
  private move: Pointer | null = null;
  private requested = false;
  private dirty = false;
  private crowded = false;
  private sweeping = false;
  /** How long the last frame took to draw, once its raster was painted. */
  private drawingMs = 0;
  private panelAt = 0;
  private wake = { id: 0, at: Number.POSITIVE_INFINITY };
  private lastStart = 0;
  private timings = { scriptMs: [] as number[], intervalMs: [] as number[] };

  constructor(
    private readonly stage: Stage,
    private readonly connection: Connection,
    private readonly context: Context,
    private readonly raster: Raster,
    private readonly minimap: Minimap,
  ) {}

  request(): void {
    // A small layout can open before the page has sent its colours.
    if (this.requested || !this.ready || !this.stage.theme) return;
    this.requested = true;
    requestAnimationFrame(() => this.frame());
  }

  redraw(): void {
    this.dirty = true;
    this.request();
  }

  queueMove(pointer: Pointer): void {
    this.move = pointer;
    this.redraw();
  }

  /** Acts on the waiting move now, so that what comes after it is in order. */
  flushMove(): void {
    const { move } = this;
    this.move = null;
    if (move) this.stage.gesture.move?.(move);
  }

  publishPanel(): void {
    this.panelAt = performance.now();
    publish("panel", this.stage.call("panel", {}));
    publish("bounds", this.stage.overlay.bounds);
  }

  takeTimings() {
    const { timings } = this;
    this.timings = { scriptMs: [], intervalMs: [] };
    return timings;
  }

  private frame(): void {
    const { stage } = this;
    const start = performance.now();
    this.flushMove();
    this.connection.advance();
    const changed = this.dirty;
    this.requested = this.dirty = false;
    stage.fly();
    scrollAtEdge(stage);

    // One slice covers a small layout whole. In a large one, what the sweep finds later is drawn at its end.
    const swept = !stage.session.sweep();
    const deadline = start + BUDGET_MS;
    if (changed || (swept && this.sweeping)) this.draw(deadline - this.drawingMs);
    this.sweeping = !swept;
    while (!swept && performance.now() < deadline && stage.session.sweep());
    if (!swept) this.request();
    const wait = this.minimap.work(deadline);
    if (wait !== null) this.requestIn(wait);
    this.minimap.draw();

    publish("camera", stage.camera);
    publish("cursor", stage.gesture.cursor);
    publish("hint", stage.gesture.hint ?? "");
    if (start - this.panelAt >= PANEL_MS) this.publishPanel();
    else if (changed) this.requestIn(this.panelAt + PANEL_MS - start);

    if (changed && this.timings.scriptMs.length < MOST_TIMINGS) {
      this.timings.scriptMs.push(performance.now() - start);
      this.timings.intervalMs.push(start - this.lastStart);
    }
    this.lastStart = start;
  }

  private requestIn(delayMs: number): void {
    const at = performance.now() + delayMs;
    if (delayMs <= 0) {
      this.request();
    } else if (at < this.wake.at) {
      clearTimeout(this.wake.id);
      const id = setTimeout(() => {
        this.wake.at = Number.POSITIVE_INFINITY;
        this.request();
      }, delayMs);
      this.wake = { id, at };
    }
  }

  private draw(deadline: number): void {
    const { stage, context, raster } = this;
    const { camera, pixelRatio } = stage;
    const held = stage.session.picture();
    const picture = { shapes: held.shapes, labels: held.labels, texts: held.texts, crowded: held.crowded };
    held.free();
    if (picture.crowded && !this.crowded) raster.forget();
    if (picture.crowded && raster.isStale(camera)) {
      // The first pass of a crowded view is finished at once, as there is no earlier one to show.
      const least = performance.now() + (raster.fits(camera) ? LEAST_PAINT_MS : CATCH_UP_PAINT_MS);
      raster.paint(camera, this.crowded ? Math.max(deadline, least) : Number.POSITIVE_INFINITY);
      if (raster.isStale(camera)) this.redraw();
    }
    this.crowded = picture.crowded;

    const start = performance.now();
    sizeCanvas(context, camera, pixelRatio);
    context.fillStyle = stage.theme.paper;
    context.fillRect(0, 0, camera.width, camera.height);
    if (picture.crowded) raster.draw(context, camera);
    else drawGrid(context, stage);

    stage.overlay = stage.call("overlay", {});
    const layers = [
      () => drawPicture(context, stage, picture),
      () => drawColleagues(context, stage),
      () => drawLinks(context, stage),
      () => drawSelection(context, stage),
      () => stage.gesture.draw?.(context),
    ];
    for (const layer of layers) {
      context.save();
      layer();
      context.restore();
    }
    this.drawingMs = performance.now() - start;
  }
}
