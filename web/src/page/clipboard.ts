/** Copy, cut and paste through the system's clipboard. */

import { deleteMarked } from "./deleting";
import { isCovered, isTyping } from "./dom";
import { toast } from "./panels/toasts";
import { begunHere, call, send } from "./worker";

/** The asynchronous clipboard exists only on secure pages, and a yard's server is often plain HTTP. */
export function writeClipboard(text: string): boolean {
  const write = (event: ClipboardEvent) => {
    event.clipboardData?.setData("text/plain", text);
    event.preventDefault();
  };
  addEventListener("copy", write);
  const written = document.execCommand("copy");
  removeEventListener("copy", write);
  if (!written) toast({ key: "clipboard", tone: "warning", text: "The browser did not allow copying." });
  return written;
}

export function copyLink(link: string): void {
  if (writeClipboard(link)) toast({ key: "clipboard", text: "Link copied." });
}

export async function copySelection(cut: boolean): Promise<void> {
  const remove = begunHere(deleteMarked);
  const [text, marked] = await Promise.all([call("copy", {}), cut && call("markSelection", {})]);
  if (text && writeClipboard(text) && marked) remove(marked);
}

export function listenToPaste(): void {
  addEventListener("paste", (event) => {
    if (isTyping(event.target) || isCovered()) return;
    send("paste", event.clipboardData?.getData("text/plain") ?? "");
  });
}
