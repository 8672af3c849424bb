/** Deleting the selection. A large deletion asks first. */

import { count } from "../model/words";
import { canEdit } from "./access/session";
import { askFirst } from "./panels/dialog";
import { ask } from "./worker";

const MOST_UNASKED = 100;

/** A viewer is refused without being asked. */
export async function deleteSelection(most = canEdit() ? MOST_UNASKED : Infinity): Promise<void> {
  const selected = await ask("deleteUpTo", most);
  if (selected <= most) return;
  askFirst(
    `Delete ${count(selected, "shape")}?`,
    "They go for everybody, with their constraints and checks. Some may be out of view.",
    "Delete",
    () => deleteSelection(selected),
  );
}
