/** Starting the Chromium that `CHROMIUM` names, or else the one on the path. */

import { execFileSync } from "node:child_process";
import { type Browser, chromium } from "playwright-core";

export const FLAGS = ["--disable-gpu", "--disable-quic"];

export function chromiumPath(): string {
  return process.env.CHROMIUM ?? String(execFileSync("sh", ["-c", "command -v chromium"])).trim();
}

export function launch(): Promise<Browser> {
  return chromium.launch({ executablePath: chromiumPath(), args: FLAGS });
}
