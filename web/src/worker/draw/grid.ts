/** A faint grid at a round spacing, which gives a sense of scale and of movement. */

import type { Context, Stage } from "../stage";

const LEAST_SPACING_PX = 24;

export function drawGrid(context: Context, { camera, theme, pixelRatio }: Stage): void {
  const step = 10 ** Math.ceil(Math.log10(LEAST_SPACING_PX / camera.scale));
  const spacing = step * camera.scale;
  const crisp = (pixel: number) => Math.round(pixel * pixelRatio) / pixelRatio;
  const first = (edge: number) => (Math.ceil(edge / step) * step - edge) * camera.scale;
  context.fillStyle = theme.grid;
  context.globalAlpha = Math.min(spacing / (LEAST_SPACING_PX * 3), 1);
  for (let x = first(camera.x); x < camera.width; x += spacing)
    context.fillRect(crisp(x), 0, 1, camera.height);
  for (let y = first(camera.y); y < camera.height; y += spacing)
    context.fillRect(0, crisp(y), camera.width, 1);
  context.globalAlpha = 1;
}
