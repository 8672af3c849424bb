/** The colours of people. */

/** White text is legible on each, and each shows on both papers. None is red or amber, which mark trouble. */
export const COLOURS = [
  "#7048e8",
  "#0c8599",
  "#2b8a3e",
  "#bd2f9e",
  "#1971c2",
  "#53800a",
  "#9f3ed0",
  "#087f5b",
];
