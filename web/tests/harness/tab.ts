/** One person's tab. It acts only by pointer and keyboard, and reads through the page and `window.loft`. */

import assert from "node:assert/strict";
import type { BrowserContext, Locator, Page } from "playwright-core";
import type { Point, Recipe, Rect } from "../../src/model/calls";
import { centreOf, toScreen, viewOf } from "../../src/model/camera";
import type { News, Status } from "../../src/model/messages";
import { becomes, eventually, PATIENCE_MS } from "./wait";

type Value = number | string | null;

declare const loft: {
  latest: News;
  digest(): Promise<string>;
  values(attributes: string[]): Promise<Value[]>;
  shapes(names: string[]): Promise<{ bounds: Rect }[]>;
  sync(): Promise<void>;
  frames(): Promise<{ wasmBytes: number }>;
};
declare const notices: string[];

/** Notices go by themselves, so they are written down as they come. */
function recordNotices(): void {
  const notices: string[] = [];
  Object.assign(window, { notices });
  new MutationObserver((changes) => {
    for (const node of changes.flatMap((change) => [...change.addedNodes])) {
      if (node instanceof HTMLElement && node.dataset.testid === "notice") notices.push(node.textContent);
    }
  }).observe(document, { childList: true, subtree: true });
}

export class Tab {
  /** Console warnings that a file of tests provokes on purpose. Each file runs in a process of its own. */
  static expected?: RegExp;
  /** Uncaught errors, dialogs and breaches of the page's content policy. */
  readonly faults: string[] = [];

  private constructor(readonly page: Page) {
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => this.faults.push(error.stack ?? error.message));
    page.on("console", (message) => {
      const text = message.text();
      if (/Content Security Policy|^Presence: (?!silence|a later)/.test(text) && !Tab.expected?.test(text))
        this.faults.push(text);
    });
    page.on("dialog", (dialog) => {
      if (dialog.type() !== "beforeunload") this.faults.push(`a dialog: ${dialog.message()}`);
      return dialog.accept();
    });
  }

  static async blank(context: BrowserContext): Promise<Tab> {
    const tab = new Tab(await context.newPage());
    await tab.page.addInitScript(recordNotices);
    return tab;
  }

  async open(url: string): Promise<void> {
    await this.page.goto(url);
    await this.opened();
  }

  async opened(): Promise<void> {
    await this.the("canvas").waitFor({ state: "attached" });
    await this.the("cover").waitFor({ state: "hidden" });
    await this.page.waitForFunction(() => loft.latest.camera !== undefined);
  }

  // Reading.

  the(testid: string): Locator {
    return this.page.getByTestId(testid);
  }

  latest<Name extends keyof News>(name: Name): Promise<News[Name]> {
    return this.page.evaluate((name) => loft.latest[name as Name], name as string);
  }

  values(...attributes: string[]): Promise<Value[]> {
    return this.page.evaluate((attributes) => loft.values(attributes), attributes);
  }

  async bounds(shape: string): Promise<Rect> {
    const [found] = await this.page.evaluate((shape) => loft.shapes([shape]), shape);
    assert(found, `there is no shape ${shape}`);
    return found.bounds;
  }

  async centre(shape: string): Promise<Point> {
    return centreOf(await this.bounds(shape));
  }

  frames(): Promise<{ wasmBytes: number }> {
    return this.page.evaluate(() => loft.frames());
  }

  async view(): Promise<Rect> {
    return viewOf(await this.latest("camera"));
  }

  /** The ids of the selected shapes, once the worker has dealt with all input so far. */
  async selection(): Promise<string[]> {
    await this.page.evaluate(() => loft.shapes([]));
    return (await this.latest("panel")).names;
  }

  /** How many pixels of the canvas, between two corners, are close to a CSS colour. */
  pixels(colour: string, from: Point, to: Point): Promise<number> {
    const count = ([colour, [x, y], [right, bottom]]: [string, Point, Point]) => {
      const context = new OffscreenCanvas(right - x, bottom - y).getContext(
        "2d",
      ) as OffscreenCanvasRenderingContext2D;
      context.fillStyle = getComputedStyle(document.body).getPropertyValue(colour) || colour;
      context.fillRect(0, 0, 1, 1);
      const wanted = context.getImageData(0, 0, 1, 1).data;
      context.clearRect(0, 0, 1, 1);
      context.drawImage(document.querySelector("[data-testid=canvas]") as HTMLCanvasElement, -x, -y);
      const { data } = context.getImageData(0, 0, right - x, bottom - y);
      const paper = [251, 251, 249];
      // A thin line is a blend of its colour and the paper's.
      const isBlend = (at: number, share: number) =>
        paper.every((back, part) => Math.abs(data[at + part] - back - (wanted[part] - back) * share) < 14);
      return data.filter(
        (_, at) => at % 4 === 0 && [1, 0.9, 0.8, 0.7, 0.6, 0.5].some((it) => isBlend(at, it)),
      ).length;
    };
    return this.page.evaluate(count, [colour, from, to] as [string, Point, Point]);
  }

  // Waiting.

  has(expected: Record<string, Value>): Promise<void> {
    const names = Object.keys(expected);
    const read = async () =>
      Object.fromEntries((await this.values(...names)).map((it, at) => [names[at], it]));
    return becomes(read, expected);
  }

  is(state: Status["state"]): Promise<void> {
    return becomes(() => this.the("status").getAttribute("data-state"), state);
  }

  says(testid: string, text: RegExp): Promise<void> {
    return eventually(async () => assert.match((await this.the(testid).allInnerTexts()).join("\n"), text));
  }

  /** Every notice that it has shown. */
  notices(): Promise<string[]> {
    return this.page.evaluate(() => notices);
  }

  wasTold(text: RegExp): Promise<void> {
    return eventually(async () => assert.match((await this.notices()).join("\n"), text));
  }

  shows(colour: string, from: Point, to: Point): Promise<void> {
    return eventually(async () =>
      assert((await this.pixels(colour, from, to)) >= 8, `no ${colour} at ${from}`),
    );
  }

  showsNo(colour: string, from: Point, to: Point): Promise<void> {
    return becomes(() => this.pixels(colour, from, to), 0);
  }

  /** Waits until the edits that are not saved are stored in the browser. */
  async stored(): Promise<void> {
    // The status counts an edit once the worker has had the input, and then run its next timer.
    await this.selection();
    await this.page.workers()[0].evaluate(() => new Promise((resolve) => setTimeout(resolve, 1)));
    await this.selection();
    await eventually(async () => {
      const { unsaved, volatile } = await this.latest("status");
      assert(unsaved > 0 && !volatile);
    });
  }

  async digest(): Promise<string> {
    await this.sync();
    return this.page.evaluate(() => loft.digest());
  }

  sync(): Promise<void> {
    return this.page.evaluate(() => loft.sync());
  }

  // Acting. Places are shapes' ids, or millimetres.

  async pointAt(place: string | Point, steps = 1): Promise<void> {
    const point = typeof place === "string" ? await this.centre(place) : place;
    await this.page.mouse.move(...toScreen(await this.latest("camera"), point), { steps });
  }

  async click(place: string | Point, clickCount = 1): Promise<void> {
    await this.pointAt(place);
    for (let count = 1; count <= clickCount; count++) {
      await this.page.mouse.down({ clickCount: count });
      await this.page.mouse.up({ clickCount: count });
    }
  }

  /** Double-clicks where an element is, and does `between` after the first click. */
  async doubleClick(element: Locator, between: () => Promise<void>): Promise<void> {
    await element.click();
    await between();
    await this.page.mouse.down({ clickCount: 2 });
    await this.page.mouse.up({ clickCount: 2 });
  }

  async holding(key: string, action: () => Promise<void>): Promise<void> {
    await this.page.keyboard.down(key);
    await action();
    await this.page.keyboard.up(key);
  }

  /** Drags, and does `meanwhile` before letting go. */
  async drag(from: string | Point, [dx, dy]: Point, meanwhile?: () => Promise<void>): Promise<void> {
    const [x, y] = typeof from === "string" ? await this.centre(from) : from;
    await this.pointAt([x, y]);
    await this.page.mouse.down();
    await this.pointAt([x + dx, y + dy], 5);
    await meanwhile?.();
    await this.page.mouse.up();
  }

  /** Drags without snapping. */
  move(from: string | Point, by: Point): Promise<void> {
    return this.holding("Alt", () => this.drag(from, by));
  }

  /** Clicks the first shape and Shift-clicks the rest. */
  async select(first: string, ...rest: string[]): Promise<void> {
    await this.the("canvas").focus();
    await this.press("Escape", "Escape");
    await this.click(first);
    for (const shape of rest) await this.holding("Shift", () => this.click(shape));
    assert.deepEqual(await this.selection(), [first, ...rest]);
  }

  async press(...keys: string[]): Promise<void> {
    for (const key of keys) await this.page.keyboard.press(key);
  }

  undo(): Promise<void> {
    return this.press("ControlOrMeta+z");
  }

  redo(): Promise<void> {
    return this.press("ControlOrMeta+Shift+z");
  }

  /** Replaces the text of a box, key by key, and presses Enter. */
  async enter(testid: string, text: string): Promise<void> {
    await this.the(testid).click();
    await this.press("ControlOrMeta+a", "Delete");
    await this.page.keyboard.type(text);
    await this.press("Enter");
  }

  async constrain(recipe: Recipe, ...shapes: [string, ...string[]]): Promise<void> {
    await this.select(...shapes);
    await this.the(`recipe-${recipe}`).click();
  }

  async define(equation: string): Promise<void> {
    await this.the("canvas").focus();
    await this.press("=");
    await this.enter("equation", equation);
  }

  async check(rule: string): Promise<void> {
    await this.the("canvas").focus();
    await this.press("=");
    await this.the("equation").fill(rule);
    await this.press("Shift+Enter");
  }

  /** Chooses an entry of the main menu. */
  async choose(entry: string): Promise<void> {
    await this.the("menu").click();
    await this.the(`menu-${entry}`).click();
  }

  async setOnline(online: boolean): Promise<void> {
    await this.the("status").click();
    await this.page.getByRole("button", { name: online ? "Go online" : "Work offline" }).click();
    await becomes(async () => (await this.latest("status")).paused, !online);
  }

  /** Makes every later use of the browser's storage fail, as on a full disk. */
  async fillStorage(): Promise<void> {
    await this.page.workers()[0].evaluate(() => {
      IDBDatabase.prototype.transaction = () => {
        throw new DOMException("The quota has been exceeded.", "QuotaExceededError");
      };
    });
  }

  async takeName(name: string): Promise<void> {
    await this.the("people-open").click();
    await this.enter("my-name", name);
    await this.press("Escape");
    await this.the("my-name").waitFor({ state: "hidden" });
  }
}
