/** What the page and its worker say to each other. The worker holds the copy, the gestures and the canvas. */

import type { Branches, Errand } from "./branches";
import type {
  Answer,
  Args,
  Deed,
  Discussion,
  Filter,
  Kind,
  Op,
  Panel,
  Pin,
  Point,
  Rect,
  Shape,
  Topic,
  Wrong,
} from "./calls";
import type { Camera, Insets } from "./camera";
import type { Arrival, Inbox } from "./inbox";

export type Tool = "select" | "hand" | "comment" | Kind;

/** `at` is in pixels from the canvas's corner. */
export type Pointer = { at: Point; button: number; shift: boolean; alt: boolean; pan: boolean };

export type Node = { name: string; site: string; role: "server" | "relay"; address: string };

export const THEME_COLOURS = [
  "frozen",
  "frozen-soft",
  "paper",
  "grid",
  "ink",
  "accent",
  "follow",
  "danger",
  "pending",
  "guide",
  "link",
  "surface",
] as const;
export type Theme = Record<(typeof THEME_COLOURS)[number], string> & { systems: string[]; font: string };

export type Start = {
  canvas: OffscreenCanvas;
  minimap: OffscreenCanvas;
  cluster: string;
  layout: string;
  secret: string;
  /** The user's number. */
  user: number;
  readOnly: boolean;
  canComment: boolean;
  /** Whether to go offline as soon as the layout is open, and send nothing. */
  isOffline: boolean;
  /** Whether the user has chosen to keep the layout in this browser. */
  isKept: boolean;
  /** The memos of the tabs whose kept edits the layout must open with, or `null` if the cluster has lost those. */
  memos: string[] | null;
  /** A release's snapshot, to show instead of the layout. */
  release?: ArrayBuffer;
  /** The site's nodes, then other sites' servers. `origin` is that of its WebSockets, such as `ws://host:port`, with any proxy's path. */
  nodes: (Node & { origin: string })[];
  /** The one of them that the page came through, if that was by a proxy, a tunnel or another name. */
  gateway: number | null;
};

export type Status = {
  state: "opening" | "saved" | "saving" | "offline" | "unfed" | "cut-off" | "refused" | "stranded";
  unsaved: number;
  /** How many of those are set aside until every site has been heard from. */
  aside: number;
  /** How many more wait in this browser, from tabs that are offline or closed. */
  elsewhere: number;
  /** And how many that this tab may not send, since the layout is archived or its user is now a viewer. */
  withheld: number;
  /** Whether the user has chosen to be offline. */
  paused: boolean;
  /** Whether some edits are neither saved nor stored in this browser yet. */
  volatile: boolean;
  /** Whether the browser's storage works. */
  canStore: boolean;
  /** Whether the cluster has been upgraded past this page. */
  outdated: boolean;
  /** Whether the cluster no longer knows this tab's sign-in, as after a restore from a backup. */
  unknown: boolean;
  node: string | null;
  /** The address of that node's WebSockets. */
  origin: string | null;
  cause: string;
  shapes: number;
  constraints: number;
};

/** A text box to show over the canvas, centred on `at`, in pixels. */
export type Prompt = { at: Point; value: string } & ({ shape: string } | { constraint: string });

export type Notice = { key: string; text: string; tone?: "warning"; shape?: string };

/** A colleague's selection. With no ids, its bounds stand for it. */
export type Outline = { ids: string[]; bounds: Rect; colour: string };

/** What the worker tells the page. */
export type News = {
  ready: null;
  status: Status;
  /** The stored copy has been brought up to date, or else is to be erased. */
  kept: boolean;
  /** The addresses of the site's nodes, as in `Start`, once they have changed. */
  origins: string[];
  panel: Panel;
  /** Comes in place of the panel during a drag, if nothing else in it has changed. */
  values: Pick<Shape, "identity" | "name" | "attributes">;
  /** How many problems there are, and whether all of the layout has been looked through. */
  tally: { count: number; complete: boolean };
  /** The first of them, while the list is open. */
  problems: Wrong[];
  filter: Filter;
  /** What encloses the selection. */
  bounds: Rect | null;
  camera: Camera;
  tool: Tool;
  cursor: string;
  hint: string;
  prompt: Prompt;
  notice: Notice;
  discussion: Discussion;
  pins: Pin[];
  /** The comment tool has been clicked on this. */
  discuss: Topic;
  inbox: Inbox;
  arrival: Arrival;
  /** Something for this browser’s other tabs, and later ones, to `recall`. */
  memo: string;
  /** The kept layout was opened since a node lacks some of this browser’s saved edits. */
  ahead: null;
  /** Whether all that this stranded tab shows is held for a later one. */
  held: boolean;
  /** The names of the held copies that have edits which the cluster has lost. */
  rescued: string[];
  /** The name of an earlier cluster's database, all of whose copies are now held for this one. */
  adopted: string;
  branches: Branches;
  /** How often the tab has gone to a branch, or left one. */
  moves: number;
  /** The branch that edits which could not be sent have been put on. */
  shelved: string;
  crash: string;
};

/** What the page asks of the worker. */
export type Requests = {
  start(start: Start): Promise<void>;
  call<O extends Op>(op: O, args: Args<O>): Answer<O>;

  resize(width: number, height: number, pixelRatio: number, insets: Insets): void;
  setTheme(theme: Theme): void;
  setTool(tool: Tool, system: string): void;
  setOnline(online: boolean): void;
  /** Has a copy that no node serves held, as if one had refused it as another cluster would. */
  suspectAnotherCluster(): void;
  /** Starts or stops storing the layout. */
  keep(isChosen: boolean): void;
  recall(memos: string[]): void;
  /** Takes some entries out of the inbox, or all. */
  dismiss(entries: string[] | null): void;
  /** These two bring lost work back, and answer why any parts of it are left out. */
  restore(entries: string[]): string[];
  restoreStored(entry: string): string[];
  /** Shows why a constraint was rejected. */
  explain(entry: string): void;
  /** Answers why it cannot be done, if it cannot. */
  branch(errand: Errand): string | undefined;
  /** Answers once the page has a status that counts every edit so far. */
  report(): void;
  /** Answers once every edit is saved, or stored in this browser. */
  kept(): Promise<void>;
  /** A held copy or else this one, unsaved edits included. */
  layoutFile(held?: string): Blob;
  /** Drops a held copy, or else what is held of this one, since the user has it in a file. */
  endHeld(held?: string): Promise<void>;
  showColleagues(outlines: Outline[]): void;

  pointer(phase: "down" | "move" | "up" | "double" | "leave", pointer: Pointer): void;
  /** Escape and Enter. */
  cancel(): void;
  confirm(): void;
  nudge(direction: Point, large: boolean, repeat: boolean): void;
  paste(text: string): void;
  selectAll(): void;
  /** Deletes the selection, unless that has more shapes. Answers how many it has. */
  deleteUpTo(shapes: number): number;

  pan(pixels: Point): void;
  zoom(factor: number, at: Point | null): void;
  show(what: "all" | "selection" | Rect, animate: boolean): void;
  /** Shows exactly an area, whatever the panels cover. */
  setView(area: Rect, animate?: boolean): void;
  /** Selects a shape and shows it. Answers whether it exists. */
  goTo(shape: string, animate: boolean): boolean;
  /** Selects the first of a problem's shapes, and shows them all. */
  goToProblem(shapes: string[]): void;
  /** Shows what a past change did, or with no deeds stops that. */
  trace(deeds: Deed[], staysPut?: boolean): void;
  listProblems(open: boolean): void;
  /** Says whether the filter's panel covers part of the view. */
  showFilter(open: boolean): void;
  /** Centres the view on a pixel of the minimap. */
  jump(at: Point): void;
  /** Answers once the next frame has been drawn. */
  drawn(): Promise<void>;
  /** How many shapes a drag would move on each axis. Finding out would stall a gesture, so in one there is no answer. */
  dragReach(): number[] | null;

  digest(): string;
  values(attributes: string[]): (number | string | null)[];
  sync(): Promise<void>;
  writer(): string;
  /** The script time of each recent frame, and the time between frames, in milliseconds. Asking clears them. */
  frames(): { scriptMs: number[]; intervalMs: number[]; wasmBytes: number };
};

/** `moves` is as it was when the user began what is asked, so that an edit lands where it was made or is refused. */
export type ToWorker = { id: number; name: keyof Requests; args: unknown[]; moves: number };
export type ToPage =
  | { id: number; answer?: unknown; error?: string }
  | { [Name in keyof News]: { news: Name; value: News[Name] } }[keyof News];
