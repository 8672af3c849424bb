/** Keyboards with other scripts, input methods, and a pointer that strays out of a dialog. */

import assert from "node:assert/strict";
import { box, scenario } from "./harness/scenario";

const layout = [box("A", 450, 150), box("B", 700, 300)];

scenario("shortcuts work in Cyrillic, and composing text submits nothing", { layout }, async ({ ann }) => {
  const session = await ann.page.context().newCDPSession(ann.page);
  const press = async (key: string, code: string, modifiers = 0) => {
    for (const type of ["rawKeyDown", "keyUp"] as const)
      await session.send("Input.dispatchKeyEvent", { type, key, code, modifiers });
  };
  await ann.move("A", [50, 0]);
  await press("я", "KeyZ", 2);
  await ann.has({ "A.x": 450 });

  await ann.select("B");
  await ann.the("equation").fill("B.x = A.x + ");
  await session.send("Input.imeSetComposition", { text: "7", selectionStart: 1, selectionEnd: 1 });
  for (const key of ["Enter", "Escape"]) await press(key, key);
  await session.send("Input.insertText", { text: "70" });
  assert.equal(await ann.the("equation").inputValue(), "B.x = A.x + 70");
  await ann.press("Enter");
  await ann.has({ "B.x": 520 });
});

scenario("a selection that ends outside a dialog leaves it open", { layout }, async ({ ann }) => {
  await ann.choose("users");
  await ann.the("user-name").fill("Kari");
  await ann.the("user-name").hover();
  await ann.page.mouse.down();
  await ann.page.mouse.move(2, 2);
  await ann.page.mouse.up();
  assert.equal(await ann.the("user-name").inputValue(), "Kari");
  assert.equal(await ann.the("users").getAttribute("open"), "");
  await ann.page.mouse.click(2, 2);
  await ann.the("users").waitFor({ state: "detached" });
});
