/** Selecting with a marquee. */

import type { Point } from "../../model/calls";
import type { Pointer } from "../../model/messages";
import type { Context, Gesture, Stage } from "../stage";

/** Selects all that lies wholly in an area, and that the filter picks. */
export function selectArea(stage: Stage, from: Point, to: Point, add: boolean): void {
  stage.call("selectArea", { from, to, mode: add ? "add" : "replace" });
}

export class Brushing implements Gesture {
  readonly cursor = "default";
  readonly busy = true;
  private readonly from: Point;
  private to: Point;
  private readonly add: boolean;

  constructor(
    private readonly stage: Stage,
    start: Pointer,
  ) {
    this.from = this.to = stage.world(start.at);
    this.add = start.shift;
  }

  move(pointer: Pointer): void {
    this.to = this.stage.world(pointer.at);
    if (!this.add) selectArea(this.stage, this.from, this.to, false);
  }

  up(): void {
    selectArea(this.stage, this.from, this.to, this.add);
    this.stage.rest();
  }

  cancel(): void {
    if (!this.add) this.stage.call("select", { names: [], mode: "replace" });
    this.stage.rest();
  }

  draw(context: Context): void {
    const [[x, y], [right, bottom]] = [this.stage.screen(this.from), this.stage.screen(this.to)];
    context.fillStyle = context.strokeStyle = this.stage.theme.accent;
    context.lineWidth = 1;
    context.strokeRect(x, y, right - x, bottom - y);
    context.globalAlpha = 0.08;
    context.fillRect(x, y, right - x, bottom - y);
  }
}
