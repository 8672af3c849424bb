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
import { drawTraces } from "./traces";

export class View {
  /** How long the last frame took to draw. */
  drawingMs = 0;
  private overlay = "";

  constructor(
    private readonly stage: Stage,
    private readonly context: Context,
    private readonly picture: Picture,
    private readonly raster: Raster,
  ) {}

  /** Draws if `forced`, or if the layout looks different. */
  update(forced: boolean): void {
    const { stage, picture } = this;
    const start = performance.now();
    const shapesChanged = picture.update();
    const overlay = stage.callForText("overlay", {});
    if (picture.crowded) stage.session.paintBackdrop();
    const rasterChanged = picture.crowded && this.raster.update(stage.camera);

    // These two read the layout as they are drawn.
    const mayDiffer = stage.colleagues.length > 0 || stage.gesture.draw !== undefined;
    if (forced || shapesChanged || rasterChanged || mayDiffer || overlay !== this.overlay) {
      if (overlay !== this.overlay) stage.overlay = JSON.parse(overlay);
      this.overlay = overlay;
      this.draw();
    }
    this.drawingMs = performance.now() - start;
  }

  private draw(): void {
    const { stage, context, picture } = this;
    const { camera } = stage;
    sizeCanvas(context, camera, stage.pixelRatio);
    context.fillStyle = stage.theme.paper;
    context.fillRect(0, 0, camera.width, camera.height);
    if (picture.crowded) this.raster.draw(context);
    else drawGrid(context, stage);

    const layers = [
      () => drawPicture(context, stage, picture),
      () => stage.traces.length > 0 && drawTraces(context, stage),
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
