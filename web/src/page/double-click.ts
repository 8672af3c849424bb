/**
 * A double click acts once. Its first click may remove a row or open a dialog, and the second would then land on
 * whatever has taken that place. Only a control that stays, and is worth repeating as Undo is, takes both.
 */

const CONTROLS = "button, a, label, input, select";
const ONCE = ":is(li, tr, form, dialog, aside, section) :is(button, a)";

let first: Element | null = null;

addEventListener(
  "click",
  (event) => {
    const target = event.target as Element;
    const control = target.closest(CONTROLS);
    if (event.detail <= 1) first = control;
    else if (!control || control !== first || control.matches(ONCE)) {
      event.preventDefault();
      event.stopImmediatePropagation();
    }
  },
  { capture: true },
);
