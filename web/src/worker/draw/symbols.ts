/** How each kind of shape looks. */

import symbols from "../../../../crates/drawing/look/symbols.json";
import { KINDS, type Kind } from "../../model/calls";
import type { Theme } from "../../model/messages";
import type { Context } from "../stage";
import { SOLID } from "./state";

/** The colours and weight of one system's shapes. */
export type Look = { ink: string; tint: string; paper: string; weight: number; hull: boolean };

/**
 * The shape to draw: two corners, or a line's two ends, in pixels. One object serves them all, since every fraction
 * that is passed as an argument becomes garbage.
 */
export class Span {
  x1 = 0;
  y1 = 0;
  x2 = 0;
  y2 = 0;
  /** A pipe's bore, or a symbol's pose: see `Pose::code` in `crates/editor`. */
  detail = 0;
}

type Draw = (context: Context, look: Look, span: Span) => void;

/**
 * A part of a symbol in `symbols.json`, which exports are drawn from too. Its points are fractions of the shape, or,
 * if it turns, fractions along and across the way that it faces. A rectangle, mask or oval has two corners.
 */
type Part = {
  form: string;
  points?: number[];
  /** The corners' radius, or the depth of the waves, as a fraction of the shorter side. */
  round?: number;
  turns?: boolean;
  fill?: string;
  stroke?: boolean;
  /** On a thinner shape, it would only blur the symbol. */
  least_px?: number;
};

type WholePart = ReturnType<typeof whole>;

const HULL = 1;
const FRAME_OPACITY = "8c";
const FRAME_DASHES = [14, 4, 2, 4];
/** A shorter frame line is solid. */
const DASHED_PX = 60;
const TURN = 2 * Math.PI;
/** A small shape gets a lighter outline. */
const SIDE_TO_WEIGHT = 14;
const WHOLE = [0, 0, 1, 1];
/** Below this width, an oval with no outline looks no different from a rectangle, which is faster. */
const ROUND_PX = 4;
/** Four ways to face, plain and mirrored. */
const POSES = 8;

function posed(points: number[], pose: number): number[] {
  const placed: number[] = [];
  for (let at = 0; at < points.length; at += 2) {
    let [x, y] = [points[at], pose & 4 ? 1 - points[at + 1] : points[at + 1]];
    for (let turn = 0; turn < pose % 4; turn++) [x, y] = [1 - y, x];
    placed.push(x, y);
  }
  return placed;
}

/** Gives every part the same fields, so that reading them makes no garbage either. */
function whole({
  form,
  points = WHOLE,
  round = 0,
  turns = false,
  fill = "",
  stroke = false,
  least_px = 0,
}: Part) {
  const poses = Array.from({ length: POSES }, (_, pose) =>
    Float64Array.from(posed(points, turns ? pose : 0)),
  );
  return { form, poses, round, fill, stroke, least_px };
}

const tints = new Map<string, string>();

/** A little ink on paper. Both are `#rrggbb`. */
function tint(ink: string, paper: string): string {
  let mixed = tints.get(ink + paper);
  if (!mixed) {
    const part = (colour: string, at: number) => Number.parseInt(colour.slice(at, at + 2), 16);
    mixed = `rgb(${[1, 3, 5].map((at) => part(ink, at) * 0.11 + part(paper, at) * 0.89).join(" ")})`;
    tints.set(ink + paper, mixed);
  }
  return mixed;
}

/** Sets a context up for shapes of one colour, which are frame lines or are not. */
export function prepare(
  context: Context,
  theme: Theme,
  frames: boolean,
  colour: number,
  scale: number,
): Look {
  const ink = theme.systems[colour];
  const weight = Math.min(Math.max(scale * 13, 1), 2.5);
  context.strokeStyle = context.fillStyle = frames ? ink + FRAME_OPACITY : ink;
  context.lineWidth = frames ? 1 : weight;
  context.lineJoin = "round";
  context.setLineDash(frames ? FRAME_DASHES : SOLID);
  return { ink, tint: tint(ink, theme.paper), paper: theme.paper, weight, hull: colour === HULL };
}

/** A riser's bore is negative. */
export function pipeWidth(bore: number): number {
  return bore < 0 ? Math.max(bore * -2, 7) : Math.max(bore * 0.6, 1.25);
}

function waves(context: Context, { round }: WholePart, { x1, y1, x2, y2 }: Span): void {
  const x = Math.min(x1, x2);
  const y = Math.min(y1, y2);
  const width = Math.abs(x2 - x1);
  const depth = Math.min(width, Math.abs(y2 - y1)) * round;
  const halves = Math.min(Math.max(Math.round(width / depth), 2), 60) * 2;
  const step = width / halves;
  context.moveTo(x, y + depth);
  for (let half = 0; half < halves; half++) {
    const swell = depth * (half % 2 ? 1.18 : 0.82);
    context.quadraticCurveTo(x + (half + 0.5) * step, y + swell, x + (half + 1) * step, y + depth);
  }
}

function drawPart(context: Context, part: WholePart, span: Span): void {
  const { form, fill, stroke } = part;
  const points = part.poses[span.detail & (POSES - 1)];
  const x = Math.min(span.x1, span.x2);
  const y = Math.min(span.y1, span.y2);
  const width = Math.abs(span.x2 - span.x1);
  const height = Math.abs(span.y2 - span.y1);
  const left = x + Math.min(points[0], points[2]) * width;
  const top = y + Math.min(points[1], points[3]) * height;
  const wide = Math.abs(points[2] - points[0]) * width;
  const high = Math.abs(points[3] - points[1]) * height;
  const radius = Math.min(width, height) * part.round;
  if (form === "mask" || (form === "rect" && !radius) || (form === "oval" && !stroke && wide < ROUND_PX)) {
    if (fill) context.fillRect(left, top, wide, high);
    if (stroke) context.strokeRect(left, top, wide, high);
    return;
  }
  context.beginPath();
  if (form === "rect") context.roundRect(left, top, wide, high, radius);
  else if (form === "oval") context.ellipse(left + wide / 2, top + high / 2, wide / 2, high / 2, 0, 0, TURN);
  else if (form === "waves") waves(context, part, span);
  else {
    for (let at = 0; at < points.length; at += 2)
      context.lineTo(x + points[at] * width, y + points[at + 1] * height);
    if (form === "polygon") context.closePath();
  }
  // An outline hides the inside of a small polygon.
  if (fill && !(form === "polygon" && stroke && width < 3 * ROUND_PX)) context.fill();
  if (stroke) context.stroke();
}

function drawn(parts: Part[]): Draw {
  const wholeParts = parts.map(whole);
  return (context, look, span) => {
    const girth = Math.min(Math.abs(span.x2 - span.x1), Math.abs(span.y2 - span.y1));
    context.lineWidth = Math.min(look.weight, Math.max(girth / SIDE_TO_WEIGHT, 1));
    for (const part of wholeParts) {
      if (girth < part.least_px) continue;
      if (part.fill) context.fillStyle = look[part.fill as "ink" | "tint" | "paper"];
      drawPart(context, part, span);
    }
  };
}

/** Dashes are worked out along the whole line, so it is cut to a size that is sure to cover the view. */
function cut(at: number): number {
  return Math.round(Math.min(Math.max(at, -500), 8000));
}

const filledBox = drawn(symbols.box);
const valves = Object.entries(symbols).flatMap(([name, parts]) =>
  name.startsWith("valve") ? [drawn(parts)] : [],
);

/** The kinds that the table does not describe in full. */
const DRAW: Partial<Record<Kind, Draw>> = {
  frame(context, _look, { x1, y1, x2, y2 }) {
    const left = cut(Math.min(x1, x2));
    const top = cut(Math.min(y1, y2));
    const width = cut(Math.max(x1, x2)) - left;
    const height = cut(Math.max(y1, y2)) - top;
    if (x1 !== x2 && y1 !== y2) return context.strokeRect(left, top, width, height);
    if (width + height <= DASHED_PX) return context.fillRect(left, top, width || 1, height || 1);
    context.beginPath();
    context.moveTo(left + 0.5, top + 0.5);
    context.lineTo(left + width + 0.5, top + height + 0.5);
    context.stroke();
  },

  pipe(context, look, { x1, y1, x2, y2, detail }) {
    const width = pipeWidth(detail);
    if (detail < 0) {
      // A riser is a ring round a dot.
      for (const [share, fill] of [
        [1, look.ink],
        [0.8, look.paper],
        [0.4, look.ink],
      ] as const) {
        context.fillStyle = fill;
        context.beginPath();
        context.arc(x1, y1, (width / 2) * share, 0, TURN);
        context.fill();
      }
    } else if (x1 === x2 || y1 === y2) {
      const x = Math.min(x1, x2) - width / 2;
      const y = Math.min(y1, y2) - width / 2;
      context.fillRect(x, y, Math.abs(x2 - x1) + width, Math.abs(y2 - y1) + width);
    } else {
      context.lineWidth = width;
      context.lineCap = "round";
      context.beginPath();
      context.moveTo(x1, y1);
      context.lineTo(x2, y2);
      context.stroke();
      context.lineCap = "butt";
    }
  },

  valve(context, look, span) {
    valves[(span.detail / POSES) | 0](context, look, span);
  },

  box(context, look, span) {
    if (!look.hull) return filledBox(context, look, span);
    context.lineWidth = 1;
    context.strokeRect(span.x1, span.y1, span.x2 - span.x1, span.y2 - span.y1);
  },
};

/** By the model's number for each kind. */
export const SYMBOLS: Draw[] = KINDS.map(
  (kind) => DRAW[kind] ?? drawn(symbols[kind as keyof typeof symbols]),
);
