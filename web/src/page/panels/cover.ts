/** What covers the page until the layout is open, or when it cannot be. */

import { layout, rememberSecret } from "../address";
import { type Child, fill, h } from "../dom";
import { on } from "../worker";

export const cover = h("div", { class: "cover", testid: "cover" });

function show(title: string, ...rest: Child[]): void {
  cover.hidden = false;
  fill(cover, h("div", {}, h("img", { src: "icon.svg", alt: "" }), h("h1", {}, title), ...rest));
}

export function hideCover(): void {
  cover.hidden = true;
}

export function showSignIn(wrong: boolean): void {
  const input = h("input", {
    type: "password",
    autocomplete: "off",
    testid: "secret",
    placeholder: "The cluster’s secret",
    required: true,
  });
  const submit = (event: Event) => {
    event.preventDefault();
    rememberSecret(input.value.trim());
    location.reload();
  };
  show(
    `Sign in to ${layout}`,
    h(
      "p",
      {},
      "Open the link that ",
      h("code", {}, "loft up"),
      " printed, or paste the secret from ",
      h("code", {}, "cluster.json"),
      ".",
    ),
    h("form", { on: { submit } }, input, h("button", { class: "button primary" }, "Open")),
    wrong && h("p", { class: "error" }, "That is not this cluster’s secret."),
  );
  input.focus();
}

export function showFailure(cause: string): void {
  show(
    "The editor has stopped",
    h("p", {}, "Edits that were stored in this browser will be delivered when you reload."),
    h("p", { class: "error" }, cause),
    h(
      "button",
      { type: "button", class: "button primary", on: { click: () => location.reload() } },
      "Reload",
    ),
  );
}

const detail = h("p");
show(`Opening ${layout}`, h("div", { class: "progress" }), detail);
on("status", ({ cause }) => fill(detail, cause && `Still trying: ${cause}.`));
