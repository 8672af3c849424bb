/** What a server says of the layout's activity. */

import type { Deed } from "./calls";
import type { Stamp } from "./past";

type Values = Record<string, number | string | null>;

/** One gesture. `before` and `after` are of the shape that was asked about. */
export type Change = Stamp & {
  change: string;
  what: string;
  moved: number;
  before?: Values;
  after?: Values;
  freezes: object[];
  provisional?: true;
};

export type Activity = {
  changes: Change[];
  next: string | null;
  settled_until: string | null;
  /** Each person's last edit of those that are saved and in no list yet. */
  unsettled: Stamp[];
  /** Those who have edited the layout. A server of 0.4.0 does not say. */
  people?: string[];
  forgotten_until: string | null;
};

/** An edit that a server has worked out, what it would do, and why to ask first. */
export type Plan = Record<
  "created" | "altered" | "deleted" | "defined" | "removed" | "question_count",
  number
> & {
  outcome: "ready" | "ask" | "changed" | "blocked" | "nothing";
  /** Names all that it would do and ask, for a person to agree to. */
  result: string;
  questions: { kind: string; message: string; shape?: string }[];
  shapes: Deed[];
  request?: string;
};

/** A drag that moves this many shapes is pointed out. */
export const WIDE_SHAPES = 1000;
