/** Times from the browser's own trace, so that they owe nothing to the editor's account of itself. */

import type { Browser, Page } from "playwright-core";
import { summary } from "./report";

type Event = { name: string; ph: string; pid: number; tid: number; ts: number; dur?: number; tdur?: number };

/** Time on the clock, and time on a processor. They differ when the machine has other work. */
export type Clocks<T> = { wall: T; cpu: T };

/** Every way into script or WebAssembly, and the collector. */
const SCRIPT = ["FunctionCall", "RunMicrotasks", "EvaluateScript", "v8.evaluateModule", "MinorGC", "MajorGC"];

function clocks<T>(measure: (lengthMs: (event: Event) => number) => T): Clocks<T> {
  return { wall: measure(({ dur = 0 }) => dur / 1000), cpu: measure(({ tdur = 0 }) => tdur / 1000) };
}

/** Leaves out events that lie within another. They are of one thread, in order of time. */
function outermost(events: Event[]): Event[] {
  let end = 0;
  return events.filter(({ ts, dur = 0 }) => {
    if (ts < end) return false;
    end = ts + dur;
    return true;
  });
}

export class Trace {
  private constructor(
    private readonly main: Event[],
    private readonly worker: Event[],
  ) {}

  /** With a path, the trace is kept there for the browser's developer tools, with a profile that slows it. */
  static async of(browser: Browser, page: Page, work: () => Promise<void>, path?: string): Promise<Trace> {
    const categories = ["devtools.timeline", "disabled-by-default-devtools.timeline", "v8.execute"];
    if (path) categories.push("disabled-by-default-v8.cpu_profiler");
    await browser.startTracing(page, { categories, path });
    await work();
    const events: (Event & { args: { name?: string } })[] = JSON.parse(
      String(await browser.stopTracing()),
    ).traceEvents;
    const threads = events.filter(({ name }) => name === "thread_name");
    const worker = threads.findLast(({ args }) => args.name === "DedicatedWorker thread");
    const main = threads.find(({ pid, args }) => pid === worker?.pid && args.name === "CrRendererMain");
    if (!worker || !main) throw new Error("the trace lacks the editor's threads");
    const on = (thread: Event) =>
      events
        .filter(({ ph, pid, tid }) => ph === "X" && pid === thread.pid && tid === thread.tid)
        .sort((a, b) => a.ts - b.ts || (b.dur ?? 0) - (a.dur ?? 0));
    return new Trace(on(main), on(worker));
  }

  longestMainTaskMs(): Clocks<number> {
    const tasks = this.main.filter(({ name }) => name === "RunTask");
    return clocks((lengthMs) => summary(tasks.map(lengthMs)).max);
  }

  /** A frame's script time is all that either thread runs from its start to the next frame's. */
  frames() {
    const starts = this.worker.filter(({ name }) => name === "FireAnimationFrame").map(({ ts }) => ts);
    // The browser runs a worker's frame as a microtask, which also holds its software rendering.
    const holdsFrame = ({ name, ts, dur = 0 }: Event) =>
      name === "RunMicrotasks" && starts.some((start) => ts <= start && start < ts + dur);
    const scripts = [
      ...outermost(this.main.filter(({ name }) => SCRIPT.includes(name))),
      ...outermost(this.worker.filter((event) => SCRIPT.includes(event.name) && !holdsFrame(event))),
    ];
    const frames: Event[][] = starts.slice(1).map(() => []);
    for (const event of scripts) frames[starts.findLastIndex((start) => start <= event.ts)]?.push(event);
    const total = (lengths: number[]) => lengths.reduce((sum, length) => sum + length, 0);
    return {
      frames: frames.length,
      scriptMs: clocks((lengthMs) => summary(frames.map((frame) => total(frame.map(lengthMs))))),
      softwareFrameMs: summary(starts.slice(1).map((start, index) => (start - starts[index]) / 1000)),
    };
  }
}
