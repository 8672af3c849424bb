/** Where the shapes of a past change were before it, or where a planned one would put them, and which way they go. */

import type { Point, Trace } from "../../model/calls";
import { distance } from "../../model/camera";
import type { Context, Stage } from "../stage";
import { arrowhead, line } from "./pen";

const SHORTEST_ARROW_PX = 12;
/** No two arrows start in one square of this size. */
const ARROW_SPACING_PX = 80;

export function drawTraces(context: Context, stage: Stage): void {
  const middle = ([a, b]: Trace["before"]): Point => stage.screen([(a[0] + b[0]) / 2, (a[1] + b[1]) / 2]);
  context.lineWidth = 1;
  context.setLineDash([4, 3]);
  for (const isDeleted of [true, false]) {
    context.beginPath();
    for (const { isPipe, isPlanned, before, after } of stage.traces.filter(
      ({ after }) => !after === isDeleted,
    )) {
      const [[x, y], [right, bottom]] = ((isPlanned && after) || before).map((point) => stage.screen(point));
      context.moveTo(x, y);
      if (isPipe) context.lineTo(right, bottom);
      else context.rect(x, y, right - x, bottom - y);
    }
    context.strokeStyle = isDeleted ? stage.theme.danger : stage.theme.link;
    context.stroke();
  }
  context.setLineDash([]);
  context.fillStyle = stage.theme.link;
  const taken = new Set<string>();
  for (const { before, after } of stage.traces) {
    const [tail, tip] = [middle(before), middle(after ?? before)];
    const square = String(tail.map((pixel) => Math.floor(pixel / ARROW_SPACING_PX)));
    if (distance(tail, tip) < SHORTEST_ARROW_PX || taken.has(square)) continue;
    taken.add(square);
    line(context, [tail, tip]);
    arrowhead(context, tail, tip);
  }
}
