/** What the person at the browser does: places a few boxes, then drags, nudges and marks them in turn. */

import assert from "node:assert/strict";
import type { Point } from "../src/model/calls";
import type { Tab } from "../tests/harness/tab";

const BOXES = 4;
const ROW_MM = 130;

/** One thing done, and the values that it must leave on its shape. */
export type Step = {
  did: "place" | "drag" | "nudge" | "type";
  shape: string;
  values: Record<string, number | string>;
};

/** `corner` is the point of the layout at the corner of the page, which shows a millimetre to a pixel. */
export async function* work(tab: Tab, corner: Point): AsyncGenerator<Step, never> {
  const boxes: { shape: string; x: number; y: number }[] = [];
  for (let row = 0; row < BOXES; row++) {
    await tab.the("tool-box").click();
    await tab.drag([corner[0] + 430, corner[1] + 110 + row * ROW_MM], [90, 60]);
    const [shape] = await tab.selection();
    const [x, y] = (await tab.bounds(shape)).min;
    boxes.push({ shape, x, y });
    yield { did: "place", shape, values: { x, y } };
  }
  for (let turn = 0; ; turn++) {
    const box = boxes[turn % BOXES];
    const { shape } = box;
    assert.deepEqual(await tab.values(`${shape}.x`, `${shape}.y`), [box.x, box.y], `${shape} has moved`);
    await tab.select(shape);
    if (turn % 3 === 0) {
      const dx = (box.x - corner[0] < 630 ? 1 : -1) * (40 + (turn % 97));
      await tab.move(shape, [dx, 0]);
      box.x += dx;
      yield { did: "drag", shape, values: { x: box.x } };
    } else if (turn % 3 === 1) {
      const isDown = turn % 240 < 120;
      await tab.press(isDown ? "ArrowDown" : "ArrowUp");
      box.y += isDown ? 1 : -1;
      yield { did: "nudge", shape, values: { y: box.y } };
    } else {
      await tab.enter("attr-part", `PN-${turn}`);
      yield { did: "type", shape, values: { part: `PN-${turn}` } };
    }
  }
}

/** A step's values, by their attributes' full names. */
export function attributesOf({ shape, values }: Step): Step["values"] {
  return Object.fromEntries(Object.entries(values).map(([field, value]) => [`${shape}.${field}`, value]));
}
