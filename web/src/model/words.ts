/** Numbers as the interface writes them. */

export function count(number: number, noun: string): string {
  return `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;
}

export function millimetres(length: number): string {
  return length.toLocaleString("en", { maximumFractionDigits: 3 }).replace("-", "−");
}
