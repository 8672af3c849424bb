/** The sample layout with its simulated colleagues, which the README shows, and a large hull. */

import { execFileSync } from "node:child_process";
import type { Browser } from "playwright-core";
import { LOFT } from "../harness/cluster";
import { scenario } from "../harness/scenario";
import { Tab } from "../harness/tab";
import { shot } from "./shot";

scenario("the sample", { options: ["--servers", "1", "--demo"] }, async (scene) => {
  await scene.ann.press("Shift+Digit1");
  await shot(scene.ann, "sample");
  const browser = scene.ann.page.context().browser() as Browser;
  // The colleagues never stop, so there is no digest for open tabs to agree on.
  for (const { page } of [scene.ann, scene.bob]) await page.close();
  const ann = await Tab.blank(
    await browser.newContext({ viewport: { width: 1520, height: 1020 }, deviceScaleFactor: 1.5 }),
  );
  await ann.open(`${scene.cluster.urlAt(0)}&view=0,-9900,30440,10530`);
  await shot(ann, "sample-near");
  await ann.page.waitForFunction(() => document.querySelectorAll("[data-testid=cursor]").length >= 4);
  await ann.select("PU6");
  await ann.the("reach-y").hover();
  await shot(ann, "readme");
  await ann.press("/");
  await ann.enter("search", "PU6");
  await ann.the("why-x").click();
  await shot(ann, "sample-why");
  await ann.define("PU6.x = PU5.x + 100");
  await shot(ann, "sample-loop");
  await ann.press("Escape", "Escape");
  await ann.drag("PU6", [300, 250], () => shot(ann, "sample-drag"));
  await ann.press("p");
  const [x, y] = await ann.centre("PU6");
  await ann.drag([x, y + 200], [-2200, 1100]);
  await ann.press("a");
  await ann.click([x, y + 800]);
  await shot(ann, "sample-branch");
  await ann.page.context().close();
});

const SHAPES = process.env.LOFT_TOUR_SHAPES ?? "20000";
const lines = execFileSync(LOFT, ["generate", "layout", "--shapes", SHAPES], { maxBuffer: 1 << 28 });
const layout = String(lines)
  .trim()
  .split("\n")
  .map((line) => JSON.parse(line));

scenario("the hull", { layout }, async ({ ann }) => {
  await ann.press("Shift+Digit1");
  await shot(ann, "hull");
  await ann.press("/");
  await ann.the("search").pressSequentially("pump");
  await shot(ann, "hull-search");
  await ann.press("Escape");
  await ann.press("+", "+", "+", "ControlOrMeta+a");
  await shot(ann, "hull-selected");
  await ann.press("Escape", "Shift+F");
  await ann.the("tick-system-ballast").check();
  await shot(ann, "hull-filtered");
});
