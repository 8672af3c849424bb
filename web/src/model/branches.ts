/** Branches, as the copy lists them and as a server compares one. */

import type { Plan } from "./activity";

/** Its `version` changes with its steps. `writer` made it, and `timeMs` is of its last step. */
export type Branch = {
  name: string;
  /** A name that never means another branch. */
  identity: string;
  note: string;
  steps: number;
  version: string;
  writer: string;
  timeMs: number;
  /** One writer for each user who has a step on it. */
  workers: string[];
};

/** A branch that late work has opened again. This user did that work, or had ended the branch. */
export type Late = { name: string; message: string };

export type Branches = { current: string | null; all: Branch[]; late: Late[] };

export type Errand =
  | { verb: "create"; name: string; note: string }
  | { verb: "open" | "discard"; name: string }
  | { verb: "leave" };

export type Comparison = Plan & {
  version: string;
  problem_count: number;
  /** Those that the live layout lacks. */
  problems: { message: string; shapes: string[] }[];
};

export type Publication =
  ({ published: false } & Comparison) | { published: true; rejected?: { message: string }[] };
