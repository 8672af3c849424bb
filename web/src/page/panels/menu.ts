/** The main menu, under the layout's name. Each feature's entries are a group in `groups`. */

import { userMenu } from "../access/badge";
import { canEdit } from "../access/session";
import { releaseName } from "../address";
import { commands } from "../commands";
import { fill, h, keycaps } from "../dom";
import { type Icon, icon } from "../icons";
import { showBranches } from "./branches";
import { showExport } from "./export";
import { showFreezes } from "./freezes";
import { showHelp } from "./help";
import { showImport } from "./import";
import { showLayouts } from "./layouts";
import { exportRelease, showReleases } from "./releases";
import { showSpecs } from "./specs";

export type MenuItem = { label: string; icon: Icon; testid: string; run: () => unknown; keys?: string };

/** Read each time that the menu opens. An entry that is `false` is left out, and so is an empty group. */
function groups(): (MenuItem | false)[][] {
  return [
    // Files
    [
      { label: "Layouts…", icon: "duplicate", testid: "menu-layouts", run: showLayouts },
      { label: "Specifications…", icon: "flange", testid: "menu-specs", run: showSpecs },
      canEdit() && { label: "Import…", icon: "import", testid: "menu-import", run: () => showImport() },
      {
        label: "Export…",
        icon: "export",
        testid: "menu-export",
        run: () => {
          const release = releaseName();
          return release === null ? showExport() : exportRelease(release);
        },
      },
    ],

    // Releases and history
    [
      releaseName() === null && {
        label: "Branches…",
        icon: "branch",
        testid: "menu-branches",
        run: showBranches,
      },
      { label: "Releases…", icon: "release", testid: "menu-releases", run: showReleases },
      { label: "Freezes…", icon: "freeze", testid: "menu-freezes", run: showFreezes },
    ],

    // Help
    [{ label: "Shortcuts", icon: "help", testid: "menu-help", keys: "?", run: () => showHelp(commands()) }],

    // The user
    userMenu(),
  ];
}

export function mainMenu(...face: Node[]): HTMLElement[] {
  const entry = ({ label, icon: name, testid, keys, run }: MenuItem) => {
    const click = () => {
      menu.hidePopover();
      run();
    };
    const options = { type: "button", role: "menuitem", testid, on: { click } };
    return h("button", options, icon(name), h("span", {}, label), keys && keycaps(keys));
  };
  const beforetoggle = () => {
    const shown = groups().map((group) => group.filter((item) => item !== false));
    const group = (items: MenuItem[]) => items.length > 0 && h("div", { role: "group" }, ...items.map(entry));
    fill(menu, ...shown.map(group));
  };
  const keydown = (event: KeyboardEvent) => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (!step) return;
    const entries = [...menu.querySelectorAll("button")];
    const at = entries.indexOf(document.activeElement as HTMLButtonElement);
    entries.at(at < 0 && step < 0 ? -1 : (at + step) % entries.length)?.focus();
  };
  const menu: HTMLElement = h("div", {
    id: "main-menu",
    class: "card main-menu",
    role: "menu",
    popover: true,
    on: { beforetoggle, keydown },
  });
  const options = { type: "button", class: "brand", testid: "menu", popovertarget: "main-menu" };
  return [h("button", { ...options, "aria-haspopup": "menu", on: { keydown } }, ...face, icon("more")), menu];
}
