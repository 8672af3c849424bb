/** A row of the piping systems' colours to choose from. */

import { SYSTEMS } from "../../model/calls";
import { h } from "../dom";

export function swatches(testid: string, choose: (system: string) => void) {
  const buttons = SYSTEMS.map((system, index) => {
    const label = system ? system[0].toUpperCase() + system.slice(1) : "No system";
    const id = `${testid}-${system.replace(" ", "-") || "none"}`;
    const button = h("button", {
      type: "button",
      class: "swatch",
      "aria-label": label,
      testid: id,
      on: { click: () => choose(system) },
    });
    button.style.color = `var(--system-${index})`;
    return button;
  });
  return {
    element: h("div", { class: "swatches" }, ...buttons),
    show(chosen: string | null): void {
      for (const [index, system] of SYSTEMS.entries()) buttons[index].ariaPressed = String(system === chosen);
    },
  };
}
