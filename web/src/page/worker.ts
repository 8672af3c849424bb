/** The page's side of its conversation with the worker. */

import type { Answer, Args, Op } from "../model/calls";
import type { News, Requests, ToPage, ToWorker } from "../model/messages";
import { heldWhileTyping } from "./held";

const worker = new Worker(`worker.js${new URL(import.meta.url).search}`, { type: "module" });
const awaited = new Map<number, { resolve: (answer: never) => void; reject: (error: Error) => void }>();
const listeners = new Map<keyof News, ((value: never) => void)[]>();
let lastId = 0;

/** The latest of each kind of news. */
export const latest: Partial<News> = {};

function hear<Name extends keyof News>(news: Name, value: News[Name]): void {
  if (news === "panel" && waitsForTyping(value as News["panel"])) return;
  latest[news] = value;
  for (const listener of listeners.get(news) ?? []) listener(value as never);
}

let withheld: News["panel"] | undefined;

/** A box that is typed in outlasts its shape. Otherwise its text would vanish, and the next keys would be shortcuts. */
function waitsForTyping(panel: News["panel"]): boolean {
  const boxes = panel.selected === 0 ? ":is([data-edited], form input)" : "input";
  const isTyping = document.activeElement?.matches(`.inspector .sections ${boxes}`);
  const hasShrunk = panel.selected < (latest.panel?.selected ?? 0);
  withheld = isTyping && hasShrunk && !panel.problem ? panel : undefined;
  return withheld !== undefined;
}

addEventListener("focusout", () => setTimeout(() => withheld && hear("panel", withheld)));

worker.onerror = (event) => {
  if (!latest.status) hear("crash", event.message ?? "The editor’s worker could not be loaded.");
};

worker.onmessage = ({ data }: MessageEvent<ToPage>) => {
  if ("news" in data) return hear(data.news, data.value);
  const waiter = awaited.get(data.id);
  awaited.delete(data.id);
  if (data.error) waiter?.reject(new Error(data.error));
  else waiter?.resolve(data.answer as never);
};

const stop = new AbortController();
/** The tab has no copy any more. */
export const stopped = stop.signal;

/** Ends the copy, with its connection and its secret. Nothing that is asked later is done or answered. */
export function stopWorker(): void {
  worker.terminate();
  stop.abort();
}

export function on<Name extends keyof News>(news: Name, listener: (value: News[Name]) => void): void {
  listeners.set(news, [...(listeners.get(news) ?? []), listener]);
}

const movesAtFirstKey = heldWhileTyping(() => latest.moves ?? 0);
let movesAtBeginning: number | undefined;
const moves = () => movesAtBeginning ?? movesAtFirstKey();

/** For the end of something that begins now. What it asks for is refused if the tab has gone to a branch since, or left one. */
export function begunHere<Args extends unknown[], Result>(end: (...args: Args) => Result) {
  const begun = moves();
  return (...args: Args): Result => {
    movesAtBeginning = begun;
    try {
      return end(...args);
    } finally {
      movesAtBeginning = undefined;
    }
  };
}

/** Asks for something whose answer does not matter. */
export function send<Name extends keyof Requests>(name: Name, ...args: Parameters<Requests[Name]>): void {
  worker.postMessage({ id: 0, name, args, moves: moves() } satisfies ToWorker);
}

export function ask<Name extends keyof Requests>(
  name: Name,
  ...args: Parameters<Requests[Name]>
): Promise<Awaited<ReturnType<Requests[Name]>>> {
  const canvases =
    name === "start" ? Object.values(args[0] as object).filter((it) => it instanceof OffscreenCanvas) : [];
  worker.postMessage({ id: ++lastId, name, args, moves: moves() } satisfies ToWorker, canvases);
  return new Promise((resolve, reject) => awaited.set(lastId, { resolve, reject }));
}

/** Makes one of the model's calls. */
export function call<O extends Op>(op: O, args: Args<O>): Promise<Answer<O>> {
  return ask("call", op, args) as Promise<Answer<O>>;
}
