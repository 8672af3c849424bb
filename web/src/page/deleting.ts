/** Deleting the selection. A large deletion asks first. */

import type { Marked } from "../model/calls";
import { count } from "../model/words";
import { canEdit } from "./access/session";
import { askFirst } from "./panels/dialog";
import { call, send } from "./worker";

/** A viewer is refused without being asked. */
const mostUnasked = () => (canEdit() ? 100 : Infinity);

export async function deleteSelection(): Promise<void> {
  const marking = call("markSelection", {});
  // It must not wait for the answer, since the next key may be Undo.
  send("deleteUpTo", mostUnasked());
  const marked = await marking;
  if (marked.shapes > mostUnasked()) deleteMarked(marked);
}

/** Deletes what was selected at a mark, whatever is now. */
export function deleteMarked({ mark, shapes }: Marked): void {
  const remove = () => void call("deleteMarked", { mark });
  const effect = "They go for everybody, with their constraints and checks. Some may be out of view.";
  if (shapes <= mostUnasked()) remove();
  else askFirst(`Delete ${count(shapes, "shape")}?`, effect, "Delete", remove);
}
