/** The database in which a browser keeps a layout for one user. */

import { result } from "./database";

/** The stored copy, in order. */
export const PIECES = "pieces";
/** What the page keeps beside it, by name. */
export const NOTES = "notes";

export const KEPT_PREFIX = "kept-by-";
export const HELD_PREFIX = "held-by-";

/** Whose stored copy it is. */
export type Owner = { cluster: string; layout: string; user: number; secret: string };

export function keptName({ cluster, layout, user }: Omit<Owner, "secret">): string {
  return `${KEPT_PREFIX}loft/${cluster}/${layout}/${user}`;
}

/** Held copies have a database of their own, which needs no choice, and outlasts a failure of the other. */
export function heldName(owner: Omit<Owner, "secret">): string {
  return keptName(owner).replace(KEPT_PREFIX, HELD_PREFIX);
}

/** The start of the name of a held copy that is from an earlier cluster at this address. */
export const EARLIER = "earlier-";

/** The connection closes by itself when the database is to be erased. Without `create`, it fails if that has been. */
export async function openKept(name: string, create = true): Promise<IDBDatabase> {
  const request = indexedDB.open(name, 1);
  request.onupgradeneeded = () => {
    if (!create) return request.transaction?.abort();
    request.result.createObjectStore(PIECES, { autoIncrement: true });
    request.result.createObjectStore(NOTES);
  };
  const database = await result(request);
  database.onversionchange = () => database.close();
  return database;
}
