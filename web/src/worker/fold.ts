/** A worker that folds the stored copy and then ends, so that editing does not wait, and the memory is given back. */

import init from "loft-wasm";
import { keptName, type Owner, openKept } from "../model/kept";
import { change, gather, read } from "./kept";

async function fold(owner: Owner): Promise<void> {
  await init({ module_or_path: `loft.wasm${location.search}` });
  const database = await openKept(keptName(owner));
  const { pieces, lastKey } = await read(database);
  const folded = gather(owner, pieces).fold();
  if (!folded) return;
  await change(database, (store) => {
    store.delete(IDBKeyRange.upperBound(lastKey));
    store.put(folded, lastKey);
  });
}

addEventListener("message", ({ data: owner }: MessageEvent<Owner>) => {
  // One tab's is enough. A page on plain HTTP has no locks.
  const once = navigator.locks?.request(
    keptName(owner),
    { ifAvailable: true },
    (lock) => lock && fold(owner),
  );
  void (once ?? fold(owner)).finally(() => close());
});
