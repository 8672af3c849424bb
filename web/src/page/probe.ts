/** `window.loft`: a read-only view of the tab, for tests, benchmarks and the curious. */

import type { Point } from "../model/calls";
import { type Camera, toScreen } from "../model/camera";
import { ask, call, latest } from "./worker";

const probe = {
  /** The latest status, panel, camera and so on. */
  latest,
  digest: () => ask("digest"),
  values: (attributes: string[]) => ask("values", attributes),
  shapes: (names: string[]) => call("shapes", { names }),
  sync: () => ask("sync"),
  frames: () => ask("frames"),
  /** The pixel of the page at which a point of the layout is now. */
  toScreen: (point: Point) => toScreen(latest.camera as Camera, point),
};

Object.assign(window, { loft: probe });
