/** Roles, tokens and signing in through a provider. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { after } from "node:test";
import { type Cluster, freePort, LOFT, start } from "./harness/cluster";
import { CLIENT, logIn, startProvider } from "./harness/provider";
import { box, scenario } from "./harness/scenario";
import { Tab } from "./harness/tab";
import { addUser, loft, openAs, pageAt, VIEW } from "./harness/users";
import { becomes } from "./harness/wait";

const layout = [box("A", 450, 150), box("B", 700, 300)];

Tab.expected = /^Presence: (the sign-in has|the user has|.* now has the)/;

async function useProvider(
  cluster: Cluster,
  redirects: string[],
  quirky: boolean,
  ...options: string[]
): Promise<void> {
  const provider = await startProvider(redirects, quirky);
  after(provider.stop);
  const file = join(dirname(cluster.file), "client-secret");
  writeFileSync(file, `${CLIENT.secret}\r\n`);
  const client = ["--client-id", CLIENT.id, "--client-secret-file", file];
  await loft(cluster, "user", "provider", provider.issuer, ...client, ...options);
}

scenario(
  "a viewer sees everything, by name, and can change nothing",
  { layout },
  async ({ ann, bob, cluster }) => {
    await openAs(ann, pageAt(cluster, 0), await addUser(cluster, "Åse", "viewer"));
    await ann.says("me", /Åse\s+View only/);
    assert.equal(await ann.the("tool-valve").count(), 0);
    await ann.drag("A", [50, 0]);
    await ann.select("A");
    assert.equal(await ann.the("attr-label").isEditable(), false);
    await ann.press("Delete");
    await ann.says("problem", /can only view/);
    await bob.move("B", [50, 0]);
    await ann.has({ "A.x": 450, "B.x": 750 });
    await bob.the("people-open").click();
    await bob.says("person", /Åse/);
  },
);

scenario(
  "an expired sign-in is said plainly, and its edits wait for their author",
  { layout },
  async ({ ann, bob, cluster }) => {
    const page = pageAt(cluster, 0);
    const [first, other] = [await addUser(cluster, "Ann", "editor"), await addUser(cluster, "Eve", "editor")];
    await openAs(ann, page, first);
    await ann.setOnline(false);
    await ann.move("A", [50, 0]);
    await ann.stored();
    await loft(cluster, "token", "revoke", "--user", "Ann");
    await ann.the("status").click();
    await ann.the("offline-toggle").click();
    await ann.says(
      "signed-out",
      /The sign-in has been revoked\. You have \d+ unsaved edits?, kept in this browser/,
    );

    await ann.enter("secret", other);
    await ann.says("me", /Eve/);
    await ann.opened();
    await ann.sync();
    await ann.has({ "A.x": 450 });

    await ann.page.goto("about:blank");
    await ann.page.goto(`${page}#secret=${await loft(cluster, "token", "create", "Ann", "--expires", "5s")}`);
    const expired = ann.page.getByText(/^The sign-in has expired/);
    await expired.waitFor();
    await ann.enter("secret", await loft(cluster, "token", "create", "Ann"));
    await expired.waitFor({ state: "detached" });
    await ann.opened();
    await bob.has({ "A.x": 500 });
  },
);

scenario(
  "an administrator adds a user, hands out a link and takes it back",
  { layout },
  async ({ ann, bob, cluster }) => {
    await ann.choose("users");
    await ann.enter("user-name", "<b>Bob</b>");
    await ann.says("users-note", /starts with a letter or digit/);
    assert.equal(await ann.the("user-name").inputValue(), "<b>Bob</b>");
    await ann.enter("user-name", "Bob O'Neil");
    await ann.the("user-link").click();
    await ann.says("users-note", /Whoever has that link is Bob O'Neil/);
    const [, token] = (await ann.page.evaluate(() => navigator.clipboard.readText())).split("#secret=");
    await openAs(bob, pageAt(cluster, 1), token);
    await bob.move("A", [50, 0]);
    await ann.has({ "A.x": 500 });
    await bob.the("menu").click();
    assert.equal(await bob.the("menu-users").count(), 0);
    await bob.press("Escape");

    await ann.the("user-role").selectOption("viewer");
    await ann.says("users-note", /has a new role/);
    await bob.says("me", /View only/);
    await bob.opened();
    assert.equal(await bob.the("tool-valve").count(), 0);
    await ann.the("user-remove").click();
    await ann.says("question", /Remove Bob O'Neil\?/);
    await ann.the("confirm").click();
    await bob.says("signed-out", /The user has been removed\./);
    await bob.page.close();
  },
);

scenario(
  "a demoted editor is told what becomes of unsaved edits",
  { layout },
  async ({ ann, bob, cluster }) => {
    await openAs(ann, pageAt(cluster, 0), await addUser(cluster, "Ann", "editor"));
    await ann.setOnline(false);
    await ann.move("A", [50, 0]);
    await ann.stored();
    await loft(cluster, "user", "role", "Ann", "viewer");
    await ann.the("status").click();
    await ann.the("offline-toggle").click();
    await ann.says("demoted", /unsaved edits?, kept in this browser/);
    await ann.the("go-on").click();
    await ann.says("me", /View only/);
    await ann.opened();
    await ann.has({ "A.x": 450 });

    await loft(cluster, "user", "role", "Ann", "editor");
    await openAs(ann, pageAt(cluster, 0), await loft(cluster, "token", "create", "Ann"));
    await bob.has({ "A.x": 500 });
  },
);

scenario("people sign in through a provider, and out again", { layout }, async ({ ann, bob, cluster }) => {
  const page = pageAt(cluster, 0);
  await loft(cluster, "user", "add", "Kari@yard.example", "--role", "editor");
  await useProvider(cluster, [page], false);
  async function signInAs(login: string): Promise<void> {
    await ann.page.context().clearCookies();
    await ann.the("provider").click();
    await logIn(ann.page, login);
  }
  await ann.choose("sign-out");
  await signInAs("stranger");
  await ann.page.getByText("There is no user stranger@yard.example here").waitFor();
  await signInAs("unverified");
  await ann.page.getByText("The provider gave no verified email address").waitFor();
  await ann.page.goto(`${page}?code=planted&state=guessed`);
  await ann.says("sign-in-problem", /did not begin that sign-in/);

  await signInAs("kari");
  await ann.page.getByText("is not linked to this account").waitFor();
  const invitation = await loft(cluster, "user", "invite", "kari@yard.example");
  async function acceptAs(link: string, login: string): Promise<void> {
    await ann.page.goto(link);
    await ann.page.getByText("You are invited").waitFor();
    await signInAs(login);
  }
  await acceptAs(invitation, "kari");
  await ann.opened();
  await ann.says("me", /Kari@yard.example/);
  assert.doesNotMatch(ann.page.url(), /code|state/);
  await ann.move("A", [50, 0]);
  await bob.has({ "A.x": 500 });

  const token = await ann.page.evaluate(() => localStorage.getItem("loft/main/secret"));
  const status = async () =>
    (await fetch(`${page}nodes`, { headers: { authorization: `Bearer ${token}` } })).status;
  assert.equal(await status(), 200);
  await ann.choose("sign-out");
  await ann.says("cover", /Sign in to main/);
  await ann.the("provider").waitFor();
  assert.equal(await status(), 401);

  await acceptAs(invitation, "kari+heir");
  await ann.page.getByText("That invitation has been used").waitFor();
  await loft(cluster, "user", "add", "ola@yard.example", "--role", "editor");
  await bob.choose("users");
  await bob.the("user-invite").last().click();
  await bob.says("users-note", /is ola@yard.example from then on/);
  const copied = await bob.page.evaluate(() => navigator.clipboard.readText());
  await acceptAs(`${page}#${copied.split("#")[1]}`, "ola+stated");
  await ann.says("me", /ola@yard.example/);
  await ann.choose("sign-out");
  await loft(cluster, "user", "link", "kari@yard.example", "kari+heir");
  await signInAs("kari+heir");
  await ann.says("me", /Kari@yard.example/);
  await ann.page.close();
});

scenario(
  "the command line signs in through a provider, which may add new users",
  { layout },
  async ({ ann, cluster }) => {
    const port = await freePort();
    await useProvider(cluster, [`http://127.0.0.1:${port}/`], true, "--new-users", "viewer");
    const file = join(dirname(cluster.file), "ola.json");
    writeFileSync(file, JSON.stringify({ ...JSON.parse(readFileSync(cluster.file, "utf8")), secret: "" }));

    const command = start([LOFT, "sign-in", "--cluster", file, "--port", String(port)]);
    const ended = once(command.child, "exit");
    await ann.page.goto(await command.line());
    await logIn(ann.page, "ola");
    assert.deepEqual(await ended, [0, null], command.errors());
    assert.match(await loft(cluster, "user", "list"), /ola@yard.example\s+viewer/);
    await ann.open(JSON.parse(readFileSync(file, "utf8")).url);
    await ann.says("me", /ola@yard.example\s+View only/);

    const link = await loft(cluster, "user", "add", "Kari", "--role", "editor");
    const invited = start([LOFT, "sign-in", "--cluster", file, "--port", String(port), "--invitation", link]);
    const accepted = once(invited.child, "exit");
    await ann.page.context().clearCookies();
    await ann.page.goto(await invited.line());
    await logIn(ann.page, "kari");
    assert.deepEqual(await accepted, [0, null], invited.errors());
    await ann.open(JSON.parse(readFileSync(file, "utf8")).url);
    await ann.says("me", /Kari/);
  },
);

scenario("only a tab that can know says that all is saved", { layout }, async ({ ann, bob, cluster }) => {
  await openAs(ann, pageAt(cluster, 0), await addUser(cluster, "Ann", "editor"));
  await openAs(bob, pageAt(cluster, 1), await addUser(cluster, "Bob", "viewer"));
  for (const user of ["Ann", "Bob"]) await loft(cluster, "token", "revoke", "--user", user);
  await ann.says("signed-out", /revoked\. All your edits are saved/);
  await bob.says("signed-out", /revoked/);
  assert.doesNotMatch(await bob.the("signed-out").innerText(), /saved/);
  for (const tab of [ann, bob]) await tab.page.close();
});

scenario("what is half typed when a sign-in ends is never called saved", { layout }, async (scene) => {
  const { ann, bob, cluster } = scene;
  await openAs(ann, pageAt(cluster, 0), await addUser(cluster, "Ann", "editor"));
  await openAs(bob, pageAt(cluster, 1), await addUser(cluster, "Bob", "editor"));
  await ann.click("A", 2);
  await ann.the("prompt").pressSequentially("Sea ch");
  await bob.select("B");
  await bob.the("equation").pressSequentially("B.x = A.ri");
  for (const user of ["Ann", "Bob"]) await loft(cluster, "token", "revoke", "--user", user);
  assert.match(await ann.the("signed-out").innerText(), /You have 1 unsaved edit, kept in this browser/);
  assert.match(
    await bob.the("signed-out").innerText(),
    /revoked\. What you were typing .* has not been added/,
  );
  await bob.page.close();

  const loaded = ann.page.waitForEvent("load");
  await ann.enter("secret", await loft(cluster, "token", "create", "Ann"));
  await loaded;
  await ann.opened();
  await ann.has({ "A.label": "Sea ch" });
});

scenario("a tab stays its user's, and all tabs sign out together", { layout }, async (scene) => {
  const { ann, bob, cluster, openTab } = scene;
  const page = pageAt(cluster, 0);
  await openAs(ann, page, await addUser(cluster, "Ann", "editor"));
  const eve = await openTab(0, `${page}#secret=${await addUser(cluster, "Eve", "editor")}&${VIEW}`);
  await ann.choose("releases");
  await ann.enter("release-name", "rev-A");
  await ann.says("release", /released by Ann/);
  await ann.page.reload();
  await ann.opened();
  await ann.says("me", /Ann/);
  const third = await openTab(0, page);
  await third.says("me", /Eve/);

  await ann.setOnline(false);
  await ann.click("A", 2);
  await ann.the("prompt").pressSequentially("Bilge");
  await eve.choose("sign-out");
  for (const tab of [ann, eve, third]) await tab.says("cover", /Sign in to main/);
  const kept = await ann.page.evaluate(() => Object.keys({ ...localStorage, ...sessionStorage }));
  assert.doesNotMatch(kept.join(), /secret|offered/);
  await openAs(ann, page, await loft(cluster, "token", "create", "Ann"));
  await bob.has({ "A.label": "Bilge" });
  for (const tab of [eve, third]) await tab.page.close();
});

scenario(
  "signing out reaches this browser at other nodes, and no other browser",
  { layout },
  async (scene) => {
    const { ann, bob, cluster, openTab } = scene;
    const token = await addUser(cluster, "Ann", "editor");
    const named = (node: number) => pageAt(cluster, node).replace("127.0.0.1", `n${node}.yard.localhost`);
    await openAs(bob, pageAt(cluster, 1), token);
    for (const at of [named, (node: number) => pageAt(cluster, node)]) {
      await openAs(ann, at(0), token);
      const open = await openTab(0, `${at(1)}#secret=${token}&${VIEW}`);
      const closed = await openTab(0, `${at(2)}#secret=${token}&${VIEW}`);
      await closed.page.goto("about:blank");
      await ann.choose("sign-out");
      for (const tab of [ann, open]) await tab.says("cover", /Sign in to main/);
      await closed.page.goto(at(2));
      await closed.says("cover", /Sign in to main/);

      await openAs(open, at(1), token);
      await open.page.reload();
      await open.opened();
      await open.says("me", /Ann/);
      for (const tab of [open, closed]) await tab.page.close();
    }
    await bob.page.reload();
    await bob.opened();
    await bob.says("me", /Ann/);
    await ann.page.close();
  },
);

scenario("signing out reaches a secret that an earlier release stored", { layout }, async (scene) => {
  const { ann, cluster, openTab } = scene;
  const token = await addUser(cluster, "Ann", "editor");
  await openAs(ann, pageAt(cluster, 0), token);
  const old = await openTab(0, `${pageAt(cluster, 1)}#secret=${token}&${VIEW}`);
  await old.page.evaluate(() => localStorage.removeItem("loft/main/secret/since"));
  await old.page.goto("about:blank");
  await ann.choose("sign-out");
  await ann.says("cover", /Sign in to main/);
  await old.page.goto(pageAt(cluster, 1));
  await old.says("cover", /Sign in to main/);
  await openAs(old, pageAt(cluster, 1), token);
  await old.says("me", /Ann/);
  await ann.page.close();
});

scenario("signing out reaches a node at an unrelated host", { layout }, async (scene) => {
  const { ann, cluster, openTab } = scene;
  const token = await addUser(cluster, "Ann", "editor");
  const here = pageAt(cluster, 0).replace("127.0.0.1", "localhost");
  await openAs(ann, here, token);
  const elsewhere = await openTab(0, cluster.urlAt(1));
  await openAs(elsewhere, pageAt(cluster, 1), token);
  await ann.choose("sign-out");
  await elsewhere.the("secret").waitFor();
  await ann.the("secret").waitFor();
  assert.equal(ann.page.url().split("#")[0], here);
  await elsewhere.page.reload();
  await elsewhere.says("cover", /Sign in to main/);
  await Promise.all([ann.page.close(), elsewhere.page.close()]);
});

scenario(
  "signing out ends a token that is stored at a host which it cannot reach",
  { layout },
  async (scene) => {
    const { ann, bob, cluster, openTab } = scene;
    const token = await addUser(cluster, "Ann", "editor");
    const here = pageAt(cluster, 0);
    const missed = pageAt(cluster, 1).replace("127.0.0.1", "localhost");
    await openAs(bob, here, token);
    await openAs(ann, here, token);
    const other = await openTab(0, `${missed}#secret=${token}&${VIEW}`);
    const stored = await other.page.evaluate(() => JSON.stringify(localStorage));
    assert.ok(!stored.includes(token), "the pasted token is stored");
    await other.page.goto("about:blank");
    await ann.choose("sign-out");
    await ann.says("cover", /Sign in to main/);
    await other.page.goto(missed);
    await other.says("cover", /Sign in to main/);

    await openAs(other, missed, token);
    for (const tab of [other, bob]) {
      await tab.page.reload();
      await tab.opened();
      await tab.says("me", /Ann/);
    }
    await ann.page.close();
  },
);

for (const [where, host] of [
  ["a node", "127.0.0.1"],
  ["another such host", "other.localhost"],
])
  scenario(
    `a sign-out at ${where} ends somebody else's sign-in at a host that no node knows`,
    { layout },
    async ({ ann, bob, cluster, openTab }) => {
      const token = await addUser(cluster, "Kari", "editor");
      const missed = pageAt(cluster, 1).replace("127.0.0.1", "localhost");
      await openAs(bob, pageAt(cluster, 1), token);
      const other = await openTab(0, `${missed}#secret=${token}&${VIEW}`);
      await other.page.goto("about:blank");
      const [word] = (await ann.page.context().cookies()).filter(({ name }) => name.startsWith("loft-word-"));
      const headers = { authorization: `Bearer ${word.value}`, "content-type": "application/json" };
      const alone = { method: "POST", headers, body: '{"reached":[]}' };
      assert.equal((await fetch(`${pageAt(cluster, 0)}sign-out/slip`, alone)).status, 401);
      await openAs(
        ann,
        pageAt(cluster, 2).replace("127.0.0.1", host),
        await addUser(cluster, "Ann", "editor"),
      );
      await ann.choose("sign-out");
      await ann.says("cover", /Sign in to main/);
      await ann.says("unfinished-sign-out", /^$/);
      await other.page.goto(missed);
      await other.says("cover", /revoked/);
      await bob.page.reload();
      await bob.opened();
      await bob.says("me", /Kari/);
      await Promise.all([ann.page.close(), other.page.close()]);
    },
  );

scenario(
  "a sign-out that finds no arbiter says so, and is made once there is one",
  { layout },
  async (scene) => {
    const { ann, cluster, openTab } = scene;
    const token = await addUser(cluster, "Ann", "editor");
    const missed = pageAt(cluster, 1).replace("127.0.0.1", "localhost");
    await openAs(ann, pageAt(cluster, 0), token);
    const other = await openTab(0, `${missed}#secret=${token}&${VIEW}`);
    await other.page.goto("about:blank");
    const others = [1, 2].map((site) => cluster.at(site)[0].name);
    for (const name of others) await cluster.kill(name);
    await ann.choose("sign-out");
    await ann.says("cover", /The cluster has yet to hear of the sign-out/);
    for (const name of others) await cluster.restart(name);
    await ann.says("unfinished-sign-out", /^$/);
    await other.page.goto(missed);
    await other.says("cover", /revoked/);
    await Promise.all([ann.page.close(), other.page.close()]);
  },
);

scenario(
  "a sign-out names a host that is down, and reaches it once it is back",
  { layout },
  async (scene) => {
    const { ann, cluster, openTab } = scene;
    const here = pageAt(cluster, 0).replace("127.0.0.1", "localhost");
    await openAs(ann, here, await addUser(cluster, "Ann", "editor"));
    const other = await openTab(0, cluster.urlAt(1));
    await openAs(other, pageAt(cluster, 1), await addUser(cluster, "Kari", "editor"));
    const isThere = (url: URL) => url.hostname === "127.0.0.1";
    await ann.page.context().route(isThere, (route) => route.abort());
    await ann.choose("sign-out");
    await ann.says("cover", /Signed out at localhost\./);
    await ann.says("unfinished-sign-out", /has not reached 127\.0\.0\.1/);
    await other.says("me", /Kari/);
    await ann.page.context().unroute(isThere);
    await other.the("secret").waitFor();
    await ann.the("secret").waitFor();
    await ann.says("unfinished-sign-out", /^$/);
    await Promise.all([ann.page.close(), other.page.close()]);
  },
);

scenario(
  "a sign-out at a host that no node knows ends somebody else's sign-in at a host that is down",
  { layout, people: 1 },
  async ({ ann, cluster, openTab }) => {
    const here = pageAt(cluster, 0).replace("127.0.0.1", "localhost");
    const kari = await openTab(0, cluster.urlAt(1));
    await openAs(kari, pageAt(cluster, 1), await addUser(cluster, "Kari", "editor"));
    await kari.page.goto("about:blank");
    // The browser now reaches both hosts, so it could link them.
    await openAs(ann, here, await addUser(cluster, "Ann", "editor"));
    const isThere = (url: URL) => url.hostname === "127.0.0.1";
    await ann.page.context().route(isThere, (route) => route.abort());
    await ann.choose("sign-out");
    await ann.says("unfinished-sign-out", /^(?!.*yet to hear).*has not reached 127\.0\.0\.1/s);
    await ann.page.close();
    await (await cluster.native(1)).digest();
    await kari.page.context().unroute(isThere);
    await kari.page.goto(pageAt(cluster, 1));
    await kari.the("secret").waitFor();
    await openAs(kari, pageAt(cluster, 1), await loft(cluster, "token", "create", "Kari"));
    await kari.page.reload();
    await kari.opened();
    await kari.says("me", /Kari/);
    await kari.page.close();
  },
);

scenario(
  "signing out ends what stands for the secret at a host which it cannot reach",
  { layout, people: 1 },
  async ({ ann, cluster, openTab }) => {
    const missed = pageAt(cluster, 1).replace("127.0.0.1", "localhost");
    const secret =
      new URLSearchParams(new URL(cluster.urlAt(0)).hash.slice(1)).get("secret") ?? assert.fail();
    const other = await openTab(0, `${missed}#secret=${secret}&${VIEW}`);
    const stored = await other.page.evaluate(() => JSON.stringify(localStorage));
    assert.ok(!stored.includes(secret), "the secret is stored");
    await other.page.goto("about:blank");
    await ann.choose("sign-out");
    await ann.says("cover", /Sign in to main/);
    await other.page.goto(missed);
    await other.says("cover", /Sign in to main/);
    await openAs(other, missed, secret);
    await ann.page.close();
  },
);

scenario("a sign-in link works wherever it is put", { layout }, async ({ ann, cluster }) => {
  const page = pageAt(cluster, 0);
  const linkOf = async (name: string) => `${page}#secret=${await addUser(cluster, name, "editor")}`;
  async function becomesUser(name: RegExp): Promise<void> {
    await ann.the("me").filter({ hasText: name }).waitFor();
    await ann.opened();
    assert.doesNotMatch(ann.page.url(), /secret/);
  }
  await ann.page.goto(await linkOf("Ann"));
  await becomesUser(/Ann/);
  await loft(cluster, "token", "revoke", "--user", "Ann");
  await ann.the("signed-out").waitFor();
  await ann.page.goto(await linkOf("Eve"));
  await becomesUser(/Eve/);

  // A wrong link signs nobody out.
  await ann.page.goto(`${page}#secret=wrong`);
  await ann.the("sign-in-problem").getByText("The secret is wrong").waitFor();
  await ann.page.reload();
  await becomesUser(/Eve/);

  await ann.choose("sign-out");
  await ann.enter("secret", ` ${await linkOf("Ida")}&${VIEW}`);
  await becomesUser(/Ida/);
  await ann.choose("sign-out");
  await ann.the("secret").waitFor();
  await ann.page.goto(await linkOf("Ola"));
  await becomesUser(/Ola/);
});

scenario("a double click on Remove removes one user", { layout }, async ({ ann, cluster }) => {
  for (const name of ["Ida", "Kari", "Ola"]) await loft(cluster, "user", "add", name, "--role", "editor");
  await ann.choose("users");
  await ann.doubleClick(ann.the("user-remove").first(), () => ann.says("question", /Remove Ida/));
  await ann.doubleClick(ann.the("confirm"), () => becomes(() => ann.the("user-row").count(), 2));
  await ann.enter("user-name", "Per");
  await ann.says("users-note", /Added Per/);
  await becomes(() => ann.the("user-row").locator("td:first-child").allInnerTexts(), ["Kari", "Ola", "Per"]);
});

scenario(
  "a link to a release opens that release after signing in",
  { layout },
  async ({ ann, bob, cluster }) => {
    const page = pageAt(cluster, 0);
    await loft(cluster, "user", "add", "Kari@yard.example", "--role", "editor");
    await useProvider(cluster, [page], false);
    await loft(cluster, "user", "link", "Kari@yard.example", "kari");
    await loft(cluster, "release", "create", "rev-A");
    await bob.move("A", [50, 0]);
    await bob.sync();
    await ann.choose("sign-out");
    await ann.says("cover", /Sign in to main/);
    await ann.the("provider").waitFor();
    await ann.page.goto(`${page}?release=rev-A#shape=A`);
    await ann.the("provider").click();
    await logIn(ann.page, "kari");
    await ann.says("release-bar", /rev-A/);
    await ann.opened();
    await ann.has({ "A.x": 450 });
    await ann.page.close();
  },
);

scenario(
  "a tab follows what became of its sign-in while it could not be told",
  { layout },
  async ({ ann, bob, cluster }) => {
    await openAs(ann, pageAt(cluster, 0), await addUser(cluster, "Ann", "editor"));
    await ann.setOnline(false);
    await ann.is("offline");
    await loft(cluster, "user", "role", "Ann", "viewer");
    await ann.the("status").click();
    await ann.the("offline-toggle").click();
    await ann.says("me", /View only/);

    await loft(cluster, "release", "create", "rev-A");
    await ann.open(`${pageAt(cluster, 0)}?release=rev-A`);
    await loft(cluster, "user", "remove", "Ann");
    await ann.the("secret").waitFor();

    await bob.setOnline(false);
    await bob.move("A", [50, 0]);
    await bob.stored();
    await bob.choose("sign-out");
    await bob.says("sign-in-problem", /\d+ unsaved edits?, kept in this browser/);
    for (const tab of [ann, bob]) await tab.page.close();
  },
);

scenario(
  "a sign-in that ends tells of the edits that another tab has left",
  { layout },
  async ({ ann, cluster }) => {
    const token = await addUser(cluster, "Ann", "editor");
    const other = await Tab.blank(ann.page.context());
    for (const tab of [ann, other]) await openAs(tab, pageAt(cluster, 0), token);
    await ann.setOnline(false);
    await ann.select("A");
    await ann.enter("attr-label", "Bilge");
    await ann.stored();
    await ann.page.close();
    await other.says("status", /1 unsaved edit from another tab/);
    await loft(cluster, "token", "revoke", "--user", "Ann");
    await other.says("signed-out", /1 unsaved edit, kept in this browser/);
    await other.page.close();
  },
);

scenario("signing out tells of the edits that another tab has left", { layout }, async ({ ann, openTab }) => {
  const other = await openTab(0);
  await ann.setOnline(false);
  await ann.select("A");
  await ann.enter("attr-label", "Bilge");
  await ann.stored();
  await ann.page.close();
  await other.says("status", /1 unsaved edit from another tab/);
  await other.choose("sign-out");
  await other.says("sign-in-problem", /1 unsaved edit, kept in this browser/);
  await other.page.close();
});

function refuseToLeave({ page }: Tab): void {
  page.removeAllListeners("dialog");
  page.on("dialog", (dialog) => dialog.dismiss());
}

scenario("a comment's draft keeps no tab signed in", { layout }, async ({ ann, openTab }) => {
  const other = await openTab(0);
  refuseToLeave(ann);
  await ann.select("A");
  await ann.the("comment-on").click();
  await ann.the("comment-text").fill("x");
  await ann.press("Escape");
  await other.choose("sign-out");
  for (const tab of [ann, other]) await tab.says("cover", /Sign in to main/);
  for (const tab of [ann, other]) await tab.page.close();
});

scenario(
  "a tab that stays for its unstored edits is signed out too",
  { layout },
  async ({ ann, openTab }) => {
    const other = await openTab(0);
    refuseToLeave(ann);
    await ann.fillStorage();
    await ann.setOnline(false);
    await ann.move("A", [50, 0]);
    await ann.says("status", /only in this tab/);
    await Promise.all([ann.page.waitForEvent("dialog"), other.choose("sign-out")]);
    await ann.says("cover", /You are signed out/);
    await becomes(async () => ann.page.workers().length, 0);
    assert.equal(await ann.the("canvas").count(), 0);
    const [file] = await Promise.all([ann.page.waitForEvent("download"), ann.the("download-copy").click()]);
    assert.match(readFileSync(await file.path(), "utf8"), /"x":500/);
    for (const tab of [ann, other]) await tab.page.close();
  },
);
