/** Values in the browser's storage. `localStorage` takes one even as its tab closes, but a crash of the browser loses it. */

import { SharedValue } from "./shared-value";

/** A value in the browser's storage. While that fails, the value lasts as long as the tab. */
export class Kept<Value> {
  private unstored: Value | null = null;

  constructor(
    readonly key: string,
    private readonly empty: Value,
  ) {}

  read(): Value {
    try {
      return this.unstored ?? JSON.parse(localStorage.getItem(this.key) ?? "null") ?? this.empty;
    } catch {
      return this.empty;
    }
  }

  write(value: Value): void {
    try {
      localStorage.setItem(this.key, JSON.stringify(value));
      this.unstored = null;
    } catch {
      this.unstored = value;
    }
  }
}

/** One that is flushed to disk as well. Whichever of the two was written later counts. */
export class Flushed<Value> {
  /** Wait for it before using the value. */
  readonly ready: Promise<void>;
  private readonly quick: Kept<Value>;
  private readonly quickAt: Kept<number>;
  private readonly sure: SharedValue<{ value: Value; at: number }>;

  constructor(key: string, empty: Value) {
    [this.quick, this.quickAt] = [new Kept(key, empty), new Kept(`${key}/at`, 0)];
    this.sure = new SharedValue(key, { value: empty, at: 0 });
    this.ready = this.sure.change();
  }

  read(): Value {
    return this.sure.value.at > this.quickAt.read() ? this.sure.value.value : this.quick.read();
  }

  write(value: Value): void {
    const at = Math.max(this.sure.value.at, this.quickAt.read()) + 1;
    this.quick.write(value);
    this.quickAt.write(at);
    void this.sure.change(() => ({ value, at }));
  }
}
