/** Edits that the copy has handed back must stay in the store until the page has them on disk in its list. */

export class Handover {
  private unlisted = 0;
  private hasFailed = false;
  private onEnd = () => {};

  begin(): void {
    this.unlisted++;
  }

  end(edits: number, isStored: boolean): void {
    this.unlisted -= edits;
    this.hasFailed ||= !isStored;
    if (this.unlisted === 0) this.onEnd();
  }

  /** Whether the store may drop all that has been handed back. Only one caller may wait at a time. */
  async isComplete(): Promise<boolean> {
    if (this.unlisted > 0) await new Promise<void>((resolve) => (this.onEnd = resolve));
    return !this.hasFailed;
  }
}
