/** The two bars at the top: the layout and its state on the left, and people and utilities on the right. */

import type { Camera } from "../../model/camera";
import { userBadge } from "../access/badge";
import { releaseName, viewLink } from "../address";
import { copyLink } from "../clipboard";
import { commands, travel } from "../commands";
import { toggleComments } from "../comments/card";
import { type Child, fill, h } from "../dom";
import { icon, iconButton } from "../icons";
import { isDark, toggleTheme, watchTheme } from "../theme";
import { latest, on } from "../worker";
import { toggleActivity } from "./activity";
import { toggleFilter } from "./filter";
import { showHelp } from "./help";
import { mainMenu } from "./menu";
import { openSearch } from "./search";

/** Where the people who are here are shown. */
export const peopleSlot = h("div", { class: "people", testid: "people" });

function historyButton(way: "undo" | "redo", verb: string): HTMLElement {
  const button = iconButton(way, verb, () => travel(way), { testid: way, disabled: true });
  on("panel", (panel) => {
    button.disabled = panel[way] === null;
    button.ariaLabel = panel[way] ? `${verb} ${panel[way].toLowerCase()}` : verb;
  });
  return button;
}

export function header(layout: string, ...states: Child[]): HTMLElement[] {
  const theme = iconButton("dark", "Light or dark", toggleTheme, { testid: "theme" });
  watchTheme(() => fill(theme, icon(isDark() ? "light" : "dark")));
  return [
    h(
      "header",
      { class: "bar top-left" },
      ...mainMenu(h("img", { src: "icon.svg", alt: "Loft" }), h("h1", {}, layout)),
      ...states,
      h("hr"),
      historyButton("undo", "Undo"),
      historyButton("redo", "Redo"),
    ),
    h(
      "div",
      { class: "bar top-right" },
      peopleSlot,
      userBadge(),
      iconButton("search", "Search", openSearch, { testid: "search-open" }),
      iconButton("filter", "Filter", toggleFilter, { testid: "filter-open" }),
      releaseName() === null &&
        iconButton("history", "Activity", toggleActivity, { testid: "activity-open" }),
      releaseName() === null &&
        iconButton("comment", "Comments", toggleComments, { testid: "comments-toggle" }),
      iconButton("link", "Copy a link to this view", () => copyLink(viewLink(latest.camera as Camera)), {
        testid: "link-view",
      }),
      theme,
      iconButton("help", "Shortcuts", () => showHelp(commands()), { testid: "help-open" }),
    ),
  ];
}
