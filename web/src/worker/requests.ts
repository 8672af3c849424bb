/** What the page can ask of an open editor. */

import type { Point, Rect } from "../model/calls";
import { fitted, pinned, zoomed } from "../model/camera";
import type { Requests } from "../model/messages";
import type { Connection } from "./connection";
import type { Minimap } from "./draw/minimap";
import { pixelOf } from "./draw/raster";
import type { Frames } from "./frames";
import { selectArea } from "./gestures/brushing";
import { Panning } from "./gestures/panning";
import { tell } from "./page";
import type { Stage } from "./stage";

export type Parts = {
  stage: Stage;
  frames: Frames;
  connection: Connection;
  minimap: Minimap;
  memory: WebAssembly.Memory;
};

/** A shape that is gone to is shown with this many times its own size around it. */
const SURROUNDINGS = 5;
const PROBLEM_SURROUNDINGS = 3;
/** How much of the view's width these panels cover while they are shown. */
const INSPECTOR_PX = 300;
const PROBLEM_PX = 372;
const FILTER_PX = 280;
const EVERYWHERE = 1e9;

export function requests({ stage, frames, connection, minimap, memory }: Parts): Omit<Requests, "start"> {
  const middle = (): Point => [stage.camera.width / 2, stage.camera.height / 2];
  let filterPx = 0;

  /** Wraps what may edit or select, so that the result is shown and sent at once. */
  function acting<Args extends unknown[], Result>(action: (...args: Args) => Result) {
    return (...args: Args): Result => {
      stage.session.touch(performance.now());
      frames.flushMove();
      const result = action(...args);
      connection.sendEdits();
      const remark = stage.call("takeRemark", {});
      if (remark) tell("notice", { key: "remark", text: remark });
      frames.publishPanel();
      frames.redraw();
      connection.flush();
      return result;
    };
  }

  function show(area: Rect | null, animate: boolean, margin = 0, hasCard = stage.problems.isOpen): void {
    if (!area) return;
    const size = Math.max(area.max[0] - area.min[0], area.max[1] - area.min[1]);
    const closest = margin > 0 ? stage.camera.height / (size * margin) : undefined;
    const { selected, problem } = stage.call("panel", {});
    const { insets } = stage;
    const clear = {
      ...insets,
      right: insets.right + (selected > 0 ? INSPECTOR_PX : 0),
      left: insets.left + filterPx + (problem || hasCard ? PROBLEM_PX : 0),
    };
    stage.look(fitted(stage.camera, area, clear, closest), animate);
  }

  const press: Requests["pointer"] = acting((phase, pointer) => {
    const pans = pointer.pan || pointer.button !== 0 || stage.tool === "hand";
    if (phase === "down" && pans) stage.enter(new Panning(stage, pointer));
    else if (phase === "down" || phase === "up" || phase === "double") stage.gesture[phase]?.(pointer);
  });

  /** A drag goes on when the view moves under it. */
  function follow(): void {
    stage.session.touch(performance.now());
    if (stage.pointer) frames.queueMove(stage.pointer);
  }

  return {
    call: acting((op, args) => stage.call(op, args)) as Requests["call"],

    resize(width, height, pixelRatio, insets) {
      Object.assign(stage, { pixelRatio, insets });
      stage.look({ ...stage.camera, width, height });
    },
    setTheme(theme) {
      stage.theme = theme;
      const [paper, follow, ...inks] = [theme.paper, theme.follow, ...theme.systems, theme.frozen].map(
        pixelOf,
      );
      stage.session.setPalette(JSON.stringify({ paper, follow, inks }));
      minimap.hurry();
      stage.redraw();
    },
    setTool(tool, system) {
      stage.system = system;
      if (stage.gesture.busy) return;
      if (tool !== "select" && tool !== "hand") stage.call("select", { names: [], mode: "replace" });
      stage.rest(tool);
    },
    keep: (isChosen) => {
      connection.keeping.choose(isChosen);
      connection.advance();
    },
    setOnline: (online) => connection.setOnline(online),
    suspectAnotherCluster: () => connection.suspectAnotherCluster(),
    recall(memos) {
      stage.session.recall(memos);
      connection.flush();
    },
    dismiss: acting((entries) => stage.session.dismiss(performance.now(), entries ?? undefined)),
    restore: acting((entries) => stage.session.restore(performance.now(), entries)),
    restoreStored: acting((entry) => stage.session.restoreStored(performance.now(), entry)),
    explain: acting((entry) => {
      stage.session.explain(entry);
      connection.advance();
      show(stage.call("panel", {}).problem?.bounds ?? null, true, 1.5);
    }),
    branch: acting((errand) => {
      stage.gesture.cancel?.();
      const refusal = stage.session.branch(performance.now(), JSON.stringify(errand));
      connection.advance();
      return refusal;
    }),
    report: () => connection.advance(),
    kept: () => connection.kept(),
    endHeld: (held) => connection.keeping.holding.end(held),
    layoutFile(held) {
      const pieces: Blob[] = [];
      const bytes = held === undefined ? undefined : connection.keeping.holding.bytesOf(held);
      stage.session.writeLayout({ add: (piece) => pieces.push(new Blob([piece])) }, bytes);
      return new Blob(pieces);
    },
    showColleagues(outlines) {
      stage.colleagues = outlines;
      stage.redraw();
    },

    pointer(phase, pointer) {
      stage.session.touch(performance.now());
      stage.pointer = phase === "leave" ? null : pointer;
      if (phase === "move") return frames.queueMove(pointer);
      if (phase !== "leave") return press(phase, pointer);
      frames.flushMove();
      stage.call("hover", { at: null });
      stage.redraw();
    },
    cancel: acting(() => stage.gesture.cancel?.()),
    confirm: acting(() => stage.gesture.confirm?.()),
    nudge: acting(([x, y], large, repeat) => {
      const step = 10 ** Math.ceil(Math.log10(0.5 / stage.camera.scale)) * (large ? 10 : 1);
      if (!stage.gesture.busy) stage.call("nudge", { delta: [x * step, y * step], repeat });
    }),
    paste: acting(
      (text) => void stage.call("paste", { text, at: stage.world(stage.pointer?.at ?? middle()) }),
    ),
    selectAll: acting(() => selectArea(stage, [-EVERYWHERE, -EVERYWHERE], [EVERYWHERE, EVERYWHERE], false)),
    deleteUpTo: acting((shapes) => {
      const { selected } = stage.call("overlay", {});
      if (selected <= shapes) stage.call("delete", {});
      return selected;
    }),

    pan([x, y]) {
      stage.look(pinned(stage.camera, stage.world([x, y]), [0, 0]));
      follow();
    },
    zoom(factor, at) {
      stage.look(zoomed(stage.camera, factor, at ?? middle()));
      follow();
    },
    show(what, animate) {
      if (what === "all") show(stage.call("filterBounds", {}) ?? stage.call("extent", {}), animate);
      else show(what === "selection" ? stage.call("overlay", {}).bounds : what, animate, 1.5);
    },
    setView: (area, animate) =>
      stage.look(fitted(stage.camera, area, { top: 0, right: 0, bottom: 0, left: 0 }), animate),
    goTo: acting((name, animate) => {
      const [shape] = stage.call("shapes", { names: [name] });
      if (!shape) return false;
      stage.call("select", { names: [name], mode: "replace" });
      const small = ["valve", "flange", "tee", "text", "ellipse", "pump"].includes(shape.symbol);
      show(shape.bounds, animate, SURROUNDINGS * (small ? 3 : 1));
      return true;
    }),
    goToProblem: acting((names) => {
      const bounds = stage.call("shapes", { names }).map(({ bounds }) => bounds);
      if (bounds.length === 0) return;
      stage.call("select", { names: names.slice(0, 1), mode: "replace" });
      const corner = (end: "min" | "max") =>
        [0, 1].map((axis) => Math[end](...bounds.map((it) => it[end][axis]))) as Point;
      show({ min: corner("min"), max: corner("max") }, true, PROBLEM_SURROUNDINGS);
    }),
    trace: acting((deeds, staysPut) => {
      const { traces, bounds } = stage.call("trace", { deeds });
      stage.traces = traces;
      if (!staysPut) show(bounds, true, 1.5, true);
    }),
    listProblems: acting((open) => {
      stage.problems.isOpen = open;
    }),
    showFilter(open) {
      filterPx = open ? FILTER_PX : 0;
    },
    jump: (at) => stage.look(pinned(stage.camera, minimap.world(at), middle())),
    drawn: () => frames.drawn(),
    dragReach() {
      if (stage.gesture.busy) return null;
      const counts = stage.call("dragReach", {});
      stage.reach = Math.max(...counts);
      stage.redraw();
      return counts;
    },

    digest: () => stage.session.digest(),
    values: (attributes) => attributes.map((attribute) => JSON.parse(stage.session.get(attribute))),
    sync: () => connection.sync(),
    writer: () => stage.session.writer(),
    frames: () => ({ ...frames.takeTimings(), wasmBytes: memory.buffer.byteLength }),
  };
}
