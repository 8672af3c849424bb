/** What is in view, and the arithmetic between pixels and millimetres. */

import type { Point, Rect } from "./calls";

/** `x` and `y` are the view's corner in millimetres, `scale` is pixels to a millimetre, and the rest pixels. */
export type Camera = { x: number; y: number; scale: number; width: number; height: number };

/** Pixels at the view's edges that panels cover. */
export type Insets = { top: number; right: number; bottom: number; left: number };

const LEAST_SCALE = 2e-7;
const GREATEST_SCALE = 500;

export function toScreen(camera: Camera, point: Point): Point {
  return [(point[0] - camera.x) * camera.scale, (point[1] - camera.y) * camera.scale];
}

export function toWorld(camera: Camera, [x, y]: Point): Point {
  return [camera.x + x / camera.scale, camera.y + y / camera.scale];
}

export function viewOf(camera: Camera): Rect {
  return { min: [camera.x, camera.y], max: toWorld(camera, [camera.width, camera.height]) };
}

export function centreOf({ min, max }: Rect): Point {
  return [(min[0] + max[0]) / 2, (min[1] + max[1]) / 2];
}

export function distance(a: Point, b: Point): number {
  return Math.hypot(a[0] - b[0], a[1] - b[1]);
}

/** The camera that shows a point of the layout at a pixel. */
export function pinned(camera: Camera, world: Point, pixel: Point, wanted = camera.scale): Camera {
  const scale = Math.min(Math.max(wanted, LEAST_SCALE), GREATEST_SCALE);
  return { ...camera, scale, x: world[0] - pixel[0] / scale, y: world[1] - pixel[1] / scale };
}

export function zoomed(camera: Camera, factor: number, pixel: Point): Camera {
  return pinned(camera, toWorld(camera, pixel), pixel, camera.scale * factor);
}

/** The camera that shows an area between the insets, as large as fits but at no more than `scale`. */
export function fitted(camera: Camera, area: Rect, insets: Insets, scale = Number.POSITIVE_INFINITY): Camera {
  const width = Math.max(camera.width - insets.left - insets.right, camera.width / 4);
  const height = Math.max(camera.height - insets.top - insets.bottom, camera.height / 4);
  const fit = Math.min(scale, width / (area.max[0] - area.min[0]), height / (area.max[1] - area.min[1]));
  const middle: Point = [insets.left + width / 2, insets.top + height / 2];
  return pinned(camera, centreOf(area), middle, Number.isFinite(fit) ? fit : camera.scale);
}

const numbers = new Float64Array(5);

/** The form in which the Rust side takes a camera. It holds until the next call. */
export function packed({ x, y, scale, width, height }: Camera): Float64Array {
  numbers[0] = x;
  numbers[1] = y;
  numbers[2] = scale;
  numbers[3] = width;
  numbers[4] = height;
  return numbers;
}
