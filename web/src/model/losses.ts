/** Work that fell to an edit whose author had not seen it, and how the list of it grows. */

import type { Change } from "./past";

export type Value = number | string | null;
type Edit = { op: string; values?: Record<string, Value> } & Record<string, unknown>;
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
  /** The identities of the other shapes that `restore` names, by the ids that they had. */
  neighbours?: Record<string, string>;
  /** If `restore` comes from a note, the time up to which that had colleagues' changes, or 0 if it has none. */
  asOfUs?: number;
};

/** A shape that unsaved edits have changed, in case it is deleted before a later tab delivers them. */
export type Note = { identity: string; shape: string; remake: Batch; asOfUs?: number };

export type Entry = Loss & { key: string; timeMs: number };

/** What stands in an equation for a shape that was deleted before this tab opened. */
const UNNAMED = "'(deleted)'";
/** Losses on one shape that follow each other so closely are parts of one conflict. */
const CONFLICT_MS = 2000;
/** Past the first number, only keepsakes with edits of their own are kept for the next tab. */
const FEW_KEEPSAKES = 4;
const MOST_KEEPSAKES = 16;

const quoted = (id: string) => (/^[A-Za-z_]\w*$/.test(id) ? id : `'${id.replaceAll("'", "''")}'`);

export function attributeName(shape: string, field: string): string {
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
  if (!loss.deleted || loss.restore || !note) return loss;
  const lost = Object.entries(loss.lost).map(([name, value]) => [
    attributeName(note.shape, fieldOf(loss, name)),
    value,
  ]);
  const constraints = loss.constraints.map((text) => text.replaceAll(UNNAMED, () => quoted(note.shape)));
  return withValues(
    { ...loss, shape: note.shape, constraints, restore: note.remake, asOfUs: note.asOfUs ?? 0 },
    Object.fromEntries(lost),
  );
}

/** The time of a note. One that 0.2.0 stored has none, and may be from just before the deletion. */
export function notedUs(asOfUs: number, changes: Change[]): number {
  return asOfUs || (changes.findLast(({ did }) => did === "delete")?.time_us ?? 1) - 1;
}

/** A noted shape's edit, with the values that were set between the note and its deletion. `changes` has the newest first. */
export function caughtUp({ edits }: Batch, asOfUs: number, changes: Change[]): Batch {
  const later = changes.filter((it) => it.time_us > asOfUs && !it.other_shape).reverse();
  const setBy = (all: Change[]) => all.flatMap((it) => (it.did === "set" ? Object.entries(it.values) : []));
  // An earlier edit may have arrived after the note. A number may have been moved since, but a text is as it was last set.
  const isComputed = (field: string) =>
    edits.some(({ eq }) => String(eq ?? "").includes(`.${quoted(field)}`));
  const before = changes.filter((it) => it.time_us <= asOfUs && !it.other_shape).reverse();
  // A constraint that has been removed may have left another text behind.
  const earlier = before.slice(before.findLastIndex(({ did }) => did === "remove") + 1);
  const texts = setBy(earlier).filter(([field, value]) => typeof value === "string" && !isComputed(field));
  const values = Object.fromEntries([...texts, ...setBy(later)]);
  // What the deletion itself removed has its time.
  const deletedUs = later.findLast(({ did }) => did === "delete")?.time_us;
  const removed = later.flatMap((it) =>
    it.time_us === deletedUs
      ? []
      : it.did === "remove"
        ? [it.constraint]
        : it.did === "uncheck"
          ? [it.check]
          : [],
  );
  const kept = edits.filter((edit) => !removed.some((id) => id === (edit.constraint ?? edit.check)));
  return { op: "batch", edits: kept.map((edit) => (edit.op === "create" ? { ...edit, ...values } : edit)) };
}

/**
 * The keepsakes to go on with, of some that are in the order of their renewal. Those of idle tabs go first, since they
 * only repeat what another has.
 */
export function worthKeeping(keepsakes: string[]): string[] {
  if (keepsakes.length <= FEW_KEEPSAKES) return keepsakes;
  const kept = keepsakes.map((text) => ({ text, times: timesIn(text) }));
  while (kept.length > FEW_KEEPSAKES) {
    const repeat = kept.findIndex((it) =>
      kept.some(
        (other) => other !== it && [...it.times].every(([id, us]) => us <= (other.times.get(id) ?? -1)),
      ),
    );
    if (repeat < 0) break;
    kept.splice(repeat, 1);
  }
  return kept.slice(-MOST_KEEPSAKES).map(({ text }) => text);
}

/** For each writer in a keepsake, the time up to which it has their edits. */
function timesIn(keepsake: string): Map<number, number> {
  try {
    return new Map(JSON.parse(keepsake).writers);
  } catch {
    return new Map();
  }
}

/** Whether a loss only adds to an entry, or has the next steps of the drag that it lists. */
function continues(entry: Entry, loss: Loss, timeMs: number): boolean {
  const isDrag = (value: Value) => typeof value === "number" && timeMs - entry.timeMs < CONFLICT_MS;
  return Object.entries(loss.lost).every(
    ([name, value]) => !(name in entry.lost) || entry.lost[name] === value || isDrag(value),
  );
}

/**
 * Adds a loss to entries that are in order of time. What two people lose to each other on one shape is one entry each
 * way, unless that would drop a value from an earlier conflict.
 */
export function addLoss(entries: Map<string, Entry>, loss: Loss, timeMs: number): void {
  const keyFor = (count: number) =>
    [loss.event, loss.identity, loss.writer, loss.deleted, ...(count > 0 ? [count] : [])].join();
  let count = 0;
  while (!continues(entries.get(keyFor(count)) ?? { ...loss, key: "", timeMs }, loss, timeMs)) count++;
  const key = keyFor(count);
  const earlier = entries.get(key);
  const constraints = [...new Set([...(earlier?.constraints ?? []), ...loss.constraints])];
  entries.delete(key);
  entries.set(key, withValues({ ...loss, constraints, key, timeMs }, { ...earlier?.lost, ...loss.lost }));
}
