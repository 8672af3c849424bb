/** The frames of presence, and its limits. `crates/presence` is the other side. Lengths are whole millimetres. */

import type { Point, Rect } from "../../model/calls";

export const VERSION = 1;
export const MAX_NAME_CHARS = 40;
export const SEND_MS = 100;
export const BEAT_MS = 2000;
export const SILENCE_MS = 10_000;
const MAX_SELECTION_IDS = 64;
const MAX_SELECTION_BYTES = 1024;
const MAX_COORDINATE = 2 ** 31 - 1;

/** Left, top, right and bottom. */
export type Area = [number, number, number, number];
export type Selection = { ids: string[]; bounds: Area };
export type Pose = {
  cursor: Point | null;
  selection: Selection | null;
  view: Area | null;
  follow: number | null;
};
export type Tint = { colour: number; since_ms: number };
export type Identity = { name: string; writer: number; tint: Tint };
export type Card = Identity & { id: number; visit: number; site: string };
export type Person = Card & Pose;

export type News = {
  left?: number[];
  joined?: Card[];
  cursors?: [number, Pose["cursor"]][];
  selections?: [number, Pose["selection"]][];
  views?: [number, Pose["view"]][];
  refused?: string;
};

export const NO_POSE: Readonly<Pose> = { cursor: null, selection: null, view: null, follow: null };

export function rounded(point: Point): Point {
  return point.map((length) =>
    Math.round(Math.min(Math.max(length, -MAX_COORDINATE), MAX_COORDINATE)),
  ) as Point;
}

export function areaOf({ min, max }: Rect): Area {
  return [...rounded(min), ...rounded(max)];
}

export function rectOf([left, top, right, bottom]: Area): Rect {
  return { min: [left, top], max: [right, bottom] };
}

/** `ids` may be only some of the `count` shapes that are selected. */
export function selectionOf(ids: string[], count: number, bounds: Rect): Selection {
  const fits =
    ids.length === count &&
    count <= MAX_SELECTION_IDS &&
    new TextEncoder().encode(ids.join("")).length <= MAX_SELECTION_BYTES;
  return { ids: fits ? ids : [], bounds: areaOf(bounds) };
}

/** The nearest name that a server accepts, or nothing. */
export function plainName(typed: string): string {
  const line = typed.replace(/[\p{Cc}\p{Cs}]/gu, " ").trim();
  return [...line].slice(0, MAX_NAME_CHARS).join("").trim();
}
