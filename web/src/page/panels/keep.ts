/** The switch for keeping the layout in this browser, which all of a user's tabs follow. */

import { h } from "../dom";
import { choose, erase, isChosen, prepare } from "../keeping";
import { on, send } from "../worker";

const NOTES = {
  forbidden: "An administrator has forbidden this.",
  no: "It then opens quickly, and with no network. Whoever can read this computer’s disk can read it.",
  soon: "It is stored once this tab is in touch, and your edits are saved.",
  yes: isSecureContext
    ? "It opens at this address with no network. Signing out erases it."
    : "It opens quickly. With no network, that takes an HTTPS address. Signing out erases it.",
};

export function keepSwitch(name: string, mayKeep: boolean): HTMLElement {
  let isStored = false;
  const change = async () => {
    if (box.checked) await choose(name);
    else void erase((it) => it === name);
    follow();
  };
  const box = h("input", { type: "checkbox", testid: "keep", disabled: !mayKeep, on: { change } });
  const note = h("p", { class: "note", testid: "keep-note" });

  function show(): void {
    box.checked = isChosen(name);
    if (box.checked) navigator.serviceWorker?.register("home.js", { scope: "../../" }).catch(() => {});
    note.textContent = NOTES[box.checked ? (isStored ? "yes" : "soon") : mayKeep ? "no" : "forbidden"];
  }
  function follow(): void {
    show();
    void prepare(name).then((isChosen) => send("keep", isChosen));
  }
  addEventListener("storage", ({ key }) => (key === name || key === null) && follow());
  on("kept", (isKept) => {
    isStored = isKept;
    if (isKept) return show();
    void erase((it) => it === name);
    follow();
  });
  show();
  return h("div", { class: "keep" }, h("label", {}, box, "Keep the layout on this computer"), note);
}
