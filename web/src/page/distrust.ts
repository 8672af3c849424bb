/**
 * Finds out that a node at the page's address shows a certificate which this browser does not trust, as a restored cluster's does.
 * A socket or a request then fails just as with no network. Only the registering of a service worker names the cause.
 */

import { toast } from "./panels/toasts";
import { latest, send } from "./worker";

const ASK_EVERY_MS = 1000;

/** No node has this script, so nothing is ever registered. */
function isDistrusted(): Promise<boolean> {
  return navigator.serviceWorker.register("absent.js", { scope: "absent/" }).then(
    () => false,
    (error) => error instanceof DOMException && error.name === "SecurityError",
  );
}

const isUnexplained = ({ status } = latest) =>
  status?.state === "offline" && !status.paused && !status.unknown;

/** Has a tab that seems offline treat such a node as another cluster's. A stored copy needs none of this. */
export async function watchForDistrust(): Promise<void> {
  while (location.protocol === "https:" && navigator.serviceWorker) {
    await new Promise((resolve) => setTimeout(resolve, ASK_EVERY_MS));
    if (latest.kept || !isUnexplained() || !(await isDistrusted()) || !isUnexplained()) continue;
    send("suspectAnotherCluster");
    const text =
      "This browser does not trust the certificate that is now shown at this address. If the cluster has been restored from a backup, this tab may be the last to have the changes since.";
    toast({ key: "distrust", tone: "warning", text });
  }
}
