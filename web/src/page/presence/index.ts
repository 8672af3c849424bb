/** Presence: shows this person to colleagues, and colleagues to this person. It touches no edit. */

import { toWorld, viewOf } from "../../model/camera";
import { layout } from "../address";
import { canvas } from "../canvas";
import { peopleSlot } from "../panels/header";
import { writerNames } from "../people";
import { ask, latest, on, send, stopped } from "../worker";
import { Cursors } from "./cursors";
import { Following } from "./following";
import { Link } from "./link";
import { colourOf, tintAmong } from "./looks";
import { areaOf, type Card, rectOf, rounded, selectionOf } from "./protocol";
import { Roster } from "./roster";

const MOST_WRITERS = 10_000;

/** `origins` are the addresses of the site's WebSockets. */
export function startPresence(origins: string[], secret: string): void {
  const urls = () => (latest.origins ?? origins).map((origin) => `${origin}/layouts/${layout}/presence`);
  const link = new Link(urls, secret);
  const [cursors, following] = [new Cursors(), new Following(link)];
  const roster = new Roster(link, (person) => following.follow(person), appear);
  canvas.after(cursors.element, following.element);
  peopleSlot.append(roster.button, roster.menu);

  async function appear(): Promise<void> {
    const writer = Number.parseInt(await ask("writer"), 16);
    const { paused, state } = latest.status ?? {};
    link.appearAs(paused || state === "refused" ? null : { name: roster.name, writer, tint: roster.tint });
  }
  function standOut(): void {
    const tint = tintAmong(link.id, roster.tint, [...link.people.values()]);
    if (tint === roster.tint) return;
    roster.tint = tint;
    void appear();
  }
  let connection = "";
  on("status", ({ node, paused }) => {
    if (connection !== `${node} ${paused}`) void appear();
    connection = `${node} ${paused}`;
  });
  void appear();
  stopped.addEventListener("abort", () => link.appearAs(null));
  reportPose(link, following);

  on("camera", () => cursors.show(link.people.values(), false));
  link.onNews = ({ joined, left, selections }) => {
    joined?.forEach(rememberWriter);
    if (joined) standOut();
    if (joined || left) roster.refresh();
    if (joined || left || selections) showSelections(link);
    cursors.show(link.people.values(), true);
    following.refresh();
  };
}

function reportPose(link: Link, following: Following): void {
  let pointer: PointerEvent | null = null;
  function look(): void {
    const { camera } = latest;
    if (!camera) return;
    const cursor = pointer && rounded(toWorld(camera, [pointer.clientX, pointer.clientY]));
    link.show({ cursor, view: following.view ?? areaOf(viewOf(camera)) });
  }
  function point(event: PointerEvent): void {
    pointer = event.type === "pointermove" ? event : null;
    look();
  }
  function select(): void {
    const { panel, bounds } = latest;
    link.show({
      selection: panel?.selected && bounds ? selectionOf(panel.names, panel.selected, bounds) : null,
    });
  }
  canvas.addEventListener("pointermove", point);
  canvas.addEventListener("pointerleave", point);
  on("camera", look);
  on("panel", select);
  on("bounds", select);
  look();
  select();
}

function showSelections(link: Link): void {
  const selections = [...link.people.values()].flatMap(({ tint, selection }) =>
    selection ? [{ ids: selection.ids, bounds: rectOf(selection.bounds), colour: colourOf(tint) }] : [],
  );
  send("showColleagues", selections);
}

function rememberWriter({ writer, name }: Card): void {
  writerNames.set(writer.toString(16), name);
  const [oldest] = writerNames.keys();
  if (writerNames.size > MOST_WRITERS) writerNames.delete(oldest);
}
