/** A dialog's box for a number. A browser's own kind drops a decimal comma as it is typed, so that 2,5 becomes 25. */

import { h } from "../dom";
import { call } from "../worker";

export function numberBox(testid: string, value = ""): HTMLInputElement {
  return h("input", { type: "text", value, required: true, testid });
}

/** What is typed there, with a decimal point. It is read as a length is anywhere else. */
export async function numberIn(box: HTMLInputElement): Promise<string> {
  const read = await call("readNumber", { typed: box.value });
  if ("Err" in read) throw new Error(read.Err);
  return read.Ok;
}
