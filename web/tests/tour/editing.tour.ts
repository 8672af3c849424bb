/** Tools, selections, drags, the inspector, search and help. */

import { box, scenario, tie } from "../harness/scenario";
import { plant, shot } from "./shot";

scenario("tools", {}, async ({ ann }) => {
  await ann.the("tool-exchanger").hover();
  await shot(ann, "empty");
  const kinds = ["box", "ellipse", "valve", "pump", "tank", "exchanger", "flange", "tee", "frame", "text"];
  for (const [index, kind] of kinds.entries()) {
    await ann.the(`tool-${kind}`).click();
    await ann.the("tool-system-fresh-water").click();
    await ann.drag([300 + 130 * (index % 5), 110 + 130 * Math.floor(index / 5)], [90, 70]);
  }
  await ann.the("prompt").pressSequentially("Deck 3");
  await shot(ann, "tool-text");
  await ann.press("Enter", "Escape", "p");
  await ann.click([345, 180]);
  await ann.click([345, 210]);
  await ann.pointAt([475, 240]);
  await shot(ann, "tool-pipe");
  await ann.press("Escape");
  await ann.drag([300, 450], [500, 100]);
  await ann.press("a");
  await ann.pointAt([400, 450]);
  await shot(ann, "tool-valve");
  await ann.press("k");
  await ann.drag([850, 400], [100, 120], () => shot(ann, "tool-sizing"));
});

scenario("selections", { layout: plant }, async ({ ann }) => {
  await ann.select("TK1");
  await ann.the("attr-add").click();
  await ann.page.keyboard.type("material");
  await shot(ann, "select-shape");
  await ann.select("P1");
  await ann.the("constraint").first().hover();
  await shot(ann, "select-pipe");
  await ann.drag([640, 205], [0, 30], async () => {
    await shot(ann, "drag-pipe-end");
    await ann.press("Escape");
  });
  await ann.press("Escape");
  await ann.drag([390, 360], [540, 260], () => shot(ann, "select-marquee"));
  await ann.press("Escape");
  await ann.drag("D", [62, -38], () => shot(ann, "drag-guides"));
  await ann.select("A");
  await ann.drag([500, 460], [30, 30], () => shot(ann, "drag-resize"));
  await ann.click("TK1", 2);
  await shot(ann, "relabel");
  await ann.press("Escape");
  await ann.enter("attr-w", "wide");
  await shot(ann, "bad-value");
  await ann.press("Escape", "Escape", "h", "=");
  await shot(ann, "equation-alone");
  await ann.press("Escape", "v", "/");
  await ann.page.keyboard.type("1");
  await shot(ann, "search");
  await ann.page.keyboard.type("zz");
  await shot(ann, "search-nothing");
  await ann.press("Escape", "?");
  await shot(ann, "help");
  await ann.press("Escape");
  await ann.select("V1");
  await ann.the("menu").focus();
  await ann.press("Enter", "ArrowDown");
  await shot(ann, "menu");
  await ann.press("Escape");
  await ann.the("attr-part").focus();
  await ann.press("Tab", "Tab", "Tab");
  await shot(ann, "focus");
});

scenario("errors", { layout: [...plant, tie("zero", "D.w := 80 / (B.x - 620)")] }, async ({ ann }) => {
  await ann.press("/");
  await ann.enter("search", "D");
  await ann.the("why-w").click();
  await shot(ann, "error-value");
});

const LONG = "Starboard-aft-auxiliary-machinery-room-sea-water-cooling-pump-no-2-discharge";
const WORDS =
  "Sea water cooling pump no. 2 discharge non-return valve, starboard aft auxiliary machinery room";
const long = [
  box(LONG, 450, 200, { w: 200, label: WORDS, part: LONG, system: WORDS, design_pressure_at_inlet: 16 }),
  box(`${LONG}-2`, 750, 200, { label: LONG }),
  tie(LONG, `'${LONG}-2'.x = '${LONG}'.right + 100`),
];

scenario("long names", { layout: long }, async ({ ann, bob }) => {
  await bob.takeName(WORDS);
  await bob.pointAt([600, 500]);
  await ann.select(`${LONG}-2`);
  await ann.the("why-x").click();
  await shot(ann, "long-why");
  await ann.select(LONG);
  await ann.define(`'${LONG}-2'.x = '${LONG}'.x + 5`);
  await shot(ann, "long-problem");
  await ann.press("Escape", "Escape", "/");
  await ann.page.keyboard.type("pump");
  await shot(ann, "long-search");
  await ann.press("Escape");
  await ann.select(LONG, `${LONG}-2`);
  await ann.the("recipe-same-size").hover();
  await shot(ann, "long-preview");
  await ann.the("equation").click();
  await ann.page.keyboard.type("'Star");
  await shot(ann, "long-completion");
  await ann.the("people-open").click();
  await shot(ann, "long-people");
});

scenario("a narrow window", { layout: plant }, async ({ ann, bob }) => {
  await ann.the("people-open").click();
  await ann.the("person").click();
  await ann.page.setViewportSize({ width: 1024, height: 700 });
  await bob.pointAt([600, 300]);
  await shot(ann, "narrow-following");
  await ann.press("Escape");
  await ann.setOnline(false);
  await ann.move("D", [-20, 0]);
  await ann.select("B");
  await ann.define("C.x = A.x + 440");
  await shot(ann, "narrow-inspector");
  await ann.press("Escape", "a");
  await shot(ann, "narrow-busy");
  await ann.press("Escape", "?");
  await shot(ann, "narrow-help");
  await ann.press("Escape");
  await ann.select("TK1");
  await ann.page.setViewportSize({ width: 600, height: 800 });
  await shot(ann, "very-narrow");
  await ann.setOnline(true);
});
