/** The button is down, and it is not yet known whether this is a click or a drag. */

import { distance } from "../../model/camera";
import type { Pointer } from "../../model/messages";
import type { Gesture, Stage } from "../stage";

export const DRAG_PX = 3;

export class Pointing implements Gesture {
  readonly cursor: string;
  readonly hint?: string;

  constructor(
    private readonly stage: Stage,
    private readonly start: Pointer,
    private readonly onDrag: () => Gesture | null,
    private readonly onClick?: () => void,
  ) {
    this.cursor = stage.gesture.cursor;
    this.hint = stage.gesture.hint;
  }

  move(pointer: Pointer): void {
    if (distance(pointer.at, this.start.at) <= DRAG_PX) return;
    const next = this.onDrag();
    if (next) {
      this.stage.enter(next);
      next.move?.(pointer);
    } else {
      this.stage.rest();
    }
  }

  up(): void {
    this.onClick?.();
    this.stage.rest();
  }

  cancel(): void {
    this.stage.rest();
  }
}
