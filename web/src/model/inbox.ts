/** The entries of a user's inbox, as the worker describes them. */

export type Value = number | string | null;

/** Work on one shape that fell to an edit whose author had not seen it. */
export type Loss = {
  kind: "overridden" | "overwrote";
  shape: string | null;
  deleted: boolean;
  /** Each lost value, with its attribute's field and full name. An emptying has no `value`. */
  values: { field: string; attribute: string; value?: Value }[];
  constraints: string[];
  /** The other writer, and whether that is this user too. */
  writer: string | null;
  isOwnWriter: boolean;
  sure: boolean;
  canRestore: boolean;
  /** The freeze that now holds one of the values, in words. */
  heldBy?: string | null;
  /** Whether they fell to a freeze, which may have been thawed since. */
  frozen?: boolean;
};

export type Rejected = { kind: "rejected"; reason: string; eq: string };
export type Unfrozen = { kind: "rejected"; message: string };
export type Ousted = { kind: "ousted"; message: string; canRestore: boolean };
export type Renamed = { kind: "renamed"; thing: "shape" | "constraint" | "check"; from: string; to: string };

/** A provisional one is this tab's own finding, which the servers have yet to confirm. */
export type Report = (Loss | Rejected | Unfrozen | Ousted | Renamed) & {
  entries: string[];
  timeMs: number;
  provisional: boolean;
};

/** How many reports are open, and the newest of them, the newest first. */
export type Inbox = { count: number; reports: Report[] };

/** The first of some reports that are new, and how many others are. */
export type Arrival = { report: Report; others: number };
