/** The editor over TLS. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, readFileSync, rmSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { connect } from "node:tls";
import { type BrowserContext, chromium } from "playwright-core";
import { chromiumPath, FLAGS, launch } from "./harness/chromium";
import { freePort, LOFT, start, temporaryFolder } from "./harness/cluster";
import { takeRescued } from "./harness/keeping";
import { Tab } from "./harness/tab";
import { becomes, eventually } from "./harness/wait";

test("a tab and the command line share a layout over TLS, each trusting its own authority", async (t) => {
  const [folder, port] = [temporaryFolder(), await freePort()];
  const loft = (line: string) => String(execFileSync(LOFT, line.split(" "), { cwd: folder, stdio: "pipe" }));
  // A second cluster's authority stands for the yard's own.
  for (const file of ["cluster.json", "yard/cluster.json"]) {
    mkdirSync(dirname(join(folder, file)), { recursive: true });
    loft(`init --cluster ${file} a=127.0.0.1:${port}`);
    loft(`certificates --cluster ${file}`);
  }
  const [file, shown] = ["cluster.json", "yard/certificates/a-1.pem"].map((path) => join(folder, path));
  const options = ["--cluster", file, "--name", "a-1", "--dir", join(folder, "a-1"), "--new"];
  const node = start([LOFT, "serve", ...options, "--browser-certificate", shown, "--browser-key", shown]);
  const browser = await launch();
  t.after(() =>
    Promise.all([browser.close(), node.stop()]).finally(() => rmSync(folder, { recursive: true })),
  );
  await eventually(() => loft("status --cluster cluster.json"));

  const socket = connect({
    host: "127.0.0.1",
    port,
    ca: readFileSync(join(folder, "yard/certificates/authority.crt")),
  });
  await once(socket, "secureConnect");
  socket.end();

  loft("user add ann --role editor --out ann.json");
  const tab = await Tab.blank(await browser.newContext({ ignoreHTTPSErrors: true }));
  await tab.open(JSON.parse(readFileSync(join(folder, "ann.json"), "utf8")).url);
  assert.match(tab.page.url(), /^https:/);
  await tab.the("tool-valve").click();
  await tab.page.mouse.click(600, 300);
  await eventually(() => assert.match(loft("export --cluster ann.json"), /"kind":"valve"/));
  assert.deepEqual(tab.faults, []);
});

test("a tab that keeps no layout is held when a restored cluster shows a certificate that it does not trust", async (t) => {
  const [folder, port] = [temporaryFolder(), await freePort()];
  const loft = (line: string) => String(execFileSync(LOFT, line.split(" "), { cwd: folder, stdio: "pipe" }));
  const read = (path: string) => readFileSync(join(folder, path), "utf8");
  for (const name of ["old", "new"]) {
    mkdirSync(join(folder, name));
    loft(`init --cluster ${name}/cluster.json a=127.0.0.1:${port}`);
    loft(`certificates --cluster ${name}/cluster.json`);
  }
  let browser: BrowserContext | undefined;
  /** Starts the one browser again, so that it trusts the node of one cluster. */
  async function tabTrusting(name: string): Promise<Tab> {
    const key = new X509Certificate(read(`${name}/certificates/a-1.pem`)).publicKey;
    const hash = createHash("sha256").update(key.export({ type: "spki", format: "der" }));
    const args = [...FLAGS, `--ignore-certificate-errors-spki-list=${hash.digest("base64")}`];
    await browser?.close();
    const profile = join(folder, "profile");
    browser = await chromium.launchPersistentContext(profile, { executablePath: chromiumPath(), args });
    return Tab.blank(browser);
  }
  const asNode = (name: string) => `--cluster ${name}/cluster.json --name a-1 --dir ${name}/a-1`;
  let node = start([LOFT, "serve", "--new", ...asNode("old").split(" ")], folder);
  t.after(() =>
    Promise.all([browser?.close(), node.stop()]).finally(() => rmSync(folder, { recursive: true })),
  );
  async function linkTo(name: string): Promise<string> {
    await eventually(() => loft(`status --cluster ${name}/cluster.json`));
    return `https://127.0.0.1:${port}/layouts/main/#secret=${JSON.parse(read(`${name}/cluster.json`)).secret}`;
  }

  const tab = await tabTrusting("old");
  await tab.open(await linkTo("old"));
  loft("backup create before.loftbackup --cluster old/cluster.json");
  await tab.the("tool-valve").click();
  await tab.page.mouse.click(600, 300);
  await tab.sync();
  await node.stop();
  await tab.is("offline");
  loft(`restore before.loftbackup ${asNode("new")}`);
  assert(!(await tab.latest("held")), "a node that is only down has nothing stored");

  node = start([LOFT, "serve", ...asNode("new").split(" ")], folder);
  await becomes(() => tab.latest("held"), true);
  await tab.wasTold(/does not trust the certificate/);
  const later = await tabTrusting("new");
  await later.open(await linkTo("new"));
  assert.match(await takeRescued(later), /"kind":"valve"/);
  assert.deepEqual([...tab.faults, ...later.faults], []);
});
