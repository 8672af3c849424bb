/** The view in which a kept layout was left, with a picture of it to show while the layout opens. */

import type { Rect } from "../model/calls";
import { viewOf } from "../model/camera";
import { canvas } from "./canvas";
import { isChosen, note } from "./keeping";
import { latest, on } from "./worker";

/** A picture is taken once the view and the selection have been still for this long. */
const STILL_MS = 1500;
const VIEW = "view";

export type LastView = { view: Rect; picture: Blob };

export async function lastView(name: string): Promise<LastView | undefined> {
  return isChosen(name) ? note(name, VIEW) : undefined;
}

export function rememberViews(name: string): void {
  let timer = 0;
  const take = () => {
    if (!latest.camera || !isChosen(name)) return;
    const view = viewOf(latest.camera);
    canvas.toBlob(
      (picture) => picture && isChosen(name) && note<LastView>(name, VIEW, { view, picture }),
      "image/webp",
    );
  };
  const wait = () => {
    clearTimeout(timer);
    timer = setTimeout(take, STILL_MS);
  };
  on("camera", wait);
  on("bounds", wait);
  for (const event of ["pointerup", "keyup"]) addEventListener(event, wait);
}
