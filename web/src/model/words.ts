/** Numbers, values and times as the interface writes them. */

/** Making a format is much slower than using one. */
const FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 3 });

export function count(number: number, noun: string): string {
  return `${FORMAT.format(number)} ${noun}${number === 1 ? "" : "s"}`;
}

export function millimetres(length: number): string {
  return FORMAT.format(length).replace("-", "−");
}

/** An attribute's value. One that a shape lacks is `undefined`. */
export function shown(value?: number | string | null): string {
  if (typeof value === "number") return millimetres(value);
  return typeof value === "string" ? `“${value}”` : value === null ? "an error" : "none";
}

export function when(timeMs: number): string {
  const time = new Date(timeMs);
  const today = time.toDateString() === new Date().toDateString();
  const clock = time.toLocaleTimeString([], { timeStyle: "short" });
  return today ? `at ${clock}` : `on ${time.toLocaleDateString([], { dateStyle: "medium" })} at ${clock}`;
}

/** The same after "since". */
export function since(timeMs: number): string {
  return `since ${when(timeMs).replace(/^(at|on) /, "")}`;
}
