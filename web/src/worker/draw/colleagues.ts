/** Outlines around what colleagues have selected. They keep to the shapes, wherever this copy has those. */

import type { Rect } from "../../model/calls";
import type { Context, Stage } from "../stage";

/** Beyond this many shapes, further selections are drawn as their bounds. */
const MOST_SHAPES = 150;
const MARGIN_PX = 4;

export function drawColleagues(context: Context, stage: Stage): void {
  let room = MOST_SHAPES;
  context.lineWidth = 1.5;
  for (const { ids, bounds, colour } of stage.colleagues) {
    room -= ids.length;
    const byShape = ids.length > 0 && room >= 0;
    const areas: Rect[] = byShape ? stage.call("shapes", { names: ids }).map((it) => it.bounds) : [bounds];
    context.beginPath();
    for (const { min, max } of areas) {
      const [[x, y], [right, bottom]] = [stage.screen(min), stage.screen(max)];
      context.roundRect(
        x - MARGIN_PX,
        y - MARGIN_PX,
        right - x + 2 * MARGIN_PX,
        bottom - y + 2 * MARGIN_PX,
        4,
      );
    }
    context.strokeStyle = colour;
    context.stroke();
  }
}
