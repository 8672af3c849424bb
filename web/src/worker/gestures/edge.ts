/** A drag that reaches the edge of the view scrolls it. */

import type { Point } from "../../model/calls";
import { pinned } from "../../model/camera";
import type { Stage } from "../stage";

const EDGE_PX = 8;
const FASTEST_PX = 24;

/** Scrolls for one frame, the faster the further out the pointer is. */
export function scrollAtEdge(stage: Stage): void {
  const { pointer, camera, gesture } = stage;
  if (!pointer || !gesture.busy) return;
  const speed = (at: number, size: number) => {
    const beyond = at - Math.min(Math.max(at, EDGE_PX), size - EDGE_PX);
    return Math.min(Math.max(beyond, -FASTEST_PX), FASTEST_PX);
  };
  const shift: Point = [speed(pointer.at[0], camera.width), speed(pointer.at[1], camera.height)];
  if (shift[0] === 0 && shift[1] === 0) return;
  stage.look(pinned(camera, stage.world(shift), [0, 0]));
  gesture.move?.(pointer);
}
