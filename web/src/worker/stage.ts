/** What gestures and drawing share: the model, the camera, and the gesture in progress. */

import type { Session } from "loft-wasm";
import type { Answer, Args, Op, Overlay, Point, Trace } from "../model/calls";
import {
  type Camera,
  centreOf,
  type Insets,
  packed,
  pinned,
  toScreen,
  toWorld,
  viewOf,
} from "../model/camera";
import type { Outline, Pointer, Theme, Tool } from "../model/messages";
import { publish } from "./page";
import { Problems } from "./problems";

export type Context = OffscreenCanvasRenderingContext2D;

/** One state of the pointer's state machine. */
export interface Gesture {
  readonly cursor: string;
  /** What to tell the user that they can do now. */
  readonly hint?: string;
  /** Whether edits are streaming from it, so that slow questions about the layout should wait. */
  readonly busy?: boolean;
  down?(pointer: Pointer): void;
  move?(pointer: Pointer): void;
  up?(pointer: Pointer): void;
  double?(pointer: Pointer): void;
  confirm?(): void;
  cancel?(): void;
  draw?(context: Context): void;
}

const FLIGHT_MS = 260;

export class Stage {
  camera: Camera = { x: 0, y: 0, scale: 0.1, width: 1, height: 1 };
  insets: Insets = { top: 0, right: 0, bottom: 0, left: 0 };
  pixelRatio = 1;
  theme!: Theme;
  tool: Tool = "select";
  /** The system that new shapes get. */
  system = "";
  gesture: Gesture = { cursor: "default" };
  /** Where the pointer is, if it is over the canvas. */
  pointer: Pointer | null = null;
  /** The handles and links of the last frame. */
  overlay: Overlay = { bounds: null, selected: 0, handles: [], links: [], marks: [] };
  /** The gaps that the last frame showed, which can be clicked. */
  gaps: { constraint: string; value: string; at: Point; width: number }[] = [];
  /** What colleagues in view have selected. */
  colleagues: Outline[] = [];
  /** The past change that is being shown. */
  traces: Trace[] = [];
  /** How many shapes a drag of the selection would move, as last measured. */
  reach = 0;
  readonly problems: Problems = new Problems(this);
  /** Asks for a frame. */
  redraw = () => {};
  /** Makes the gesture that a tool rests in. */
  restFor = (_tool: Tool): Gesture => this.gesture;

  private moves = 0;
  private flight: { from: Camera; to: Camera; start: number } | null = null;

  constructor(
    readonly session: Session,
    readonly readOnly: boolean,
  ) {}

  call<O extends Op>(op: O, args: Args<O>): Answer<O> {
    return JSON.parse(this.callForText(op, args));
  }

  callForText<O extends Op>(op: O, args: Args<O>): string {
    return this.session.call(performance.now(), JSON.stringify({ op, ...args }));
  }

  world(pixel: Point): Point {
    return toWorld(this.camera, pixel);
  }

  screen(point: Point): Point {
    return toScreen(this.camera, point);
  }

  enter(gesture: Gesture): void {
    this.gesture = gesture;
    this.redraw();
  }

  /** Ends the gesture, and goes on with a tool. */
  rest(tool = this.tool): void {
    this.tool = tool;
    publish("tool", tool);
    this.call("hover", { at: null });
    this.enter(this.restFor(tool));
    if (this.pointer) this.gesture.move?.(this.pointer);
  }

  /** A gesture ends where it began, so going to a branch or leaving one ends it. */
  hearMoves(moves: number): void {
    if (moves !== this.moves) this.rest("select");
    this.moves = moves;
  }

  look(camera: Camera, animate = false): void {
    this.flight = animate ? { from: this.camera, to: camera, start: performance.now() } : null;
    if (!animate) this.setCamera(camera);
    this.redraw();
  }

  /** Moves the camera on, if it is in flight. */
  fly(): void {
    if (!this.flight) return;
    const { from, to, start } = this.flight;
    const eased = 1 - (1 - Math.min((performance.now() - start) / FLIGHT_MS, 1)) ** 3;
    const mix = (a: number, b: number) => a + (b - a) * eased;
    const [a, b] = [centreOf(viewOf(from)), centreOf(viewOf(to))];
    const middle: Point = [this.camera.width / 2, this.camera.height / 2];
    // Mixing the lengths that a pixel covers keeps the destination in view all the way.
    const scale = 1 / mix(1 / from.scale, 1 / to.scale);
    this.setCamera(pinned(this.camera, [mix(a[0], b[0]), mix(a[1], b[1])], middle, scale));
    if (eased === 1) this.flight = null;
    this.redraw();
  }

  private setCamera(camera: Camera): void {
    this.camera = camera;
    this.session.look(packed(camera));
  }
}
