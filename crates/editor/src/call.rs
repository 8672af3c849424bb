//! The editor's interface as JSON calls and answers. Points are `[x, y]` in millimetres.
//!
//! `web/src/model/calls.ts` states the same calls as TypeScript types.

use loft_layout::Request;
use serde::Deserialize;
use serde_json::{Value as Json, json};

use crate::explain::{Deed, why};
use crate::figure::{Figure, Symbol};
use crate::filter::Rest;
use crate::geometry::{Axis, Point, Rect};
use crate::gesture::Handle;
use crate::history::Way;
use crate::length::{parse_equation, parse_length, parse_number};
use crate::recipes::Recipe;
use crate::search::{Found, matching, search};
use crate::selection::Mode;
use crate::ties::Tie;
use crate::{Editor, Host};

/// One thing to do or to find out.
#[derive(Debug, Deserialize)]
#[serde(transparent)]
pub struct Call(Op);

#[derive(Debug, Deserialize)]
#[serde(tag = "op", rename_all = "camelCase")]
enum Op {
    // Looking.
    Overlay,
    Panel,
    Extent,
    Shapes {
        names: Vec<String>,
    },
    Search {
        query: String,
        #[serde(default)]
        skip: usize,
    },
    Filter,
    FilterBounds,
    Facets,
    Complete {
        typed: String,
    },
    ReadNumber {
        typed: String,
    },
    Why {
        attribute: String,
    },
    DragReach,
    Freezes,
    Tally,
    Problems,
    TakeRemark,
    // Pointing things out.
    Hover {
        at: Option<Point>,
    },
    PointAt {
        constraints: Vec<String>,
    },
    PreviewDrag {
        axis: Option<Axis>,
    },
    PreviewRecipe {
        recipe: Recipe,
        gap: String,
    },
    PreviewEquation {
        eq: String,
    },
    Trace {
        deeds: Vec<Deed>,
    },
    Dismiss,
    SetFilter {
        query: String,
        rest: Rest,
    },
    Tick {
        attribute: String,
        value: String,
        on: bool,
    },
    CloseProblem,
    // Selecting.
    Select {
        names: Vec<String>,
        mode: Mode,
    },
    SelectArea {
        from: Point,
        to: Point,
        mode: Mode,
    },
    SelectMatches {
        query: String,
    },
    // Gestures.
    BeginDrag {
        handle: Option<Handle>,
    },
    DragTo {
        delta: Point,
        snap: bool,
    },
    Drop,
    CancelDrag,
    Nudge {
        delta: Point,
        repeat: bool,
    },
    Placement {
        kind: Symbol,
        from: Point,
        to: Point,
    },
    Place {
        kind: Symbol,
        from: Point,
        to: Point,
        #[serde(default)]
        system: String,
    },
    Route {
        points: Vec<Point>,
    },
    DrawPipe {
        points: Vec<Point>,
        #[serde(default)]
        system: String,
    },
    // Commands.
    BeginTyping {
        shape: Option<String>,
    },
    SetValue {
        shape: String,
        field: String,
        typed: String,
    },
    AddAttribute {
        shape: String,
        field: String,
        typed: String,
    },
    SetAll {
        field: String,
        typed: String,
    },
    SetSystem {
        system: String,
    },
    Delete,
    Copy,
    Paste {
        text: String,
        at: Point,
    },
    Duplicate,
    BeginImport,
    Import {
        text: String,
    },
    Constrain {
        recipe: Recipe,
        #[serde(default)]
        gap: String,
    },
    Define {
        eq: String,
    },
    SetGap {
        constraint: String,
        typed: String,
    },
    Remove {
        constraint: String,
    },
    DeclareOpen {
        attributes: Vec<String>,
    },
    Undeclare {
        attribute: String,
    },
    TieEnd {
        attribute: String,
    },
    RemoveCheck {
        check: String,
    },
    Watch,
    Fix {
        index: usize,
    },
    MergeDouble {
        shape: String,
    },
    Freeze {
        name: String,
        note: String,
        query: Option<loft_query::Query>,
    },
    Thaw {
        freeze: String,
    },
    Mend {
        freeze: String,
    },
    SelectedNames,
    CarryOut {
        label: String,
        request: String,
        deeds: Vec<Deed>,
    },
    Undo,
    Redo,
}

impl Editor {
    /// Carries out a call. A command answers whether it was done: if not, the panel's problem says why.
    pub fn call(&mut self, host: &mut impl Host, Call(op): Call) -> Json {
        let layout = host.layout();
        match op {
            Op::Overlay => json!(self.overlay(layout)),
            Op::Panel => json!(self.panel(layout)),
            Op::Extent => json!(self.scene.extent()),
            Op::Shapes { names } => {
                let shapes = names.iter().filter_map(|name| layout.shape(name));
                json!(shapes.map(|shape| Found::of(layout, shape)).collect::<Vec<_>>())
            }
            Op::Search { query, skip } => json!(search(layout, &query, skip)),
            Op::Filter => json!(self.filter.shown(layout)),
            Op::FilterBounds => json!(self.filter.bounds(layout)),
            Op::Facets => json!(self.filter.facets(layout)),
            Op::Complete { typed } => json!(self.complete(layout, &typed)),
            Op::ReadNumber { typed } => json!(parse_number(&typed)),
            Op::Why { attribute } => json!(why(layout, &attribute, &self.writers)),
            Op::Tally => json!(self.survey.tally()),
            Op::Problems => json!(self.survey.listed(self, layout)),
            Op::TakeRemark => json!(self.trouble.remark.take()),
            Op::DragReach => json!(self.drag_reach(layout).map(|slots| slots.len())),

            Op::Hover { at } => {
                let shape = at.and_then(|at| self.hit(layout, at));
                self.hovered = shape.map(|shape| shape.id());
                json!(
                    shape
                        .map(|it| json!({"name": it.name(), "selected": self.selection.contains(it.slot())}))
                )
            }
            Op::PointAt { constraints } => {
                self.focus.pointed = constraints;
                json!(self.focus.invalidate())
            }
            Op::PreviewDrag { axis } => {
                let slots = axis.map(|axis| std::mem::take(&mut self.drag_reach(layout)[axis as usize]));
                json!(self.drag.is_none().then(|| self.focus.show_moving(&slots.unwrap_or_default())))
            }
            Op::PreviewRecipe { recipe, gap } => {
                json!(self.preview_recipe(host, recipe, parse_length(&gap).ok()))
            }
            Op::PreviewEquation { eq } => {
                let tie = Tie::typed(layout, parse_equation(&eq).unwrap_or_default());
                json!(self.preview(host, vec![tie]))
            }
            Op::Trace { deeds } => json!(self.trace(layout, &deeds)),
            Op::Dismiss => {
                self.focus.invalidate();
                json!(self.trouble.problem.take().is_some())
            }

            Op::CloseProblem => json!(self.close_problem(host)),
            Op::SetFilter { query, rest } => {
                json!(self.set_filter(layout, &query, rest).err().map(|it| it.to_string()))
            }
            Op::Tick { attribute, value, on } => {
                json!(self.tick(layout, &attribute, value, on).err().map(|it| it.to_string()))
            }

            Op::Select { names, mode } => {
                json!(self.selection.pick(mode, names.iter().filter_map(|name| layout.shape(name))))
            }
            Op::SelectArea { from, to, mode } => {
                let shapes = Self::enclosed(&self.scene, layout, Rect::between(from, to));
                json!(self.selection.pick(mode, shapes.filter(|shape| self.filter.matches(shape.slot()))))
            }
            Op::SelectMatches { query } => {
                let slots = query.parse().map(|query| matching(layout, &query)).unwrap_or_default();
                json!(
                    self.selection
                        .pick(Mode::Replace, slots.into_iter().filter_map(|it| layout.shape_at(it)))
                )
            }

            Op::BeginDrag { handle } => json!(self.begin_drag(host, handle)),
            Op::DragTo { delta, snap } => json!(self.drag_to(host, delta, snap)),
            Op::Drop => json!(self.drop_drag(host)),
            Op::CancelDrag => json!(self.cancel_drag(host)),
            Op::Nudge { delta, repeat } => json!(self.nudge(host, delta, repeat)),
            Op::Placement { kind, from, to } => {
                let (figure, seat) = self.placement(layout, kind, [from, to]);
                let colour = seat.map(|seat| Figure::of(layout, seat.pipe).colour);
                json!({"from": figure.from, "to": figure.to, "colour": colour})
            }
            Op::Place { kind, from, to, system } => json!(self.place(host, kind, [from, to], &system)),
            Op::Route { points } => json!(self.route(layout, &points)),
            Op::DrawPipe { points, system } => json!(self.draw_pipe(host, &points, &system)),

            Op::BeginTyping { shape } => json!(self.history.begin_typing(layout, shape)),
            Op::SetValue { shape, field, typed } => json!(self.set_value(host, &shape, &field, &typed)),
            Op::AddAttribute { shape, field, typed } => {
                json!(self.add_attribute(host, &shape, &field, &typed))
            }
            Op::SetAll { field, typed } => json!(self.set_all(host, &field, &typed)),
            Op::SetSystem { system } => json!(self.set_system(host, &system)),
            Op::Delete => json!(self.delete(host)),
            Op::Copy => json!(self.copy(layout)),
            Op::Paste { text, at } => json!(self.paste(host, &text, at)),
            Op::BeginImport => json!(self.history.importing = Some(layout.sight())),
            Op::Import { text } => json!(self.import(host, &text)),
            Op::Duplicate => json!(self.duplicate(host)),
            Op::Constrain { recipe, gap } => json!(self.constrain(host, recipe, &gap)),
            Op::Define { eq } => json!(self.define(host, &eq)),
            Op::SetGap { constraint, typed } => json!(self.set_gap(host, &constraint, &typed)),
            Op::Remove { constraint } => json!(self.remove(host, constraint)),
            Op::DeclareOpen { attributes } => json!(self.declare_open(host, &attributes)),
            Op::Undeclare { attribute } => json!(self.undeclare(host, attribute)),
            Op::TieEnd { attribute } => json!(self.tie_end(host, &attribute)),
            Op::RemoveCheck { check } => {
                json!(self.commit(host, "Remove check", &Request::Uncheck { check }))
            }
            Op::Watch => json!(self.watch(host)),
            Op::Fix { index } => json!(self.fix(host, index)),
            Op::MergeDouble { shape } => json!(self.merge_doubles(host, &shape)),
            Op::Freezes => json!(crate::freezes::Listed::all(layout)),
            Op::Freeze { name, note, query } => {
                json!(self.freeze(host, loft_layout::Sign { name, note, ..Default::default() }, query))
            }
            Op::Thaw { freeze } => json!(self.change_freeze(host, &Request::Thaw { freeze })),
            Op::Mend { freeze } => json!(self.change_freeze(host, &Request::Mend { freeze })),
            Op::SelectedNames => {
                json!(Vec::from_iter(self.selection.shapes(layout).iter().map(|it| it.name())))
            }
            Op::CarryOut { label, request, deeds } => json!(self.carry_out(host, &label, &request, &deeds)),
            Op::Undo => json!(self.travel(host, Way::Undo)),
            Op::Redo => json!(self.travel(host, Way::Redo)),
        }
    }
}
