/** Branches that no longer reach their pipes: a ring at the end, and a dashed line over the gap. */

import { distance } from "../../model/camera";
import type { Context, Stage } from "../stage";
import { line, pill, ring } from "./pen";

/** With more than this in view, their words would hide the drawing. */
const MOST_NAMED = 12;
/** A dashed line is slow to draw far beyond the view. */
const LONGEST_PX = 20_000;

export function drawHanging(context: Context, stage: Stage): void {
  const { theme, overlay } = stage;
  for (const hanging of overlay.hanging) {
    const [at, nearest] = [stage.screen(hanging.at), stage.screen(hanging.nearest)];
    context.strokeStyle = theme.danger;
    context.lineWidth = 2;
    context.setLineDash(distance(at, nearest) > LONGEST_PX ? [] : [4, 3]);
    line(context, [at, nearest]);
    context.setLineDash([]);
    ring(context, theme, at, theme.danger, 7);
    if (overlay.hanging.length > MOST_NAMED) continue;
    const isLeft = nearest[0] > at[0];
    const beside = at[0] + (isLeft ? -12 : 12);
    pill(context, theme, "not joined", [beside, at[1] - 16], theme.danger, isLeft ? "right" : "left");
  }
}
