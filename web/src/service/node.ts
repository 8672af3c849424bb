/** When a service worker stops waiting for its node. */

const PATIENCE_MS = 3000;

export function nodeOr(fresh: Promise<Response>, own: Response): Promise<Response> {
  // A proxy answers for a node that is down.
  const usable = fresh.then((answer) => (answer.status >= 500 ? own : answer)).catch(() => own);
  return Promise.race([usable, new Promise<Response>((resolve) => setTimeout(resolve, PATIENCE_MS, own))]);
}
