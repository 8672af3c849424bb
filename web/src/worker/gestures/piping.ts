/** Drawing a pipe run: a drag for a simple one, or a click at each turn. */

import type { Point } from "../../model/calls";
import { distance } from "../../model/camera";
import type { Pointer } from "../../model/messages";
import { line, ring } from "../draw/pen";
import type { Context, Gesture, Stage } from "../stage";

/** A click this near the last one ends the run. */
const SAME_PLACE_PX = 6;

export class Piping implements Gesture {
  readonly cursor = "crosshair";
  private readonly points: Point[] = [];
  private starting = false;

  constructor(private readonly stage: Stage) {}

  get hint(): string {
    return this.points.length === 0
      ? "Click a shape, a pipe or empty space to start a run"
      : "Click to turn · Click a shape or pipe to attach · Enter finishes · Esc cancels";
  }

  down(pointer: Pointer): void {
    this.starting = this.points.length === 0;
    if (this.starting) this.points.push(this.stage.world(pointer.at));
  }

  up(pointer: Pointer): void {
    const { stage, points } = this;
    const last = points.at(-1);
    if (!last) return;
    if (distance(stage.screen(last), pointer.at) <= SAME_PLACE_PX) {
      if (points.length > 1) this.confirm();
      return;
    }
    points.push(stage.world(pointer.at));
    if (this.starting || stage.call("route", { points }).closed) this.confirm();
  }

  confirm(): void {
    this.stage.call("drawPipe", { points: this.points, system: this.stage.system });
    this.stage.rest("select");
  }

  cancel(): void {
    this.stage.rest(this.points.length > 0 ? "pipe" : "select");
  }

  draw(context: Context): void {
    const { stage } = this;
    const points = stage.pointer ? [...this.points, stage.world(stage.pointer.at)] : this.points;
    const { corners, ports } = stage.call("route", { points });
    context.strokeStyle = stage.theme.accent;
    context.lineWidth = 3;
    context.lineJoin = context.lineCap = "round";
    line(
      context,
      corners.map((corner) => stage.screen(corner)),
    );
    for (const port of ports) ring(context, stage.theme, stage.screen(port), stage.theme.accent, 6);
  }
}
