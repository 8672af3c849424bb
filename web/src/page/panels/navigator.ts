/** The minimap, the scale bar and the zoom buttons. */

import { millimetres } from "../../model/words";
import { fill, h } from "../dom";
import { iconButton } from "../icons";
import { on, send } from "../worker";

const LONGEST_RULE_PX = 60;

export const minimapCanvas = h("canvas", { testid: "minimap", "aria-label": "Minimap" });

export function navigator(): HTMLElement {
  const jump = (event: PointerEvent) => send("jump", [event.offsetX, event.offsetY]);
  minimapCanvas.onpointerdown = (event) => {
    minimapCanvas.setPointerCapture(event.pointerId);
    jump(event);
  };
  minimapCanvas.onpointermove = (event) => minimapCanvas.hasPointerCapture(event.pointerId) && jump(event);

  const [rule, length] = [h("i"), h("span")];
  on("camera", ({ scale }) => {
    const power = 10 ** Math.floor(Math.log10(LONGEST_RULE_PX / scale));
    const mm = power * ([5, 2].find((digit) => digit * power * scale <= LONGEST_RULE_PX) ?? 1);
    rule.style.width = `${mm * scale}px`;
    fill(length, mm >= 1000 ? `${millimetres(mm / 1000)} m` : `${millimetres(mm)} mm`);
  });
  return h(
    "div",
    { class: "card navigator" },
    minimapCanvas,
    h(
      "footer",
      {},
      h("div", { class: "scale", testid: "scale" }, rule, length),
      iconButton("minus", "Zoom out", () => send("zoom", 1 / 1.5, null), { testid: "zoom-out" }),
      iconButton("plus", "Zoom in", () => send("zoom", 1.5, null), { testid: "zoom-in" }),
      iconButton("fit", "Fit everything", () => send("show", "all", true), { testid: "zoom-fit" }),
    ),
  );
}
