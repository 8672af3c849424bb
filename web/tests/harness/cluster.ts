/** A cluster of real processes, and a native copy of its layout. */

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { cpSync, mkdtempSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { eventually } from "./wait";

export const LOFT = resolve(process.env.LOFT ?? "../target/debug/loft");

type Node = { name: string; site: string; address: string; pid: number; command: string[] };
type Line = Record<string, unknown>;

const running = new Set<ChildProcess>();
process.on("exit", () => {
  for (const child of running) child.kill();
});

/** Starts a program that ends with this one at the latest. */
export function start([program, ...args]: string[], cwd?: string) {
  const child = spawn(program, args, { cwd });
  let errors = "";
  child.stderr.on("data", (text) => {
    errors = (errors + text).slice(-4000);
  });
  running.add(child);
  const ended = once(child, "exit").finally(() => running.delete(child));
  let lines: AsyncIterator<string> | undefined;
  return {
    child,
    /** The end of its standard error. */
    errors: () => errors,
    async line(): Promise<string> {
      lines ??= createInterface({ input: child.stdout })[Symbol.asyncIterator]();
      const { done, value } = await lines.next();
      assert(!done, `loft ${args[0]} has ended:\n${errors}`);
      return value;
    },
    async stop(): Promise<void> {
      child.kill();
      await ended;
    },
  };
}

export function temporaryFolder(): string {
  return mkdtempSync(join(tmpdir(), "loft-browser-"));
}

const [LOW_PORT, HIGH_PORT] = (process.env.LOFT_PORTS ?? "12000-32000").split("-").map(Number);
const CLAIM_OFFSET = 20_000;

/** Claims a port until this process ends, as crates/cluster/src/ports.rs does. */
export function freePort(): Promise<number> {
  return eventually(async () => {
    const port = randomInt(LOW_PORT, HIGH_PORT);
    const claim = createSocket("udp4").unref();
    await once(claim.bind(port + CLAIM_OFFSET, "127.0.0.1"), "listening");
    const listener = createServer().listen(port, "127.0.0.1");
    await once(listener, "listening");
    await once(listener.close(), "close");
    return port;
  });
}

export class Cluster {
  readonly file: string;
  readonly nodes: Node[];
  readonly sites: string[];
  private readonly url: string;

  private constructor(
    private readonly folder: string,
    private readonly programs: ReturnType<typeof start>[],
  ) {
    this.file = join(folder, "data", "cluster.json");
    const { nodes, url } = JSON.parse(readFileSync(this.file, "utf8"));
    [this.nodes, this.url] = [nodes, url];
    this.sites = [...new Set(this.nodes.map((node) => node.site))];
  }

  /** Runs `loft up` with further options, on the lines of a layout file if there are any. */
  static async start(options: string[], layout: Line[] = []): Promise<Cluster> {
    const folder = temporaryFolder();
    const file = join(folder, "layout.jsonl");
    writeFileSync(file, layout.map((line) => `${JSON.stringify(line)}\n`).join(""));
    const imports = layout.length > 0 ? ["--import", file] : [];
    const up = start([LOFT, "up", "--dir", join(folder, "data"), "--allow-faults", ...imports, ...options]);
    assert.match(await up.line(), /^ready/);
    return new Cluster(folder, [up]);
  }

  /** Runs `loft up` on a copy of the data folder of a stored sample. */
  static async reopen(sample: string): Promise<Cluster> {
    const folder = temporaryFolder();
    cpSync(join(sample, "data"), join(folder, "data", "a-1"), { recursive: true });
    cpSync(join(sample, "nodes.json"), join(folder, "data", "nodes.json"));
    const up = start([LOFT, "up", "--dir", join(folder, "data"), "--port", String(await freePort())]);
    assert.match(await up.line(), /^ready/);
    return new Cluster(folder, [up]);
  }

  /** The editor's address at the first server of a site. */
  urlAt(site: number): string {
    const url = new URL(this.url);
    url.host = this.at(site)[0].address;
    return url.href;
  }

  at(site: number): Node[] {
    return this.nodes.filter((node) => node.site === this.sites[site]);
  }

  /** Runs a further command, such as a new node, for as long as the cluster. */
  run(words: string[]): void {
    this.programs.push(start([LOFT, ...words]));
  }

  /** Runs a command against the cluster to its end, and returns what it printed. */
  command(...words: string[]): string {
    return execFileSync(LOFT, [...words, "--cluster", this.file], { encoding: "utf8", stdio: "pipe" });
  }

  /** Where sites have one server each, a tab cannot save once these are gone. */
  firstAtEachSite(): string[] {
    return this.sites.map((_, site) => this.at(site)[0].name);
  }

  /** Drops all that each pair's first node or site sends to its second. */
  cut(...pairs: [string, string][]): void {
    writeFileSync(join(this.folder, "data", "cuts.json"), JSON.stringify(pairs));
  }

  signal(name: string, signal: "SIGSTOP" | "SIGCONT"): void {
    process.kill(this.node(name).pid, signal);
  }

  async kill(name: string): Promise<void> {
    const { pid } = this.node(name);
    process.kill(pid, "SIGKILL");
    await eventually(() => assert.throws(() => process.kill(pid, 0)));
  }

  async restart(name: string): Promise<void> {
    const node = this.node(name);
    const program = start(node.command);
    this.programs.push(program);
    node.pid = program.child.pid as number;
    await eventually(async () => (await fetch(`http://${node.address}/`)).text());
  }

  /** Copies every server's folder. The function returned puts them all back, which loses what was saved meanwhile. */
  async keepState(): Promise<() => Promise<void>> {
    const whileDown = async (change: (folder: string) => void) => {
      for (const { name } of this.nodes) await this.kill(name);
      for (const { command } of this.nodes) change(command[command.indexOf("--dir") + 1]);
      for (const { name } of this.nodes) await this.restart(name);
    };
    await whileDown((folder) => cpSync(folder, `${folder}.kept`, { recursive: true }));
    return () =>
      whileDown((folder) => {
        rmSync(folder, { recursive: true });
        renameSync(`${folder}.kept`, folder);
      });
  }

  /** Cuts every link to and from some sites, and mends the rest. */
  isolate(...sites: number[]): void {
    const pairs = sites.flatMap((site) => {
      const name = this.sites[site];
      return this.sites
        .filter((other) => other !== name)
        .flatMap((other) => [
          [name, other],
          [other, name],
        ]);
    });
    const file = join(this.folder, "data", "cuts.json");
    writeFileSync(`${file}.new`, JSON.stringify(pairs));
    renameSync(`${file}.new`, file);
  }

  async native(site: number, ...options: string[]): Promise<NativeCopy> {
    const words = [LOFT, "client", "--cluster", this.file, "--site", this.sites[site], ...options];
    const program = start(words, this.folder);
    this.programs.push(program);
    assert.equal(JSON.parse(await program.line()).event, "ready");
    return new NativeCopy(program, join(this.folder, "export.jsonl"));
  }

  async stop(): Promise<void> {
    await Promise.all(this.programs.map((program) => program.stop()));
    rmSync(this.folder, { recursive: true });
  }

  private node(name: string): Node {
    return this.nodes.find((node) => node.name === name) ?? assert.fail(`there is no node ${name}`);
  }
}

/** `loft client`. */
export class NativeCopy {
  constructor(
    private readonly program: ReturnType<typeof start>,
    private readonly exportPath: string,
  ) {}

  /** Makes a request, and returns the next event of a kind. */
  async ask(request: Line, event: string): Promise<Line> {
    this.program.child.stdin.write(`${JSON.stringify(request)}\n`);
    for (;;) {
      const answer = JSON.parse(await this.program.line());
      assert.notEqual(answer.event, "refused", answer.message);
      if (answer.event === event) return answer;
    }
  }

  async digest(): Promise<unknown> {
    await this.ask({ op: "sync" }, "synced");
    return (await this.ask({ op: "digest" }, "digest")).digest;
  }

  close(): Promise<void> {
    return this.program.stop();
  }

  /** The lines of an export. */
  async export(): Promise<Line[]> {
    await this.ask({ op: "sync" }, "synced");
    await this.ask({ op: "export", path: this.exportPath }, "exported");
    const lines = readFileSync(this.exportPath, "utf8").split("\n").filter(Boolean);
    return lines.map((line) => JSON.parse(line));
  }
}
