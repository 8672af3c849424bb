/** Loading the WebAssembly of the edition that this worker's tab runs. */

import init from "loft-wasm";

/** A node that has been upgraded since the page loaded has only its own, whose memory would spoil this edition's image. */
export async function loadWasm(): Promise<{ memory: WebAssembly.Memory }> {
  const answer = await fetch(`loft.wasm${location.search}`);
  const edition = answer.headers.get("loft-edition");
  if (edition && `?${edition}` !== location.search)
    throw new Error("Loft has been upgraded: reload the page");
  return init({ module_or_path: answer });
}
