/**
 * A Chromium with one page and a profile on disk, driven over its debugging pipe.
 *
 * Playwright will not do here. It has the browser report every WebSocket message, which slows the path that is being
 * timed, and its profiles keep their storage in memory.
 */

import { type ChildProcess, spawn } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { rmSync } from "node:fs";
import type { Readable, Writable } from "node:stream";
import type { CDPSession } from "playwright-core";
import { chromiumPath, FLAGS } from "../../tests/harness/chromium";
import { temporaryFolder } from "../../tests/harness/cluster";

export const VIEWPORT = { width: 1600, height: 1000 };
const QUIET = ["--no-first-run", "--disable-background-networking", "--disable-component-update"];

export class Browser {
  /** The page's events by name, and answers by number. */
  readonly events = new EventEmitter().setMaxListeners(0);
  /** Uncaught errors. */
  readonly faults: string[] = [];
  private lastId = 0;
  private sessionId: string | undefined;

  private constructor(
    private readonly child: ChildProcess,
    private readonly profile: string,
  ) {
    let rest = "";
    (child.stdio[4] as Readable).setEncoding("utf8").on("data", (text: string) => {
      const [first, ...others] = text.split("\0");
      const messages = [rest + first, ...others];
      rest = messages.pop() as string;
      for (const { id, method, params, result, error } of messages.map((it) => JSON.parse(it)))
        this.events.emit(method ?? String(id), params ?? result, error);
    });
  }

  /** It ends when its pipe closes, so with this program at the latest. */
  static async launch(): Promise<Browser> {
    const profile = temporaryFolder();
    const own = ["--headless", "--no-sandbox", "--remote-debugging-pipe", `--user-data-dir=${profile}`];
    const child = spawn(chromiumPath(), [...own, ...QUIET, ...FLAGS, "--no-startup-window"], {
      stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"],
    });
    const browser = new Browser(child, profile);
    const { targetId } = await browser.send("Target.createTarget", { url: "about:blank", newWindow: true });
    const { windowId } = await browser.send("Browser.getWindowForTarget", { targetId });
    await browser.send("Browser.setContentsSize", { windowId, ...VIEWPORT });
    browser.sessionId = (await browser.send("Target.attachToTarget", { targetId, flatten: true })).sessionId;
    browser.events.on("Runtime.exceptionThrown", (it) => browser.faults.push(JSON.stringify(it)));
    await browser.send("Runtime.enable");
    await browser.send("Page.enable");
    return browser;
  }

  send: CDPSession["send"] = async (method, params) => {
    const [id, { sessionId }] = [++this.lastId, this];
    (this.child.stdio[3] as Writable).write(`${JSON.stringify({ id, sessionId, method, params })}\0`);
    const [result, error] = await once(this.events, String(id));
    if (error) throw new Error(`${method}: ${error.message}`);
    return result;
  };

  async open(url: string): Promise<void> {
    await Promise.all([once(this.events, "Page.loadEventFired"), this.send("Page.navigate", { url })]);
  }

  /** Runs a function in the page. It can use nothing from around it. */
  async run<Args extends unknown[], Answer>(work: (...args: Args) => Answer, ...args: Args) {
    const expression = `(${work})(...${JSON.stringify(args)})`;
    const { result, exceptionDetails } = await this.send("Runtime.evaluate", {
      expression,
      awaitPromise: true,
      returnByValue: true,
    });
    if (exceptionDetails) throw new Error(exceptionDetails.exception?.description ?? exceptionDetails.text);
    return result.value as Awaited<Answer>;
  }

  async close(): Promise<void> {
    const ended = once(this.child, "exit");
    (this.child.stdio[3] as Writable).end();
    await ended;
    rmSync(this.profile, { recursive: true, maxRetries: 10 });
  }
}
