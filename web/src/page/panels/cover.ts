/** What covers the page until the layout is open, or when it cannot be. */

import { layout } from "../address";
import { type Child, fill, h } from "../dom";
import { on } from "../worker";

export const cover = h("div", { class: "cover", testid: "cover" });

export function showCover(title: string, ...rest: Child[]): void {
  cover.hidden = false;
  fill(cover, h("div", {}, h("img", { src: "icon.svg", alt: "" }), h("h1", {}, title), ...rest));
}

export function hideCover(): void {
  cover.hidden = true;
  cover.querySelector("canvas")?.remove();
}

/** Puts a picture behind the word that the layout is opening. */
export async function showPicture(picture: Blob): Promise<void> {
  const [bitmap, canvas] = [await createImageBitmap(picture), h("canvas", { testid: "last-view" })];
  Object.assign(canvas, { width: bitmap.width, height: bitmap.height });
  canvas.getContext("bitmaprenderer")?.transferFromImageBitmap(bitmap);
  if (!cover.hidden && detail.isConnected) cover.prepend(canvas);
}

export function showFailure(cause: string): void {
  showCover(
    "The editor has stopped",
    h("p", {}, "Edits that were stored in this browser will be delivered when you reload."),
    h("p", { class: "error" }, cause),
    h(
      "button",
      { type: "button", class: "button primary", on: { click: () => location.reload() } },
      "Reload",
    ),
  );
}

const detail = h("p");
showCover(`Opening ${layout}`, h("div", { class: "progress" }), detail);
on("status", ({ cause }) => fill(detail, cause && `Still trying: ${cause}.`));
