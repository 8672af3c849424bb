/** Threads: their pins, their card, search and the inbox. */

import { scenario } from "../harness/scenario";
import { plant, shot } from "./shot";

scenario("comments", { layout: plant }, async ({ ann, cluster }) => {
  await ann.the("comments-toggle").click();
  await shot(ann, "comments-none");
  cluster.command("comment", "add", "--shape", "HX1", "@admin can the tubes be drawn with the boiler there?");
  cluster.command("comment", "add", "--at", "900,600", `Room for a hatch? ${"W".repeat(300)}`);
  await ann.the("tool-comment").click();
  await ann.click("PU1");
  await ann.enter("comment-text", "This pump needs 600 mm in front of it.\nThe maker’s drawing says so.");
  await ann.the("thread-resolve").waitFor();
  await ann.enter("comment-text", "I will move the filter down.");
  await ann.select("PU1");
  await ann.the("losses-open").click();
  await shot(ann, "comments-thread");
  await ann.the("comments-back").click();
  await ann.the("search-open").click();
  await ann.the("search").fill("pump");
  await shot(ann, "comments-search");
});
