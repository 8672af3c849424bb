/** A tab whose cluster has been upgraded loads the new editor by itself, when that interrupts and loses nothing. */

import { isTyping } from "./dom";
import { hasDraft } from "./unsaved";
import { latest, on } from "./worker";

const PAUSE_MS = 2000;
/** A reload may bring the old editor again, as from a cache. Then the tab carries on for this long. */
const AGAIN_AFTER_MS = 300_000;
const RELOADED_AT = "loft/upgraded";

export function followUpgrades(): void {
  let [timer, isHeld] = [0, false];
  const reload = () => {
    const isBusy =
      isHeld || isTyping(document.activeElement) || hasDraft() || document.querySelector("dialog[open]");
    const isTooSoon = Date.now() < Number(sessionStorage.getItem(RELOADED_AT)) + AGAIN_AFTER_MS;
    if (
      isBusy ||
      isTooSoon ||
      latest.status?.volatile ||
      ["offline", "unfed"].includes(latest.status?.state ?? "")
    )
      return awaitPause();
    sessionStorage.setItem(RELOADED_AT, String(Date.now()));
    location.reload();
  };
  const awaitPause = (): void => {
    clearTimeout(timer);
    if (latest.status?.outdated) timer = setTimeout(reload, PAUSE_MS);
  };
  for (const type of ["pointerdown", "pointerup", "pointercancel", "keydown", "wheel"]) {
    const note = (event: Event) => {
      if (event instanceof PointerEvent) isHeld = event.buttons !== 0;
      awaitPause();
    };
    addEventListener(type, note, { capture: true, passive: true });
  }
  on("status", () => timer || awaitPause());
}
