/** Small marks that several layers draw. All in pixels. */

import type { Point } from "../../model/calls";
import type { Theme } from "../../model/messages";
import type { Context } from "../stage";

/** Gives a canvas a size in pixels of the page, and makes those its units. */
export function sizeCanvas(
  context: Context,
  size: { width: number; height: number },
  pixelRatio: number,
): void {
  const [width, height] = [Math.round(size.width * pixelRatio), Math.round(size.height * pixelRatio)];
  if (context.canvas.width !== width || context.canvas.height !== height) {
    Object.assign(context.canvas, { width, height });
  }
  context.setTransform(pixelRatio, 0, 0, pixelRatio, 0, 0);
}

export function line(context: Context, points: Point[]): void {
  context.beginPath();
  for (const [x, y] of points) context.lineTo(x, y);
  context.stroke();
}

export function ring(context: Context, theme: Theme, [x, y]: Point, colour: string, radius: number): void {
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
  context.fillStyle = theme.surface;
  context.fill();
  context.strokeStyle = colour;
  context.lineWidth = 2;
  context.stroke();
}

/** An arrowhead at `tip`, pointing away from `tail`, in the fill colour. */
export function arrowhead(context: Context, tail: Point, tip: Point): void {
  const angle = Math.atan2(tip[1] - tail[1], tip[0] - tail[0]);
  context.beginPath();
  context.moveTo(...tip);
  for (const turn of [-0.42, 0.42]) {
    context.lineTo(tip[0] - 9 * Math.cos(angle + turn), tip[1] - 9 * Math.sin(angle + turn));
  }
  context.fill();
}

const pillWidths = new Map<string, number>();

/** A drag's text is new in every frame, and measuring all of it would shape it twice. */
function pillWidth(context: Context, text: string): number {
  let width = 0;
  for (const character of text) {
    if (!pillWidths.has(character)) pillWidths.set(character, context.measureText(character).width);
    width += pillWidths.get(character) as number;
  }
  return width;
}

/** Text on a rounded patch of colour. Returns its width. */
export function pill(
  context: Context,
  theme: Theme,
  text: string,
  [x, y]: Point,
  colour: string,
  align: "left" | "centre" | "right" = "centre",
): number {
  context.font = `600 11px ${theme.font}`;
  const width = Math.ceil(pillWidth(context, text)) + 12;
  const left = Math.round(x - width * { left: 0, centre: 0.5, right: 1 }[align]);
  context.beginPath();
  context.roundRect(left, Math.round(y) - 9, width, 18, 5);
  context.fillStyle = colour;
  context.fill();
  context.fillStyle = theme.surface;
  context.textAlign = "left";
  context.textBaseline = "middle";
  context.fillText(text, left + 6, Math.round(y) + 0.5);
  return width;
}
