/** Specifications, heights and risers. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { scenario } from "./harness/scenario";
import { becomes } from "./harness/wait";

const layout = [{ shape: "P", kind: "pipe", x1: 100, y1: 300, x2: 700, y2: 300, bore: 50 }];
const LIST = "DN;90° elbow;Gap\r\nDN50;76;1,5\r\n";

scenario("imports a specification, and cuts a pipe with a riser by it", { layout }, async ({ ann, bob }) => {
  await ann.choose("specs");
  await ann.the("spec-name").fill("CS");
  await ann.the("spec-file").setInputFiles({ name: "cs.csv", mimeType: "", buffer: Buffer.from(LIST) });
  await ann.the("spec-import").click();
  await becomes(() => ann.the("spec").locator("td").allTextContents(), ["50", "76", "1.5"]);
  await becomes(() => bob.values("'spec/CS/50'.spec_gap"), [1.5]);
  const [file] = await Promise.all([
    bob.page.waitForEvent("download"),
    bob.choose("specs").then(() => bob.the("spec-export").click()),
  ]);
  assert.match(readFileSync(await file.path(), "utf8"), /\r\n50,,76,,,,,,1\.5,/);
  await ann.the("sheet-close").click();

  await ann.select("P");
  await ann.the("piping-spec").fill("CS");
  await ann.the("piping-spec").press("Enter");
  await becomes(() => bob.values("P.spec"), ["CS"]);
  await ann.the("riser-height").fill("2000");
  await ann.the("riser-add").click();
  await becomes(
    () => ann.the("piping-parts").locator("span").allTextContents(),
    ["90° elbow", "76", "pipe", "1922.5"],
  );
  await ann.enter("piping-welds", "1000");
  await becomes(
    () => ann.the("piping-parts").locator("li").allTextContents(),
    ["90° elbow76", "pipe921.75", "pipe999.25"],
  );
});

const withRow = [
  { ...layout[0], spec: "CS", start_open: "open", end_open: "open" },
  { shape: "spec/CS/50", kind: "spec_row", spec_stock: 6000 },
];

scenario("asks before it restores a pipe without its changed row", { layout: withRow }, async (scene) => {
  const { ann, cluster } = scene;
  cluster.command("release", "create", "r1");
  const values = { "P.x2": 800, "'spec/CS/50'.spec_stock": 500 };
  await (await cluster.native(0)).ask({ op: "set", values }, "saved");
  await ann.has(values);
  await ann.select("P");
  await ann.choose("releases");
  await ann.the("release-restore").click();
  await ann.says(
    "plan-question",
    /P would not be cut as in the release: spec\/CS\/50 has stock 500, and had 6000/,
  );
  await ann.says("plan-confirm", /anyway/);

  await ann.the("plan-close").click();
  await ann.press("Escape");
  await ann.the("filter-open").click();
  await ann.enter("filter-query", "id = P or kind = spec_row");
  await ann.says("filter-summary", /^\d shape/);
  await ann.choose("releases");
  await ann.the("release-restore").click();
  await ann.the("plan-confirm").click();
  await ann.has({ "P.x2": 700, "'spec/CS/50'.spec_stock": 6000 });
});
