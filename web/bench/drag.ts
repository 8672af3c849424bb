/** Dragging one of the blocks that ripple, by the pointer, with a move for every frame of a 60 Hz screen. */

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { toScreen } from "../src/model/camera";
import type { Tab } from "../tests/harness/tab";
import { becomes, eventually } from "../tests/harness/wait";
import type { Block } from "./ship";

export const ZOOMS = ["working", "hull"] as const;
export const WORKING_WIDTH_MM = 20_000;
const MOVE_MS = 1000 / 60;
/** More than a snap, so that every move is an edit. */
const STEP_PX = 12;
const SWING_STEPS = 12;
const FLIGHT_MS = 600;

async function show(tab: Tab, shape: string, zoom: (typeof ZOOMS)[number]): Promise<void> {
  const go = (fragment: string) => tab.page.evaluate((fragment) => location.assign(`#${fragment}`), fragment);
  await go(`shape=${shape}`);
  await becomes(() => tab.selection(), [shape]);
  const [x, y] = await tab.centre(shape);
  if (zoom === "hull") await tab.the("zoom-fit").click();
  else await go(`view=${x - WORKING_WIDTH_MM / 2},${y - 1},${x + WORKING_WIDTH_MM / 2},${y + 1}`);
  await sleep(FLIGHT_MS);
}

/** Colleagues pull at the same blocks, so a press can miss. */
async function grab(tab: Tab, shape: string, zoom: (typeof ZOOMS)[number]): Promise<number[]> {
  return eventually(async () => {
    await show(tab, shape, zoom);
    const isClear = (pixel: number[]) =>
      document.elementFromPoint(pixel[0], pixel[1])?.matches("[data-testid=canvas]");
    const place = async () => toScreen(await tab.latest("camera"), await tab.centre(shape));
    // The ends of the hull lie under the panels.
    if (!(await tab.page.evaluate(isClear, await place()))) await tab.the("zoom-out").click();
    await sleep(FLIGHT_MS);
    const pixel = await place();
    await tab.page.mouse.move(...pixel);
    await tab.page.mouse.down();
    // Until the worker has answered, the page shows the selection from before the press.
    await tab.centre(shape);
    const selection = await tab.selection();
    if (String(selection) !== shape) await tab.page.mouse.up();
    assert.deepEqual(selection, [shape]);
    return pixel;
  });
}

/** `measure` is given the part of the work in which the pointer moves. */
export async function dragAround<Answer>(
  tab: Tab,
  { shape, axis }: Block,
  zoom: (typeof ZOOMS)[number],
  seconds: number,
  measure: (work: () => Promise<void>) => Promise<Answer>,
) {
  const [x, y] = await grab(tab, shape, zoom);
  // Playwright's own moves run scripts of its own in the page, which would be counted as the editor's.
  const input = await tab.page.context().newCDPSession(tab.page);
  const at = (px: number) => (axis === "x" ? { x: x + px, y } : { x, y: y + px });
  const moveTo = (px: number) =>
    input.send("Input.dispatchMouseEvent", { type: "mouseMoved", button: "left", buttons: 1, ...at(px) });
  const reachedShapes = Number(await tab.the(`reach-${axis}`).getAttribute("data-count"));
  const answer = await measure(async () => {
    const begin = performance.now();
    for (let step = 1; performance.now() < begin + seconds * 1000; step++) {
      await moveTo(STEP_PX * (1 + Math.abs(((step + SWING_STEPS) % (2 * SWING_STEPS)) - SWING_STEPS)));
      await sleep(Math.max(0, begin + step * MOVE_MS - performance.now()));
    }
  });
  assert.equal(await tab.latest("cursor"), "move", `${shape} was not being dragged`);
  await moveTo(0);
  await input.detach();
  await tab.page.mouse.up();
  const { min, max } = await tab.view();
  return { answer, reachedShapes, viewM: Math.round((max[0] - min[0]) / 1000) };
}
