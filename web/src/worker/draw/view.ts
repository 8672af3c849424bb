/** The main canvas. Colleagues change the layout in every frame, and mostly out of view, so it skips those frames. */

import type { Context, Stage } from "../stage";
import { drawColleagues } from "./colleagues";
import { drawGrid } from "./grid";
import { drawLinks } from "./links";
import { sizeCanvas } from "./pen";
import { drawProblems } from "./problems";
import type { Raster } from "./raster";
import { drawSelection } from "./selection";
import { drawPicture, type Picture } from "./shapes";
import { resetState } from "./state";

/** A crowded view's raster has a slice of at least this, and a longer one while it lags behind the camera. */
const LEAST_PAINT_MS = 1;
const CATCH_UP_PAINT_MS = 7;

export class View {
  /** How long the last frame took to draw, apart from painting its raster. */
  drawingMs = 0;
  private overlay = "";

  constructor(
    private readonly stage: Stage,
    private readonly context: Context,
    private readonly picture: Picture,
    private readonly raster: Raster,
  ) {}

  /** Whether a crowded view's raster needs more frames. */
  isBehind(): boolean {
    return this.picture.crowded && this.raster.isStale(this.stage.camera);
  }

  /** Draws if `forced`, or if the layout looks different. With no deadline, a crowded view keeps its raster. */
  update(forced: boolean, deadline: number | null): void {
    const { stage, picture } = this;
    const [begin, wasCrowded] = [performance.now(), picture.crowded];
    const shapesChanged = picture.update();
    const overlay = stage.callForText("overlay", {});
    const pictureMs = performance.now() - begin;
    const rasterChanged = picture.crowded && this.paintRaster(wasCrowded, deadline);

    const start = performance.now();
    // These two read the layout as they are drawn.
    const mayDiffer = stage.colleagues.length > 0 || stage.gesture.draw !== undefined;
    if (forced || shapesChanged || rasterChanged || mayDiffer || overlay !== this.overlay) {
      if (overlay !== this.overlay) stage.overlay = JSON.parse(overlay);
      this.overlay = overlay;
      this.draw();
    }
    this.drawingMs = pictureMs + performance.now() - start;
  }

  /** Returns whether there is a new pass to show. */
  private paintRaster(hasPass: boolean, deadline: number | null): boolean {
    const { raster } = this;
    const { camera } = this.stage;
    if (!hasPass) {
      raster.forget();
      return raster.paint(camera, Number.POSITIVE_INFINITY);
    }
    if (!raster.isStale(camera)) return false;
    if (!raster.fits(camera)) return raster.paint(camera, performance.now() + CATCH_UP_PAINT_MS);
    return deadline !== null && raster.paint(camera, Math.max(deadline, performance.now() + LEAST_PAINT_MS));
  }

  private draw(): void {
    const { stage, context, picture } = this;
    const { camera } = stage;
    sizeCanvas(context, camera, stage.pixelRatio);
    context.fillStyle = stage.theme.paper;
    context.fillRect(0, 0, camera.width, camera.height);
    if (picture.crowded) this.raster.draw(context, camera);
    else drawGrid(context, stage);

    const layers = [
      () => drawPicture(context, stage, picture),
      () => drawColleagues(context, stage),
      () => drawLinks(context, stage),
      () => drawProblems(context, stage),
      () => drawSelection(context, stage),
      () => stage.gesture.draw?.(context),
    ];
    for (const layer of layers) {
      layer();
      resetState(context);
    }
  }
}
