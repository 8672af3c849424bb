/** The whole layout in small, with the view marked on it. */

import type { Point } from "../../model/calls";
import { type Camera, fitted, packed, toScreen, toWorld, viewOf } from "../../model/camera";
import type { Context, Stage } from "../stage";
import { sizeCanvas } from "./pen";
import type { Raster } from "./raster";

/** The page gives its canvas the same size. */
const SIZE = { width: 216, height: 104 };
const MARGIN = { top: 8, right: 8, bottom: 8, left: 8 };
const REPAINT_MS = 1000;
/** Its first pass has this long in each frame, however busy that is. */
const FIRST_PAINT_MS = 6;
/** It is painted at twice its size, which smooths its lines. */
const OVERSAMPLING = 2;

export class Minimap {
  isBlank = true;
  private camera: Camera = { x: 0, y: 0, scale: 1, ...SIZE };
  private paintedAt = Number.NEGATIVE_INFINITY;
  private painting = false;
  private passIsOutdated = false;
  private shown = "";

  constructor(
    private readonly stage: Stage,
    private readonly context: Context,
    private readonly raster: Raster,
  ) {}

  world([x, y]: Point): Point {
    return toWorld(this.camera, [x, y]);
  }

  /** Makes `work` start a pass as soon as it can. */
  hurry(): void {
    this.paintedAt = Number.NEGATIVE_INFINITY;
    this.passIsOutdated = this.painting;
  }

  /** Paints until a deadline, if it is out of date. Returns in how many milliseconds it needs more time, if it does. */
  work(deadline: number): number | null {
    const wait = this.paintedAt + REPAINT_MS - performance.now();
    if (!this.painting && wait <= 0) {
      const extent = this.stage.call("extent", {});
      if (extent) this.camera = fitted(this.camera, extent, MARGIN);
    }
    const { x, y, scale, width, height } = this.camera;
    const fine = {
      x,
      y,
      scale: scale * OVERSAMPLING,
      width: width * OVERSAMPLING,
      height: height * OVERSAMPLING,
    };
    const [{ session }, view] = [this.stage, packed(fine)];
    if (!session.isMinimapStale(view)) return null;
    if (!this.painting && wait > 0) return wait;
    const until = this.isBlank ? performance.now() + FIRST_PAINT_MS : deadline;
    do this.painting = !session.paintMinimap(view);
    while (this.painting && performance.now() < until);
    if (this.painting) return 0;
    this.raster.update(fine);
    [this.paintedAt, this.shown, this.isBlank] = [performance.now(), "", false];
    if (this.passIsOutdated) this.hurry();
    return 0;
  }

  draw(): void {
    const { context, camera } = this;
    const { theme, pixelRatio } = this.stage;
    const view = viewOf(this.stage.camera);
    const clamped = (point: Point) =>
      toScreen(camera, point).map((at, axis) =>
        Math.min(Math.max(at, 3), (axis ? SIZE.height : SIZE.width) - 3),
      );
    const [[x, y], [right, bottom]] = [clamped(view.min), clamped(view.max)];
    const key = [x, y, right, bottom, pixelRatio].join();
    if (key === this.shown) return;
    this.shown = key;

    sizeCanvas(context, SIZE, pixelRatio);
    context.fillStyle = theme.paper;
    context.fillRect(0, 0, SIZE.width, SIZE.height);
    this.raster.draw(context, 1 / OVERSAMPLING);
    const [width, height] = [Math.max(right - x, 5), Math.max(bottom - y, 5)];
    context.beginPath();
    context.roundRect((x + right - width) / 2, (y + bottom - height) / 2, width, height, 2);
    context.fillStyle = `${theme.accent}0c`;
    context.strokeStyle = theme.accent;
    context.lineWidth = 1.5;
    context.fill();
    context.stroke();
  }
}
