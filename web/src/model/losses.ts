/** Work that fell to an edit whose author had not seen it, and how the list of it grows. */

export type Value = number | string | null;
type Edit = { op: string; values?: Record<string, Value> };
export type Batch = { op: "batch"; edits: Edit[] };

/** As `loft client` prints it, with the shape's identity. */
export type Loss = {
  event: "overridden" | "overwrote";
  identity: string;
  shape: string | null;
  deleted: boolean;
  /** By the attributes' full names, or by their fields' if the shape is not known. */
  lost: Record<string, Value>;
  constraints: string[];
  writer: string | null;
  sure: boolean;
  restore: Batch | null;
};

/** A shape that unsaved edits have changed, in case it is deleted before a later tab delivers them. */
export type Note = { identity: string; shape: string; remake: Batch };

export type Entry = Loss & { key: string; timeMs: number };

export function attributeName(shape: string, field: string): string {
  const quoted = (id: string) => (/^[A-Za-z_]\w*$/.test(id) ? id : `'${id.replaceAll("'", "''")}'`);
  return `${quoted(shape)}.${quoted(field)}`;
}

/** The field in a key of `lost`. */
export function fieldOf({ shape }: Loss, attribute: string): string {
  if (shape === null) return attribute;
  const field = attribute.replace(/^('([^']|'')*'|[^.]*)\./, "");
  return field.startsWith("'") ? field.slice(1, -1).replaceAll("''", "'") : field;
}

/** The loss with these values instead, and an edit to match. */
function withValues<Kind extends Loss>(loss: Kind, lost: Loss["lost"]): Kind {
  if (!loss.restore) return { ...loss, lost };
  const edits = loss.restore.edits.filter(({ op }) => op !== "set");
  if (Object.keys(lost).length > 0) edits.push({ op: "set", values: lost });
  return { ...loss, lost, restore: { op: "batch", edits } };
}

/** Fills in a shape that was deleted before this tab opened. */
export function recognised(loss: Loss, note: Note | undefined): Loss {
  if (loss.shape !== null || !note) return loss;
  const lost = Object.entries(loss.lost).map(([field, value]) => [attributeName(note.shape, field), value]);
  return withValues({ ...loss, shape: note.shape, restore: note.remake }, Object.fromEntries(lost));
}

/**
 * Adds a loss to entries that are in order of time. All that two people lose to each other on one shape is one entry
 * each way. While both drag it, each attribute is listed only for whoever lost it last.
 */
export function addLoss(entries: Map<string, Entry>, loss: Loss, timeMs: number): void {
  const keyFor = (event: string) => [event, loss.identity, loss.writer, loss.deleted].join();
  const key = keyFor(loss.event);
  const opposite = entries.get(keyFor(loss.event === "overridden" ? "overwrote" : "overridden"));
  if (opposite && !opposite.deleted) {
    const isStale = ([name, value]: [string, Value]) => name in loss.lost && typeof value === "number";
    const rest = Object.entries(opposite.lost).filter((it) => !isStale(it));
    if (rest.length > 0) entries.set(opposite.key, withValues(opposite, Object.fromEntries(rest)));
    else entries.delete(opposite.key);
  }
  const earlier = entries.get(key);
  const constraints = [...new Set([...(earlier?.constraints ?? []), ...loss.constraints])];
  entries.delete(key);
  entries.set(key, withValues({ ...loss, constraints, key, timeMs }, { ...earlier?.lost, ...loss.lost }));
}
