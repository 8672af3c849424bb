/** Draws the model's picture: marks, then symbols, then labels. */

import type { Session } from "loft-wasm";
import { KINDS } from "../../model/calls";
import type { Context, Stage } from "../stage";
import { SOLID } from "./state";
import { type Look, pipeWidth, prepare, Span, SYMBOLS } from "./symbols";

const SHAPE_STRIDE = 8;
const LABEL_STRIDE = 4;
const [SELECTED, HOVERED, FOLLOWS, TROUBLED, DIMMED, FROZEN] = [1, 2, 4, 8, 16, 32];
const DIMMED_ALPHA = 0.16;
const [PIPE, FRAME] = [KINDS.indexOf("pipe"), KINDS.indexOf("frame")];
const LINES = [PIPE, FRAME];
/** With more marked shapes than this, their halos have square corners, which take one call and not three. */
const MOST_ROUND_HALOS = 60;

const span = new Span();

/** What the model last said to draw. See `Picture` in `crates/editor` for the layout of its lists. */
export class Picture {
  crowded = false;
  texts: string[] = [];
  private places: Uint32Array = new Uint32Array(4);

  constructor(
    private readonly session: Session,
    private readonly memory: WebAssembly.Memory,
  ) {}

  /** Works it out anew, and returns whether it has changed. */
  update(): boolean {
    this.places = this.session.picture();
    const [crowded, changed, textsChanged] = this.places.subarray(4);
    this.crowded = crowded === 1;
    if (textsChanged) this.texts = this.session.texts().split("\n");
    return changed === 1;
  }

  /** The numbers stay in the model's memory, which any call can move, so they are viewed late. */
  shapes(): Float64Array {
    return new Float64Array(this.memory.buffer, this.places[0], this.places[1]);
  }

  labels(): Float64Array {
    return new Float64Array(this.memory.buffer, this.places[2], this.places[3]);
  }
}

export function drawPicture(context: Context, stage: Stage, picture: Picture): void {
  const { theme } = stage;
  const shapes = picture.shapes();
  halos(context, shapes, FROZEN, theme["frozen-soft"], 7);
  halos(context, shapes, FOLLOWS, theme.follow, 5);
  halos(context, shapes, TROUBLED, `${theme.danger}40`, 6);

  let [look, colour, symbol]: [Look | null, number, number] = [null, -1, -1];
  let dimmed = 0;
  for (let at = 0; at < shapes.length; at += SHAPE_STRIDE) {
    if ((shapes[at + 2] & DIMMED) !== dimmed) {
      dimmed ^= DIMMED;
      context.globalAlpha = dimmed ? DIMMED_ALPHA : 1;
    }
    if (!look || shapes[at] !== symbol || shapes[at + 1] !== colour) {
      symbol = shapes[at] | 0;
      colour = shapes[at + 1] | 0;
      look = prepare(context, theme, symbol === FRAME, colour, stage.camera.scale);
    }
    span.x1 = shapes[at + 3];
    span.y1 = shapes[at + 4];
    span.x2 = shapes[at + 5];
    span.y2 = shapes[at + 6];
    span.detail = shapes[at + 7];
    SYMBOLS[symbol](context, look, span);
  }
  context.setLineDash(SOLID);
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

function drawLabels(context: Context, { theme }: Stage, picture: Picture): void {
  const labels = picture.labels();
  context.textAlign = "center";
  context.textBaseline = "middle";
  context.fillStyle = theme.ink;
  let font = 0;
  for (let at = 0; at < labels.length; at += LABEL_STRIDE) {
    if (labels[at + 2] !== font) {
      font = labels[at + 2];
      context.font = `500 ${font}px ${theme.font}`;
      context.globalAlpha = Math.min(0.55 + (font - 5) / 6, 1);
    }
    const text = picture.texts[at / LABEL_STRIDE];
    context.fillText(text, labels[at], labels[at + 1] + font * 0.04, Math.min(labels[at + 3], 1e6));
  }
  context.globalAlpha = 1;
}
