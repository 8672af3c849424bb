/** What to say about the copy's events. */

import type { CopyEvent } from "./connection";
import { tell } from "./page";

/** The id in an attribute's name, such as `V1.x` or `'P-1'.y`. */
function shapeOf(attribute: string): string {
  const quoted = /^'((?:[^']|'')*)'/.exec(attribute);
  return quoted ? quoted[1].replaceAll("''", "'") : attribute.slice(0, attribute.indexOf("."));
}

function listed(shapes: string[]): string {
  return shapes.length === 1 ? shapes[0] : `${shapes[0]} and ${shapes.length - 1} more`;
}

export function announce(event: CopyEvent): void {
  if (event.type === "overridden") {
    const shapes = [...new Set(event.attributes.map(shapeOf))];
    const text = `A colleague changed ${listed(shapes)} at the same time as you, and their change stands.`;
    tell("notice", { key: "overridden", tone: "warning", text, shape: shapes[0] });
  } else if (event.type === "deleted") {
    const them = event.shapes.length === 1 ? "it" : "them";
    const text = `A colleague deleted ${listed(event.shapes)}, so your change to ${them} is gone too.`;
    tell("notice", { key: "deleted", tone: "warning", text });
  } else if (event.type === "mismatch") {
    const text = "This copy differed from the server’s, and is reloading. Your edits are kept.";
    tell("notice", { key: "mismatch", tone: "warning", text });
  }
}
