/** Light and dark. One table holds every colour, for the panels, the canvas and exports. */

import colours from "../../../crates/drawing/look/colours.json";
import { THEME_COLOURS, type Theme } from "../model/messages";

const KEY = "loft/theme";
const system = matchMedia("(prefers-color-scheme: dark)");
const listeners: (() => void)[] = [];

export function isDark(): boolean {
  return (localStorage.getItem(KEY) ?? (system.matches ? "dark" : "light")) === "dark";
}

function shade(): "light" | "dark" {
  return isDark() ? "dark" : "light";
}

function apply(): void {
  const [{ dataset, style }, theme] = [document.documentElement, shade()];
  dataset.theme = theme;
  for (const [name, colour] of Object.entries(colours)) style.setProperty(`--${name}`, colour[theme]);
  for (const listener of listeners) listener();
}

/** Choosing what the system has anyway goes back to following the system. */
export function toggleTheme(): void {
  if (isDark() === system.matches) localStorage.setItem(KEY, isDark() ? "light" : "dark");
  else localStorage.removeItem(KEY);
  apply();
}

/** Calls a listener now, and at each change. */
export function watchTheme(listener: () => void): void {
  listeners.push(listener);
  listener();
}

export function canvasTheme(): Theme {
  const theme = shade();
  const named = Object.fromEntries(THEME_COLOURS.map((name) => [name, colours[name][theme]]));
  const systems = Object.entries(colours).flatMap(([name, it]) =>
    name.startsWith("system-") ? it[theme] : [],
  );
  return { ...named, systems, font: getComputedStyle(document.documentElement).fontFamily } as Theme;
}

system.addEventListener("change", apply);
apply();
