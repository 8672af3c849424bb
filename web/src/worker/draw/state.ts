/** The state that each layer starts from. The browser's own `save` leaves half a kilobyte for a full collection. */

import type { Context } from "../stage";

export const SOLID: number[] = [];

/** Every layer sets the colours, widths and fonts that it uses. These are what it may take for granted. */
export function resetState(context: Context): void {
  context.globalAlpha = 1;
  context.lineJoin = "miter";
  context.lineCap = "butt";
  context.setLineDash(SOLID);
}
