/** Line icons on a 20-pixel grid. */

import { h, type Options } from "./dom";

const dot = (x: number, y: number, r: number) =>
  `M${x - r} ${y}a${r} ${r} 0 1 0 ${2 * r} 0a${r} ${r} 0 1 0 ${-2 * r} 0`;

const PATHS = {
  select: "M4.5 3.5l11.5 5.2-5 1.8-2 5z",
  hand: "M7 10V4.8a1.2 1.2 0 012.4 0V9V3.8a1.2 1.2 0 012.4 0V9V5a1.2 1.2 0 012.4 0v4.5V7.5a1.15 1.15 0 012.3 0v4.5a5.2 5.2 0 01-9.5 3l-3-4.2a1.2 1.2 0 011.9-1.5z",
  comment: "M3.5 16.5V10a6.5 6.5 0 116.5 6.5zM7.5 8.5h5M7.5 11.5h3",
  back: "M12 5l-5 5 5 5",
  clockwise: "M15.6 8A6 6 0 1015.4 13M16 3.5V8h-4.5",
  anticlockwise: "M4.4 8A6 6 0 114.6 13M4 3.5V8h4.5",
  "mirror-across": "M10 2.5v15M7 5.5v9H2.5zM13 5.5v9h4.5z",
  "mirror-down": "M2.5 10h15M5.5 7h9V2.5zM5.5 13h9v4.5z",
  pipe: `M5 15h5V5h5${dot(3.4, 15, 1.6)}${dot(16.6, 5, 1.6)}`,
  box: "M3 5h14v10H3z",
  ellipse: dot(10, 10, 6.5),
  text: "M4.5 6V4h11v2M10 4v12M7.5 16h5",
  valve: "M3 5.5l14 9v-9l-14 9z",
  pump: `${dot(10, 10, 7)}M7.7 6.5l6 3.5-6 3.5z`,
  tank: "M6.5 3.5h7a3 3 0 013 3v7a3 3 0 01-3 3h-7a3 3 0 01-3-3v-7a3 3 0 013-3zM3.5 8.5q1.6-1.5 3.25 0t3.25 0 3.25 0 3.25 0",
  exchanger: "M2.5 5h15v10h-15zM2.5 10h3l1.5-2.3 2 4.6 2-4.6 2 4.6 1.5-2.3h3",
  flange: "M2.5 10h5.7M11.8 10h5.7M8.2 4.5v11M11.8 4.5v11",
  tee: `M2.5 7h5.3M12.2 7h5.3M10 9.2V17${dot(10, 7, 2.2)}`,
  frame: "M10 2v6M10 10v.1M10 12v6M7 2h6",

  branch: `M6 6.5v7M14 8.5c0 3-8 1.5-8 5${dot(6, 4.5, 2)}${dot(6, 15.5, 2)}${dot(14, 6.5, 2)}`,
  "right-of": "M2.5 6.5h4v7h-4zM13 5h4.5v10H13zM8 10h3.5M10 8.3l1.7 1.7-1.7 1.7",
  "left-of": "M13.5 6.5h4v7h-4zM2.5 5H7v10H2.5zM12 10H8.5M10 8.3L8.3 10l1.7 1.7",
  above: "M6.5 13.5h7v4h-7zM5 2.5h10V7H5zM10 12V8.5M8.3 10L10 8.3l1.7 1.7",
  below: "M6.5 2.5h7v4h-7zM5 13h10v4.5H5zM10 8v3.5M8.3 10l1.7 1.7 1.7-1.7",
  "align-left": "M3.5 3v14M6.5 5.5h10v3h-10zM6.5 11.5h6v3h-6z",
  "align-centre": "M10 3v2.5M10 8.5v3M10 14.5V17M4.5 5.5h11v3h-11zM7 11.5h6v3H7z",
  "align-right": "M16.5 3v14M3.5 5.5h10v3h-10zM7.5 11.5h6v3h-6z",
  "align-top": "M3 3.5h14M5.5 6.5h3v10h-3zM11.5 6.5h3v6h-3z",
  "align-middle": "M3 10h2.5M8.5 10h3M14.5 10H17M5.5 4.5h3v11h-3zM11.5 7h3v6h-3z",
  "align-bottom": "M3 16.5h14M5.5 3.5h3v10h-3zM11.5 7.5h3v6h-3z",
  "same-size": "M2.5 3.5h6v6h-6zM11.5 10.5h6v6h-6zM12.5 5h4M12.5 7.5h4",
  "equal-length": "M2.5 5.5h7.5v9h7.5M6 3.5v4M14 12.5v4",
  "at-least": "M3.5 3v14M13 6.5h4.5v7H13zM6.5 7.5l4 2-4 2M6.5 13.5l4-2",
  "distribute-across": "M3.5 3.5v13M16.5 3.5v13M8 6.5h4v7H8z",
  "distribute-down": "M3.5 3.5h13M3.5 16.5h13M6.5 8h7v4h-7z",
  "attach-pipe": `M11 7.8V5h6.5v10H11v-2.8M2.5 10h6.3${dot(11, 10, 2.2)}`,
  "attach-label": `M3 3.5h6.5l7.5 7.5-6 6-8-8z${dot(6.8, 7, 0.7)}`,
  "label-matches-part": "M8 3.5l-1.5 13M13.5 3.5l-1.5 13M4 7.5h13M3 12.5h13",
  lock: "M5 9h10v7.5H5zM7 9V6.5a3 3 0 016 0V9",
  freeze: "M10 2.5v15M3.5 6.25l13 7.5M16.5 6.25l-13 7.5M8 3.5l2 2 2-2M8 16.5l2-2 2 2",
  unlock: "M5 9h10v7.5H5zM7 9V6.5a3 3 0 015.8-1",
  gap: "M3 5v10M17 5v10M6 10h8M8 8l-2 2 2 2M12 8l2 2-2 2",
  square: "M4 3.5V16h12.5M4 11h5v5",
  formula: "M4 16.5c2.5 0 2.5-2 3-6.5s.8-6.5 3.3-6.5M4.5 8.5h5M11.5 10l5 6M16.5 10l-5 6",
  link: "M8.5 11.5l3-3M9.2 6l1.5-1.5a3.4 3.4 0 014.8 4.8L14 10.8M10.8 14l-1.5 1.5a3.4 3.4 0 01-4.8-4.8L6 9.2",
  source: dot(10, 10, 2.5),

  undo: "M7 4.5l-3.5 3.5L7 11.5M3.5 8H12a4 4 0 010 8H9",
  redo: "M13 4.5l3.5 3.5-3.5 3.5M16.5 8H8a4 4 0 000 8h3",
  search: `${dot(9, 9, 5.2)}M13 13l3.7 3.7`,
  help: `${dot(10, 10, 7.3)}M7.8 8a2.2 2.2 0 113.4 1.9c-.8.5-1.2.9-1.2 1.7M10 14v.1`,
  light: `${dot(10, 10, 3.2)}M10 2.5V4M10 16v1.5M2.5 10H4M16 10h1.5M4.7 4.7l1 1M14.3 14.3l1 1M4.7 15.3l1-1M14.3 5.7l1-1`,
  dark: "M16.3 11.8A6.7 6.7 0 018.2 3.7a6.7 6.7 0 108.1 8.1z",
  plus: "M10 5v10M5 10h10",
  minus: "M5 10h10",
  fit: "M3.5 7.5v-4h4M12.5 3.5h4v4M16.5 12.5v4h-4M7.5 16.5h-4v-4",
  close: "M5.5 5.5l9 9M14.5 5.5l-9 9",
  delete: "M4 6h12M8 6V3.8h4V6M5.5 6l.7 10.5h7.6L14.5 6",
  duplicate: "M7.5 7.5h9v9h-9zM12.5 7.5v-4h-9v9h4",
  check: `${dot(10, 10, 7)}M7 10.2l2.1 2.1L13 8`,
  warning: "M10 3.2l7.5 13h-15zM10 8.3v3.5M10 14v.1",
  more: "M6.5 8.5L10 12l3.5-3.5",
  import: "M10 12.5v-9M6.5 7L10 3.5 13.5 7M3.5 12.5v4h13v-4",
  export: "M10 3.5v9M6.5 9l3.5 3.5L13.5 9M3.5 12.5v4h13v-4",
  release: "M5 17V3.5M5 4h10.5L13 7.5l2.5 3.5H5",
  history: `${dot(10, 10, 7)}M10 6v4.3l2.7 1.7`,
  user: `${dot(10, 7, 3)}M4 16.5c.6-3 3-4.2 6-4.2s5.4 1.2 6 4.2`,
  "sign-out": "M8.5 3.5h-4v13h4M8.5 10h8M13.5 7l3 3-3 3",
  filter: "M3 4.5h14l-5.3 6.2v5l-3.4-1.7v-3.3z",
  across: "M3 10h14M6 7l-3 3 3 3M14 7l3 3-3 3",
  down: "M10 3v14M7 6l3-3 3 3M7 14l3 3 3-3",
};

export type Icon = keyof typeof PATHS;

const SVG = "http://www.w3.org/2000/svg";

export function icon(name: Icon): SVGElement {
  const [svg, path] = [document.createElementNS(SVG, "svg"), document.createElementNS(SVG, "path")];
  svg.setAttribute("class", "icon");
  svg.setAttribute("viewBox", "0 0 20 20");
  svg.setAttribute("aria-hidden", "true");
  path.setAttribute("d", PATHS[name]);
  svg.append(path);
  return svg;
}

/** A button that shows only an icon. Its label is its tooltip. */
export function iconButton(
  name: Icon,
  label: string,
  click: () => void,
  options: Options = {},
): HTMLButtonElement {
  const on = { click, ...options.on };
  return h(
    "button",
    { type: "button", class: "icon-button", "aria-label": label, ...options, on },
    icon(name),
  );
}
