/** The select tool at rest: shows what a press would act on, and starts the gesture for it. */

import { WIDE_SHAPES } from "../../model/activity";
import type { Handle } from "../../model/calls";
import { centreOf, distance } from "../../model/camera";
import type { Pointer } from "../../model/messages";
import { count } from "../../model/words";
import { visibleHandles } from "../draw/selection";
import { tell } from "../page";
import type { Gesture, Stage } from "../stage";
import { Brushing } from "./brushing";
import { Dragging } from "./dragging";
import { Pointing } from "./pointing";

const HANDLE_REACH_PX = 7;

export function cursorFor([across, down]: Handle): string {
  if (across === "middle") return "ns-resize";
  if (down === "middle") return "ew-resize";
  return across === down ? "nwse-resize" : "nesw-resize";
}

/** Opens a text box on a shape's label. */
export function relabel(stage: Stage, name: string): void {
  if (stage.readOnly) return;
  for (const { bounds, label } of stage.call("shapes", { names: [name] })) {
    tell("prompt", { shape: name, value: label, at: stage.screen(centreOf(bounds)) });
  }
}

export class Idle implements Gesture {
  cursor = "default";

  constructor(private readonly stage: Stage) {}

  get hint(): string {
    const { overlay, reach, readOnly } = this.stage;
    const isWide = overlay.selected > 0 && reach >= WIDE_SHAPES && !readOnly;
    return isWide ? `A drag of this moves up to ${count(reach, "shape")}` : "";
  }

  move(pointer: Pointer): void {
    const [handle, gap] = [this.handleAt(pointer), this.gapAt(pointer)];
    this.stage.call("hover", { at: handle || gap ? null : this.stage.world(pointer.at) });
    if (handle) this.cursor = this.stage.overlay.handles.length === 2 ? "crosshair" : cursorFor(handle);
    else this.cursor = gap ? "text" : "default";
  }

  down(pointer: Pointer): void {
    const { stage } = this;
    const [handle, gap] = [this.handleAt(pointer), this.gapAt(pointer)];
    const hit = stage.call("hover", { at: stage.world(pointer.at) });
    const select = (names: string[]) =>
      stage.call("select", { names, mode: pointer.shift ? "toggle" : "replace" });
    const drag = (handle: Handle | null) =>
      stage.readOnly
        ? new Brushing(stage, pointer)
        : Dragging.begin(stage, pointer, handle, handle ? this.cursor : "move");
    if (handle) {
      stage.enter(new Pointing(stage, pointer, () => drag(handle)));
    } else if (gap) {
      const edit = () => tell("prompt", { constraint: gap.constraint, value: gap.value, at: gap.at });
      stage.enter(new Pointing(stage, pointer, () => drag(null), edit));
    } else if (hit) {
      if (!hit.selected) select([hit.name]);
      stage.enter(
        new Pointing(
          stage,
          pointer,
          () => drag(null),
          () => hit.selected && select([hit.name]),
        ),
      );
    } else if (!pointer.shift && this.isInSelection(pointer)) {
      stage.enter(
        new Pointing(
          stage,
          pointer,
          () => drag(null),
          () => select([]),
        ),
      );
    } else {
      select([]);
      stage.enter(new Pointing(stage, pointer, () => new Brushing(stage, pointer)));
    }
  }

  double(pointer: Pointer): void {
    const hit = this.gapAt(pointer) ? null : this.stage.call("hover", { at: this.stage.world(pointer.at) });
    if (hit) relabel(this.stage, hit.name);
  }

  confirm(): void {
    const { shape } = this.stage.call("panel", {});
    if (shape) relabel(this.stage, shape.name);
  }

  cancel(): void {
    if (!this.stage.call("dismiss", {})) this.stage.call("select", { names: [], mode: "replace" });
  }

  /** Piping is mostly gaps, so several shapes can be picked up anywhere in their frame, if that is in view. */
  private isInSelection({ at }: Pointer): boolean {
    const { bounds, selected } = this.stage.call("overlay", {});
    if (!bounds || selected < 2) return false;
    const [min, max] = [this.stage.screen(bounds.min), this.stage.screen(bounds.max)];
    const { width, height } = this.stage.camera;
    const fillsView = min[0] < 0 && min[1] < 0 && max[0] > width && max[1] > height;
    return !fillsView && at.every((pixel, axis) => pixel >= min[axis] && pixel <= max[axis]);
  }

  private handleAt({ at }: Pointer): Handle | undefined {
    const handles = visibleHandles(this.stage, this.stage.call("overlay", {}));
    return handles.find((handle) => distance(handle.pixel, at) <= HANDLE_REACH_PX)?.handle;
  }

  private gapAt({ at: [x, y] }: Pointer) {
    if (this.stage.readOnly) return;
    return this.stage.gaps.find(
      ({ at, width }) => Math.abs(x - at[0]) <= width / 2 && Math.abs(y - at[1]) <= 9,
    );
  }
}
