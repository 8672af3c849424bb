/** What servers say of releases and history. `crates/api/openapi.yaml` describes each field. */

export function releasePath(name: string, rest = ""): string {
  return `releases/${encodeURIComponent(name)}${rest}`;
}

export type Value = number | string | null;

export type Release = {
  name: string;
  note: string;
  user: string;
  time: string;
  sites: string[];
  /** The query for its shapes, unless it has all. */
  where?: string;
  /** The sites that it was made without, each with since when, and the work that it leaves out for that. */
  since?: Record<string, string>;
  unseen?: { user: string; edits: number; shapes: string[] }[];
  digest: string;
  shapes: number;
  constraints: number;
  /** How many problems it was made with, and the first of them. */
  problems?: number;
  accepted?: { name: string; message: string }[];
};

/** Why a release was refused: the first of the problems that were not accepted, and how many they are. */
export type Unaccepted = { count: number; problems: { name: string; message: string; shapes: string[] }[] };

export type ShapeDifference = {
  shape: string;
  kind: string;
  how: "removed" | "added" | "changed" | "moved";
  dx?: number;
  dy?: number;
  distance?: number;
  values?: Record<string, { from?: Value; to?: Value; by?: number }>;
};

export type ConstraintDifference = { constraint: string; how: string; from?: string; to?: string };

export type Differences = {
  shape_counts: Record<string, number>;
  constraint_counts: Record<string, number>;
  check_counts?: Record<string, number>;
  spool_counts?: Record<string, number>;
  spools?: { spool: string; how: string }[];
  renamed_spools?: { spool: string; was: string }[];
  furthest: number;
  shapes: ShapeDifference[];
  constraints: ConstraintDifference[];
  checks?: { check: string; how: string; from?: string; to?: string }[];
};

/** Who made an edit, and when. */
export type Stamp = { time: string; time_us: number; user: string; writer: string };

export type Change = Stamp & { other_shape?: true; role?: "undo" | "redo" | "cancel" } & (
    | { did: "create"; kind: string; returns?: true }
    | {
        did: "set";
        values: Record<string, Value>;
        /** The attributes that it took away. */
        emptied?: string[];
        overridden: (Stamp & { attribute: string; through?: string; may_be_seen?: true })[];
      }
    | { did: "define"; constraint: string; rejected?: string }
    | { did: "remove"; constraint: string | null }
    | { did: "check" | "uncheck"; check: string }
    | { did: "delete" }
  );

export type History = {
  changes: Change[];
  more: boolean;
  retention_days: number;
  forgotten_until: string | null;
  missing_batches: number;
  may_lack_ends: boolean;
};
