/** Opening, signing in, colleagues, notices, and every state of saving. */

import { writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { after } from "node:test";
import { CLIENT, startProvider } from "../harness/provider";
import { box, scenario } from "../harness/scenario";
import { Tab } from "../harness/tab";
import { eventually } from "../harness/wait";
import { plant, shot } from "./shot";

Tab.expected = /^Presence: (the sign-in has|.* now has the)/;

scenario("opening", { layout: plant }, async ({ ann, bob, cluster }) => {
  await bob.page.goto(cluster.urlAt(2).split("#")[0]);
  await shot(bob, "sign-in");
  await bob.enter("secret", "a guess");
  await bob.says("cover", /wrong/);
  await shot(bob, "sign-in-wrong");
  const provider = await startProvider([cluster.urlAt(2).split("#")[0]], false);
  after(provider.stop);
  const file = join(dirname(cluster.file), "client-secret");
  writeFileSync(file, CLIENT.secret);
  // The provider runs in this process, so this cannot wait for the command to end.
  cluster.run([
    "user",
    "provider",
    provider.issuer,
    "--client-id",
    CLIENT.id,
    "--client-secret-file",
    file,
    "--cluster",
    cluster.file,
  ]);
  await eventually(async () => {
    await bob.page.reload();
    await bob.the("provider").waitFor({ timeout: 1000 });
  });
  await shot(bob, "sign-in-provider");
  await bob.page.close();
  await ann.page.route("**/nodes", () => {});
  await ann.page.reload();
  await shot(ann, "opening");
  await ann.page.unroute("**/nodes");
  await ann.page.context().route(/\.wasm/, (route) => route.abort());
  await ann.page.reload();
  await ann.says("cover", /stopped/);
  await shot(ann, "stopped");
  ann.faults.length = 0;
  await ann.page.close();
});

scenario("colleagues", { layout: plant, people: 3 }, async ({ ann, bob, cat }) => {
  await bob.takeName("Bjørn Haugen");
  await cat.takeName("Catarina");
  await bob.select("TK1", "PU1");
  await cat.select("C");
  await ann.the("people-open").click();
  await ann.the("person").first().hover();
  await shot(ann, "people");
  await ann.the("person").first().click();
  await shot(ann, "following");
  await ann.press("Escape");
  await ann.setOnline(false);
  await ann.move("D", [50, 0]);
  await bob.move("D", [-50, 0]);
  await bob.sync();
  await ann.setOnline(true);
  await ann.wasTold(/same time/);
  await shot(ann, "overridden");
  await ann.the("losses-open").click();
  await shot(ann, "losses");
  await ann.the("losses-close").click();
  await ann.the("people-open").click();
  await ann.the("person").last().click();
  await cat.page.close();
  await ann.says("following", /not here/);
  await shot(ann, "following-gone");
});

scenario("a crowd", { layout: plant }, async ({ ann, openTab }) => {
  for (let more = 0; more < 10; more++) await (await openTab(1)).pointAt([420 + 50 * more, 290 + 30 * more]);
  await ann.the("people-open").click();
  await shot(ann, "crowd");
});

scenario("saving", { layout: plant, options: [] }, async ({ ann, cluster }) => {
  const details = async (name: string) => {
    await ann.the("status").click();
    await shot(ann, name);
    await ann.press("Escape");
  };
  await details("saved");
  cluster.isolate(0);
  await ann.is("cut-off");
  await details("cut-off");
  await ann.choose("export");
  await ann.the("export-go").click();
  await ann.says("export-go", /anyway/);
  await shot(ann, "cut-off-export");
  await ann.press("Escape");
  cluster.isolate();
  await ann.is("saved");
  const servers = cluster.sites.map((_, site) => cluster.at(site));
  for (const { name } of servers.flatMap((site) => site.slice(1))) await cluster.kill(name);
  await ann.move("D", [50, 0]);
  await details("saving");
  for (const name of cluster.firstAtEachSite()) await cluster.kill(name);
  await ann.is("offline");
  await details("offline");
  await ann.the("history-toggle").click();
  await shot(ann, "offline-history");
  await ann.choose("releases");
  await shot(ann, "offline-releases");
  await ann.page.close();
  for (const { name } of servers.flat()) await cluster.restart(name);
});

scenario("stranded", { layout: plant }, async ({ ann, bob, cluster }) => {
  const goBack = await cluster.keepState();
  await (await cluster.native(2)).ask({ op: "create", ...box("Lost", 420, 560) }, "saved");
  await Promise.all([ann.sync(), bob.sync()]);
  await ann.select("Lost");
  await ann.setOnline(false);
  await ann.enter("attr-label", "On a lost shape");
  await bob.setOnline(false);
  await bob.move("D", [50, 0]);
  await bob.stored();
  await goBack();
  await bob.page.reload();
  await bob.says("cover", /Still trying/);
  await shot(bob, "opening-slowly");
  await bob.wasTold(/out of sight/);
  await shot(bob, "set-aside");
  await bob.page.close();
  await ann.setOnline(true);
  await ann.is("stranded");
  await shot(ann, "stranded");
  await ann.press("Escape");
  await ann.the("status").click();
  await shot(ann, "stranded-status");
  await ann.page.getByRole("button", { name: "What can I do?" }).click();
  await ann.the("stranded-download").click();
  await ann.the("stranded-reopen").click();
  await ann.wasTold(/kept on the branch/);
  await shot(ann, "left-out");
});

scenario("users", { layout: plant }, async ({ ann, bob, cluster }) => {
  await ann.choose("users");
  await shot(ann, "users-none");
  const long = "aleksandra.wisniewska-kowalczyk@piping.gdansk.yard.example";
  for (const name of ["Åse", "Bob O'Neil", long]) cluster.command("user", "add", name, "--role", "editor");
  await ann.enter("user-name", "<Eve>");
  await ann.says("users-note", /starts with/);
  await shot(ann, "users-refused");
  await ann.enter("user-name", "Eve");
  await ann.says("user-row", /Bob/);
  await ann.the("user-remove").last().hover();
  await shot(ann, "users");

  const token = cluster.command("token", "create", long).trim();
  await bob.page.goto("about:blank");
  await bob.open(`${cluster.urlAt(1).split("#")[0]}#secret=${token}&view=0,0,1280,800`);
  await bob.setOnline(false);
  await bob.move("D", [50, 0]);
  await bob.stored();
  cluster.command("user", "role", long, "viewer");
  await bob.the("status").click();
  await bob.the("offline-toggle").click();
  await bob.says("demoted", /unsaved/);
  await shot(bob, "demoted");
  await bob.the("go-on").click();
  await bob.says("me", /View only/);
  await bob.opened();
  await bob.select("B");
  await bob.press("Delete");
  await shot(bob, "viewer");
  cluster.command("token", "revoke", "--user", long);
  await bob.says("signed-out", /revoked/);
  await shot(bob, "signed-out");
  await bob.press("Escape");
  await bob.the("status").click();
  await shot(bob, "signed-out-status");
  await bob.page.close();
});

scenario("the inbox", { layout: plant }, async ({ ann, bob }) => {
  await ann.setOnline(false);
  await ann.define("C.y = A.y + 20");
  for (const shape of ["TK1", "V1"]) {
    await ann.select(shape);
    await ann.enter("attr-label", "Port side");
  }
  await bob.define("C.y = A.y + 60");
  await bob.select("TK1");
  await bob.enter("attr-label", "Starboard");
  await bob.select("V1");
  await bob.press("Delete");
  await bob.sync();
  await ann.setOnline(true);
  await ann.sync();
  await ann.the("losses-open").click();
  await shot(ann, "inbox");
  await ann.page.setViewportSize({ width: 800, height: 600 });
  await shot(ann, "inbox-small");
});
