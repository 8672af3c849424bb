/** Printing figures. */

import { loadavg } from "node:os";

/** One JSON line, with the machine's load average. */
export function report(figure: string, values: object): void {
  console.log(JSON.stringify({ figure, ...values, load: Math.round(loadavg()[0]) }));
}

export function summary(values: number[]): { p50: number; p99: number; max: number } {
  const sorted = values.toSorted((a, b) => a - b);
  const at = (share: number) => Number(sorted[Math.ceil(share * sorted.length) - 1]?.toFixed(1));
  return { p50: at(0.5), p99: at(0.99), max: at(1) };
}
