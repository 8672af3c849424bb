/** Moving the selection, or dragging one of its handles. */

import { WIDE_SHAPES } from "../../model/activity";
import type { Handle, Point, Progress } from "../../model/calls";
import type { Pointer } from "../../model/messages";
import { count, millimetres } from "../../model/words";
import { line, pill, ring } from "../draw/pen";
import { tell } from "../page";
import type { Context, Gesture, Stage } from "../stage";

/** This near the right edge, a reading that stood right of the pointer could run under the inspector. */
const CRAMPED_PX = 600;

export class Dragging implements Gesture {
  readonly busy = true;
  private progress: Progress | null = null;

  private constructor(
    private readonly stage: Stage,
    private readonly origin: Point,
    readonly cursor: string,
  ) {}

  static begin(stage: Stage, start: Pointer, handle: Handle | null, cursor: string): Dragging | null {
    stage.call("hover", { at: null });
    return stage.call("beginDrag", { handle }) ? new Dragging(stage, stage.world(start.at), cursor) : null;
  }

  get hint(): string {
    const advice = this.wide
      ? `You are moving ${this.wide}`
      : "Shift keeps to one axis · Alt turns snapping off";
    return `${advice} · Esc cancels`;
  }

  /** How much it moves, if that is so much that it may look like a pan. */
  private get wide(): string | null {
    const moving = this.progress?.moving ?? 0;
    return moving >= WIDE_SHAPES ? `up to ${count(moving, "shape")}` : null;
  }

  move(pointer: Pointer): void {
    const [x, y] = this.stage.world(pointer.at);
    const delta: Point = [x - this.origin[0], y - this.origin[1]];
    if (pointer.shift) delta[Math.abs(delta[0]) >= Math.abs(delta[1]) ? 1 : 0] = 0;
    this.progress = this.stage.call("dragTo", { delta, snap: !pointer.alt });
  }

  up(): void {
    this.stage.call("drop", {});
    const pulled = (this.progress?.moving ?? 0) - this.stage.overlay.selected;
    if (pulled >= WIDE_SHAPES && this.progress?.delta.some(Boolean))
      tell("notice", { key: "wide", tone: "warning", text: `That drag moved ${this.wide}.` });
    this.stage.rest();
  }

  cancel(): void {
    this.stage.call("cancelDrag", {});
    this.stage.rest();
  }

  draw(context: Context): void {
    const { stage, progress } = this;
    if (!progress || !stage.pointer) return;
    context.strokeStyle = stage.theme.guide;
    context.lineWidth = 1;
    for (const { from, to } of progress.guides) line(context, [stage.screen(from), stage.screen(to)]);
    if (progress.port) ring(context, stage.theme, stage.screen(progress.port), stage.theme.accent, 6);
    const others = progress.moving - stage.overlay.selected;
    const distance = `Δx ${millimetres(progress.delta[0])}  Δy ${millimetres(progress.delta[1])} mm`;
    const text = others > 0 ? `${distance} · moves up to ${count(others, "other shape")}` : distance;
    const [x, y] = stage.pointer.at;
    const isCramped = x > Math.max(stage.camera.width - CRAMPED_PX, stage.camera.width / 2);
    const colour = this.wide ? stage.theme.danger : stage.theme.link;
    if (progress.moving > 0)
      pill(context, stage.theme, text, [x + 14, y + 26], colour, isCramped ? "right" : "left");
  }
}
