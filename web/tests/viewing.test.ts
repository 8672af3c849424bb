/** Finding one's way: the camera, search, links, help and signing in. */

import assert from "node:assert/strict";
import { box, scenario } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { becomes, eventually } from "./harness/wait";

const layout = [
  box("A", 450, 150),
  box("B", 650, 150),
  box("P-101", 40_000, 20_000, { label: "Sea chest", part: "KW-77" }),
];

function sees(tab: Tab, ...shapes: string[]): Promise<void> {
  return becomes(async () => {
    const { min, max } = await tab.view();
    const centres = await Promise.all(layout.map(({ shape }) => tab.centre(shape as string)));
    const isInside = (at: number) => centres[at].every((it, axis) => min[axis] < it && it < max[axis]);
    return layout.filter((_, at) => isInside(at)).map(({ shape }) => shape);
  }, shapes);
}

async function copiedLink(tab: Tab, button: string): Promise<string> {
  await tab.the(button).click();
  return tab.page.evaluate(() => navigator.clipboard.readText());
}

scenario("pans, zooms about the pointer, fits, and jumps by the minimap", { layout }, async ({ ann }) => {
  const corner = async () => (await ann.view()).min;
  await ann.holding("Space", () => ann.drag([700, 500], [-100, -50]));
  await becomes(corner, [100, 50]);
  await ann.page.mouse.wheel(-100, -50);
  await becomes(corner, [0, 0]);

  await ann.pointAt([700, 500]);
  await ann.holding("Control", () => ann.page.mouse.wheel(0, -100));
  await eventually(async () => {
    const { x, y, scale } = await ann.latest("camera");
    assert(scale > 1);
    assert.deepEqual([x + 700 / scale, y + 500 / scale].map(Math.round), [700, 500]);
  });
  await ann.press("-");
  await eventually(async () => assert((await ann.latest("camera")).scale < 1));

  await ann.the("minimap").click({ position: { x: 108, y: 52 } });
  await sees(ann);
  await ann.press("Shift+Digit1");
  await sees(ann, "A", "B", "P-101");
  await ann.has({ "A.x": 450, "A.y": 150 });
});

scenario("searches by id, label and part", { layout }, async ({ ann }) => {
  for (const [query, shape] of [
    ["chest", "P-101"],
    ["B", "B"],
    ["kw-77", "P-101"],
  ]) {
    await ann.press("/");
    await ann.enter("search", query);
    await becomes(() => ann.selection(), [shape]);
  }
  await sees(ann, "P-101");
  await ann.press("/");
  await ann.the("search").pressSequentially("no such thing");
  await ann.says("search-summary", /No shape matches/);
});

scenario("links lead to a shape or a view, and hold no secret", { layout }, async ({ ann, openTab }) => {
  await ann.select("B");
  const toShape = await copiedLink(ann, "link-shape");
  await ann.page.mouse.move(700, 500);
  await ann.page.mouse.wheel(39_500, 19_500);
  await sees(ann, "P-101");
  const toView = await copiedLink(ann, "link-view");
  assert.doesNotMatch(toShape + toView + ann.page.url(), /secret/);

  assert.deepEqual(await (await openTab(0, toShape)).selection(), ["B"]);
  const visitor = await openTab(0, toView);
  await becomes(() => visitor.view(), await ann.view());
  await (await openTab(0, toShape.replace("=B", "=Z"))).wasTold(/There is no shape Z/);
});

scenario(
  "lists the shortcuts, and asks a stranger for the secret",
  { layout },
  async ({ ann, bob, cluster }) => {
    await ann.press("?");
    await ann.says("help", /Undo.*Duplicate.*Search/s);
    await ann.press("Escape");
    await ann.the("help").waitFor({ state: "detached" });

    const [address, secret] = cluster.urlAt(2).split("#secret=");
    await bob.page.goto(address);
    await bob.enter("secret", "a guess");
    await bob.says("cover", /The secret is wrong/);
    await bob.enter("secret", secret);
    await bob.opened();
    await bob.has({ "A.x": 450 });
  },
);

scenario("turns dark, canvas and all, and stays so", { layout }, async ({ ann }) => {
  await ann.the("theme").click();
  await ann.shows("#12161d", [410, 410], [430, 430]);
  await ann.page.reload();
  await ann.opened();
  await ann.shows("#12161d", [410, 410], [430, 430]);
});

scenario("a drag at the edge scrolls the view", { layout }, async ({ ann }) => {
  await ann.drag("A", [-498, 0], () => eventually(async () => assert((await ann.view()).min[0] < -100)));
  assert((await ann.bounds("A")).min[0] < -100);
});

scenario("two fingers zoom, and move no shape", { layout }, async ({ ann }) => {
  const session = await ann.page.context().newCDPSession(ann.page);
  const touch = (type: "touchStart" | "touchMove" | "touchEnd", ...places: number[]) =>
    session.send("Input.dispatchTouchEvent", {
      type,
      touchPoints: places.map((x, id) => ({ x, y: 180, id })),
    });
  await touch("touchStart", 500);
  await touch("touchStart", 500, 600);
  await touch("touchMove", 450, 650);
  await touch("touchEnd");
  await becomes(async () => (await ann.latest("camera")).scale.toFixed(2), "2.00");
  await ann.has({ "A.x": 450, "A.y": 150 });
});

scenario(
  "a tab that nobody touches draws what comes into view, changes and leaves",
  { layout: [box("Far", 40_000, 20_000, { system: "fuel" })] },
  async ({ ann, cluster }) => {
    const native = await cluster.native(1);
    const set = (values: object) => native.ask({ op: "set", values }, "saved");
    await set({ "Far.x": 500, "Far.y": 400 });
    await ann.shows("--system-7", [495, 395], [585, 465]);
    await ann.showsNo("--ink", [505, 405], [575, 455]);
    await set({ "Far.label": "MMM" });
    await ann.shows("--ink", [505, 405], [575, 455]);
    await set({ "Far.x": 40_000 });
    await ann.showsNo("--system-7", [495, 395], [585, 465]);
  },
);
