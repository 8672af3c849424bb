/**
 * Signed-in requests. They go to the node that the copy is connected to, which is known to be alive, or else to the one
 * that served the page. A refusal is thrown, in the server's words.
 */

import { when } from "../model/words";
import { secret } from "./access/secret";
import { ownPath, root } from "./address";
import { latest } from "./worker";

/** The server's refusal. */
export class Refused extends Error {
  constructor(
    readonly status: number,
    message: string,
    /** All that it said, if that was JSON. */
    readonly body: unknown = null,
  ) {
    super(message);
  }
}

/** Where the copy's node is reached, or else the page's. */
export const connectedRoot = () => latest.status?.origin?.replace(/^ws/, "http") ?? root;

export async function request(path: string, init: RequestInit = {}): Promise<Response> {
  const headers = { authorization: `Bearer ${secret()}`, ...init.headers };
  const answer = await fetch(new URL(path, connectedRoot() + ownPath), { ...init, headers }).catch(
    (error) => {
      throw init.signal?.aborted ? error : new Error("the server cannot be reached");
    },
  );
  if (answer.ok) return answer;
  const isJson = answer.headers.get("content-type") === "application/json";
  const body = isJson ? await answer.json() : null;
  throw new Refused(answer.status, (isJson ? body.message : await answer.text()) || answer.statusText, body);
}

export async function requestJson<Answer>(path: string, init: RequestInit = {}): Promise<Answer> {
  return (await request(path, init)).json();
}

export function postJson<Answer>(path: string, body: unknown): Promise<Answer> {
  return requestJson(path, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
  });
}

/** What went wrong, as a sentence. */
export function sentence(error: unknown): string {
  const said = error instanceof Error ? error.message : String(error);
  const cause = said.replace(/\bat (\d{4}-\d\d-\d\dT[\d:.]+Z)/, (_, time) => when(Date.parse(time)));
  return `${cause.charAt(0).toUpperCase()}${cause.slice(1)}.`;
}
