// Calls from the main process to its children. A child ends when its parent does.

import { fork } from "node:child_process";
import { performance } from "node:perf_hooks";

type Service = Record<string, (argument: never) => unknown>;

/** Milliseconds on a clock that all processes of this machine share. */
export const now = () => Number(process.hrtime.bigint()) / 1e6;

let lastUse = performance.eventLoopUtilization();

/** The part of the time since the last call for which this process's one thread was working. */
export function busy(_: null): number {
  const { utilization } = performance.eventLoopUtilization(lastUse);
  lastUse = performance.eventLoopUtilization();
  return utilization;
}

/** Starts a module that calls `serve`. Make one call at a time. */
export function start<S extends Service>(module: string) {
  const child = fork(new URL(module, import.meta.url), { serialization: "advanced" });
  child.on("exit", (code, signal) => {
    throw new Error(`${module} ended early, with ${signal ?? code}`);
  });
  process.on("exit", () => child.kill("SIGKILL"));
  return <Name extends keyof S>(name: Name, argument: Parameters<S[Name]>[0]) =>
    new Promise<Awaited<ReturnType<S[Name]>>>((resolve) => {
      child.once("message", resolve as (answer: unknown) => void).send({ name, argument });
    });
}

export function serve(service: Service): void {
  process.on("message", async ({ name, argument }: { name: string; argument: never }) => {
    process.send?.((await service[name](argument)) ?? null);
  });
  process.on("disconnect", () => process.exit());
}
