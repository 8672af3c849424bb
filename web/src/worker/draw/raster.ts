/** One of the model's rasters, as a canvas that takes in the parts that have changed. */

import type { Session } from "loft-wasm";
import type { Camera } from "../../model/camera";
import type { Context } from "../stage";

export const SURFACES = { backdrop: 0, minimap: 1 };

export class Raster {
  private readonly canvas = new OffscreenCanvas(1, 1);
  private readonly context = this.canvas.getContext("2d") as Context;

  constructor(
    private readonly session: Session,
    private readonly memory: WebAssembly.Memory,
    private readonly surface: number,
  ) {}

  /** Takes in what has been painted for a camera. Returns whether there was anything. */
  update(camera: Camera): boolean {
    const { session, surface } = this;
    let changed = false;
    for (let patch = session.takePatch(surface); patch; patch = session.takePatch(surface)) {
      if (!changed) this.resize(Math.ceil(camera.width), Math.ceil(camera.height));
      const [x, y, width, height, address] = patch;
      const pixels = new Uint8ClampedArray(this.memory.buffer, address, width * height * 4);
      this.context.putImageData(new ImageData(pixels, width, height), x, y);
      changed = true;
    }
    return changed;
  }

  /** Draws it at a fraction of its size. */
  draw(context: Context, zoom = 1): void {
    const { canvas } = this;
    context.imageSmoothingEnabled = zoom !== 1;
    context.drawImage(canvas, 0, 0, canvas.width * zoom, canvas.height * zoom);
  }

  private resize(width: number, height: number): void {
    const { canvas } = this;
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  }
}

/** A `#rrggbb` colour as the model paints it. */
export function pixelOf(colour: string): number {
  const [red, green, blue] = [1, 3, 5].map((at) => Number.parseInt(colour.slice(at, at + 2), 16));
  return ((0xff << 24) | (blue << 16) | (green << 8) | red) >>> 0;
}
