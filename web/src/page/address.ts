/**
 * The page's address. Its fragment, which browsers never send, can hold `secret`, `invitation`, `shape`, `view`,
 * and a filter as `where` and `rest`.
 * The first two are taken out of it at once, so that a link copied from the page does not give them away.
 */

import type { Rect, Rest } from "../model/calls";
import { type Camera, viewOf } from "../model/camera";
import type { Node } from "../model/messages";

export const layout = decodeURIComponent(location.pathname.split("/").at(-2) ?? "");
/** The page's path as a node has it. A proxy may put more before that. */
export const ownPath = `/layouts/${location.pathname.split("/").at(-2)}/`;
/** Where the page's node is reached: its address, with a proxy's path. */
export const root = location.origin + location.pathname.slice(0, -ownPath.length);
/** The cluster's first layout. A sign-in is for every layout, and is kept under this name. */
export const firstLayout = document.querySelector<HTMLMetaElement>("meta[name=loft-first-layout]")?.content;

/** With `?release=NAME` the tab shows that release, and has no connection and no way to edit. */
export const releaseName = () => new URLSearchParams(location.search).get("release");

export const branchInAddress = () => new URLSearchParams(location.search).get("branch");

export function putBranchInAddress(branch: string | null): void {
  const search = branch === null ? "" : `?${new URLSearchParams({ branch })}`;
  if (branch !== branchInAddress())
    history.replaceState(null, "", location.pathname + search + location.hash);
}

function fragment(): URLSearchParams {
  return new URLSearchParams(location.hash.slice(1));
}

/** The secret, invitation, sign-out or word of a sign-in that the address holds, if any, which it then no longer does. */
export function takeFromAddress(
  name: "secret" | "invitation" | "signed-out" | "reached" | "by" | "word",
): string | null {
  const rest = fragment();
  const given = rest.get(name);
  if (given !== null) {
    rest.delete(name);
    history.replaceState(null, "", `#${rest}`);
  }
  return given;
}

/** What the address asks to be shown. */
export function destination(): { shape: string | null; view: Rect | null } {
  const numbers = fragment().get("view")?.split(",").map(Number) ?? [];
  const [left, top, right, bottom] = numbers;
  const valid = numbers.length === 4 && numbers.every(Number.isFinite) && right > left && bottom > top;
  return { shape: fragment().get("shape"), view: valid ? { min: [left, top], max: [right, bottom] } : null };
}

export function filterInAddress(): { query: string; rest: Rest } {
  return { query: fragment().get("where") ?? "", rest: fragment().get("rest") === "hide" ? "hide" : "dim" };
}

/** What follows the place in a fragment, for a filter. */
const filterPart = (query: string, rest: Rest) => query && `&${new URLSearchParams({ where: query, rest })}`;

export function putFilterInAddress(query: string, rest: Rest): void {
  const [was, place] = [filterInAddress(), fragment()];
  if (filterPart(was.query, was.rest) === filterPart(query, rest)) return;
  for (const name of ["where", "rest"]) place.delete(name);
  history.replaceState(null, "", `#${place}${filterPart(query, rest)}`);
}

export function viewLink(camera: Camera): string {
  const { min, max } = viewOf(camera);
  const digits = camera.scale > 1 ? 3 : 0;
  const [corners, { query, rest }] = [
    [...min, ...max].map((mm) => Number(mm.toFixed(digits))),
    filterInAddress(),
  ];
  return new URL(`#view=${corners}${filterPart(query, rest)}`, location.href).href;
}

export function shapeLink(shape: string): string {
  return new URL(`#${new URLSearchParams({ shape })}`, location.href).href;
}

/** The same view of a release, or else of the layout itself. A released part comes with its own filter. */
export function releaseLink(name: string | null, isPart = false): string {
  const place = fragment();
  if (isPart) for (const name of ["where", "rest"]) place.delete(name);
  return `${location.pathname}${name === null ? "" : `?${new URLSearchParams({ release: name })}`}#${place}`;
}

/** The same view through another node, signed in. */
export function linkThrough(node: Node, secret: string): string {
  const rest = fragment();
  rest.set("secret", secret);
  return `${location.protocol}//${node.address}${ownPath}${location.search}#${rest}`;
}
