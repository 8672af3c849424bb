/** Dragging the view. It interrupts another gesture, which goes on afterwards. */

import type { Point } from "../../model/calls";
import { pinned } from "../../model/camera";
import type { Pointer } from "../../model/messages";
import type { Gesture, Stage } from "../stage";

export class Panning implements Gesture {
  readonly cursor = "grabbing";
  private readonly grip: Point;
  private readonly interrupted: Gesture;

  constructor(
    private readonly stage: Stage,
    start: Pointer,
  ) {
    this.grip = stage.world(start.at);
    this.interrupted = stage.gesture;
  }

  move(pointer: Pointer): void {
    this.stage.look(pinned(this.stage.camera, this.grip, pointer.at));
  }

  up(): void {
    this.stage.enter(this.interrupted);
  }

  cancel(): void {
    this.up();
  }
}
