/** What to say about the copy's events. */

import type { CopyEvent } from "./connection";
import { tell } from "./page";

/** The id in an attribute's name, such as `V1.x` or `'P-1'.y`. */
function shapeOf(attribute: string): string {
  const quoted = /^'((?:[^']|'')*)'/.exec(attribute);
  return quoted ? quoted[1].replaceAll("''", "'") : attribute.slice(0, attribute.indexOf("."));
}

export function announce(event: CopyEvent): void {
  if (event.type === "overridden") {
    const shapes = [...new Set(event.attributes.map(shapeOf))];
    const what = shapes.length === 1 ? shapes[0] : `${shapes[0]} and ${shapes.length - 1} more`;
    const text = `A colleague changed ${what} at the same time as you, and their change stands.`;
    tell("notice", { key: "overridden", tone: "warning", text, shape: shapes[0] });
  } else if (event.type === "mismatch") {
    const text = "This copy differed from the server’s, and is reloading. Your edits are kept.";
    tell("notice", { key: "mismatch", tone: "warning", text });
  }
}
