/** A worker that does one long chore on the stored copy and then ends, so that editing does not wait, and the memory is given back. */

import { keptName, openKept } from "../model/kept";
import { storeImage } from "./image";
import { type Chore, change, gather, read } from "./kept";
import { loadWasm } from "./wasm";

async function work({ kind, owner }: Chore): Promise<void> {
  const { memory } = await loadWasm();
  const database = await openKept(keptName(owner), false);
  const { pieces, lastKey } = await read(database);
  if (kind === "image") return gather(owner, pieces).build() ? storeImage(database, memory) : undefined;
  const folded = gather(owner, pieces).fold();
  if (!folded) return;
  await change(database, (store) => {
    store.delete(IDBKeyRange.upperBound(lastKey));
    store.put(folded, lastKey);
  });
}

addEventListener("message", async ({ data: chore }: MessageEvent<Chore>) => {
  // One tab's is enough. A page on plain HTTP has no locks.
  const name = keptName(chore.owner);
  const once = navigator.locks?.request(name, { ifAvailable: true }, (lock) => lock && work(chore));
  await (once ?? work(chore)).catch((error) =>
    console.warn(`The stored copy's ${chore.kind} failed: ${error}`),
  );
  postMessage(null);
});
