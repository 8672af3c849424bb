/** Keeps the filter and the problem list up, in what is left of each frame, and tells the page of them. */

import { publish } from "./page";
import type { Stage } from "./stage";

export class Problems {
  /** Whether the page shows the list, and not only its count. */
  isOpen = false;
  /** Whether all of the layout had been read when the page was last told. */
  isComplete = false;
  /** The version of the list that the page has. */
  private told: number | null = null;

  constructor(private readonly stage: Stage) {}

  /** Does at least one slice. Returns whether there is more to do. */
  work(deadline: number): boolean {
    while (this.stage.session.survey()) if (performance.now() >= deadline) return true;
    return false;
  }

  publish(): void {
    const { count, complete, version } = this.stage.call("tally", {});
    this.isComplete = complete;
    publish("filter", this.stage.call("filter", {}));
    publish("tally", { count, complete });
    if (this.isOpen && version !== this.told) publish("problems", this.stage.call("problems", {}));
    this.told = this.isOpen ? version : null;
  }
}
