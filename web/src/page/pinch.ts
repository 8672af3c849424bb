/** Two fingers on the canvas pan and zoom. The second one to land cancels what the first had begun. */

import type { Point } from "../model/calls";
import { centreOf, distance } from "../model/camera";
import { send } from "./worker";

export function listenToPinches(canvas: HTMLElement): void {
  const fingers = new Map<number, Point>();
  const span = () => {
    const [min, max] = fingers.values();
    return { middle: centreOf({ min, max }), length: Math.max(distance(min, max), 1) };
  };

  canvas.addEventListener("pointerdown", (event) => {
    if (event.pointerType !== "touch") return;
    fingers.set(event.pointerId, [event.clientX, event.clientY]);
    if (fingers.size === 2) send("cancel");
  });
  canvas.addEventListener("pointermove", (event) => {
    if (!fingers.has(event.pointerId)) return;
    const before = fingers.size === 2 && span();
    fingers.set(event.pointerId, [event.clientX, event.clientY]);
    if (!before) return;
    const { middle, length } = span();
    send("pan", [before.middle[0] - middle[0], before.middle[1] - middle[1]]);
    send("zoom", length / before.length, middle);
  });
  canvas.addEventListener("lostpointercapture", (event) => fingers.delete(event.pointerId));
}
