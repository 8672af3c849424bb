/** The comment tool: a click starts a thread on what is under it. */

import type { Pointer } from "../../model/messages";
import { tell } from "../page";
import type { Gesture, Stage } from "../stage";

export class Commenting implements Gesture {
  readonly cursor = "crosshair";
  readonly hint = "Click a shape or a place to comment on it";

  constructor(private readonly stage: Stage) {}

  move({ at }: Pointer): void {
    this.stage.call("hover", { at: this.stage.world(at) });
  }

  up({ at }: Pointer): void {
    tell("discuss", this.stage.call("topicAt", { at: this.stage.world(at) }));
    this.cancel();
  }

  cancel(): void {
    this.stage.rest("select");
  }
}
