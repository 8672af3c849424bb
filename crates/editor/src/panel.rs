//! What the panels show.

use loft_authoring::{Levers, enforcer_of};
use loft_layout::{AttributeView, LENGTH, Layout, ShapeView, Value, attribute_name, format_mm};
use serde::Serialize;

use crate::bulk::MAX_HANDLED;
use crate::explain::{Described, Problem, Watched, Wrong, describe, describe_relation};
use crate::figure::{Figure, SYSTEM, Symbol, text};
use crate::geometry::{AXES, Rect};
use crate::gesture::{Translation, offset_of};
use crate::history::Way;
use crate::recipes::Recipe;
use crate::specs::Piping;
use crate::{Editor, freezes, measure};

const MOST_CONSTRAINTS: usize = 40;
const MOST_NAMES: usize = 50;

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Panel<'a> {
    selected: usize,
    /// The ids of the first of the selected shapes.
    names: Vec<String>,
    /// Their system, if they agree on one.
    system: Option<String>,
    shape: Option<Shape<'a>>,
    /// If there are pipes among them.
    piping: Option<Piping>,
    /// The freeze of the first of them that is frozen, and how many are.
    frozen: Option<(freezes::Listed, usize)>,
    breached: Vec<freezes::Listed>,
    recipes: Vec<Recipe>,
    undo: Option<&'a str>,
    redo: Option<&'a str>,
    problem: Option<&'a Problem>,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
struct Shape<'a> {
    /// It stays the same when the shape's id changes.
    identity: String,
    /// It also stays the same when the shape is brought back.
    origin: String,
    name: String,
    kind: String,
    symbol: Symbol,
    bounds: Rect,
    attributes: Vec<Attribute>,
    constraints: &'a [Described],
    constraint_count: usize,
    checks: Vec<Watched>,
    check_count: usize,
    problems: Vec<Wrong>,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
struct Attribute {
    /// Its full name.
    name: String,
    field: String,
    value: String,
    text: bool,
    error: bool,
    state: State,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
enum State {
    /// It shows what was last written to it.
    Source,
    /// A constraint computes it, and would turn round if it were written, or let the write go through.
    Follows,
    /// It is one-way, and writing it changes its offset.
    Rides,
    Locked,
    /// A freeze pins or holds it.
    Frozen,
    /// It is a pipe's length, and writing it moves an end.
    Measured,
}

/// A value as it is typed.
pub fn shown(value: &Value) -> String {
    match value {
        Value::Number(number) => format_mm(*number),
        Value::Text(text) => text.clone(),
        Value::Error => "#error".into(),
        Value::Absent => String::new(),
    }
}

impl Attribute {
    fn of(attribute: AttributeView) -> Self {
        let state = match attribute.is_locked() {
            true if attribute.held_by().is_some() => State::Frozen,
            true if Levers::new(attribute.shape().layout()).goes_through(attribute) => State::Follows,
            true if offset_of(attribute).is_some() => State::Rides,
            true => State::Locked,
            false if attribute.is_source() => State::Source,
            false => State::Follows,
        };
        let (value, field) = (attribute.value(), attribute.field());
        let (name, text, error) = (attribute.name(), field.is_text(), value == Value::Error);
        Self { name, field: attribute.field_name().into(), value: shown(&value), text, error, state }
    }

    fn length_of(pipe: ShapeView) -> Option<Self> {
        let value = measure::length(pipe)?;
        let (name, error) = (attribute_name(&pipe.name(), LENGTH), value == Value::Error);
        Some(Self {
            name,
            field: LENGTH.into(),
            value: shown(&value),
            text: false,
            error,
            state: State::Measured,
        })
    }
}

/// The selected shape's first constraints, and how many it has.
#[derive(Default)]
pub struct Listed(Vec<Described>, usize);

impl Listed {
    fn of(shape: ShapeView) -> Self {
        let relations = Vec::from_iter(shape.checks().filter_map(|check| Some((check, check.kept()?))));
        let mut constraints = Vec::from_iter(shape.constraints());
        if !relations.is_empty() {
            let shown = Vec::from_iter(
                relations.iter().take(MOST_CONSTRAINTS).filter_map(|it| Some(enforcer_of(&it.0)?.id())),
            );
            constraints.retain(|it| !shown.contains(&it.id()));
        }
        let count = constraints.len() + relations.len();
        let relations = relations.iter().map(|(check, kept)| describe_relation(check, kept));
        Self(relations.chain(constraints.iter().map(describe)).take(MOST_CONSTRAINTS).collect(), count)
    }

    /// Describes again those that have turned round or had their verdict.
    fn follow(&mut self, layout: &Layout) {
        let now: Vec<_> = layout.constraints_named(self.0.iter().map(|it| it.name.clone())).collect();
        for constraint in now {
            let name = constraint.name();
            if let Some(old) = self.0.iter_mut().find(|it| it.name == name && it.check.is_none())
                && (old.computes != constraint.computes() || old.pending != constraint.is_pending())
            {
                *old = describe(&constraint);
            }
        }
    }
}

impl<'a> Shape<'a> {
    fn of(
        editor: &Editor,
        layout: &Layout,
        shape: ShapeView,
        Listed(constraints, count): &'a Listed,
    ) -> Self {
        let (figure, (checks, check_count)) = (Figure::of(layout, shape), Watched::on(shape));
        Self {
            identity: format!("{:?}", shape.id()),
            origin: format!("{:?}", shape.origin()),
            name: shape.name().into(),
            kind: shape.kind().into(),
            symbol: figure.symbol,
            bounds: figure.bounds(),
            attributes: shape.attributes().map(Attribute::of).chain(Attribute::length_of(shape)).collect(),
            constraints,
            constraint_count: *count,
            checks,
            check_count,
            problems: Wrong::around(editor, layout, shape),
        }
    }
}

impl Editor {
    pub(crate) fn panel(&mut self, layout: &Layout) -> Panel<'_> {
        // Finding all of a hub's constraints takes milliseconds, so a drag only follows those that are on show.
        if self.drag.is_none() {
            self.focus.invalidate();
            self.listed = self.selection.only(layout).map(Listed::of).unwrap_or_default();
        } else {
            self.listed.follow(layout);
            self.turn_links(layout);
        }
        let shapes = self.selection.shapes(layout);
        let system = shapes.first().map(|&shape| text(shape, SYSTEM));
        Panel {
            selected: shapes.len(),
            names: shapes.iter().take(MOST_NAMES).map(|shape| shape.name().into()).collect(),
            system: system
                .filter(|&it| shapes.iter().all(|&shape| text(shape, SYSTEM) == it))
                .map(Into::into),
            shape: self.selection.only(layout).map(|shape| Shape::of(self, layout, shape, &self.listed)),
            piping: Piping::of(self, &shapes),
            frozen: freezes::Listed::among(&shapes),
            breached: freezes::Listed::breached(layout),
            recipes: self.recipes(layout),
            undo: self.history.next(Way::Undo),
            redo: self.history.next(Way::Redo),
            problem: self.trouble.shown(),
        }
    }

    /// The slots of the shapes that dragging the selection would move, along each axis.
    pub(crate) fn drag_reach(&self, layout: &Layout) -> [Vec<u32>; 2] {
        let shapes =
            if self.selection.len() <= MAX_HANDLED { self.selection.shapes(layout) } else { Vec::new() };
        AXES.map(|axis| {
            Translation::plan(layout, &shapes, &[axis])
                .map(|(_, reach)| reach.slots().to_vec())
                .unwrap_or_default()
        })
    }
}
