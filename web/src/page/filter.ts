/** The filter, as the page holds it. The address follows it, so a link to the view has it too. */

import type { Rest } from "../model/calls";
import { putFilterInAddress } from "./address";
import { call, latest, on } from "./worker";

/** The query in force, or nothing. */
export const filterQuery = () => latest.filter?.query ?? "";

/** Answers why the query cannot be read, if it cannot. */
export function setFilter(query: string, rest: Rest = latest.filter?.rest ?? "dim"): Promise<string | null> {
  return call("setFilter", { query, rest });
}

/** Call it once the address has been followed. */
export function keepFilterInAddress(): void {
  on("filter", ({ query, rest }) => putFilterInAddress(query, rest));
}
