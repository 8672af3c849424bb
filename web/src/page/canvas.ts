/** The canvas element: passes its size, pointer and wheel to the worker. */

import type { Point } from "../model/calls";
import type { Insets } from "../model/camera";
import type { Pointer } from "../model/messages";
import { h, isTyping } from "./dom";
import { currentTool } from "./panels/toolbar";
import { listenToPinches } from "./pinch";
import { holdKeysUntil } from "./typeahead";
import { ask, latest, on, send } from "./worker";

/** What the panels cover, with a margin. */
const INSETS: Insets = { top: 76, right: 40, bottom: 92, left: 40 };
const LINE_PX = 16;
/** Moves that do not wait for a frame are this far apart on average. */
const MOVE_MS = 15;

export const canvas = h("canvas", {
  class: "stage",
  testid: "canvas",
  tabindex: 0,
  "aria-label": "The layout",
});

let spaceHeld = false;

function pointerOf(event: MouseEvent): Pointer {
  return {
    at: [event.clientX, event.clientY],
    button: event.button,
    shift: event.shiftKey,
    alt: event.altKey,
    pan: spaceHeld,
  };
}

export function sendSize(): void {
  send("resize", canvas.clientWidth, canvas.clientHeight, devicePixelRatio, INSETS);
}

export function listenToCanvas(): void {
  canvas.onpointerdown = (event) => {
    if (!event.isPrimary) return;
    canvas.focus();
    canvas.setPointerCapture(event.pointerId);
    send("pointer", "down", pointerOf(event));
  };
  listenToMoves();
  canvas.onpointerup = (event) => {
    if (!event.isPrimary) return;
    const answered = ask("pointer", "up", pointerOf(event));
    // A click opens a text box if it places a text or a comment, or is on a gap.
    if (["text", "comment"].includes(currentTool()) || latest.cursor === "text") holdKeysUntil(answered);
  };
  canvas.onpointerleave = (event) => send("pointer", "leave", pointerOf(event));
  canvas.ondblclick = (event) => {
    const answered = ask("pointer", "double", pointerOf(event));
    if (currentTool() === "select") holdKeysUntil(answered);
  };
  canvas.onpointercancel = () => send("cancel");
  canvas.oncontextmenu = (event) => event.preventDefault();
  canvas.addEventListener("wheel", wheel, { passive: false });
  addEventListener("resize", sendSize);
  listenToPinches(canvas);

  const holdSpace = (held: boolean) => {
    spaceHeld = held;
    canvas.classList.toggle("grab", held);
  };
  addEventListener(
    "keydown",
    (event) => event.code === "Space" && !isTyping(event.target) && holdSpace(true),
  );
  addEventListener("keyup", (event) => event.code === "Space" && holdSpace(false));
  addEventListener("blur", () => holdSpace(false));
  on("cursor", (cursor) => canvas.style.setProperty("--cursor", cursor));
}

/**
 * A browser holds a move back until its next frame, but some also tell of it at once. A drag takes that word unless it
 * would make more edits than a screen has frames, as a fast mouse would.
 */
function listenToMoves(): void {
  let [last, dueAt] = ["", 0];
  const pass = (event: PointerEvent) => {
    const [pointer, now] = [pointerOf(event), performance.now()];
    const gist = String([pointer.at, event.timeStamp]);
    if (!event.isPrimary || gist === last) return;
    last = gist;
    dueAt = Math.min(Math.max(dueAt, now - MOVE_MS) + MOVE_MS, now + MOVE_MS);
    send("pointer", "move", pointer);
  };
  canvas.onpointermove = pass;
  canvas.onpointerrawupdate = (event) =>
    (event as PointerEvent).buttons > 0 && performance.now() >= dueAt && pass(event as PointerEvent);
}

/** Scrolling pans. With Ctrl, which is also how a pinch arrives, it zooms. */
export function wheel(event: WheelEvent): void {
  event.preventDefault();
  const unit = event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : LINE_PX;
  const delta: Point = [event.deltaX * unit, event.deltaY * unit];
  if (event.ctrlKey || event.metaKey) {
    send("zoom", Math.exp(-Math.min(Math.max(delta[1], -30), 30) / 100), [event.clientX, event.clientY]);
  } else {
    send("pan", event.shiftKey && delta[0] === 0 ? [delta[1], 0] : delta);
  }
}
