/** Two people at two sites of a loaded cluster. One drags, and each stage on the way to the other is watched. */

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import type { Point } from "../../src/model/calls";
import { toWorld } from "../../src/model/camera";
import type { News } from "../../src/model/messages";
import type { Cluster, NativeCopy } from "../../tests/harness/cluster";
import { becomes, eventually } from "../../tests/harness/wait";
import { WORKING_WIDTH_MM, type ZOOMS } from "../drag";
import type { Block } from "../ship";
import type { Browser } from "./browser";
import { Hand, now, type Sighting } from "./path";
import { Film, GRIPS, MARKER, SETTLE_MS } from "./screen";

declare const loft: {
  latest: News;
  shapes(names: []): Promise<[]>;
  sync(): Promise<void>;
  digest(): Promise<string>;
};

export type Case = {
  zoom: (typeof ZOOMS)[number];
  drags: "shape" | "block";
  /** Whose node is killed half way through. */
  kills?: "hand" | "screen";
  /** Whether the hand's whole site has just been down, so that its browser has had many connections refused. */
  afterOutage?: true;
};

const SHAPE = "Marker";
const OUTAGE_MS = 15_000;

const latest = <Name extends keyof News>(browser: Browser, name: Name) =>
  browser.run((name) => loft.latest[name], name);

export class Scene {
  private constructor(
    private readonly cluster: Cluster,
    private readonly browsers: Record<"hand" | "screen", Browser>,
    private readonly copies: Record<"nearCopy" | "farCopy", NativeCopy>,
    private readonly block: Block,
    /** Left, top, right and bottom. */
    private readonly views: Record<Case["zoom"], number[]>,
  ) {}

  static async open(cluster: Cluster, hand: Browser, screen: Browser, block: Block): Promise<Scene> {
    const open = async (browser: Browser, site: number) => {
      await browser.open(cluster.urlAt(site));
      await becomes(() => browser.run(() => !!document.querySelector("[data-testid=cover][hidden]")), true);
      return cluster.native(site);
    };
    const [nearCopy, farCopy] = await Promise.all([open(hand, 0), open(screen, 1)]);
    // A tab opens on the whole hull.
    const camera = await latest(hand, "camera");
    const hull = [toWorld(camera, [0, 0]), toWorld(camera, [camera.width, camera.height])];
    const [x, y] = await numbers(nearCopy, `${block.shape}.x`, `${block.shape}.y`);
    const views = { hull: hull.flat(), working: [x, y - 1, x + WORKING_WIDTH_MM, y + 1] };
    return new Scene(cluster, { hand, screen }, { nearCopy, farCopy }, block, views);
  }

  /** With `filmsOwn`, the screen of the person who drags is filmed too. */
  async play({ zoom, drags, kills, afterOutage }: Case, seconds: number, filmsOwn: boolean) {
    const { browsers, copies, cluster } = this;
    if (afterOutage) await this.suffer();
    const placeOf = await this.prepare(zoom, drags);
    const hand = await this.grab();
    const victim = kills && ((await latest(browsers[kills], "status")).node as string);
    const via = await Promise.all(
      Object.values(browsers).map(async (it) => (await latest(it, "status")).node),
    );

    const films = Object.entries({
      ...(filmsOwn && { ownScreen: await Film.start(browsers.hand) }),
      screen: await Film.start(browsers.screen),
    });
    let isOver = false;
    const watches = Object.entries(copies).map(async ([stage, copy]) => {
      const sightings: Sighting[] = [];
      while (!isOver) {
        const place = placeOf(await numbers(copy, `${SHAPE}.x`, `${SHAPE}.y`));
        sightings.push({ at: now(), place });
        await sleep(1);
      }
      return [stage, sightings] as const;
    });
    await Promise.all([hand.drag(seconds), victim && sleep(seconds * 500).then(() => cluster.kill(victim))]);
    await sleep(SETTLE_MS);
    for (const [, film] of films) await eventually(async () => assert(hand.isLast(await film.latest())));
    isOver = true;

    const stages = await Promise.all([
      ...watches,
      ...films.map(async ([stage, film]) => [stage, await film.stop()] as const),
    ]);
    await hand.release();
    await browsers.hand.run(() => loft.sync());
    await copies.nearCopy.ask({ op: "delete", shape: SHAPE }, "saved");
    if (victim) await cluster.restart(victim);
    await copies.nearCopy.ask({ op: "sync" }, "synced");
    return { via, ...Object.fromEntries(stages.map(([stage, sightings]) => [stage, hand.time(sightings)])) };
  }

  /** Once nobody edits, both tabs and both native copies must be equal. */
  async compare(): Promise<void> {
    const [browsers, copies] = [Object.values(this.browsers), Object.values(this.copies)];
    await eventually(async () => {
      const digests = await Promise.all([
        ...browsers.map((browser) => browser.run(() => loft.sync().then(() => loft.digest()))),
        ...copies.map((copy) => copy.digest()),
      ]);
      assert.equal(new Set(digests).size, 1);
    });
    assert.deepEqual(
      browsers.flatMap((browser) => browser.faults),
      [],
    );
  }

  private async suffer(): Promise<void> {
    const names = this.cluster.at(0).map(({ name }) => name);
    await Promise.all(names.map((name) => this.cluster.kill(name)));
    await sleep(OUTAGE_MS);
    await Promise.all(names.map((name) => this.cluster.restart(name)));
    await this.browsers.hand.run(() => loft.sync());
    await this.copies.nearCopy.ask({ op: "sync" }, "synced");
    await sleep(OUTAGE_MS);
  }

  /** A press takes a smaller shape if there is one under the pointer. */
  private async grab(): Promise<Hand> {
    const browser = this.browsers.hand;
    for (const grip of GRIPS) {
      const hand = new Hand(browser, grip);
      await hand.press();
      const names = await browser.run(() => loft.shapes([]).then(() => loft.latest.panel.names));
      if (String(names) === SHAPE) return hand;
      await hand.release();
    }
    assert.fail("other shapes cover the marker");
  }

  /** Gives both the same view, with the marker in it. Returns what turns the marker's values into a place. */
  private async prepare(zoom: Case["zoom"], drags: Case["drags"]) {
    const [browsers, { nearCopy }] = [Object.values(this.browsers), this.copies];
    await Promise.all(browsers.map((browser) => look(browser, this.views[zoom])));
    const camera = await latest(this.browsers.hand, "camera");
    const [x, y] = toWorld(camera, MARKER.corner).map(Math.round);
    const [w, h] = MARKER.size.map((px) => Math.round(px / camera.scale));
    const edits: object[] = [
      { op: "create", shape: SHAPE, kind: "flange", x, y, w, h, system: MARKER.system },
    ];
    if (drags === "block") {
      const leader = `${this.block.shape}.x`;
      const [from] = await numbers(nearCopy, leader);
      edits.push({
        op: "define",
        constraint: "marker",
        eq: `${SHAPE}.x = ${leader} + (${(x - from).toFixed(3)})`,
      });
    }
    await nearCopy.ask({ op: "batch", edits }, "saved");
    await Promise.all(browsers.map((browser) => browser.run(() => loft.sync())));
    await this.copies.farCopy.ask({ op: "sync" }, "synced");
    return ([nowX, nowY]: number[]): Point => [(nowX - x) * camera.scale, (nowY - y) * camera.scale];
  }
}

/** A tab that is still writing its last view into its address can miss a new one. */
function look(browser: Browser, view: number[]): Promise<void> {
  return eventually(async () => {
    await browser.run((view) => location.assign(`#view=${view}`), view);
    await sleep(SETTLE_MS);
    const { x, scale } = await latest(browser, "camera");
    assert(Math.abs(x - view[0]) * scale < 0.1, "the tab shows another view");
  });
}

async function numbers(copy: NativeCopy, ...attrs: string[]): Promise<number[]> {
  const { values } = await copy.ask({ op: "get", attrs }, "values");
  return attrs.map((name) => (values as Record<string, number>)[name]);
}
