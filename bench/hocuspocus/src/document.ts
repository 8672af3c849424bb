// The layout in Yjs: a map of shapes, each a map, and a map of constraint records. Nothing is solved.

import { hash } from "node:crypto";
import { readFileSync } from "node:fs";
import * as Y from "yjs";

type Value = number | string;
type Shape = { shape: string } & Record<string, Value>;
type Constraint = { constraint: string; eq: string; adjust?: string[] };

export type Edit =
  | ({ op: "create" } & Shape)
  | ({ op: "define" } & Constraint)
  | { op: "set"; values: Record<string, Value> }
  | { op: "move"; shapes: string[]; dx?: number; dy?: number }
  | { op: "remove"; constraint: string }
  | { op: "delete"; shape: string }
  | { op: "batch"; edits: Edit[] };

export function readLines<Line>(path: string): Line[] {
  const lines = readFileSync(path, "utf8").trimEnd().split("\n");
  return lines.map((line) => JSON.parse(line));
}

/** A removal writes null, so that every edit advances its author's clock and its arrival can be seen. */
export function apply(doc: Y.Doc, edit: Edit): void {
  const shapes = doc.getMap<Y.Map<Value> | null>("shapes");
  const constraints = doc.getMap<string | null>("constraints");
  switch (edit.op) {
    case "create": {
      const { op: _, shape, ...values } = edit;
      shapes.set(shape, new Y.Map<Value>(Object.entries(values)));
      break;
    }
    case "define":
      constraints.set(edit.constraint, [edit.eq, ...(edit.adjust ?? [])].join(";"));
      break;
    case "set":
      for (const [name, value] of Object.entries(edit.values)) {
        const [shape, field] = name.split(".");
        shapes.get(shape)?.set(field, value);
      }
      break;
    case "move":
      for (const shape of edit.shapes.map((id) => shapes.get(id))) {
        for (const field of ["x", "x1", "x2", "y", "y1", "y2"]) {
          const distance = field.startsWith("x") ? edit.dx : edit.dy;
          if (distance && shape?.has(field)) shape.set(field, Number(shape.get(field)) + distance);
        }
      }
      break;
    case "remove":
      constraints.set(edit.constraint, null);
      break;
    case "delete":
      shapes.set(edit.shape, null);
      break;
    case "batch":
      for (const each of edit.edits) apply(doc, each);
  }
}

/** A layout file as one Yjs update. */
export function encodeLayout(path: string): Uint8Array {
  const doc = new Y.Doc();
  doc.transact(() => {
    for (const line of readLines<Shape | Constraint>(path)) {
      apply(doc, { op: "shape" in line ? "create" : "define", ...line } as Edit);
    }
  });
  return Y.encodeStateAsUpdate(doc);
}

/** A hash of what a document shows, whatever order its maps are in. */
export function fingerprint(doc: Y.Doc): string {
  const lines: string[] = [];
  doc.getMap<Y.Map<Value> | null>("shapes").forEach((shape, id) => {
    lines.push(`${id}:${[...(shape?.entries() ?? [])].sort()}`);
  });
  doc.getMap("constraints").forEach((record, id) => {
    lines.push(`${id}=${record}`);
  });
  return hash("sha256", lines.sort().join("\n"));
}
