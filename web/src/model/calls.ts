/** The calls that the Rust model takes, and its answers. `crates/editor/src/call.rs` is the other side. */

import type { Deed } from "./activity";

/** Millimetres in the layout, unless a name says pixels. */
export type Point = [number, number];
export type Rect = { min: Point; max: Point };
export type Axis = "x" | "y";
export type Side = "low" | "middle" | "high";
export type Handle = [Side, Side];
export type Mode = "replace" | "add" | "toggle";

/** In the model's order, which is the order of drawing. */
export const KINDS = [
  "frame",
  "box",
  "tank",
  "pipe",
  "exchanger",
  "ellipse",
  "pump",
  "tee",
  "flange",
  "valve",
  "text",
] as const;
export type Kind = (typeof KINDS)[number];

/** The systems that have a colour of their own, in the model's order. */
export const SYSTEMS = [
  "",
  "hull",
  "fire main",
  "sea water",
  "ballast",
  "bilge",
  "fresh water",
  "fuel",
] as const;

export type Recipe =
  | "right-of"
  | "left-of"
  | "above"
  | "below"
  | `align-${"left" | "centre" | "right" | "top" | "middle" | "bottom"}`
  | "same-size"
  | "distribute-across"
  | "distribute-down"
  | "attach-pipe"
  | "attach-label"
  | "label-matches-part"
  | "lock"
  | "unlock";

export type Family = "lock" | "gap" | "align" | "joint" | "square" | "size" | "text" | "ride" | "formula";
export type Figure = { symbol: Kind; from: Point; to: Point };
export type Found = Figure & { name: string; label: string; part: string; bounds: Rect };

export type Constraint = {
  name: string;
  eq: string;
  title: string;
  family: Family;
  computes: string | null;
  from: string | null;
  follower: string | null;
  oneWay: boolean;
  pending: boolean;
  broken: boolean;
  gap: string | null;
};

export type Attribute = {
  name: string;
  field: string;
  value: string;
  text: boolean;
  error: boolean;
  state: "source" | "follows" | "rides" | "locked" | "frozen";
};

/** `broken` says by how much. */
export type Check = { name: string; rule: string; title: string | null; broken: string | null };

/** An entry of the problem list. */
export type Wrong = {
  name: string;
  title: string;
  detail: string | null;
  shapes: string[];
  /** The shape that can be merged into the one that it is a double of. */
  double?: string | null;
  /** The freeze that can be mended. */
  mend?: string | null;
  /** For a pipe's end or a fitting: its declaration, and a shape that it could be tied to where it is. */
  end?: { attribute: string; isDeclared: boolean; touches: string | null } | null;
};

export type Shape = {
  /** It stays the same when the shape's id changes. */
  identity: string;
  name: string;
  kind: string;
  symbol: Kind;
  bounds: Rect;
  attributes: Attribute[];
  constraints: Constraint[];
  constraintCount: number;
  checks: Check[];
  checkCount: number;
  problems: Wrong[];
};

export type Problem = {
  reason: string;
  title: string;
  message: string;
  eq: string | null;
  bounds: Rect | null;
  fixes: { label: string; constraint: string; eq: string }[];
  check: string | null;
};

export type Freeze = {
  sign: { name: string; owner: string; note: string };
  shapes: number;
  timeMs: number;
  isPending: boolean;
  isThawing: boolean;
  /** Its breaches, in words. */
  breach: string | null;
  /** The query for its shapes. */
  query: string;
};

export type Panel = {
  selected: number;
  names: string[];
  system: string | null;
  shape: Shape | null;
  /** The freeze of the first selected shape that is frozen, and how many are. */
  frozen: [Freeze, number] | null;
  breached: Freeze[];
  recipes: Recipe[];
  undo: string | null;
  redo: string | null;
  problem: Problem | null;
};

export type Why = {
  steps: Constraint[];
  skipped: number;
  path: string[];
  source: Source;
  /** The offset at which it rides on that, if it does. */
  offset: Source | null;
};

export type Source = {
  attribute: string;
  shape: string;
  value: string;
  how: "created" | "set" | "kept" | "locked" | "frozen" | "thawed";
  writer: string;
  own: boolean;
  timeMs: number;
};

export type Link = {
  name: string;
  family: Family;
  tone: "plain" | "pending" | "waiting" | "pointed" | "problem" | "refused";
  axis: Axis | null;
  gap: string | null;
  from: Point;
  to: Point;
  symbol: Kind;
};

export type Overlay = {
  bounds: Rect | null;
  selected: number;
  handles: { handle: Handle; at: Point }[];
  links: Link[];
  marks: { at: Point; nearest: Point | null; title: string | null }[];
};

export type Progress = {
  guides: { from: Point; to: Point }[];
  delta: Point;
  moving: number;
  port: Point | null;
};
export type Route = { corners: Point[]; ports: Point[]; closed: boolean };
export type Preview = { equations: string[]; moving: number; refused: string | null };
export type Completion = { text: string; label: string; detail: string };

/** What becomes of the shapes that a filter does not pick. */
export type Rest = "dim" | "hide";
/** With an empty query there is no filter. */
export type Filter = { query: string; rest: Rest; matches: number; note: string | null };
export type Facet = {
  attribute: string;
  values: [value: string, shapes: number, picked: boolean][];
  more: number;
};

type None = Record<string, never>;

/** Each call's arguments and answer. A command answers whether it was done. */
export type Calls = {
  overlay: [None, Overlay];
  panel: [None, Panel];
  extent: [None, Rect | null];
  shapes: [{ names: string[] }, Found[]];
  /** A page of the matches, and what was typed as a query. */
  search: [
    { query: string; skip: number },
    { found: Found[]; total: number; query: string; note: string | null },
  ];
  filter: [None, Filter];
  filterBounds: [None, Rect | null];
  facets: [None, Facet[]];
  complete: [{ typed: string }, Completion[]];
  readNumber: [{ typed: string }, { Ok: string } | { Err: string }];
  why: [{ attribute: string }, Why | null];
  dragReach: [None, [number, number]];
  tally: [None, { count: number; complete: boolean; version: number }];
  problems: [None, Wrong[]];
  takeRemark: [None, string | null];

  hover: [{ at: Point | null }, { name: string; selected: boolean } | null];
  pointAt: [{ constraints: string[] }, null];
  trace: [{ deeds: Deed[] }, { traces: Trace[]; bounds: Rect | null }];
  previewDrag: [{ axis: Axis | null }, null];
  previewRecipe: [{ recipe: Recipe; gap: string }, Preview];
  previewEquation: [{ eq: string }, Preview];
  /** The first puts only a refusal away. The second dismisses a rejection too, if that is what shows. */
  dismiss: [None, boolean];
  /** These two answer why the query cannot be read, if it cannot. */
  setFilter: [{ query: string; rest: Rest }, string | null];
  tick: [{ attribute: string; value: string; on: boolean }, string | null];
  closeProblem: [None, boolean];

  select: [{ names: string[]; mode: Mode }, null];
  selectMatches: [{ query: string }, null];
  selectArea: [{ from: Point; to: Point; mode: Mode }, null];

  beginDrag: [{ handle: Handle | null }, boolean];
  dragTo: [{ delta: Point; snap: boolean }, Progress];
  drop: [None, null];
  cancelDrag: [None, null];
  nudge: [{ delta: Point; repeat: boolean }, null];
  placement: [{ kind: Kind; from: Point; to: Point }, { from: Point; to: Point; colour: number | null }];
  place: [{ kind: Kind; from: Point; to: Point; system: string }, boolean];
  route: [{ points: Point[] }, Route];
  drawPipe: [{ points: Point[]; system: string }, boolean];

  /** The next `setValue` or `setGap` has seen only what the layout holds now. */
  beginTyping: [{ shape?: string }, null];
  /** The same for the next `import`. */
  beginImport: [None, null];
  setValue: [{ shape: string; field: string; typed: string }, boolean];
  addAttribute: [{ shape: string; field: string; typed: string }, boolean];
  setAll: [{ field: string; typed: string }, boolean];
  setSystem: [{ system: string }, boolean];
  delete: [None, boolean];
  copy: [None, string | null];
  paste: [{ text: string; at: Point }, boolean];
  duplicate: [None, boolean];
  selectedNames: [Record<string, never>, string[]];
  carryOut: [{ label: string; request: string; deeds: Deed[] }, "done" | "outdated" | "refused"];
  import: [{ text: string }, boolean];
  constrain: [{ recipe: Recipe; gap: string }, boolean];
  define: [{ eq: string }, boolean];
  setGap: [{ constraint: string; typed: string }, boolean];
  remove: [{ constraint: string }, boolean];
  declareOpen: [{ attributes: string[] }, boolean];
  undeclare: [{ attribute: string }, boolean];
  tieEnd: [{ attribute: string }, boolean];
  removeCheck: [{ check: string }, boolean];
  watch: [None, boolean];
  fix: [{ index: number }, boolean];
  /** Merges a double, and those that came back with it, into the shapes that stand for them. */
  mergeDouble: [{ shape: string }, boolean];
  freezes: [None, Freeze[]];
  /** These three answer why they were refused, if they were. With no query, the selection is frozen. */
  freeze: [{ name: string; note: string; query: string | null }, string | null];
  thaw: [{ freeze: string }, string | null];
  mend: [{ freeze: string }, string | null];
  /** These two answer what there is to say, if anything. */
  undo: [None, string | null];
  redo: [None, string | null];
};

export type Op = keyof Calls;
export type Args<O extends Op> = Calls[O][0];
export type Answer<O extends Op> = Calls[O][1];

/** A pipe's ends, or two opposite corners, before and after a past change. A deleted shape has none after. */
export type Trace = {
  isPipe: boolean;
  isPlanned: boolean;
  before: [Point, Point];
  after: [Point, Point] | null;
};
