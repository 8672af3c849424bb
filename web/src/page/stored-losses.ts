/** The list of lost work that releases before 0.4.0 kept in the browser. An entry stays until it is dealt with. */

import type { Loss, Report, Value } from "../model/inbox";
import { SharedValue } from "./shared-value";

type Entry = Pick<Loss, "shape" | "deleted" | "constraints" | "writer" | "sure"> & {
  event: Loss["kind"];
  key: string;
  timeMs: number;
  identity: string;
  /** By the attributes' full names, or by their fields' if the shape is not known. */
  lost: Record<string, Value>;
  restore: object | null;
  /** The identities of the other shapes that `restore` names, by the ids that they had. */
  neighbours?: Record<string, string>;
};

export type StoredReport = Report & { stored: Entry };

function fieldOf(attribute: string): string {
  const field = attribute.replace(/^('([^']|'')*'|[^.]*)\./, "");
  return field.startsWith("'") ? field.slice(1, -1).replaceAll("''", "'") : field;
}

function reportOf(stored: Entry): StoredReport {
  const values = Object.entries(stored.lost).map(([attribute, value]) => ({
    field: stored.shape === null ? attribute : fieldOf(attribute),
    attribute,
    value,
  }));
  const [kind, canRestore] = [stored.event, stored.restore !== null];
  return { ...stored, kind, values, canRestore, isOwnWriter: false, entries: [], provisional: false, stored };
}

/** Releases up to 0.2.0 kept it in `localStorage`. */
function earliest(key: string): { entries: Entry[] } {
  try {
    return JSON.parse(localStorage.getItem(key) ?? "null") ?? { entries: [] };
  } catch {
    return { entries: [] };
  }
}

export class StoredLosses {
  private readonly list: SharedValue<{ entries: Entry[] }>;

  constructor(scope: string, onChange: () => void) {
    const key = `${scope}/losses/1`;
    this.list = new SharedValue(key, earliest(key));
    this.list.onChange = onChange;
  }

  /** The newest first. */
  reports(): StoredReport[] {
    return this.list.value.entries.map(reportOf).reverse();
  }

  dismiss(reports: StoredReport[]): void {
    const keys = new Set(reports.map(({ stored }) => stored.key));
    if (keys.size > 0)
      void this.list.change(({ entries }) => ({ entries: entries.filter(({ key }) => !keys.has(key)) }));
  }
}
