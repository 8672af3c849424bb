//! The edit that turns some shapes, and the test of what it comes to.
//!
//! A tie among the turned shapes is restated, unless it is a seat. One that names the position of another shape, or a fixed place, is a
//! **mooring**. It stays as it is, and must hold afterwards with nothing else moved.

use std::collections::BTreeMap;

use loft_authoring::{bounds_of, enforcer_of, keeper_of, relating, wanted_by};
use loft_layout::{
    ConstraintView, Id, Layout, Request, ShapeView, Successor, Value, attribute_name, attributes_in,
    split_attribute,
};
use loft_piping::OFFSETS;
use rustc_hash::{FxHashMap, FxHashSet};

use super::facing::{facing_writes, round_write};
use super::halves::rounding_down;
use super::motion::{SIZES, Turn};
use crate::figure::{Figure, Symbol, axis_of, term};
use crate::geometry::Rect;
use crate::history::definition_of;
use crate::rules::Rule;
use crate::seat::Seat;

/// A shape that is further than this from its aim has been put somewhere else, and not just rounded.
const ROUNDING: u64 = 50;

/// Each attribute that must have a value afterwards, with that, in micrometres.
type Aims = FxHashMap<String, i64>;

pub struct Plan {
    turn: Turn,
    /// The ids of the turned shapes, and of those whose offsets turn too.
    shapes: FxHashSet<String>,
    riders: FxHashSet<String>,
    /// The fittings whose seats carry them round.
    seated: FxHashSet<Id>,
    aims: Aims,
    /// The constraints that have [rounded a half](super::halves).
    rounded: FxHashSet<Id>,
    /// Each restated constraint: its place in the edit, the follower that it must have, and its old equation.
    pub restated: Vec<(usize, String, String)>,
    /// What may be in the way: the attributes that would then miss their aims, and what to say.
    obstacles: Vec<(Vec<String>, String)>,
    pub edit: Vec<Request>,
}

fn is_geometry(field: &str) -> bool {
    axis_of(field).is_some() || SIZES.contains(&field)
}

/// A text keeps its size, so its edges land wherever its ties put them.
fn has_aim(shape: ShapeView, field: &str) -> bool {
    SIZES.contains(&field) || (axis_of(field).is_some() && Symbol::of(shape.kind()) != Symbol::Text)
}

fn setting(values: Vec<(String, Value)>) -> Option<Request> {
    (!values.is_empty()).then_some(Request::Set { values })
}

impl Plan {
    /// The edit starts with `renewing`, which renews some seats.
    pub fn new(
        layout: &Layout,
        shapes: &[ShapeView],
        turn: Turn,
        about: Rect,
        rounded: FxHashSet<Id>,
        renewing: Vec<Request>,
    ) -> Self {
        let (riders, seated, aims, restated, obstacles) = Default::default();
        let names = shapes.iter().map(|it| it.name().into()).collect();
        let (mut removed, mut retired) = (FxHashSet::default(), FxHashSet::default());
        for request in &renewing {
            match request {
                Request::Remove { constraint } => {
                    removed.extend(layout.constraint(constraint).map(|it| it.id()))
                }
                Request::Uncheck { check } => retired.extend(layout.check(check).map(|it| it.id())),
                _ => {}
            }
        }
        let mut plan =
            Self { turn, shapes: names, riders, seated, aims, rounded, restated, obstacles, edit: renewing };
        let mut ties =
            BTreeMap::from_iter(shapes.iter().flat_map(ShapeView::constraints).map(|it| (it.id(), it)));
        for seat in shapes.iter().filter_map(|&it| Seat::of(it)) {
            if plan.shapes.contains(&*seat.pipe.name())
                && (seat.formula.is_some() || removed.contains(&seat.ties[0].id()))
            {
                plan.seated.insert(seat.fitting.id());
                seat.ties.iter().for_each(|tie| _ = ties.remove(&tie.id()));
            }
        }
        for tie in ties.values() {
            let offsets =
                tie.terms().filter(|it| OFFSETS.contains(&it.field().name()) && !it.field().is_text());
            let riders = Vec::from_iter(offsets.map(|it| it.shape().name().into_owned()));
            let places = tie.terms().any(|it| axis_of(it.field().name()).is_some());
            if places && !riders.is_empty() && plan.restate(&tie.eq()).is_some() {
                plan.riders.extend(riders);
            }
        }
        let (mut definitions, mut rules) = (Vec::new(), Vec::new());
        // Bounds are lifted while the shapes move, and then get new formulas.
        let enforcers = shapes.iter().flat_map(ShapeView::checks).filter_map(|it| enforcer_of(&it));
        let formulas = enforcers.chain(ties.values().copied()).filter(|it| wanted_by(it).is_some());
        let mut bounds = Vec::new();
        for (id, formula) in BTreeMap::from_iter(formulas.map(|it| (it.id(), it))) {
            ties.remove(&id);
            plan.edit.push(Request::Remove { constraint: formula.name().into() });
            for (check, kept) in bounds_of(&formula) {
                retired.insert(check.id());
                plan.edit.push(Request::Uncheck { check: check.name().into() });
                bounds.push(plan.turned_bound(relating(&kept, &check.name())));
            }
        }
        for tie in ties.values() {
            match plan.redefinition(tie) {
                None => plan.moor(tie),
                Some(definition) if definition == definition_of(tie) => {}
                Some(definition) => {
                    plan.edit.push(Request::Remove { constraint: tie.name().into() });
                    definitions.push((tie, definition));
                }
            }
        }
        let checks = shapes.iter().flat_map(ShapeView::checks).filter(|it| !retired.contains(&it.id()));
        for check in BTreeMap::from_iter(checks.map(|it| (it.id(), it))).values() {
            if let Some(rule) = plan.restate(&check.rule()).filter(|it| *it != check.rule()) {
                plan.edit.push(Request::Uncheck { check: check.name().into() });
                rules.push(Request::Check { check: check.name().into(), rule });
            }
        }
        let (mut values, mut sources) = (Vec::new(), Vec::new());
        shapes.iter().for_each(|&shape| plan.place(layout, shape, about, [&mut values, &mut sources]));
        plan.edit.extend(setting(values));
        for (tie, definition) in definitions {
            let follower = tie.terms().next().map(|it| plan.rename(&it.name())).unwrap_or_default();
            plan.restated.push((plan.edit.len(), follower, tie.eq()));
            plan.edit.push(definition);
        }
        plan.edit.extend(rules);
        // A new definition would compute its follower. This has each flow as the old one did.
        let flows = setting(sources).filter(|_| !plan.restated.is_empty());
        plan.edit.extend(flows.into_iter().flat_map(|it| [Request::Incidental, it]));
        plan.edit.extend(bounds);
        plan
    }

    /// A mooring stays as it is.
    fn turned_bound(&self, mut bound: Request) -> Request {
        if let Request::Restate { eq, computes, .. } = &mut bound
            && let Some(turned) = self.restate(eq)
        {
            (*eq, *computes) = (turned, computes.as_ref().map(|it| self.rename(it)));
        }
        bound
    }

    fn successor(&self, shape: &str, field: &str) -> Option<Successor> {
        let turns = self.shapes.contains(shape) && (!OFFSETS.contains(&field) || self.riders.contains(shape));
        self.turn.field(field).filter(|_| turns)
    }

    /// The attribute that takes the part of another in a constraint. For a far edge, that is the position.
    fn rename(&self, attribute: &str) -> String {
        let renamed = split_attribute(attribute).ok().and_then(|(shape, field)| {
            let field = self.successor(&shape, &field)?.field;
            let position = [("right", "x"), ("bottom", "y")].into_iter().find(|it| it.0 == field);
            Some(attribute_name(&shape, position.map_or(field, |it| it.1)))
        });
        renamed.unwrap_or_else(|| attribute.into())
    }

    /// `None` for a mooring. The tools' rules stay in the words by which they are known.
    fn restate(&self, text: &str) -> Option<String> {
        let named = attributes_in(text).ok()?;
        named
            .iter()
            .all(|(shape, field)| axis_of(field).is_none() || self.shapes.contains(shape))
            .then_some(())?;
        let Some((rule, axis)) = Rule::of(text) else {
            return loft_layout::turn_equation(text, |shape, field| self.successor(shape, field));
        };
        let (rule, axis) = match (rule, self.turn.axis(axis)) {
            (Rule::Clear, _) => (rule, axis),
            (Rule::Forwards, (axis, true)) => (Rule::Backwards, axis),
            (Rule::Backwards, (axis, true)) => (Rule::Forwards, axis),
            (_, (axis, _)) => (rule, axis),
        };
        let first = &*named[0].0;
        Some(
            rule.text(axis, &[first, named.iter().map(|it| &*it.0).find(|it| *it != first).unwrap_or(first)]),
        )
    }

    /// Whether a constraint has rounded a half along an axis that is reversed.
    fn rounds_wrongly(&self, tie: &ConstraintView) -> bool {
        let output = tie.output().filter(|_| self.rounded.contains(&tie.id()));
        output.and_then(|it| self.turn.field(it.field().name())).is_some_and(|it| it.is_reversed)
    }

    fn redefinition(&self, tie: &ConstraintView) -> Option<Request> {
        let Request::Define { constraint, eq, adjust, computes } = definition_of(tie) else { return None };
        // What it restates may name more shapes than it does.
        keeper_of(tie).map_or(Some(String::new()), |(check, _)| self.restate(&check.rule()))?;
        let eq = self.restate(&eq)?;
        let eq = if self.rounds_wrongly(tie) && Rule::of(&eq).is_none() { rounding_down(&eq)? } else { eq };
        let adjust = adjust.map(|list| list.iter().map(|it| self.rename(it)).collect());
        Some(Request::Define { constraint, eq, adjust, computes: computes.map(|it| self.rename(&it)) })
    }

    fn moor(&mut self, tie: &ConstraintView) {
        let mut adjustable = tie.terms().take(tie.adjustable());
        if tie.output().is_none() || !adjustable.any(|it| has_aim(it.shape(), it.field().name())) {
            return;
        }
        let terms = Vec::from_iter(tie.terms().filter(|it| is_geometry(it.field().name())));
        let (own, others): (Vec<_>, Vec<_>) =
            terms.iter().copied().partition(|it| self.shapes.contains(&*it.shape().name()));
        let Some(own) = own.first().map(|it| it.shape().name()) else { return };
        let cause = match others.first().map(|it| it.shape().name()) {
            Some(other) => format!(
                "{own} is tied to {other} by “{:.80}”. Select what it is tied to as well, or remove that constraint",
                tie.eq()
            ),
            None => format!("{own} is held in place by “{:.80}”. Remove that constraint first", tie.eq()),
        };
        for other in others {
            if let Value::Number(number) = other.value() {
                self.aims.insert(other.name(), number);
            }
        }
        self.obstacles.push((terms.iter().map(|it| it.name()).collect(), cause));
    }

    /// Adds a shape's values that change, and its new positions and sizes that are to lead others.
    fn place(
        &mut self,
        layout: &Layout,
        shape: ShapeView,
        about: Rect,
        [values, sources]: [&mut Vec<(String, Value)>; 2],
    ) {
        let numbers = self.turn.numbers(about, Figure::of(layout, shape));
        let leaders = shape.attributes().take(4).filter(|it| it.is_source() && it.ties().next().is_some());
        let leaders = Vec::from_iter(leaders.map(|it| self.rename(&it.name())));
        let mut fields = Vec::from_iter(numbers.map(|(field, number)| (field, Some(Value::Number(number)))));
        for (field, number) in numbers {
            let name = term(shape, field);
            sources.extend(leaders.contains(&name).then(|| (name.clone(), Value::Number(number))));
            self.aims.extend(has_aim(shape, field).then_some((name, number)));
        }
        for (old, new) in OFFSETS.into_iter().filter_map(|it| Some((it, self.successor(&shape.name(), it)?)))
        {
            let distance = if let Some(Value::Number(it)) = shape.value(old) { Some(it) } else { None };
            fields
                .push((new.field, distance.map(|it| Value::Number(if new.is_reversed { -it } else { it }))));
        }
        let is_carried = |field| axis_of(field).is_some() && self.seated.contains(&shape.id());
        fields.retain(|(field, value)| shape.value(field) != *value && !is_carried(field));
        values.extend(
            fields.into_iter().map(|(field, value)| (term(shape, field), value.unwrap_or(Value::Absent))),
        );
        let is_turned = |pipe: ShapeView| self.shapes.contains(&*pipe.name());
        values.extend(facing_writes(shape, self.turn, [numbers[2].1, numbers[3].1], is_turned));
        values.extend(round_write(shape, self.turn, is_turned));
    }

    /// What is wrong with the layout that the edit would leave, if anything is.
    pub fn fault_in(&self, layout: &Layout) -> Option<String> {
        let follows = |(item, follower, _): &&(usize, String, String)| {
            let tie = self.edit[*item].stated().and_then(|(name, _)| layout.constraint(name));
            tie.and_then(|it| it.terms().next()).is_some_and(|it| it.name() == *follower)
        };
        if let Some((.., eq)) = self.restated.iter().find(|it| !follows(it)) {
            return Some(unstatable(eq));
        }
        let misses = |name: &&String| {
            let is_near = |aim: &i64| matches!(layout.get(name), Some(Value::Number(it)) if it.abs_diff(*aim) <= ROUNDING);
            !self.aims.get(*name).is_none_or(is_near)
        };
        let missed = self.aims.keys().filter(misses).min()?;
        let obstacle = self.obstacles.iter().find(|(terms, _)| terms.iter().any(|it| misses(&it)));
        Some(
            obstacle.map_or_else(
                || format!("its constraints would put {missed} somewhere else"),
                |it| it.1.clone(),
            ),
        )
    }
}

pub fn unstatable(eq: &str) -> String {
    format!("“{eq:.80}” could not be enforced the other way round. Remove that constraint first")
}
