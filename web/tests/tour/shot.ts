/** What the tour's stops share: a small plant, and pictures of a tab in both themes. They are for looking at. */

import { setTimeout as sleep } from "node:timers/promises";
import { box, tie } from "../harness/scenario";
import type { Tab } from "../harness/tab";

const FOLDER = "../target/tour";
/** Long enough for a tooltip to appear, and for the canvas to be painted again. */
const SETTLE_MS = 500;

export async function shot(tab: Tab, name: string): Promise<void> {
  for (const colorScheme of ["dark", "light"] as const) {
    await tab.page.emulateMedia({ colorScheme });
    await sleep(SETTLE_MS);
    await tab.page.screenshot({ path: `${FOLDER}/${name}-${colorScheme}.png`, caret: "initial" });
  }
}

const system = "sea water";

export const plant = [
  box("TK1", 420, 160, { kind: "tank", w: 110, h: 90, label: "Sea chest", part: "SW-1001", system }),
  box("PU1", 640, 175, { kind: "pump", w: 60, part: "SW-2040", system }),
  box("HX1", 820, 170, { kind: "exchanger", w: 110, h: 70, system }),
  box("L1", 620, 130, { kind: "text", w: 100, h: 20, label: "Duty pump" }),
  { shape: "P1", kind: "pipe", x1: 530, y1: 205, x2: 640, y2: 205, bore: 8, system },
  box("A", 420, 400, { label: "Filter", system: "fuel" }),
  box("B", 620, 400, { label: "Heater", system: "fuel" }),
  box("C", 820, 400, { label: "Boiler", system: "fuel" }),
  box("V1", 560, 560, { kind: "valve", w: 48, h: 32, system: "fire main" }),
  box("D", 760, 540, { kind: "ellipse", system: "ballast" }),
  tie("inlet", "P1.x1 = TK1.right"),
  tie("outlet", "P1.x2 = PU1.x"),
  tie("level", "PU1.cy = TK1.cy"),
  tie("ab", "B.x = A.right + 120"),
  tie("bc", "C.x = B.right + 120"),
  tie("hold", "HX1.x := 820"),
];
