/** Several layouts on one cluster. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { after } from "node:test";
import { promisify } from "node:util";
import { LOFT } from "./harness/cluster";
import { CLIENT, logIn, startProvider } from "./harness/provider";
import { box, scenario } from "./harness/scenario";
import { Tab } from "./harness/tab";
import { becomes, eventually } from "./harness/wait";

const layout = [box("A", 450, 150)];
const VIEW = "#view=0,0,1280,800";

Tab.expected = /^Presence: (the sign-in has|.* now has the)/;

scenario(
  "one sign-in opens each layout, from a list, and each has its own edits",
  { layout },
  async (scene) => {
    const { ann, bob, cluster, openTab } = scene;
    cluster.command("release", "create", "first");
    cluster.command("layout", "create", "hull", "--from", "main@first", "--sites", "b,c");
    cluster.command("layout", "rename", "hull", "aurora");
    // The first site has no server of it, and passes everything on.
    const [far, near] = await Promise.all(
      [0, 1].map((site) => openTab(site, new URL(`../hull/${VIEW}`, cluster.urlAt(site)).href)),
    );
    await far.move("A", [50, 0]);
    await near.has({ "A.x": 500 });
    await ann.move("A", [100, 0]);
    await bob.has({ "A.x": 550 });

    cluster.command("layout", "archive", "aurora");
    await near.page.locator("body.view-only").waitFor({ state: "attached" });
    await near.opened();
    await far.page.close();
    await near.page.goto(new URL("/", cluster.urlAt(1)).href);
    await near.the("layout").filter({ hasText: "aurora" }).click();
    await near.opened();
    await near.says("menu", /aurora/);
    await near.has({ "A.x": 500 });
    await near.choose("layouts");
    await near.the("layout").first().click();
    await near.says("menu", /main/);
    await near.opened();
  },
);

scenario(
  "the provider needs no address for each layout, and signing out covers all",
  { layout },
  async (scene) => {
    const { ann, cluster } = scene;
    const main = cluster.urlAt(0).split("#")[0];
    const [provider, file] = [
      await startProvider([main], false),
      join(dirname(cluster.file), "client-secret"),
    ];
    after(provider.stop);
    writeFileSync(file, CLIENT.secret);
    const options = ["--client-id", CLIENT.id, "--client-secret-file", file, "--cluster", cluster.file];
    await promisify(execFile)(LOFT, ["user", "provider", provider.issuer, ...options]);
    cluster.command("layout", "create", "hull");
    const invitation = cluster.command(
      "user",
      "add",
      "kari@yard.example",
      "--role",
      "editor",
      "--layout",
      "hull",
    );
    await ann.choose("sign-out");
    await ann.says("cover", /Sign in to main/);
    await ann.the("provider").waitFor();
    await ann.page.goto(invitation.trim());
    await ann.the("provider").click();
    await logIn(ann.page, "kari");
    await ann.page.waitForURL(/layouts\/hull/);
    await ann.says("me", /kari@yard.example/);
    await ann.opened();

    await ann.page.goto(main);
    await ann.says("sign-in-problem", /no role/);
    assert.deepEqual(await ann.the("layout").allTextContents(), ["hulleditor"]);
    await ann.the("layout").click();
    await ann.says("menu", /hull/);
    await ann.opened();
    await ann.choose("sign-out");
    await ann.says("cover", /Sign in to hull/);
    await ann.the("provider").waitFor();
    await ann.page.goto(main);
    await ann.says("cover", /Sign in to main/);
    assert.equal(await ann.the("layout").count(), 0);
    await ann.page.close();
  },
);

scenario(
  "an administrator starts a sister from a release, renames it and archives it",
  { layout },
  async (scene) => {
    const { ann, cluster } = scene;
    cluster.command("release", "create", "first");
    await ann.choose("layouts");
    await ann.the("layout-new").click();
    await ann.the("layout-name").fill("main");
    await ann.the("layout-source").selectOption("main");
    await ann.the("layout-release").selectOption("first");
    await ann.the("layout-submit").click();
    await ann.says("layout-problem", /There is a layout main already/);
    await ann.the("layout-name").fill("hull");
    await ann.the("layout-submit").click();
    await ann.page.getByLabel("Change hull").click();
    await ann.the("layout-name").fill("aurora");
    await ann.the("layout-archived").check();
    await ann.the("layout-submit").click();
    await ann.the("layout").filter({ hasText: "auroraarchived" }).waitFor();
    await ann.the("layout").filter({ hasText: "auroraarchived" }).click();
    await ann.says("menu", /aurora/);
    await ann.opened();
    await ann.has({ "A.x": 450 });
    await ann.page.close();
  },
);

scenario(
  "an administrator is warned of a rack that has most of a site's servers",
  { layout, people: 1, options: ["--servers", "2"] },
  async ({ ann, cluster }) => {
    for (const machine of ["a-1", "a-2"]) cluster.command("machine", "rack", machine, "north");
    await ann.choose("layouts");
    await ann.says("crowded-rack", /If rack north at site a dies, exports and releases of main wait/);
    await ann.page.close();
  },
);

scenario("the bare address takes a supplier to the one layout", { layout }, async ({ ann, cluster }) => {
  cluster.command("layout", "create", "hull");
  cluster.command("user", "add", "sam", "--role", "viewer", "--layout", "hull");
  const token = cluster.command("token", "create", "sam").trim();
  await ann.page.goto("about:blank");
  await ann.page.goto(new URL(`/#secret=${token}`, cluster.urlAt(0)).href);
  await ann.page.waitForURL(/layouts\/hull\//);
  await ann.opened();
  await ann.page.close();
});

scenario("the list of layouts leads past a dead node", { layout }, async ({ ann, cluster }) => {
  const [{ name }] = cluster.at(0);
  await cluster.kill(name);
  await becomes(async () => [null, name].includes((await ann.latest("status")).node), false);
  const { host } = new URL(ann.page.url());
  await ann.choose("layouts");
  await ann.the("layout").click();
  await ann.page.waitForURL((url) => url.protocol === "http:" && url.host !== host);
  await ann.opened();
  await cluster.restart(name);
});

scenario("files and sheets carry the name that the layout has now", { layout }, async (scene) => {
  const { cluster, openTab } = scene;
  cluster.command("release", "create", "first");
  cluster.command("layout", "create", "hull", "--from", "main@first");
  const tab = await openTab(0, new URL("../hull/", cluster.urlAt(0)).href);
  cluster.command("layout", "rename", "hull", "aurora");
  const isTitled = (pdf: string) => pdf.includes("aurora") && !pdf.includes("hull");
  await eventually(() => assert(isTitled(cluster.command("export", "--layout", "hull", "--format", "pdf"))));
  await tab.choose("export");
  await tab.the("export-format").selectOption("pdf");
  const [file] = await Promise.all([tab.page.waitForEvent("download"), tab.the("export-go").click()]);
  assert.equal(file.suggestedFilename(), "aurora.pdf");
  assert(isTitled(readFileSync(await file.path(), "latin1")));
  await tab.page.close();
});
