/** The list of releases, with the form that makes one, and the bar of a tab that shows one. */

import { type Release, releasePath, type Unaccepted } from "../../model/past";
import { count, since, when } from "../../model/words";
import { canEdit, me } from "../access/session";
import { releaseLink } from "../address";
import { currentBranch } from "../branch";
import { type Child, fill, h } from "../dom";
import { filterQuery } from "../filter";
import { icon } from "../icons";
import { postJson, Refused, request, requestJson, sentence } from "../server";
import { call, latest } from "../worker";
import { Accepting } from "./accepting";
import { showComparison } from "./comparison";
import { showCover } from "./cover";
import { button, openSheet } from "./dialog";
import { showExport } from "./export";
import { showPlan } from "./plan";
import { lookForReturns } from "./returns";
import { chooseSistersChanges } from "./sister";
import { siteNames, waitForSites } from "./sites";
import { toast } from "./toasts";

const MOST_ACCEPTED = 200;
const MOST_UNSEEN = 10;
const ON_BRANCH =
  "Releases are made of the live layout, and compared with it. You are on a branch: publish or leave it to make one.";

export function exportRelease(name: string): void {
  showExport(releasePath(name, "/export"), name);
}

/** Restores the selection, or else what the filter picks, which may have been deleted since. */
function restoreButton(name: string, close: () => void): HTMLElement {
  const [selected, where] = [latest.panel?.selected ?? 0, filterQuery()];
  const what = selected > 0 ? count(selected, "selected shape") : where && `the shapes where ${where}`;
  const title = what ? `Restore ${what} to ${name}` : "Select the shapes to restore, or set a filter";
  const restore = async () => {
    close();
    const body = selected > 0 ? { shapes: await call("selectedNames", {}) } : { where };
    await showPlan({
      title,
      label: "Restore",
      path: releasePath(name, "/restore"),
      body: JSON.stringify(body),
    });
  };
  return button("Restore", restore, { testid: "release-restore", title, disabled: !what });
}

/** What a release lacks, if it was made without a site. */
function lacks({ since: times = {}, unseen = [] }: Release): Child {
  const sites = Object.entries(times).map(([site, time]) => `site ${site}, away ${since(Date.parse(time))}`);
  const work = unseen.map(
    ({ user, edits, shapes }) =>
      ` It leaves out ${count(edits, "unseen edit")} by ${user}${shapes.length > 0 ? `: ${shapes.slice(0, MOST_UNSEEN).join(", ")}` : ""}.`,
  );
  return (
    sites.length > 0 &&
    h("p", { class: "caution", testid: "release-without" }, `Made without ${sites.join(" and ")}.`, ...work)
  );
}

function row(release: Release, close: () => void): HTMLElement {
  const {
    name,
    note,
    user,
    time,
    where,
    digest,
    shapes,
    accepted = [],
    problems = accepted.length,
  } = release;
  const listed = accepted.slice(0, MOST_ACCEPTED);
  const then = (show: () => void) => () => {
    close();
    show();
  };
  const open = {
    class: "button",
    testid: "release-open",
    href: releaseLink(name, Boolean(release.where)),
    target: "_blank",
  };
  return h(
    "li",
    { testid: "release", "data-name": name },
    h(
      "div",
      {},
      h("b", {}, name),
      note && h("p", {}, note),
      where && h("p", { class: "note" }, `Only where ${where}`),
      h("p", { class: "note" }, `${count(shapes, "shape")}, released by ${user} ${when(Date.parse(time))}`),
      lacks(release),
      problems > 0 &&
        h(
          "details",
          { testid: "release-accepted" },
          h("summary", {}, `Released with ${count(problems, "accepted problem")}`),
          ...listed.map(({ name, message }) => h("p", { class: "note" }, `${name}: ${message}`)),
          problems > listed.length &&
            h("p", { class: "note" }, `and ${count(problems - listed.length, "other")}`),
        ),
      h("code", { testid: "release-digest", title: "Its digest" }, digest),
    ),
    h("a", open, "Open"),
    button(
      "Compare",
      then(() => showComparison(name)),
      { testid: "release-compare" },
    ),
    button(
      "Export",
      then(() => exportRelease(name)),
      { testid: "release-export" },
    ),
    canEdit() && restoreButton(name, close),
  );
}

const listReleases = () => requestJson<{ releases: Release[]; complete: boolean }>("releases");

/** Makes a release, and says so. A browser sends a request again if its connection is reset, so the name may be taken by this very one. */
async function makeRelease(asked: {
  name: string;
  note: string;
  where?: string;
  accept: string[];
  without?: string[];
}): Promise<string> {
  const named = (releases: Release[]) => releases.find(({ name }) => name === asked.name);
  const before = await listReleases();
  try {
    return `Released ${(await postJson<Release>("releases", asked)).name}.`;
  } catch (error) {
    const isTaken =
      error instanceof Refused && (error.body as { reason?: string } | null)?.reason === "exists";
    if (!isTaken || !before.complete || named(before.releases)) throw error;
    const found = named((await listReleases()).releases);
    if (found?.user !== me.name || found.note !== asked.note) throw error;
    return `Released ${found.name}, by this or a simultaneous request under your name.`;
  }
}

function form(made: () => Promise<void>, close: () => void): HTMLElement {
  if (currentBranch()) return h("p", { class: "caution", testid: "release-on-branch" }, ON_BRANCH);
  const name = h("input", {
    testid: "release-name",
    required: true,
    autofocus: true,
    maxlength: 64,
    placeholder: "block-12.rev-B",
  });
  const note = h("input", { testid: "release-note", maxlength: 500, placeholder: "Optional" });
  const query = filterQuery();
  const only = h("input", { type: "checkbox", checked: true, testid: "release-filtered" });
  const part = query && h("label", {}, only, `Only the shapes that the filter picks: ${query}`);
  const make = h("button", { class: "button primary", testid: "release-make" }, "Release");
  const progress = h("p", { class: "note", role: "status", testid: "release-progress" });
  const accepting = new Accepting(close);
  void accepting.showOwn();
  const say = (text: string, tone = "note") => {
    progress.className = tone;
    fill(progress, text);
    // A release goes on when its dialog is closed.
    if (tone === "error" && !progress.closest("dialog")?.open)
      toast({ key: "release", tone: "warning", text });
  };
  let without: string[] = [];
  const submit = async (event: Event) => {
    event.preventDefault();
    make.disabled = true;
    const asked = {
      name: name.value.trim(),
      note: note.value.trim(),
      where: query && only.checked ? query : undefined,
      accept: accepting.accepted(),
      without: without.length > 0 ? without : undefined,
    };
    try {
      say("Waiting for every site to compute the same digest…", "note busy");
      // The release must have this tab's own edits, and the server can only know of those that are saved.
      const { isReady, absent } = await waitForSites(without);
      if (absent.length > 0) {
        [without, make.textContent] = [absent, `Release without ${siteNames(absent)}`];
        throw new Error(
          `nothing was released: there is no answer from ${siteNames(absent)}. A release can have all that the others have saved`,
        );
      }
      if (!isReady) throw new Error("nothing was released: this tab is offline, or a site does not answer");
      const outcome = await makeRelease(asked);
      if (without.length > 0) void lookForReturns(true);
      [without, make.textContent] = [[], "Release"];
      element.reset();
      await made();
      say(`${outcome} It will never change.`);
    } catch (error) {
      const refusal = error instanceof Refused ? (error.body as Partial<Unaccepted> | null) : null;
      const { problems, count: total = 0 } = refusal ?? {};
      if (problems) await accepting.showRefused({ problems, count: total });
      // The name may be taken by a release that the list lacks.
      else if (error instanceof Refused) await made();
      say(
        problems ? `Nothing was released: ${count(total, "problem")} not accepted.` : sentence(error),
        "error",
      );
    }
    make.disabled = false;
  };
  const fields = h("div", {}, h("label", {}, "Name", name), h("label", {}, "Note", note), make);
  const element = h("form", { class: "making", on: { submit } }, fields, part, accepting.element, progress);
  say("A release is the layout with every edit saved so far, under a name that never changes.");
  return element;
}

export function showReleases(): void {
  const list = h(
    "ul",
    { class: "releases", testid: "release-list" },
    h("li", { class: "note busy" }, "Loading…"),
  );
  async function refresh(): Promise<void> {
    try {
      const { releases, complete } = await listReleases();
      const rows = releases.map((release) => row(release, () => dialog.close()));
      const note = complete
        ? rows.length === 0 && "No releases yet."
        : "This site is cut off, so newer releases may be missing.";
      fill(list, note && h("li", { class: complete ? "note" : "caution" }, note), ...rows);
    } catch (error) {
      fill(list, h("li", { class: "error" }, sentence(error)));
    }
  }
  const fromSister = () => {
    dialog.close();
    chooseSistersChanges();
  };
  const dialog: HTMLDialogElement = openSheet(
    "Releases",
    { class: "wide", testid: "releases" },
    canEdit() && form(refresh, () => dialog.close()),
    list,
    canEdit() && h("footer", {}, button("Apply a sister's changes…", fromSister, { testid: "sister" })),
  );
  void refresh();
}

/** Stands in the toolbar's place while a release is shown. */
export function releaseBar(release: Release): HTMLElement {
  const { name, note, user, time, where, digest } = release;
  const leave = () => location.assign(releaseLink(null));
  return h(
    "div",
    {
      class: "bar release-bar",
      testid: "release-bar",
      title: [name, note, `Digest ${digest}`].filter(Boolean).join("\n"),
    },
    icon("release"),
    h(
      "div",
      {},
      h("b", {}, name),
      h("p", { class: "note" }, `Read-only. Released by ${user} ${when(Date.parse(time))}`),
      where && h("p", { class: "note" }, `Only where ${where}`),
      lacks(release),
    ),
    button("Compare", () => showComparison(name), { testid: "release-bar-compare" }),
    button("Back to the layout", leave, { class: "primary", testid: "release-leave" }),
  );
}

/** Gives nothing, and says why, if the release cannot be had. */
export async function fetchRelease(name: string) {
  try {
    const record = await requestJson<Release>(releasePath(name));
    return { record, snapshot: await (await request(releasePath(name, "/snapshot"))).arrayBuffer() };
  } catch (error) {
    const back = h("a", { class: "button primary", href: releaseLink(null) }, "Open the layout");
    showCover("This release cannot be opened", h("p", { class: "error" }, sentence(error)), back);
  }
}
