/** The marks of the problem list: a sign at each place, and a dashed line over the gap where something has come off a pipe. */

import { distance } from "../../model/camera";
import type { Context, Stage } from "../stage";
import { line, pill } from "./pen";
import { SOLID } from "./state";

/** A dashed line is slow to draw far beyond the view. */
const LONGEST_PX = 20_000;
const RADIUS_PX = 8;
const ROW_PX = 20;
/** Words stand this far apart, or else one goes above the other. */
const WORDS_PX = 220;
const MOST_LETTERS = 48;

export function drawProblems(context: Context, stage: Stage): void {
  const { theme } = stage;
  const marks = stage.overlay.marks.map((mark) => ({ ...mark, at: stage.screen(mark.at) }));
  context.lineWidth = 2;
  context.strokeStyle = theme.danger;
  for (const { at, nearest } of marks) {
    if (!nearest) continue;
    const end = stage.screen(nearest);
    context.setLineDash(distance(at, end) > LONGEST_PX ? SOLID : [4, 3]);
    line(context, [at, end]);
  }
  context.setLineDash(SOLID);

  context.strokeStyle = theme.surface;
  for (const { at } of marks) {
    const [x, y] = at.map(Math.round);
    context.beginPath();
    context.arc(x, y, RADIUS_PX, 0, 2 * Math.PI);
    context.fillStyle = theme.danger;
    context.stroke();
    context.fill();
    context.fillStyle = theme.surface;
    context.fillRect(x - 1, y - 5, 2, 6);
    context.fillRect(x - 1, y + 3, 2, 2);
  }

  const taken: number[][] = [];
  for (const { at, title } of marks) {
    if (!title) continue;
    let [x, y] = [at[0], at[1] - ROW_PX];
    while (taken.some((other) => Math.abs(other[0] - x) < WORDS_PX && Math.abs(other[1] - y) < ROW_PX))
      y -= ROW_PX;
    taken.push([x, y]);
    const words = title.length > MOST_LETTERS ? `${title.slice(0, MOST_LETTERS)}…` : title;
    pill(context, theme, words, [x, y], theme.danger);
  }
}
