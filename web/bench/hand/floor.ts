/** The floor: a page that does nothing but draw the marker where the pointer was, after the wire's delay. */

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import type { Point } from "../../src/model/calls";
import { eventually } from "../../tests/harness/wait";
import type { Browser } from "./browser";
import { Hand } from "./path";
import { Film, GRIPS, MARKER, SETTLE_MS } from "./screen";

export const THREADS = ["page", "worker"] as const;

/** Runs in the page or in its worker. Returns what to call with the marker's corner. */
function painter(canvas: HTMLCanvasElement, { colour, size }: typeof MARKER, delayMs: number) {
  const context = canvas.getContext("2d", { alpha: false }) as CanvasRenderingContext2D;
  let latest: Point | null = null;
  const draw = () => {
    context.fillStyle = "white";
    context.fillRect(0, 0, canvas.width, canvas.height);
    context.fillStyle = colour;
    context.fillRect(...(latest as Point), ...size);
    latest = null;
  };
  return (corner: Point) =>
    setTimeout(() => {
      if (!latest) requestAnimationFrame(draw);
      latest = corner;
    }, delayMs);
}

function barePage(thread: string, source: string, marker: typeof MARKER, grip: Point, delayMs: number) {
  const canvas = Object.assign(document.createElement("canvas"), { width: innerWidth, height: innerHeight });
  canvas.style.cssText = "position: fixed; inset: 0";
  document.body.append(canvas);
  const start = `(${source})(canvas, ${JSON.stringify(marker)}, ${delayMs})`;
  let show: (corner: number[]) => void;
  if (thread === "page") {
    show = new Function("canvas", `return ${start}`)(canvas);
  } else {
    const script = `onmessage = ({ data: canvas }) => {
      const show = ${start};
      onmessage = ({ data }) => show(data);
    }`;
    const [worker, offscreen] = [
      new Worker(URL.createObjectURL(new Blob([script]))),
      canvas.transferControlToOffscreen(),
    ];
    worker.postMessage(offscreen, [offscreen]);
    show = (corner) => worker.postMessage(corner);
  }
  show(marker.corner);
  addEventListener("pointerrawupdate", (event) => {
    const { clientX, clientY } = event as PointerEvent;
    show([clientX, clientY].map((px, axis) => px - grip[axis] + marker.corner[axis]));
  });
}

/** `url` is any empty page that counts as secure, since only those hear of a move before their next frame. */
export async function floor(browser: Browser, url: string, thread: string, delayMs: number, seconds: number) {
  await browser.open(url);
  await browser.run(barePage, thread, String(painter), MARKER, GRIPS[0], delayMs);
  const hand = new Hand(browser, GRIPS[0]);
  await hand.press();
  await sleep(SETTLE_MS);
  const film = await Film.start(browser);
  await hand.drag(seconds);
  await eventually(async () => assert(hand.isLast(await film.latest())));
  const screen = hand.time(await film.stop());
  await hand.release();
  return { screen };
}
