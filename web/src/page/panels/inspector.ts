/** The panel on the selection. Its sections are in their own files. */

import type { Panel } from "../../model/calls";
import { count } from "../../model/words";
import { canEdit } from "../access/session";
import { releaseName, shapeLink } from "../address";
import { copyLink } from "../clipboard";
import { commentsSection } from "../comments/sections";
import { deleteSelection } from "../deleting";
import { h, whenChanged } from "../dom";
import { icon, iconButton } from "../icons";
import { call, on } from "../worker";
import { showWhoMoved } from "./activity";
import { attributesSection } from "./attributes";
import { checksSection, wrongsSection } from "./checks";
import { constraintsSection } from "./constraints";
import { equationBox } from "./equation";
import { freezeSection, showFreezes } from "./freezes";
import { historySection } from "./history";
import { pipingSection } from "./piping";
import { reachSection } from "./reach";
import { recipesSection } from "./recipes";
import { repeatSection } from "./repeat";
import { setAllSection } from "./set-all";
import { swatches } from "./swatches";
import { TOOLS } from "./toolbar";
import { turningSection } from "./turning";

type Heading = [Pick<NonNullable<Panel["shape"]>, "name" | "kind" | "symbol"> | null, number, string];

function heading([shape, selected, first]: Heading) {
  const kind = TOOLS.find(({ tool }) => tool === shape?.kind && tool !== "pipe")?.label ?? shape?.kind;
  return [
    h("span", { class: "emblem" }, icon(shape?.symbol ?? "select")),
    h(
      "div",
      {},
      h("h2", { testid: "selection-title", title: shape?.name }, shape?.name ?? count(selected, "shape")),
      h(
        "p",
        { class: shape ? "kind" : "" },
        kind ?? (canEdit() && `Aligning or placing keeps ${first} still`),
      ),
    ),
    shape &&
      iconButton("link", "Copy a link to it", () => copyLink(shapeLink(shape.name)), {
        testid: "link-shape",
      }),
    canEdit() && iconButton("freeze", "Freeze…", showFreezes, { testid: "freeze-open" }),
    canEdit() && iconButton("duplicate", "Duplicate", () => call("duplicate", {}), { testid: "duplicate" }),
    canEdit() && iconButton("delete", "Delete", () => deleteSelection(), { testid: "delete" }),
  ];
}

export function inspector(): HTMLElement {
  const header = h("header");
  const showHeading = whenChanged(header, heading);
  const systems = swatches("system", (system) => call("setSystem", { system }));
  systems.element.inert = !canEdit();
  const systemName = h("span");
  const system = h("section", { class: "row" }, h("h3", {}, "System", systemName), systems.element);
  const whoMoved = { type: "button", class: "link", testid: "who-moved", on: { click: showWhoMoved } };
  const sections = [
    freezeSection(),
    attributesSection(),
    canEdit() && setAllSection(),
    pipingSection(),
    wrongsSection(),
    system,
    reachSection(),
    canEdit() && turningSection(),
    canEdit() && recipesSection(),
    constraintsSection(),
    checksSection(),
    canEdit() && repeatSection(),
    releaseName() === null && commentsSection(),
    releaseName() === null && h("section", {}, h("button", whoMoved, "Who moved this?")),
    releaseName() === null && historySection(),
  ];
  const equation = equationBox();
  const element = h(
    "aside",
    { class: "card inspector", testid: "inspector" },
    header,
    h("div", { class: "sections" }, ...sections),
    canEdit() && equation,
  );
  element.dataset.selected = "0";
  on("panel", ({ shape, selected, names, system }) => {
    element.dataset.selected = String(selected);
    showHeading([shape && { name: shape.name, kind: shape.kind, symbol: shape.symbol }, selected, names[0]]);
    systems.show(system);
    systemName.textContent = system === null ? "mixed" : system || "none";
    systemName.title = system ?? "";
  });
  return element;
}
