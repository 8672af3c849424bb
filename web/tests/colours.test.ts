/** A colleague's outline is never mistaken for a mark. */

import assert from "node:assert/strict";
import { test } from "node:test";
import table from "../../crates/drawing/look/colours.json";
import { COLOURS } from "../src/model/colours";

const LEAST_DEGREES = 40;

function hue(colour: string): number {
  const [red, green, blue] = [1, 3, 5].map((at) => Number.parseInt(colour.slice(at, at + 2), 16));
  return (Math.atan2(Math.sqrt(3) * (green - blue), 2 * red - green - blue) * 180) / Math.PI;
}

test("no colleague has the hue of a problem or of a pending constraint", () => {
  for (const mark of [table.danger, table.pending].flatMap(Object.values)) {
    for (const colour of COLOURS) {
      const apart = Math.abs(((hue(colour) - hue(mark) + 540) % 360) - 180);
      assert(apart >= LEAST_DEGREES, `${colour} is ${Math.round(apart)}° from ${mark}`);
    }
  }
});
