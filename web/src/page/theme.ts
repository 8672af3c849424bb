/** Light and dark. The style sheet holds every colour, the canvas's too. */

import { THEME_COLOURS, type Theme } from "../model/messages";

const KEY = "loft/theme";
const COLOURS = 12;
const system = matchMedia("(prefers-color-scheme: dark)");
const listeners: (() => void)[] = [];

export function isDark(): boolean {
  return (localStorage.getItem(KEY) ?? (system.matches ? "dark" : "light")) === "dark";
}

function apply(): void {
  document.documentElement.dataset.theme = isDark() ? "dark" : "light";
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
  const style = getComputedStyle(document.documentElement);
  // The bundler shortens colours such as #ffffff, and the canvas wants them whole.
  const colour = (name: string) =>
    style
      .getPropertyValue(`--${name}`)
      .trim()
      .replace(/^#(.)(.)(.)$/, "#$1$1$2$2$3$3");
  const named = Object.fromEntries(THEME_COLOURS.map((name) => [name, colour(name)]));
  const systems = Array.from({ length: COLOURS }, (_, index) => colour(`system-${index}`));
  return { ...named, systems, font: style.fontFamily } as Theme;
}

system.addEventListener("change", apply);
apply();
