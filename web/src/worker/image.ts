/**
 * The **image**: the whole memory of a WebAssembly instance that has built the stored copy's snapshot. Copying that into
 * a fresh instance of the same edition is several times quicker than building the layout again.
 */

import { committed, result } from "../model/database";
import { NOTES } from "../model/kept";

const IMAGE = "image";
const PAGE_BYTES = 1 << 16;
const PART_BYTES = 8 << 20;
/** So many parts are read at a time. */
const READERS = 12;

type Part = { at: number; sum: string; blob: Blob };
/** It leaves out the parts that are all zeros. */
type Image = { edition: string; bytes: number; parts: Part[] };

/** Not in Rust, since no code may run in a memory that is yet to be checked. Any change to one word changes it. */
function checksum(words: Int32Array): string {
  let [a, b, c, d] = [1, 2, 3, 4];
  for (let at = 0; at < words.length; at += 4) {
    a = Math.imul(((a << 13) | (a >>> 19)) ^ words[at], 0x2c1b3c6d);
    b = Math.imul(((b << 13) | (b >>> 19)) ^ words[at + 1], 0x2c1b3c6d);
    c = Math.imul(((c << 13) | (c >>> 19)) ^ words[at + 2], 0x2c1b3c6d);
    d = Math.imul(((d << 13) | (d >>> 19)) ^ words[at + 3], 0x2c1b3c6d);
  }
  return [a, b, c, d].join();
}

export async function storeImage(database: IDBDatabase, { buffer }: WebAssembly.Memory): Promise<void> {
  const image: Image = { edition: location.search, bytes: buffer.byteLength, parts: [] };
  for (let at = 0; at < image.bytes; at += PART_BYTES) {
    const words = new Int32Array(buffer, at, Math.min(PART_BYTES, image.bytes - at) / 4);
    if (words.some((word) => word !== 0))
      image.parts.push({ at, sum: checksum(words), blob: new Blob([words]) });
  }
  const transaction = database.transaction(NOTES, "readwrite");
  transaction.objectStore(NOTES).put(image, IMAGE);
  await committed(transaction);
}

/** Call it before any other use of the instance. Without a sound image, that stays as it was. */
export async function restoreImage(database: IDBDatabase, memory: WebAssembly.Memory): Promise<void> {
  const image: Image | undefined = await result(database.transaction(NOTES).objectStore(NOTES).get(IMAGE));
  if (image?.edition !== location.search) return;
  const fresh = new Uint8Array(memory.buffer).slice();
  memory.grow((image.bytes - fresh.length) / PAGE_BYTES);
  const read = async () => {
    for (let part = image.parts.pop(); part; part = image.parts.pop()) {
      const words = new Int32Array(await part.blob.arrayBuffer());
      if (checksum(words) !== part.sum) throw new Error("the image is damaged");
      new Int32Array(memory.buffer, part.at).set(words);
    }
  };
  const outcomes = await Promise.allSettled(Array.from({ length: READERS }, read));
  if (outcomes.some(({ status }) => status === "rejected")) new Uint8Array(memory.buffer).set(fresh);
}
