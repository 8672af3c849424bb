/** Who is signed in, in the top bar and in the main menu. */

import { h } from "../dom";
import { icon } from "../icons";
import type { MenuItem } from "../panels/menu";
import { latest } from "../worker";
import { isDemotion } from "./demotion";
import { canEdit, me, signOut } from "./session";
import { showSignedOut } from "./sign-in";
import { showUsers } from "./users";

export function userBadge(): HTMLElement {
  const until =
    me.expires_s === null
      ? "with the cluster’s secret"
      : `until ${new Date(me.expires_s * 1000).toLocaleString()}`;
  return h(
    "span",
    { class: "me", testid: "me", title: `Signed in as ${me.name}, ${me.role}, ${until}` },
    icon("user"),
    h("b", {}, me.name),
    !canEdit() && h("em", {}, "View only"),
  );
}

export function userMenu(): (MenuItem | false)[] {
  return [
    me.role === "administrator" && { label: "Users…", icon: "user", testid: "menu-users", run: showUsers },
    latest.status?.state === "refused" &&
      !isDemotion(latest.status.cause) && {
        label: "Sign in again…",
        icon: "user",
        testid: "menu-sign-in",
        run: showSignedOut,
      },
    { label: "Sign out", icon: "sign-out", testid: "menu-sign-out", run: signOut },
  ];
}
