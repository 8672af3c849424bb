/**
 * A test with a cluster of its own, and a Chromium at each of its first sites.
 *
 * Tabs open with a pixel to a millimetre and the origin in the corner. Panels leave 400 to 960 across, and 80 to 660
 * down, free. Every scenario ends by holding each open tab's digest against a native copy's.
 */

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import type { Browser, BrowserContext } from "playwright-core";
import { launch } from "./chromium";
import { Cluster } from "./cluster";
import { Tab } from "./tab";
import { becomes, PATIENCE_MS } from "./wait";

const VIEWPORT = { width: 1280, height: 800 };
const VIEW = { min: [0, 0], max: [VIEWPORT.width, VIEWPORT.height] };
const SCREENSHOTS = "../target/browser-failures";

const browsers: Promise<Browser>[] = [];
after(() => Promise.all(browsers.map(async (browser) => (await browser).close())));

type Line = Record<string, unknown>;
type Setup = { layout?: Line[]; people?: 1 | 2 | 3; options?: string[] };

export type Scene = {
  /** At the first, second and third site. There are two unless it asks for another number. */
  ann: Tab;
  bob: Tab;
  cat: Tab;
  cluster: Cluster;
  /** Opens another tab in the browser at a site. */
  openTab(site: number, url?: string): Promise<Tab>;
};

export function box(shape: string, x: number, y: number, more: Line = {}): Line {
  return { shape, kind: "box", x, y, w: 80, h: 60, ...more };
}

export function tie(constraint: string, eq: string): Line {
  return { constraint, eq };
}

/** A tab's colour comes from its random id. Tests count pixels, so Ann, Bob and Cat always have the same three. */
function pinColour(colour: number): void {
  const fill = crypto.getRandomValues.bind(crypto);
  crypto.getRandomValues = (array) => {
    const filled = fill(array);
    if (filled instanceof Uint32Array && filled.length === 1) filled[0] = (filled[0] & ~7) | colour;
    return filled;
  };
}

export function scenario(name: string, setup: Setup, play: (scene: Scene) => Promise<void>): void {
  const { layout, people = 2, options = ["--servers", "1"] } = setup;
  test(name, { timeout: 10 * PATIENCE_MS }, async (t) => {
    const [contexts, tabs]: [BrowserContext[], Tab[]] = [[], []];
    const cluster = await Cluster.start(options, layout);
    t.after(() => Promise.all(contexts.map((context) => context.close())).finally(() => cluster.stop()));

    async function openTab(site: number, url?: string): Promise<Tab> {
      browsers[site] ??= launch();
      const permissions = ["clipboard-read"];
      contexts[site] ??= await (await browsers[site]).newContext({ viewport: VIEWPORT, permissions });
      const tab = await Tab.blank(contexts[site]);
      if (tabs.length < people) await tab.page.addInitScript(pinColour, site);
      tabs.push(tab);
      await tab.open(url ?? `${cluster.urlAt(site)}&view=${VIEW.min},${VIEW.max}`);
      if (!url) await becomes(() => tab.view(), VIEW as never);
      return tab;
    }
    const open = () => tabs.filter((tab) => !tab.page.isClosed());

    try {
      const [ann, bob, cat] = await Promise.all(Array.from({ length: people }, (_, site) => openTab(site)));
      await play({ ann, bob, cat, cluster, openTab });
      await Promise.all(open().map((tab) => tab.sync()));
      const digest = await (await cluster.native(2)).digest();
      for (const tab of open()) assert.equal(await tab.digest(), digest);
    } catch (error) {
      const path = (index: number) => join(SCREENSHOTS, `${name.replace(/\W+/g, "-")}-${index}.png`);
      await Promise.allSettled(open().map((tab, index) => tab.page.screenshot({ path: path(index) })));
      throw error;
    } finally {
      assert.deepEqual(
        tabs.flatMap((tab) => tab.faults),
        [],
      );
    }
  });
}
