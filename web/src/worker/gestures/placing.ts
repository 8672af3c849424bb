/** Placing a symbol: with a click at its usual size, or with a drag at any size. */

import { KINDS, type Kind, type Point, SYSTEMS } from "../../model/calls";
import { distance } from "../../model/camera";
import type { Pointer } from "../../model/messages";
import { prepare, Span, SYMBOLS } from "../draw/symbols";
import type { Context, Gesture, Stage } from "../stage";
import { relabel } from "./idle";
import { DRAG_PX } from "./pointing";

const FITTINGS: Kind[] = ["valve", "flange", "tee"];

export class Placing implements Gesture {
  readonly cursor = "crosshair";
  readonly hint: string;
  private pressed: Point | null = null;

  constructor(
    private readonly stage: Stage,
    private readonly kind: Kind,
  ) {
    this.hint = FITTINGS.includes(kind)
      ? `Click a pipe to put the ${kind} on it, or click anywhere else`
      : "Click to place, or drag to size";
  }

  down(pointer: Pointer): void {
    this.pressed = this.stage.world(pointer.at);
  }

  up(pointer: Pointer): void {
    if (!this.pressed) return;
    const { stage, kind } = this;
    const placed = stage.call("place", { kind, ...this.span(pointer), system: stage.system });
    stage.rest(pointer.shift ? kind : "select");
    if (placed && kind === "text") relabel(stage, stage.call("panel", {}).names[0]);
  }

  cancel(): void {
    this.stage.rest("select");
  }

  draw(context: Context): void {
    const { stage, kind } = this;
    if (!stage.pointer) return;
    const { from, to, colour: pipeColour } = stage.call("placement", { kind, ...this.span(stage.pointer) });
    const colour = pipeColour ?? Math.max((SYSTEMS as readonly string[]).indexOf(stage.system), 0);
    const look = prepare(context, stage.theme, kind === "frame", colour, stage.camera.scale);
    context.globalAlpha = 0.6;
    const [[x1, y1], [x2, y2]] = [stage.screen(from), stage.screen(to)];
    SYMBOLS[KINDS.indexOf(kind === "text" ? "box" : kind)](
      context,
      look,
      Object.assign(new Span(), { x1, y1, x2, y2 }),
    );
  }

  private span(pointer: Pointer): { from: Point; to: Point } {
    const to = this.stage.world(pointer.at);
    const from = this.pressed ?? to;
    return { from, to: distance(this.stage.screen(from), pointer.at) > DRAG_PX * 2 ? to : from };
  }
}
