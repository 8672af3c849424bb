/** A tab's memory, as Linux counts it. */

import { readFileSync } from "node:fs";
import type { Browser } from "playwright-core";

/**
 * The largest renderer's memory in MB. `own` is its private and shared memory, and `resident` adds the pages of
 * the browser's program, which all tabs share.
 */
export async function tabMemoryMb(
  browser: Browser,
): Promise<{ own: number; resident: number; peak: number }> {
  const session = await browser.newBrowserCDPSession();
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  await session.detach();
  const renderers = processInfo.filter(({ type }) => type === "renderer");
  const sizes = renderers.map(({ id }) => {
    const status = readFileSync(`/proc/${id}/status`, "utf8");
    const mb = (field: string) =>
      Math.round(Number(new RegExp(`${field}:\\s*(\\d+)`).exec(status)?.[1]) * 1.024e-3);
    return { own: mb("RssAnon") + mb("RssShmem") + mb("VmSwap"), resident: mb("VmRSS"), peak: mb("VmHWM") };
  });
  return sizes.reduce((a, b) => (a.own > b.own ? a : b));
}

/** The slope of the least-squares line through some points. */
export function slope(points: [number, number][]): number {
  const mean = (of: (point: [number, number]) => number) =>
    points.reduce((sum, it) => sum + of(it), 0) / points.length;
  const [x, y] = [mean(([x]) => x), mean(([, y]) => y)];
  return mean(([a, b]) => (a - x) * (b - y)) / mean(([a]) => (a - x) ** 2);
}
