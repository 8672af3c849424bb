/** The administrator's dialog: users, their roles and their sign-ins. */

import { writeClipboard } from "../clipboard";
import { fill, h } from "../dom";
import { askFirst, button, openSheet } from "../panels/dialog";
import { postJson, requestJson, sentence } from "../server";
import { ROLES, type Role } from "./session";

const LINK_DAYS = 90;
const MOST_ROWS = 100;

type Listed = { name: string; role: Role | null };

function roleSelect(chosen: Role, options: Parameters<typeof h>[1]): HTMLSelectElement {
  const choices = ROLES.map((role) => h("option", { selected: role === chosen }, role));
  return h("select", { "aria-label": "Role", ...options }, ...choices);
}

export function showUsers(): void {
  let users: Listed[] = [];
  let hasProvider = false;
  const [rows, note] = [h("tbody"), h("p", { role: "status", testid: "users-note" })];
  const say = (text: string, tone = "note") => Object.assign(note, { className: tone, textContent: text });

  async function act(step: () => Promise<unknown>, done = ""): Promise<void> {
    uncopied.hidden = true;
    await step().then(
      () => say(done),
      (cause) => say(sentence(cause), "error"),
    );
    const listing = await requestJson<{ users: Listed[]; provider: string | null }>("access").catch(
      () => null,
    );
    if (listing) [users, hasProvider] = [listing.users, listing.provider !== null];
    show();
  }

  /** A link that has been made and could not be copied. It cannot be asked for again. */
  const uncopied = h("input", {
    testid: "user-uncopied",
    "aria-label": "The link",
    readonly: true,
    hidden: true,
  });
  function handOver(fragment: string): void {
    const link = `${location.origin}${location.pathname}#${fragment}`;
    if (writeClipboard(link)) return;
    Object.assign(uncopied, { value: link, hidden: false }).select();
    throw new Error("the link is not copied: copy it from here");
  }
  const change = (body: unknown, done: string) => act(() => postJson("access", body), done);

  function row({ name: user, role }: Listed): HTMLElement {
    const setRole = () =>
      change(
        select.value ? { op: "set_role", user, role: select.value } : { op: "remove_role", user },
        `${user} has a new role. A higher one needs a new sign-in.`,
      );
    const select: HTMLSelectElement = roleSelect(role as Role, {
      testid: "user-role",
      on: { change: setRole },
    });
    select.append(h("option", { value: "" }, "no role here"));
    const link = async () => {
      const body = { op: "create_token", user, lifetime_s: LINK_DAYS * 86_400 };
      const { token } = await postJson<{ token: string }>("access", body);
      handOver(`secret=${token}`);
    };
    const invite = async () => {
      const { invitation } = await postJson<{ invitation: string }>("access", { op: "invite", user });
      handOver(`invitation=${invitation}`);
    };
    const invited = `Copied. Whoever first signs in by that link, within a week, is ${user} from then on.`;
    const linked = `Copied. Whoever has that link is ${user} for ${LINK_DAYS} days.`;
    const revoke = () => change({ op: "revoke_all", user }, `${user} is signed out everywhere.`);
    const remove = () =>
      askFirst(
        `Remove ${user}?`,
        "Their tokens and sign-ins end at once, on every layout. Their edits keep their name.",
        "Remove",
        () => change({ op: "remove_user", user }, `Removed ${user}.`),
      );
    return h(
      "tr",
      { testid: "user-row" },
      h("td", {}, user),
      h("td", {}, select),
      h(
        "td",
        {},
        hasProvider && button("Copy an invitation", () => act(invite, invited), { testid: "user-invite" }),
        button("Copy a sign-in link", () => act(link, linked), { testid: "user-link" }),
        button("Sign out", revoke, { class: "risky", testid: "user-revoke" }),
        button("Remove", remove, { class: "risky", testid: "user-remove" }),
      ),
    );
  }

  function show(): void {
    const wanted = name.value.trim().toLowerCase();
    const matching = users.filter((user) => user.role && user.name.toLowerCase().includes(wanted));
    matching.sort((a, b) => a.name.localeCompare(b.name));
    const more = matching.length - MOST_ROWS;
    fill(
      rows,
      ...matching.slice(0, MOST_ROWS).map(row),
      users.length === 0 &&
        h("tr", {}, h("td", { class: "note" }, "No users yet. Only the cluster’s secret signs in.")),
      users.length > 0 &&
        matching.length === 0 &&
        h("tr", {}, h("td", { class: "note" }, "No user matches.")),
      more > 0 && h("tr", {}, h("td", { class: "note" }, `and ${more} more`)),
    );
  }

  const placeholder = "Find or add a name or email address";
  const name = h("input", {
    testid: "user-name",
    placeholder,
    "aria-label": placeholder,
    required: true,
    autofocus: true,
    on: { input: show },
  });
  const role = roleSelect("editor", { testid: "new-role" });
  const submit = (event: Event) => {
    event.preventDefault();
    const user = name.value.trim();
    // A name that is refused stays, to be corrected.
    void act(
      () => postJson("access", { op: "add_user", user, role: role.value }).then(() => (name.value = "")),
      `Added ${user}.`,
    );
  };
  const form = h("form", { on: { submit } }, name, role, h("button", { class: "button primary" }, "Add"));
  openSheet("Users", { testid: "users", class: "wide users" }, form, note, uncopied, h("table", {}, rows));
  void act(() => requestJson("access"));
}
