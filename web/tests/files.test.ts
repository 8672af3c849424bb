/** Importing and exporting files. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type { Route } from "playwright-core";
import { box, scenario } from "./harness/scenario";
import type { Tab } from "./harness/tab";
import { becomes } from "./harness/wait";

const DRAWING = `<mxGraphModel><root>
  <mxCell id="V" vertex="1" value="Inlet" style="shape=mxgraph.pid2valves.valve">
    <mxGeometry x="500" y="300" width="100" height="60" as="geometry"/></mxCell>
  <mxCell id="&lt;img src=x&gt;" vertex="1"><mxGeometry x="NaN" as="geometry"/></mxCell>
  <mxCell id="E" edge="1" source="V" style="endArrow=none">
    <mxGeometry as="geometry"><mxPoint x="800" y="330" as="targetPoint"/></mxGeometry></mxCell>
</root></mxGraphModel>`;

async function drop(tab: Tab, name: string, text: string): Promise<void> {
  const dataTransfer = await tab.page.evaluateHandle(
    ([name, text]) => {
      const transfer = new DataTransfer();
      transfer.items.add(new File([text], name));
      return transfer;
    },
    [name, text],
  );
  await tab.page.dispatchEvent("canvas", "drop", { dataTransfer });
}

async function exported(tab: Tab): Promise<[string, string]> {
  const [file] = await Promise.all([tab.page.waitForEvent("download"), tab.the("export-go").click()]);
  return [file.suggestedFilename(), readFileSync(await file.path(), "utf8")];
}

scenario("imports a drawing with its report, as one step that can be undone", {}, async ({ ann, bob }) => {
  await ann.choose("import");
  await ann
    .the("import-file")
    .setInputFiles({ name: "plant.drawio", mimeType: "", buffer: Buffer.from(DRAWING) });
  await ann.the("import-go").click();
  assert.equal(await ann.the("import-summary").textContent(), "Added 2 shapes and 3 constraints.");
  assert.match(
    (await ann.the("import-notes").textContent()) ?? "",
    /Damaged elements left out \(1\)<img src=x>/,
  );
  await ann.the("import-done").click();
  await becomes(() => bob.values("E.x1", "V.label"), [600, "Inlet"]);

  await drop(bob, "again.xml", DRAWING);
  await bob.the("import-go").click();
  assert.equal(await bob.the("import-summary").textContent(), "Nothing was added.");

  await ann.the("undo").click();
  await becomes(() => bob.values("E.x1", "V.label"), [null, null]);
});

scenario(
  "imports a file that is too large to undo again once it has been deleted",
  {},
  async ({ ann, bob }) => {
    const asTooLarge = (route: Route) =>
      route.continue({
        url: route
          .request()
          .url()
          .replace(/return_up_to=\d+/, "return_up_to=1"),
      });
    await ann.page.route(/\/import\?/, asTooLarge);
    for (let round = 0; round < 2; round++) {
      await drop(ann, "plant.drawio", DRAWING);
      await ann.the("import-go").click();
      await ann.the("import-done").click();
      await becomes(() => bob.values("E.x1", "V.label"), [600, "Inlet"]);
      await bob.page.keyboard.press("Control+a");
      await bob.page.keyboard.press("Delete");
      await becomes(() => ann.values("E.x1", "V.label"), [null, null]);
    }
  },
);

scenario(
  "says that a large file is imported, once, though the browser sends it twice",
  {},
  async ({ ann }) => {
    await ann.page.route(/\/import\?/, async (route: Route) => {
      const url = route
        .request()
        .url()
        .replace(/return_up_to=\d+/, "return_up_to=1");
      await route.fetch({ url, postData: text });
      await route.continue({ url });
    });
    let text = "";
    for (const [name, file, shape] of [
      ["two.jsonl", [box("A", 0, 0), box("B", 200, 0)].map((it) => JSON.stringify(it)).join("\n"), "A"],
      ["plant.drawio", DRAWING, "V"],
    ]) {
      text = file;
      await drop(ann, name, file);
      await ann.the("import-go").click();
      await ann.says("import-summary", /has been imported, once/);
      await ann.the("import-done").click();
      await ann.sync();
      assert.deepEqual(await ann.values(`${shape}.label`, `${shape}_2.label`), [
        shape === "V" ? "Inlet" : "",
        null,
      ]);
    }
  },
);

scenario("reads a decimal comma in a scale, and guesses at none", {}, async ({ ann }) => {
  await drop(ann, "plant.drawio", DRAWING);
  await ann.enter("import-scale", "2,500");
  await ann.says("import-state", /decimal comma or a thousands comma/);
  await ann.enter("import-scale", "2,5");
  await ann.has({ "V.w": 250 });
});

const layout = [box("A", 450, 150), box("B", 650, 150), box("Far", 40_000, 20_000)];

scenario(
  "updates parts from a dropped list, or says what is wrong with it",
  { layout },
  async ({ ann, bob }) => {
    await drop(ann, "parts.csv", "id;part\r\nA;K-1\r\nA;K-2\r\n");
    await ann.the("import-go").click();
    await becomes(() => ann.the("import-state").textContent(), "Line 3: A has a different part on line 2.");
    await drop(ann, "parts.csv", "id;part\r\nA;K-1\r\nB;Ø 2\r\n");
    await ann.the("import-go").click();
    await ann.the("import-apply").click();
    assert.equal(await ann.the("import-summary").textContent(), "Updated 2 values.");
    await becomes(() => bob.values("A.part", "B.part"), ["K-1", "Ø 2"]);
  },
);

scenario("exports a bill of materials and sheets", { layout }, async ({ ann }) => {
  await ann.choose("export");
  await ann.the("export-format").selectOption("bom");
  await ann.the("export-by").fill("id");
  const [name, bill] = await exported(ann);
  assert.equal(name, "main-bom.csv");
  assert.match(bill, /^id,kind,part,bore,quantity,length_mm,allowances\r\nA,box,,,1,,\r\n/);
  await ann.choose("export");
  await ann.the("export-format").selectOption("pdf");
  await ann.the("export-paper").fill("A4");
  const [, sheets] = await exported(ann);
  assert.match(sheets, /^%PDF.*MediaBox ?\[0 0 841\.8\d* 595\.2/s);
});

scenario("shows a list's changes and clashes before it makes them", { layout }, async ({ ann, bob }) => {
  const relabel = async (shape: string, label: string) => {
    await bob.select(shape);
    await bob.enter("attr-label", label);
    await bob.sync();
  };
  const rows = (id: string) => ann.the(id).locator("td").allTextContents();
  await ann.choose("export");
  await ann.the("export-format").selectOption("csv");
  const [, list] = await exported(ann);
  await relabel("B", "Bob’s");
  const edited = list.replace(/^([AB],box,,)[^,]*/gm, "$1Ann’s");
  await drop(ann, "parts.csv", edited);
  await ann.the("import-go").click();
  await ann.says("import-preview", /will change 1 value/);
  assert.deepEqual(await rows("import-changes"), ["2", "A.label", "", "Ann’s"]);
  assert.deepEqual(await rows("import-clashes"), ["3", "B.label", "Bob’s", "Ann’s"]);
  assert.deepEqual(await bob.values("A.label", "B.label"), ["", "Bob’s"]);

  await ann.the("import-overwrite").click();
  await ann.says("import-preview", /will change 2 values/);
  await relabel("A", "Later");
  await ann.the("import-apply").click();
  await ann.says("import-summary", /Updated 1 value/);
  assert.deepEqual(await rows("import-clashes"), ["2", "A.label", "Later", "Ann’s"]);
  await becomes(() => bob.values("A.label", "B.label"), ["Later", "Ann’s"]);
  await ann.the("import-done").click();

  await ann.sync();
  await drop(ann, "parts.csv", edited);
  await ann.the("import-go").click();
  await ann.says("import-preview", /changes nothing/);
  await ann.the("import-overwrite").click();
  await ann.the("import-apply").click();
  await becomes(() => bob.values("A.label", "B.label"), ["Ann’s", "Ann’s"]);
  await ann.the("import-done").click();

  await ann.sync();
  await drop(ann, "parts.csv", list);
  await ann.the("import-go").click();
  await ann.says("import-offers", /A\.label.*as it was exported/s);
  await ann.the("import-cell-3.label").check();
  await ann.the("import-chosen").click();
  await ann.says("import-preview", /will change 1 value/);
  await ann.the("import-apply").click();
  await becomes(() => bob.values("A.label", "B.label"), ["Ann’s", ""]);
});

scenario("asks for the encoding of a list that is not Unicode", { layout }, async ({ ann, bob }) => {
  const buffer = Buffer.from("id;label\r\nA;g\xb3\xf3wny\r\n", "latin1");
  await ann.choose("import");
  await ann.the("import-file").setInputFiles({ name: "parts.csv", mimeType: "", buffer });
  await ann.the("import-go").click();
  await ann.says("import-state", /Line 2: .*name its encoding/);
  await ann.the("import-encoding").selectOption("windows-1250");
  await ann.the("import-go").click();
  await ann.the("import-apply").click();
  await becomes(() => bob.values("A.label"), ["główny"]);
});

scenario("says how an import ended though its dialog was closed", {}, async ({ ann }) => {
  for (const [text, id, outcome] of [
    [DRAWING.slice(0, -5), "import-state", /XML is damaged/],
    [DRAWING, "import-summary", /Added 2 shapes/],
  ] as const) {
    const closeFirst = async (route: Route) => {
      await ann.the("sheet-close").click();
      await ann.the("import").waitFor({ state: "detached" });
      await route.continue();
    };
    await ann.page.route(/\/import\?/, closeFirst, { times: 1 });
    await drop(ann, "plant.drawio", text);
    await ann.the("import-go").click();
    await ann.says(id, outcome);
    assert.ok(await ann.the(id).isVisible());
  }
});

scenario("exports everything, the view or a region", { layout }, async ({ ann }) => {
  const ids = (list: string) =>
    list
      .trim()
      .split("\r\n")
      .map((row) => row.split(",")[0]);
  for (const [scope, expected] of [
    ["all", ["id", "A", "B", "Far"]],
    ["view", ["id", "A", "B"]],
  ] as const) {
    await ann.choose("export");
    await ann.the("export-format").selectOption("csv");
    await ann.the(`export-${scope}`).check();
    assert.deepEqual(ids((await exported(ann))[1]), expected);
  }

  await ann.select("B");
  await ann.choose("export");
  await ann.the("export-region").check();
  await ann.the("export-right").fill("750,5");
  const [name, picture] = await exported(ann);
  assert.match(name, /\.svg$/);
  assert.match(picture, /viewBox="650 150 100.5 60"/);
  assert.deepEqual(picture.match(/data-shape="\w+"/g), ['data-shape="B"']);
});

scenario("a drawing waits for unsaved shapes, which it could cover", {}, async ({ ann }) => {
  await ann.setOnline(false);
  await drop(ann, "own.jsonl", JSON.stringify(box("A", 500, 300)));
  await ann.the("import-go").click();
  await ann.the("import-done").click();
  await drop(ann, "plant.drawio", DRAWING);
  await ann.the("import-go").click();
  await ann.says("import-state", /unsaved edits/);
  assert.deepEqual(await ann.values("V.x"), [null]);
  await ann.press("Escape");
  await ann.setOnline(true);
});

scenario("an export's settings outlast a change of format", { layout, people: 1 }, async ({ ann }) => {
  await ann.choose("export");
  await ann.the("export-format").selectOption("bom");
  await ann.the("export-by").fill("system");
  await ann.the("export-format").selectOption("cuts");
  assert.equal(await ann.the("export-by").inputValue(), "system");
});
