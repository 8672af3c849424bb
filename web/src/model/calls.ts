// Generated from crates/editor/src/call by `cargo test -p loft-editor --lib typescript`. Do not edit.

/** In the order of drawing. */
export const KINDS = ["frame", "box", "tank", "pipe", "exchanger", "ellipse", "pump", "tee", "flange", "valve", "text"] as const;
/** The systems that have a colour of their own, in the order of the colours. */
export const SYSTEMS = ["","hull","fire main","sea water","ballast","bilge","fresh water","fuel"] as const;

export type Act = { "op": "start", on: Subject, text: string, } | { "op": "reply", thread: string, text: string, } | { "op": "resolve", thread: string, } | { "op": "reopen", thread: string, } | { "op": "dismiss", thread: string, } | { "op": "delete", comment: string, };

export type Acted = { "thread": string } | { "refusal": string };

export type Attribute = { name: string, field: string, value: string, text: boolean, error: boolean, state: State, };

export type Axis = "x" | "y";

export type Check = { name: string, rule: string, title: string | null, broken: string | null, };

export type Comment = { comment: string, user: string, time_ms: number, text: string, };

export type Completion = { text: string, label: string, detail: string, };

export type Constraint = { name: string, eq: string, title: string, family: Family, computes: string | null, from: string | null, follower: string | null, oneWay: boolean, pending: boolean, broken: boolean, gap: string | null, check: string | null, };

export type Deed = { shape: string, origin?: string, did: Did, before?: Record<string, number | string | null>, after?: Record<string, number | string | null>, };

export type Did = "create" | "alter" | "delete";

export type Discussion = { version: number, open: number, };

export type End = { attribute: string, isDeclared: boolean, touches: string | null, };

export type Facet = { attribute: string, values: Array<[string, number, boolean]>, more: number, };

export type Family = "lock" | "gap" | "align" | "joint" | "square" | "size" | "text" | "ride" | "formula" | "bound";

export type Filter = { query: string, rest: Rest, matches: number, note: string | null, };

export type Fix = { label: string, constraint: string, eq: string, };

export type Found = { name: string, label: string, part: string, bounds: Rect, symbol: Kind, from: Point, to: Point, };

export type FoundThreads = { threads: Array<Thread>, total: number, };

export type Freeze = { identity: string, sign: { name: string, owner: string, note: string }, shapes: number, timeMs: number, isPending: boolean, isThawing: boolean, breach: string | null, caveat: string | null, query: string, };

export type Guide = { from: Point, to: Point, };

export type Handle = [Side, Side];

export type Hovered = { name: string, selected: boolean, };

export type How = "created" | "set" | "kept" | "locked" | "frozen" | "thawed";

export type Kind = "frame" | "box" | "tank" | "pipe" | "exchanger" | "ellipse" | "pump" | "tee" | "flange" | "valve" | "text";

export type Link = { from: Point, to: Point, symbol: Kind, name: string, family: Family, tone: Tone, axis: Axis | null, gap: string | null, };

export type Mark = { at: Point, nearest: Point | null, title: string | null, };

export type Marked = { mark: number, shapes: number, };

export type Matches = { found: Array<Found>, total: number, query: string, note: string | null, };

export type Mention = { thread: string, on: Subject, comment: string, user: string, time_ms: number, text: string, };

export type Mode = "replace" | "add" | "toggle";

export type Outcome = "done" | "outdated" | "refused";

export type Overlay = { bounds: Rect | null, selected: number, handles: Array<PlacedHandle>, links: Array<Link>, marks: Array<Mark>, };

export type Panel = { selected: number, names: Array<string>, system: string | null, shape: Shape | null, piping: Piping | null, frozen: [Freeze, number] | null, breached: Array<Freeze>, recipes: Array<Recipe>, undo: string | null, redo: string | null, problem: Problem | null, };

export type Pin = { thread: string, at: Point, comments: number, };

export type Piping = { spec: string | null, heights: [string, string], fieldWelds: string, parts: Array<[string, string]>, };

export type PlacedHandle = { handle: Handle, at: Point, };

export type Placement = { from: Point, to: Point, colour: number | null, };

export type Point = [number, number];

export type Preview = { equations: Array<string>, moving: number, refused: string | null, };

export type Problem = { reason: string, title: string, message: string, eq: string | null, bounds: Rect | null, fixes: Array<Fix>, check: string | null, };

export type Progress = { guides: Array<Guide>, delta: Point, moving: number, port: Point | null, };

export type Query = string;

export type Recipe = "right-of" | "left-of" | "above" | "below" | "align-left" | "align-centre" | "align-right" | "align-top" | "align-middle" | "align-bottom" | "same-size" | "equal-length" | "at-least" | "distribute-across" | "distribute-down" | "attach-pipe" | "attach-label" | "label-matches-part" | "lock" | "unlock";

export type Rect = { min: Point, max: Point, };

export type Rest = "dim" | "hide";

export type Route = { corners: Array<Point>, ports: Array<Point>, closed: boolean, };

export type Shape = { identity: string, origin: string, name: string, kind: string, symbol: Kind, bounds: Rect, attributes: Array<Attribute>, constraints: Array<Constraint>, constraintCount: number, checks: Array<Check>, checkCount: number, problems: Array<Wrong>, };

export type Side = "low" | "middle" | "high";

export type Sought = { on: Subject | null, state: ThreadState | null, words: string, };

export type Source = { attribute: string, shape: string, value: string, how: How, writer: string, own: boolean, timeMs: number, };

export type Specs = { specs: { name: string, pipes: number, rows: Record<string, number | string | boolean | null>[] }[], pipes_without: number, turned_off: string[] };

export type State = "source" | "follows" | "rides" | "locked" | "frozen" | "measured";

export type Subject = { "shape": string } | { "place": [number, number] } | { "branch": string };

export type Tally = { count: number, complete: boolean, version: number, };

export type Thread = { thread: string, on: Subject, at: [number, number] | null, gone: boolean, state: ThreadState, comments: Array<Comment>, };

export type ThreadState = "open" | "resolved";

export type Tone = "plain" | "pending" | "waiting" | "pointed" | "problem" | "refused";

export type Topic = { named: Subject, on: Subject, };

export type Trace = { isPipe: boolean, isPlanned: boolean, before: [Point, Point], after: [Point, Point] | null, };

export type Traced = { traces: Array<Trace>, bounds: Rect | null, };

export type Turn = "clockwise" | "anticlockwise" | "mirror-across" | "mirror-down";

export type User = { name: string, isAdministrator: boolean, };

export type Why = { steps: Array<Constraint>, skipped: number, source: Source, offset: Source | null, path: Array<string>, };

export type Wrong = { name: string, title: string, detail: string | null, shapes: Array<string>, double: string | null, end: End | null, mend: string | null, slope: boolean, order: string | null, restate: string | null, };

/** Each call's arguments and answer. A command answers whether it was done. */
export type Calls = {
  overlay: [Record<symbol, never>, Overlay];
  panel: [Record<symbol, never>, Panel];
  extent: [Record<symbol, never>, Rect | null];
  shapes: [{ names: Array<string>, }, Array<Found>];
  search: [{ query: string, skip: number, }, Matches];
  filter: [Record<symbol, never>, Filter];
  filterBounds: [Record<symbol, never>, Rect | null];
  facets: [Record<symbol, never>, Array<Facet>];
  complete: [{ typed: string, }, Array<Completion>];
  readNumber: [{ typed: string, }, { Ok : string } | { Err : string }];
  why: [{ attribute: string, }, Why | null];
  dragReach: [Record<symbol, never>, [number, number]];
  freezes: [Record<symbol, never>, Array<Freeze>];
  tally: [Record<symbol, never>, Tally];
  problems: [Record<symbol, never>, Array<Wrong>];
  takeRemark: [Record<symbol, never>, string | null];
  selectedNames: [Record<symbol, never>, Array<string>];
  discussion: [Record<symbol, never>, Discussion];
  pins: [Record<symbol, never>, Array<Pin>];
  threads: [{ sought: Sought, }, FoundThreads];
  thread: [{ thread: string, }, Thread | null];
  mentions: [{ user: string, }, Array<Mention>];
  topicAt: [{ at: Point, }, Topic];
  comment: [{ user: User, act: Act, people: Array<string> | null, }, Acted];
  hover: [{ at: Point | null, }, Hovered | null];
  pointAt: [{ constraints: Array<string>, }, null];
  previewDrag: [{ axis: Axis | null, }, null];
  previewRecipe: [{ recipe: Recipe, gap: string, }, Preview];
  previewEquation: [{ eq: string, }, Preview];
  trace: [{ deeds: Array<Deed>, }, Traced];
  /** Puts only a refusal away. */
  dismiss: [Record<symbol, never>, boolean];
  /** Dismisses a rejection too, if that is what shows. */
  closeProblem: [Record<symbol, never>, boolean];
  /** These two answer why the query cannot be read, if it cannot. */
  setFilter: [{ query: string, rest: Rest, }, string | null];
  tick: [{ attribute: string, value: string, on: boolean, }, string | null];
  select: [{ names: Array<string>, mode: Mode, }, null];
  selectArea: [{ from: Point, to: Point, mode: Mode, }, null];
  selectMatches: [{ query: string, }, null];
  beginDrag: [{ handle: Handle | null, }, boolean];
  dragTo: [{ delta: Point, snap: boolean, }, Progress];
  drop: [Record<symbol, never>, null];
  cancelDrag: [Record<symbol, never>, null];
  nudge: [{ delta: Point, repeat: boolean, }, null];
  placement: [{ kind: Kind, from: Point, to: Point, }, Placement];
  place: [{ kind: Kind, from: Point, to: Point, system: string, }, boolean];
  route: [{ points: Array<Point>, }, Route];
  drawPipe: [{ points: Array<Point>, system: string, }, boolean];
  /** What is entered next has seen only what the layout holds now. */
  beginTyping: [{ shape: string | null, }, null];
  /** The same for the next `import`. */
  beginImport: [Record<symbol, never>, null];
  setValue: [{ shape: string, field: string, typed: string, }, boolean];
  addAttribute: [{ shape: string, field: string, typed: string, }, boolean];
  setAll: [{ field: string, typed: string, }, boolean];
  /** Of the selected pipes' starts or ends, or of both. */
  setHeight: [{ last: boolean | null, typed: string, }, boolean];
  setSpec: [{ typed: string, }, boolean];
  addRiser: [{ typed: string, }, boolean];
  specs: [Record<symbol, never>, Specs];
  setSystem: [{ system: string, }, boolean];
  delete: [Record<symbol, never>, boolean];
  /** A deletion that waits for the clipboard, or for an answer, takes what was selected when it began. */
  markSelection: [Record<symbol, never>, Marked];
  deleteMarked: [{ mark: number, }, boolean];
  copy: [Record<symbol, never>, string | null];
  paste: [{ text: string, at: Point, }, boolean];
  turn: [{ turn: Turn, }, boolean];
  duplicate: [Record<symbol, never>, boolean];
  repeat: [{ copies: string, across: string, down: string, }, boolean];
  import: [{ text: string, }, boolean];
  constrain: [{ recipe: Recipe, gap: string, }, boolean];
  define: [{ eq: string, }, boolean];
  addCheck: [{ rule: string, }, boolean];
  /** States a relation afresh, with the length that was typed if one was. */
  restate: [{ check: string, typed: string | null, }, boolean];
  setGap: [{ constraint: string, typed: string, }, boolean];
  remove: [{ constraint: string, }, boolean];
  declareOpen: [{ attributes: Array<string>, }, boolean];
  undeclare: [{ attribute: string, }, boolean];
  tieEnd: [{ attribute: string, }, boolean];
  acceptOrder: [{ pipe: string, }, boolean];
  removeCheck: [{ check: string, }, boolean];
  watch: [Record<symbol, never>, boolean];
  fix: [{ index: number, }, boolean];
  /** Merges a double, and those that came back with it, into the shapes that stand for them. */
  mergeDouble: [{ shape: string, }, boolean];
  restateSlopes: [Record<symbol, never>, boolean];
  /** These three answer why they were refused, if they were. With no query, the selection is frozen. */
  freeze: [{ name: string, note: string, query: Query | null, }, string | null];
  thaw: [{ identity: string, }, string | null];
  mend: [{ freeze: string, }, string | null];
  selectionQuery: [Record<symbol, never>, string | null];
  carryOut: [{ label: string, request: string, deeds: Array<Deed>, }, Outcome];
  /** These two answer what there is to say, if anything. */
  undo: [Record<symbol, never>, string | null];
  redo: [Record<symbol, never>, string | null];
};

export type Op = keyof Calls;
export type Args<O extends Op> = Calls[O][0];
export type Answer<O extends Op> = Calls[O][1];
