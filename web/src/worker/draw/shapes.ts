/** Draws the model's picture: marks, then symbols, then labels. */

import type { Session } from "loft-wasm";
import { KINDS } from "../../model/calls";
import type { Context, Stage } from "../stage";
import { type Look, pipeWidth, prepare, SYMBOLS } from "./symbols";

/** See `Picture` in `crates/editor` for the layout of these lists. */
export type Picture = { shapes: Float64Array; labels: Float64Array; texts: string; crowded: boolean };

const SHAPE_STRIDE = 8;
const LABEL_STRIDE = 5;
const [SELECTED, HOVERED, FOLLOWS, TROUBLED] = [1, 2, 4, 8];
const [PIPE, FRAME] = [KINDS.indexOf("pipe"), KINDS.indexOf("frame")];
const LINES = [PIPE, FRAME];
/** With more marked shapes than this, their halos have square corners, which take one call and not three. */
const MOST_ROUND_HALOS = 60;

/** Works the picture out. Its numbers stay in the model's memory, which any call can move, so they are viewed late. */
export function readPicture(session: Session, memory: WebAssembly.Memory): () => Picture {
  const [shapesAt, shapeNumbers, labelsAt, labelNumbers, crowded] = session.picture();
  const texts = session.texts();
  return () => ({
    shapes: new Float64Array(memory.buffer, shapesAt, shapeNumbers),
    labels: new Float64Array(memory.buffer, labelsAt, labelNumbers),
    texts,
    crowded: crowded === 1,
  });
}

export function drawPicture(context: Context, stage: Stage, picture: Picture): void {
  const { theme } = stage;
  const { shapes } = picture;
  halos(context, shapes, FOLLOWS, theme.follow, 5);
  halos(context, shapes, TROUBLED, `${theme.danger}40`, 6);

  let [look, colour, symbol]: [Look | null, number, number] = [null, -1, -1];
  for (let at = 0; at < shapes.length; at += SHAPE_STRIDE) {
    if (!look || shapes[at] !== symbol || shapes[at + 1] !== colour) {
      [symbol, colour] = [shapes[at], shapes[at + 1]];
      look = prepare(context, theme, symbol === FRAME, colour, stage.camera.scale);
    }
    SYMBOLS[symbol](
      context,
      look,
      shapes[at + 3],
      shapes[at + 4],
      shapes[at + 5],
      shapes[at + 6],
      shapes[at + 7],
    );
  }
  context.setLineDash([]);
  drawLabels(context, stage, picture);

  context.strokeStyle = theme.accent;
  outlines(context, shapes, HOVERED, 1, 0);
  // With no handles to mark it, an outline stands clear of the shape's own.
  outlines(context, shapes, SELECTED, 1.5, stage.readOnly || stage.overlay.selected > 1 ? 3.5 : 0);
}

function haloReach(shapes: Float64Array, at: number, margin: number): number {
  return margin + (shapes[at] === PIPE || shapes[at] === FRAME ? pipeWidth(shapes[at + 7]) / 2 : 0);
}

/** Adds the rectangle around a shape to the path, or for a slanting line the strip along it. */
function surround(context: Context, shapes: Float64Array, at: number, margin: number): void {
  const [x1, y1, x2, y2] = [shapes[at + 3], shapes[at + 4], shapes[at + 5], shapes[at + 6]];
  const half = haloReach(shapes, at, margin);
  if (shapes[at] === PIPE && x1 !== x2 && y1 !== y2) {
    const angle = Math.atan2(y2 - y1, x2 - x1);
    context.moveTo(x1 - half * Math.sin(angle), y1 + half * Math.cos(angle));
    context.arc(x1, y1, half, angle + Math.PI / 2, angle + (3 * Math.PI) / 2);
    context.arc(x2, y2, half, angle - Math.PI / 2, angle + Math.PI / 2);
    context.closePath();
  } else {
    const [width, height] = [Math.abs(x2 - x1) + 2 * half, Math.abs(y2 - y1) + 2 * half];
    context.roundRect(Math.min(x1, x2) - half, Math.min(y1, y2) - half, width, height, half);
  }
}

function halos(context: Context, shapes: Float64Array, mark: number, colour: string, margin: number): void {
  let marked = 0;
  for (let at = 0; at < shapes.length; at += SHAPE_STRIDE) if (shapes[at + 2] & mark) marked++;
  if (marked === 0) return;
  context.fillStyle = colour;
  for (let at = 0; at < shapes.length; at += SHAPE_STRIDE) {
    if (!(shapes[at + 2] & mark)) continue;
    const width = Math.abs(shapes[at + 5] - shapes[at + 3]);
    const height = Math.abs(shapes[at + 6] - shapes[at + 4]);
    if (marked > MOST_ROUND_HALOS && (shapes[at] !== PIPE || width === 0 || height === 0)) {
      const half = haloReach(shapes, at, margin);
      const x = Math.min(shapes[at + 3], shapes[at + 5]) - half;
      const y = Math.min(shapes[at + 4], shapes[at + 6]) - half;
      context.fillRect(x, y, width + 2 * half, height + 2 * half);
    } else {
      context.beginPath();
      surround(context, shapes, at, margin);
      context.fill();
    }
  }
}

function outlines(context: Context, shapes: Float64Array, mark: number, width: number, margin: number): void {
  context.lineWidth = width;
  for (let at = 0; at < shapes.length; at += SHAPE_STRIDE) {
    if (shapes[at + 2] & mark) {
      context.beginPath();
      surround(context, shapes, at, LINES.includes(shapes[at]) ? 1.5 : margin);
      context.stroke();
    }
  }
}

function drawLabels(context: Context, { theme }: Stage, { labels, texts }: Picture): void {
  const lines = texts.split("\n");
  // Changing the font is slow, so labels are drawn in order of size, to the nearest half pixel.
  const size = (index: number) => Math.min(Math.round(labels[index * LABEL_STRIDE + 3] * 2) / 2, 2000);
  const order = Array.from({ length: labels.length / LABEL_STRIDE }, (_, index) => index);
  context.textAlign = "center";
  context.textBaseline = "middle";
  context.fillStyle = theme.ink;
  let font = 0;
  for (const index of order.sort((a, b) => size(a) - size(b))) {
    if (size(index) !== font) {
      font = size(index);
      context.font = `500 ${font}px ${theme.font}`;
      context.globalAlpha = Math.min(0.55 + (font - 5) / 6, 1);
    }
    const at = index * LABEL_STRIDE;
    context.fillText(
      lines[index],
      labels[at + 1],
      labels[at + 2] + font * 0.04,
      Math.min(labels[at + 4], 1e6),
    );
  }
  context.globalAlpha = 1;
}
