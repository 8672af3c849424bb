/** A value that all of a browser's tabs change. Each change is one transaction, and is flushed to disk. */

import { committed, result } from "../model/database";

const [DATABASE, VALUES] = ["values-of-loft", "values"];

async function openDatabase(): Promise<IDBDatabase> {
  const request = indexedDB.open(DATABASE, 1);
  request.onupgradeneeded = () => request.result.createObjectStore(VALUES);
  const database = await result(request);
  database.onversionchange = () => database.close();
  return database;
}

export class SharedValue<Value> {
  onChange = () => {};
  /** Once the browser has failed to store it, it lasts as long as the tab. */
  isStored = true;
  private readonly database = openDatabase();
  private readonly others: BroadcastChannel;

  /** `value` stands until one is stored. */
  constructor(
    private readonly key: string,
    public value: Value,
  ) {
    this.others = new BroadcastChannel(key);
    this.others.onmessage = () => this.change();
    void this.change();
  }

  /** Changes it, or without `next` only reads it again. */
  async change(next?: (value: Value) => Value): Promise<void> {
    try {
      if (!this.isStored) throw new Error("it is kept in this tab");
      const mode = next ? "readwrite" : "readonly";
      const transaction = (await this.database).transaction(VALUES, mode, { durability: "strict" });
      const [values, done] = [transaction.objectStore(VALUES), committed(transaction)];
      const stored: Value = (await result(values.get(this.key))) ?? this.value;
      const value = next ? next(stored) : stored;
      if (next) values.put(value, this.key);
      await done;
      this.value = value;
      if (next) this.others.postMessage(null);
    } catch {
      this.isStored = false;
      if (next) this.value = next(this.value);
    }
    this.onChange();
  }
}
