/** Finding one's way: the camera, search, links, help and signing in. */

import assert from "node:assert/strict";
import { toScreen } from "../src/model/camera";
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

/** 12,000 small boxes far from the view, of which two are tied, with many others made between them. */
const crowd = [
  ...Array.from({ length: 12_000 }, (_, n) =>
    box(`S${n}`, 50_000 + (n % 120) * 100, 50_000 + Math.floor(n / 120) * 100, {
      system: { 1010: "fuel", 9020: "fire main" }[n] ?? "",
    }),
  ),
  { constraint: "x", eq: "S9020.x = S1010.x + 200" },
  { constraint: "y", eq: "S9020.y = S1010.y" },
];

scenario("a follower is never drawn later than its leader", { layout: crowd }, async ({ ann, cluster }) => {
  const native = await cluster.native(1);
  for (const [x, y, width] of [
    [400, 300, 1400],
    [66_000, 55_000, 40_000],
  ]) {
    const corner = [x - width * 0.4, y - width * 0.25];
    const view = [...corner, corner[0] + width, corner[1] + width / 2];
    await ann.page.evaluate((fragment) => location.assign(fragment), `#view=${view}`);
    await eventually(async () => {
      const before = await ann.view();
      await ann.sync();
      assert.deepEqual(await ann.view(), before);
      assert(before.min[0] < x && x < before.max[0] && before.max[0] - before.min[0] < 2 * width);
    });
    const camera = await ann.latest("camera");
    const places = [x, x + 200].map((left) => toScreen(camera, [left + 40, y + 30]));
    const watch = await ann.page.evaluateHandle(firstChanged, { places, reach: 50 * camera.scale });
    await native.ask({ op: "set", values: { "S1010.x": x, "S1010.y": y } }, "saved");
    assert.deepEqual(await watch.evaluate(({ seen }) => seen), [true, true]);
  }
});

/** Looks at the canvas in every frame, until it differs near any of some places. Says near which it then does. */
function firstChanged({ places, reach }: { places: number[][]; reach: number }) {
  const canvas = document.querySelector("[data-testid=canvas]") as HTMLCanvasElement;
  const context = new OffscreenCanvas(canvas.width, canvas.height).getContext("2d");
  const half = Math.ceil(reach);
  const look = () => {
    context?.drawImage(canvas, 0, 0);
    return places.map(([x, y]) => String(context?.getImageData(x - half, y - half, 2 * half, 2 * half).data));
  };
  const before = look();
  const seen = new Promise<boolean[]>((resolve) => {
    const frame = () => {
      const changed = look().map((now, at) => now !== before[at]);
      if (changed.includes(true)) resolve(changed);
      else requestAnimationFrame(frame);
    };
    frame();
  });
  return { seen };
}
