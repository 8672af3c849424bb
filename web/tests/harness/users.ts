/** Users, and tabs that are signed in as them. */

import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { type Cluster, LOFT } from "./cluster";
import type { Tab } from "./tab";

export const VIEW = "view=0,0,1280,800";

export async function loft(cluster: Cluster, ...args: string[]): Promise<string> {
  return (await promisify(execFile)(LOFT, [...args, "--cluster", cluster.file])).stdout.trim();
}

export async function addUser(cluster: Cluster, name: string, role: string): Promise<string> {
  await loft(cluster, "user", "add", name, "--role", role);
  return loft(cluster, "token", "create", name);
}

export function pageAt(cluster: Cluster, site: number): string {
  return cluster.urlAt(site).split("#")[0];
}

export async function openAs(tab: Tab, page: string, token: string): Promise<void> {
  await tab.page.goto("about:blank");
  await tab.open(`${page}#secret=${token}&${VIEW}`);
}
