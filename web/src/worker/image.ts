/**
 * The **image**: the whole memory of a WebAssembly instance that has built the stored copy's snapshot. Copying that into
 * a fresh instance of the same edition is several times quicker than building the layout again.
 */

import { committed, result } from "../model/database";
import { NOTES } from "../model/kept";

const IMAGE = "image";
const PAGE_BYTES = 1 << 16;
const PART_BYTES = 8 << 20;

/** This is in the database, and the memory is in a file of the same name. */
type Image = { edition: string; bytes: number; sums: string[] };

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

/** Only one may be open at a time. A page on plain HTTP has no files, and so no image. */
async function openFile(database: IDBDatabase, create: boolean): Promise<FileSystemSyncAccessHandle> {
  const folder = await navigator.storage.getDirectory();
  return (await folder.getFileHandle(encodeURIComponent(database.name), { create })).createSyncAccessHandle();
}

async function describe(database: IDBDatabase, image: Image | null): Promise<void> {
  const transaction = database.transaction(NOTES, "readwrite");
  if (image) transaction.objectStore(NOTES).put(image, IMAGE);
  else transaction.objectStore(NOTES).delete(IMAGE);
  await committed(transaction);
}

const partAt = (buffer: ArrayBuffer, at: number): Int32Array =>
  new Int32Array(buffer, at, Math.min(PART_BYTES, buffer.byteLength - at) / 4);

export async function storeImage(database: IDBDatabase, { buffer }: WebAssembly.Memory): Promise<void> {
  const image: Image = { edition: location.search, bytes: buffer.byteLength, sums: [] };
  const file = await openFile(database, true);
  try {
    await describe(database, null);
    file.truncate(0);
    for (let at = 0; at < image.bytes; at += PART_BYTES) {
      image.sums.push(checksum(partAt(buffer, at)));
      file.write(partAt(buffer, at), { at });
    }
    file.close();
    await describe(database, image);
  } catch (error) {
    // The disk is full, or the database has been erased meanwhile.
    file.close();
    await (await navigator.storage.getDirectory()).removeEntry(encodeURIComponent(database.name));
    throw error;
  }
}

/** Call it before any other use of the instance. If it fails, that is as it was. */
export async function restoreImage(database: IDBDatabase, memory: WebAssembly.Memory): Promise<void> {
  const image: Image | undefined = await result(database.transaction(NOTES).objectStore(NOTES).get(IMAGE));
  if (image?.edition !== location.search) return;
  const [file, fresh] = [await openFile(database, false), new Uint8Array(memory.buffer).slice()];
  try {
    memory.grow((image.bytes - fresh.length) / PAGE_BYTES);
    for (const [index, sum] of image.sums.entries()) {
      const part = partAt(memory.buffer, index * PART_BYTES);
      file.read(part, { at: part.byteOffset });
      if (checksum(part) !== sum) throw new Error("the image is damaged");
    }
  } catch (error) {
    new Uint8Array(memory.buffer).set(fresh);
    throw error;
  } finally {
    file.close();
  }
}
