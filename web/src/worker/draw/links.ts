/** Constraints on the canvas. An arrow points the way that a constraint flows now. */

import type { Link, Point } from "../../model/calls";
import { distance } from "../../model/camera";
import type { Theme } from "../../model/messages";
import { millimetres } from "../../model/words";
import type { Context, Stage } from "../stage";
import { arrowhead, line, pill, ring } from "./pen";

/** A link shorter than this is drawn as a mark at one place. */
const SHORTEST_PX = 12;
const TONES: Link["tone"][] = ["plain", "waiting", "pending", "problem", "pointed", "refused"];

function colourOf(theme: Theme, tone: Link["tone"]): string {
  const { link, pending, accent, danger } = theme;
  return { plain: link, pending, waiting: link, pointed: accent, problem: danger, refused: danger }[tone];
}

function isUnjudged({ tone }: Link): boolean {
  return tone === "pending" || tone === "waiting";
}

/** What is in a waiting constraint's way often joins the same two places, and has its label at the same middle. */
function labelPlace({ tone }: Link, [x, y]: Point): Point {
  return [x, tone === "waiting" ? y - 20 : y];
}

export function drawLinks(context: Context, stage: Stage): void {
  stage.gaps = [];
  const drawn = new Set<string>();
  const labels: (() => void)[] = [];
  const { bounds } = stage.overlay;
  const tiny = !bounds || distance(bounds.min, bounds.max) * stage.camera.scale < SHORTEST_PX * 1.5;
  for (const link of stage.overlay.links.toSorted((a, b) => TONES.indexOf(a.tone) - TONES.indexOf(b.tone))) {
    const quiet = link.tone === "plain";
    const minor = link.family === "square" || (link.family !== "gap" && (stage.gesture.busy || tiny));
    if (quiet && minor && link.family !== "lock") continue;
    const [from, to] = [stage.screen(link.from), stage.screen(link.to)];
    const key = `${link.family === "gap" ? link.name : link.family} ${link.tone} ${link.from} ${link.to}`;
    if (drawn.has(key)) continue;
    drawn.add(key);

    const colour = colourOf(stage.theme, link.tone);
    context.strokeStyle = context.fillStyle = colour;
    context.lineWidth = quiet ? 1.25 : 2;
    if (link.family === "lock") {
      // It stands clear of the handle at the same place, and of the label above a frame line.
      const down = link.symbol === "frame" ? 16 : -16;
      const at: Point = link.axis === "x" ? [to[0] - 16, to[1]] : [to[0], to[1] + down];
      labels.push(() => padlock(context, stage.theme, at, colour));
    } else if (link.family === "gap" && link.axis && link.gap !== null) {
      const [at, value] = [labelPlace(link, dimension(context, link, from, to)), link.gap];
      const text = millimetres(Number(value)) + (isUnjudged(link) ? ` · ${link.tone}` : "");
      labels.push(() => {
        const overlaps = stage.gaps.some(
          (other) => Math.abs(other.at[0] - at[0]) < other.width && Math.abs(other.at[1] - at[1]) < 18,
        );
        if (overlaps && quiet) return;
        const width = pill(context, stage.theme, text, at, colour);
        stage.gaps.push({ constraint: link.name, value, at, width });
      });
    } else if (distance(from, to) < SHORTEST_PX) {
      if (!quiet || link.family === "joint") ring(context, stage.theme, to, colour, quiet ? 3 : 5);
    } else {
      const middle = arrow(context, link, from, to);
      if (link.tone === "refused") labels.push(() => pill(context, stage.theme, "✕", middle, colour));
      if (isUnjudged(link) && link.family !== "square")
        labels.push(() => pill(context, stage.theme, link.tone, labelPlace(link, middle), colour));
    }
  }
  for (const label of labels) label();
}

/** Returns its middle. */
function arrow(context: Context, link: Link, from: Point, to: Point): Point {
  const [dx, dy] = [to[0] - from[0], to[1] - from[1]];
  // Dimensions stand above and to the left, so a refused constraint bows the other way.
  const curve = link.tone === "refused" ? 0.35 * Math.sign(dy - dx || 1) : 0.2;
  const bow = ["align", "square", "joint"].includes(link.family) ? 0 : curve;
  const control: Point = [from[0] + dx / 2 + dy * bow, from[1] + dy / 2 - dx * bow];
  const solid = link.tone === "problem" || link.tone === "pointed" || distance(from, to) > 20_000;
  context.setLineDash(solid ? [] : [4, 3]);
  context.beginPath();
  context.moveTo(...from);
  context.quadraticCurveTo(...control, ...to);
  context.stroke();
  context.setLineDash([]);
  arrowhead(context, control, to);
  context.beginPath();
  context.arc(...from, 2.5, 0, 2 * Math.PI);
  context.fill();
  return [from[0] + dx / 2 + (dy * bow) / 2, from[1] + dy / 2 - (dx * bow) / 2];
}

/** A dimension line, beside the two places so as not to hide a pipe between them. Returns where its text goes. */
function dimension(context: Context, link: Link, from: Point, to: Point): Point {
  const across = link.axis === "x" ? 1 : 0;
  const level = Math.round(to[across] - 18) + 0.5;
  const [start, end] = [from, to].map((point) => point.with(across, level) as Point);
  const { lineWidth } = context;
  context.lineWidth = 1;
  context.globalAlpha = 0.45;
  line(context, [from, start]);
  line(context, [to, end]);
  context.lineWidth = lineWidth;
  context.globalAlpha = 1;
  context.setLineDash(isUnjudged(link) ? [4, 3] : []);
  line(context, [start, end]);
  context.setLineDash([]);
  if (distance(start, end) > SHORTEST_PX) arrowhead(context, start, end);
  const middle: Point = [(start[0] + end[0]) / 2, (start[1] + end[1]) / 2];
  if (distance(start, end) < 64) middle[across] -= across ? 14 : 26;
  return middle;
}

function padlock(context: Context, theme: Theme, [x, y]: Point, colour: string): void {
  context.beginPath();
  context.arc(x, y, 9, 0, 2 * Math.PI);
  context.fillStyle = colour;
  context.fill();
  context.fillStyle = context.strokeStyle = theme.surface;
  context.lineWidth = 1.3;
  context.fillRect(x - 3.5, y - 1, 7, 5.5);
  context.beginPath();
  context.arc(x, y - 2, 2.3, Math.PI * 0.85, Math.PI * 2.15);
  context.stroke();
}
