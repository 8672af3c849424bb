/** The page: signs in, starts the worker, and puts the panels around the canvas. */

import "./probe";
import "./double-click";
import type { Rect } from "../model/calls";
import { keptName } from "../model/kept";
import type { Node } from "../model/messages";
import { goRound, leaveWord } from "./access/round";
import { secret as ownSecret, settleSecrets } from "./access/secret";
import { canComment, canEdit, known } from "./access/session";
import { signIn, watchSignIn } from "./access/sign-in";
import { settleSignOuts } from "./access/sign-outs";
import {
  branchInAddress,
  destination,
  filterInAddress,
  layout,
  putFilterInAddress,
  releaseName,
  root,
  viewLink,
} from "./address";
import { keepBranchInAddress, runErrand } from "./branch";
import { canvas, listenToCanvas, sendSize } from "./canvas";
import { listenToPaste } from "./clipboard";
import { listenToKeys } from "./commands";
import { commentsCard, discuss } from "./comments/card";
import { hasUnsentComment } from "./comments/composer";
import { pins } from "./comments/pins";
import { watchForDistrust } from "./distrust";
import { h } from "./dom";
import { guardAgainstEviction } from "./eviction";
import { keepFilterInAddress, setFilter } from "./filter";
import { erase, isChosen, recover } from "./keeping";
import { lastView, rememberViews } from "./last-view";
import { mentionLeftBehind, offerStoredList } from "./left-behind";
import { memosToInsistOn, shareMemos } from "./memos";
import { Offline } from "./offline";
import { watchOtherLayouts } from "./other-layouts";
import { activityPanel } from "./panels/activity";
import { branchBar } from "./panels/branches";
import { cover, hideCover, showCover, showFailure, showPicture } from "./panels/cover";
import { emptyState } from "./panels/empty";
import { filterBar, filterPanel } from "./panels/filter";
import { header } from "./panels/header";
import { listenToDrops } from "./panels/import";
import { inbox } from "./panels/inbox";
import { inspector } from "./panels/inspector";
import { keepSwitch } from "./panels/keep";
import { fetchLayouts, layoutList } from "./panels/layouts";
import { minimapCanvas, navigator } from "./panels/navigator";
import { planCard } from "./panels/plan";
import { problemCard } from "./panels/problem";
import { problemCount, problemList } from "./panels/problem-list";
import { listenToPrompts } from "./panels/prompt";
import { fetchRelease, releaseBar } from "./panels/releases";
import { offerRescued } from "./panels/rescued";
import { review, reviewCard } from "./panels/review";
import { status } from "./panels/status";
import { toast, toasts } from "./panels/toasts";
import { toolbar } from "./panels/toolbar";
import { startPresence } from "./presence";
import { canvasTheme, watchTheme } from "./theme";
import { followUpgrades } from "./upgrade";
import { ask, latest, on, send, stopped } from "./worker";

const ADDRESS_DELAY_MS = 300;

/** Shows what the address asks for, or else the last view, or everything. */
async function followAddress(animate: boolean, last?: Rect): Promise<void> {
  const [{ shape, view }, { query, rest }] = [destination(), filterInAddress()];
  const error = query || latest.filter?.query ? await setFilter(query, rest) : null;
  if (error) toast({ key: "link", tone: "warning", text: `The link’s query cannot be read ${error}` });
  if (shape && (await ask("goTo", shape, animate))) return;
  if (shape)
    toast({ key: "link", tone: "warning", text: `There is no shape ${shape}. It may have been deleted.` });
  const area = view ?? last;
  await (area ? ask("setView", area) : ask("show", "all", animate));
}

/** A tab that came by the cluster's bare address is shown the user's layouts, if there are several. */
async function offerLayouts(): Promise<boolean> {
  if (location.search !== "?layouts") return false;
  const layouts = await fetchLayouts().catch(() => []);
  if (layouts.length > 1) showCover("Layouts", layoutList(layouts));
  else history.replaceState(null, "", location.pathname + location.hash);
  return layouts.length > 1;
}

async function open(): Promise<void> {
  await Promise.all([recover(), settleSignOuts(), settleSecrets()]);
  if (await goRound()) return;
  const welcome = await signIn();
  if (!welcome || (await leaveWord(welcome)) || (await offerLayouts())) return;
  // All that the browser stores goes by the address, so a layout must have only one.
  if (welcome.layout !== layout)
    return location.replace(`../${welcome.layout}/${location.search}${location.hash}`);
  const { cluster, node, nodes, user } = welcome;
  const [secret, readOnly] = [user.token ?? ownSecret(), !canEdit()];
  document.body.classList.toggle("view-only", readOnly);
  const shown = releaseName();
  document.title = [shown, known.name, "Loft"].filter(Boolean).join(" · ");
  document.body.classList.toggle("release", shown !== null);
  const release = shown === null ? null : await fetchRelease(shown);
  if (release === undefined) return;

  // This node is reached the way that the page was, which may be through a proxy or a tunnel.
  const here = nodes.find(({ name }) => name === node) as Node;
  const direct = ({ address }: Node) => `${location.protocol}//${address}`;
  // Where the page came by no node's own address, those may be out of reach.
  const isIndirect = !nodes.some((it) => new URL(direct(it)).origin === root);
  const way = (it: Node) => (it === here && (isIndirect || !welcome.is_detour) ? root : direct(it));
  const dialled = (it: Node) => ({ ...it, origin: way(it).replace("http", "ws") });
  const neighbours = nodes
    .filter(({ site }) => site === here.site)
    .sort((one, other) => Number(other.role === "relay") - Number(one.role === "relay"))
    .map(dialled);
  const far = nodes.filter(({ site, role }) => site !== here.site && role === "server").map(dialled);

  const prefix = `loft/${cluster}/${layout}/${user.number}`;
  const offline = new Offline(prefix);
  const isOffline = !release && offline.join();
  const kept = keptName({ cluster, layout, user: user.number });
  const isBanned = (name: string) => name.split("/")[1] === cluster || name.split("/")[2] === layout;
  if (!welcome.may_keep) void erase(isBanned);
  const last = release ? undefined : lastView(kept);
  void last?.then((it) => it && showPicture(it.picture)).catch(() => {});

  const memos = !release && isChosen(kept) ? await memosToInsistOn(prefix) : [];
  const ready = new Promise((resolve) => on("ready", resolve));
  const [main, minimap] = [canvas, minimapCanvas].map((element) => element.transferControlToOffscreen());
  const started = ask("start", {
    canvas: main,
    minimap,
    cluster,
    layout,
    secret,
    user: user.number,
    readOnly,
    canComment: canComment(),
    isOffline,
    isKept: !release && isChosen(kept),
    memos,
    release: release?.snapshot,
    nodes: [...neighbours, ...far],
    gateway: isIndirect ? neighbours.findIndex(({ name }) => name === node) : null,
  });
  // The panels are built while the worker connects. They hear none of its news before this task ends.
  const [inboxCount, inboxList] = release ? [] : inbox(prefix);
  if (!release) shareMemos(prefix);
  if (!release) void offerStoredList(prefix);
  if (!release) void mentionLeftBehind(prefix);
  void watchOtherLayouts(cluster, user.number);
  const bottom = h(
    "div",
    { class: "bottom" },
    toasts,
    filterBar(),
    branchBar(),
    release ? releaseBar(release.record) : toolbar(),
  );
  cover.before(
    canvas,
    ...(release ? [] : [pins()]),
    emptyState(),
    ...header(
      known.name,
      ...status(here, nodes, offline, !release && keepSwitch(kept, welcome.may_keep)),
      problemCount(),
      inboxCount,
    ),
    navigator(),
    filterPanel(prefix),
    inspector(),
    h(
      "div",
      { class: "left-column" },
      problemCard(),
      inboxList,
      commentsCard,
      problemList(),
      planCard,
      reviewCard,
      !release && activityPanel(),
    ),
    bottom,
  );
  watchSignIn(nodes);
  followUpgrades();
  offerRescued();
  guardAgainstEviction();
  await started;
  watchTheme(() => send("setTheme", canvasTheme()));
  sendSize();
  await ready;
  if (release?.record.where && !filterInAddress().query) putFilterInAddress(release.record.where, "hide");
  const branch = release ? null : branchInAddress();
  if (branch !== null) await runErrand({ verb: "open", name: branch });
  await followAddress(false, (await last)?.view);
  if (branch !== null) void review({ staysPut: destination().view !== null });

  keepBranchInAddress();
  keepFilterInAddress();
  listenToCanvas();
  listenToKeys();
  listenToPaste();
  listenToDrops();
  listenToPrompts();
  on("discuss", discuss);
  if (!release) rememberViews(kept);
  if (!release) void watchForDistrust();
  if (!release)
    startPresence(
      (isIndirect ? [dialled(here)] : neighbours).map(({ origin }) => origin),
      secret,
    );
  addEventListener("hashchange", () => followAddress(true));
  addEventListener("beforeunload", (event) => {
    const hasTyped = hasUnsentComment() || document.querySelector("input[data-edited]");
    if (latest.status?.volatile || (hasTyped && !stopped.aborted)) event.preventDefault();
  });
  let timer = 0;
  on("camera", (camera) => {
    clearTimeout(timer);
    timer = setTimeout(() => history.replaceState(null, "", viewLink(camera)), ADDRESS_DELAY_MS);
  });
  await ask("drawn");
  hideCover();
  canvas.focus();
}

document.title = `${layout} · Loft`;
document.body.append(cover);
on("crash", showFailure);
// A page on plain HTTP beyond loopback can have none, nor can one whose certificate the browser does not trust.
window.navigator.serviceWorker?.register("service.js").catch(() => {});
open().catch((error) => showFailure(String(error)));
