/** The editor behind a proxy. */

import assert from "node:assert/strict";
import { createServer, request } from "node:http";
import { connect } from "node:net";
import { pipeline } from "node:stream";
import { freePort } from "./harness/cluster";
import { box, scenario } from "./harness/scenario";
import { VIEW } from "./harness/users";
import { becomes } from "./harness/wait";

const layout = [box("A", 450, 150)];

/** Serves a node under `/loft/`. Gives its address, and the paths that it was asked for outside that. */
async function proxyOf(address: string) {
  const [[host, port], own] = [address.split(":"), await freePort()];
  const strays: string[] = [];
  const inside = (path = "") => {
    if (!path.startsWith("/loft/")) strays.push(path);
    return path.slice("/loft".length);
  };
  const proxy = createServer((asked, response) => {
    const { method, headers } = asked;
    const passed = request({ host, port, path: inside(asked.url), method, headers, agent: false }, (answer) =>
      pipeline(answer, response.writeHead(answer.statusCode ?? 500, answer.headers), () => {}),
    );
    asked.pipe(passed.on("error", () => response.destroy()));
  }).listen(own, host);
  proxy.on("upgrade", ({ url, headers }, socket) => {
    const [node, lines] = [connect(Number(port), host), Object.entries(headers).map((it) => it.join(": "))];
    node.write([`GET ${inside(url)} HTTP/1.1`, ...lines, "", ""].join("\r\n"));
    pipeline(socket, node, socket, () => {});
  });
  return { root: `http://${host}:${own}/loft`, strays, stop: () => proxy.close().closeAllConnections() };
}

scenario(
  "a tab opens under a proxy's path, and dials no node that does not answer it",
  { layout, options: ["--servers", "3"] },
  async ({ ann, bob, cluster }) => {
    const { root, strays, stop } = await proxyOf(cluster.at(0)[0].address);
    const secret = cluster.urlAt(0).split("#")[1];
    try {
      await ann.page.goto("about:blank");
      await ann.page.context().route(
        ({ href }) => !href.startsWith(root),
        (route) => route.abort(),
      );
      const dialled = new Set<string>();
      ann.page.on("websocket", (socket) => dialled.add(socket.url().split("/layouts/")[0]));
      for (const path of ["/", "/layouts/main"]) {
        await ann.page.goto("about:blank");
        await ann.open(`${root}${path}#${secret}&${VIEW}`);
      }
      await ann.move("A", [100, 0]);
      await bob.has({ "A.x": 550 });
      await ann.choose("export");
      await Promise.all([ann.page.waitForEvent("download"), ann.the("export-go").click()]);
      await becomes(async () => [...dialled], [root.replace("http", "ws")]);
      assert.deepEqual(strays, []);
      await ann.page.close();
    } finally {
      stop();
    }
  },
);
