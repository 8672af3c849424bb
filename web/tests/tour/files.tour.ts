/** Importing, exporting, releases and history. */

import { scenario } from "../harness/scenario";
import { plant, shot } from "./shot";

const DRAWING = `<mxGraphModel><root>
  <mxCell id="V" vertex="1" value="Inlet" style="shape=mxgraph.pid2valves.valve">
    <mxGeometry x="500" y="300" width="100" height="60" as="geometry"/></mxCell>
  <mxCell id="broken" vertex="1"><mxGeometry x="NaN" as="geometry"/></mxCell>
</root></mxGraphModel>`;

scenario("files", { layout: plant }, async ({ ann }) => {
  const pick = (name: string, text: string) =>
    ann.the("import-file").setInputFiles({ name, mimeType: "", buffer: Buffer.from(text) });
  await ann.choose("import");
  await shot(ann, "import");
  await pick("parts.csv", "id;part\nA;K-1\nA;K-2\n");
  await ann.the("import-go").click();
  await ann.says("import-state", /Line 3/);
  await shot(ann, "import-error");
  await pick("plant.drawio", DRAWING);
  await shot(ann, "import-drawing");
  await ann.the("import-go").click();
  await ann.the("import-notes").locator("summary").first().click();
  await shot(ann, "import-report");
  await ann.the("import-done").click();
  await ann.choose("export");
  await shot(ann, "export");
  await ann.the("export-region").check();
  await ann.the("export-right").fill("-9000");
  await ann.the("export-go").click();
  await ann.the("export-state").and(ann.page.locator(".error")).waitFor();
  await shot(ann, "export-error");
});

scenario("releases", { layout: plant }, async ({ ann, bob, cluster, openTab }) => {
  await ann.choose("releases");
  await shot(ann, "releases-none");
  const long = "block-12.engine-room.sea-water-cooling.for-class-approval.rev-B2";
  cluster.command(
    "release",
    "create",
    long,
    "--note",
    "With the surveyor’s remarks on the sea chest. ".repeat(6),
  );
  await ann.the("release-note").fill("For the pipe shop");
  await ann.enter("release-name", "rev-A");
  await ann.says("release", /rev-A/);
  await ann.enter("release-name", "rev A");
  await shot(ann, "releases");
  await ann.the("release-compare").first().click();
  await ann.says("shape-differences", /./);
  await shot(ann, "comparison-same");
  await ann.press("Escape");

  await bob.takeName("Bjørn");
  await ann.setOnline(false);
  await ann.move("B", [0, 20]);
  await bob.move("B", [30, -20]);
  await bob.enter("attr-label", "Preheater");
  await bob.constrain("align-top", "B", "D");
  await bob.select("V1");
  await bob.press("Delete", "u");
  await bob.drag([450, 560], [60, 60]);
  await bob.sync();
  await ann.setOnline(true);
  await ann.sync();
  await ann.select("B");
  await ann.the("history-toggle").click();
  await ann.says("change", /Created/);
  await shot(ann, "history");

  await ann.choose("releases");
  const link = new URL(
    (await ann.the("release-open").first().getAttribute("href")) as string,
    ann.page.url(),
  );
  await ann.the("release-compare").first().click();
  await ann.says("difference", /moved/);
  await shot(ann, "comparison");
  const past = await openTab(0, link.href);
  await past.select("B");
  await shot(past, "release");
  link.searchParams.set("release", long);
  await past.page.setViewportSize({ width: 1024, height: 700 });
  await past.open(link.href);
  await past.select("A");
  await past.press("Delete");
  await shot(past, "release-long");
  link.searchParams.set("release", "rev-Z");
  await past.page.goto(link.href);
  await past.says("cover", /cannot be opened/);
  await shot(past, "release-missing");
  await past.page.close();
});
