/** The selection's frame and handles. */

import type { Overlay } from "../../model/calls";
import { centreOf, distance } from "../../model/camera";
import type { Context, Stage } from "../stage";
import { ring } from "./pen";

/** A shape smaller than this has no handles, so that it can still be picked up. */
const HANDLES_PX = 20;
const SIDE_HANDLES_PX = 44;
/** A selection smaller than this would be lost among its neighbours, so it gets a ring. */
const SPECK_PX = 6;

export function visibleHandles(stage: Stage, { bounds, handles }: Overlay) {
  if (!bounds || stage.readOnly) return [];
  const sizes = [0, 1].map((axis) => (bounds.max[axis] - bounds.min[axis]) * stage.camera.scale);
  const isLine = handles.length === 2;
  const hasRoom = ({ handle }: Overlay["handles"][number]) =>
    Math.max(...sizes) >= HANDLES_PX &&
    (isLine || !handle.includes("middle") || Math.min(...sizes) >= SIDE_HANDLES_PX);
  return handles.filter(hasRoom).map(({ handle, at }) => ({ handle, pixel: stage.screen(at) }));
}

export function drawSelection(context: Context, stage: Stage): void {
  const { overlay, theme } = stage;
  context.strokeStyle = theme.accent;
  if (overlay.bounds && distance(overlay.bounds.min, overlay.bounds.max) * stage.camera.scale < SPECK_PX) {
    ring(context, theme, stage.screen(centreOf(overlay.bounds)), theme.accent, SPECK_PX);
  } else if (overlay.bounds && overlay.selected > 1) {
    const [[x, y], [right, bottom]] = [stage.screen(overlay.bounds.min), stage.screen(overlay.bounds.max)];
    context.lineWidth = 1;
    context.globalAlpha = 0.6;
    context.strokeRect(
      Math.round(x) - 8.5,
      Math.round(y) - 8.5,
      Math.round(right - x) + 17,
      Math.round(bottom - y) + 17,
    );
    context.globalAlpha = 1;
  }
  for (const { pixel } of visibleHandles(stage, overlay)) {
    if (overlay.handles.length === 2) {
      ring(context, theme, pixel, theme.accent, 4.5);
    } else {
      context.beginPath();
      context.roundRect(pixel[0] - 3.5, pixel[1] - 3.5, 7, 7, 1.5);
      context.fillStyle = theme.surface;
      context.lineWidth = 1.5;
      context.fill();
      context.stroke();
    }
  }
}
