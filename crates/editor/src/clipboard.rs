//! Copy and paste. The clipboard holds an ordinary `batch` edit, so it can go between layouts and into scripts.

use std::collections::BTreeMap;

use loft_authoring::{enforcer_of, relating, wanted_by};
use loft_layout::raw::Statement;
use loft_layout::{
    AsTyped, AttributeView, CheckView, ConstraintView, Field, Layout, Reading, RelationKey, Request,
    ShapeView, Value, attribute_name, attributes_in, rename_shapes, shift_equation, split_attribute,
};
use loft_piping::relations::bounds::is_met_by_ties;
use loft_piping::{AGAINST, FACING, MOUNTS, ShapePiping};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::bulk::MAX_HANDLED;
use crate::explain::{Problem, describe};
use crate::figure::{Symbol, axis_of};
use crate::geometry::{AXES, Point, Rect};
use crate::gesture::{Originals, offset_of};
use crate::history::{definition_of, shape_request};
use crate::pins::{pins_of, relying_on};
use crate::standards::{found, is_about_a_copy, lasting, only_reads_outside};
use crate::{Editor, Host, count, facing, items};

/// The most constraints that a remark spells out.
const MOST_NAMED: usize = 3;

/// What this editor last put on the clipboard.
pub(crate) struct Copied {
    text: String,
    remark: Option<String>,
}

/// Where the shapes of a copy come from.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Selection,
    /// What this editor put on the clipboard.
    OwnClip,
    /// Its ids may be another layout's.
    OtherClip,
}

/// A copy that is yet to be made.
pub(crate) struct Duplicate {
    pub requests: Vec<Request>,
    /// The ids of its shapes.
    pub names: Vec<String>,
    /// How many of the clip's constraints and checks it lacks.
    left_out: usize,
}

/// Whether it only holds a position where it is, and so would pin a copy on top of the original.
fn is_lock(constraint: &ConstraintView) -> bool {
    let mut terms = constraint.terms();
    terms.next().is_some_and(|term| axis_of(term.field().name()).is_some()) && terms.next().is_none()
}

/// Whether it only attaches a label or a fitting, as the tools do.
pub(crate) fn is_attachment(constraint: &ConstraintView, output: AttributeView) -> bool {
    axis_of(output.field().name()).is_some()
        && !is_lock(constraint)
        && (offset_of(output).is_some() || Symbol::of(output.shape().kind()).is_fitting())
}

/// What makes a check again. A bound is stated afresh, so that the copy gets a formula of its own.
fn restating(check: &CheckView) -> Request {
    let is_bound = enforcer_of(check).is_some_and(|it| wanted_by(&it).is_some()) || is_met_by_ties(check);
    check.kept().filter(|_| is_bound).map_or_else(|| check.request(), |it| relating(&it, &check.name()))
}

impl Editor {
    /// Names the formulas and locks that a copy of the selection lacks.
    pub(crate) fn left_out(&self, layout: &Layout) -> Option<String> {
        let is_copied = |term: AttributeView| self.selection.contains(term.shape().slot());
        let is_left = |it: &ConstraintView| {
            it.adjustable() == 1
                && it.output().is_some_and(|output| is_copied(output) && !is_attachment(it, output))
                && (is_lock(it)
                    || !it.terms().all(is_copied)
                        && !only_reads_outside(it, |it| self.selection.contains(it.slot())))
        };
        let shapes = self.selection.shapes(layout);
        let left = shapes.iter().flat_map(|shape| shape.constraints()).filter(is_left);
        let mut left = BTreeMap::from_iter(left.map(|it| (it.id(), it)));
        let pins = pins_of(shapes.iter().copied());
        pins.iter().filter_map(enforcer_of).for_each(|it| _ = left.remove(&it.id()));
        let pinned = pins
            .iter()
            .filter_map(|it| it.kept())
            .map(|it| format!("{} = {}", it.typed.left, it.typed.right));
        let all = left.values().map(|it| describe(it).eq).chain(pinned);
        let named = Vec::from_iter(all.take(MOST_NAMED).map(|eq| format!("“{eq:.80}”")));
        let rest = left.len() + pins.len() - named.len();
        let rest = if rest > 0 { format!(" and {}", count(rest, "other constraint")) } else { String::new() };
        (!named.is_empty())
            .then(|| format!("The copy has plain values in place of {}{rest}.", named.join(", ")))
    }

    /// The selected shapes, and the constraints and checks that name no others or only read them. A locked position is left out. So is a
    /// constraint that is waiting, which would move the copy.
    pub(crate) fn clip(&self, layout: &Layout) -> Request {
        let shapes = self.selection.shapes(layout);
        let (mut constraints, mut wanted) = (BTreeMap::new(), FxHashSet::default());
        let is_copied = |shape: ShapeView| self.selection.contains(shape.slot());
        for constraint in shapes.iter().flat_map(|shape| shape.constraints()) {
            let inside = constraint.terms().all(|term| self.selection.contains(term.shape().slot()));
            if let Some(attribute) = wanted_by(&constraint) {
                wanted.insert(attribute.name());
            } else if inside
                && !is_lock(&constraint)
                && (constraint.output().is_some() || constraint.awaits_mending())
            {
                constraints.entry(constraint.id()).or_insert_with(|| definition_of(&constraint));
            } else if !inside && only_reads_outside(&constraint, is_copied) {
                let definition = || lasting(layout, definition_of(&constraint), is_copied);
                constraints.entry(constraint.id()).or_insert_with(definition);
            }
        }
        let mut checks = BTreeMap::new();
        for check in shapes.iter().flat_map(|shape| shape.checks()) {
            if check.shapes().all(|shape| self.selection.contains(shape.slot())) {
                checks.entry(check.id()).or_insert_with(|| restating(&check));
            } else if is_about_a_copy(&check, is_copied) {
                checks.entry(check.id()).or_insert_with(|| lasting(layout, restating(&check), is_copied));
            }
        }
        let pins = pins_of(shapes.iter().copied());
        let reliant = relying_on(&pins);
        for check in pins.iter().chain(&reliant) {
            constraints.remove(&enforcer_of(check).map_or(check.id(), |it| it.id()));
        }
        pins.iter().for_each(|it| _ = checks.remove(&it.id()));
        for (check, kept) in reliant.iter().filter_map(|it| Some((it, it.kept()?))) {
            match check.shapes().all(is_copied) {
                true => checks.insert(check.id(), relating(&kept, &check.name())),
                false => checks.remove(&check.id()),
            };
        }
        let is_off = |&reading: &Reading| shapes.iter().any(|it| it.passes_over(reading));
        let left_off = Vec::from_iter(Reading::ALL.into_iter().filter(is_off).map(Request::LeaveOff));
        let requests = shapes.into_iter().map(|shape| {
            // A copy is on the copy of what its original is on, or else on nothing.
            let is_kept =
                |host: &str| layout.shape(host).is_some_and(|it| self.selection.contains(it.slot()));
            let mut request = shape_request(shape);
            if let Request::Create { values, .. } = &mut request {
                values.retain(|(field, value)| match value {
                    Value::Text(host) if names_a_shape(field) => is_kept(host),
                    _ => wanted.is_empty() || !wanted.contains(&attribute_name(&shape.name(), field)),
                });
                let guessed = shape.facing().filter(|_| shape.stated_facing().is_none());
                if let Some((_, facing)) = guessed.and_then(|facing| facing::writing(shape, facing)) {
                    values.retain(|(field, _)| field != FACING);
                    values.push((FACING.into(), facing));
                }
            }
            request
        });
        let ties = constraints.into_values().chain(checks.into_values());
        Request::Batch(left_off.into_iter().chain(requests).chain(ties).collect())
    }

    pub(crate) fn copy(&mut self, layout: &Layout) -> Option<String> {
        let text = (self.selection.len() > 0 && self.can_be("copied"))
            .then(|| loft_formats::edit_json(&self.clip(layout)))?;
        self.trouble.remark = self.left_out(layout);
        self.copied = Some(Copied { text: text.clone(), remark: self.trouble.remark.clone() });
        Some(text)
    }

    /// Pastes with its centre at a point.
    pub(crate) fn paste(&mut self, host: &mut impl Host, text: &str, at: Point) -> bool {
        let clip = loft_formats::parse_edit(text).ok();
        let Some((clip, bounds)) = clip.as_ref().and_then(|clip| Some((clip, bounds(clip)?))) else {
            self.trouble.problem = Some(Problem::malformed("the clipboard holds no shapes".into()));
            return false;
        };
        let shift = Point::from_fn(|axis| self.camera.round(at[axis] - bounds.centre()[axis]));
        let copied = self.copied.as_ref().filter(|copied| copied.text == text);
        let source = if copied.is_some() { Source::OwnClip } else { Source::OtherClip };
        self.insert(host, source, clip, shift, copied.and_then(|it| it.remark.clone()))
    }

    /// Makes the edit that a server has worked out from a file, as one step of the history. It has seen no more than
    /// this editor had when it sent the file, and is not made if a value that it writes, or what that follows, has been written since.
    pub(crate) fn import(&mut self, host: &mut impl Host, text: &str) -> bool {
        let (Ok(batch), layout) = (loft_formats::parse_edit(text), host.layout()) else { return false };
        let sight = self.history.importing.take();
        let writes = items(&batch).iter().flat_map(|item| match item {
            Request::Set { values } => &values[..],
            _ => &[],
        });
        let changed = writes.filter(|(name, value)| {
            let (attribute, sight) = (layout.attribute(name), sight.as_ref());
            attribute.zip(sight).is_some_and(|(it, sight)| {
                let mut displaced = layout.sources_behind([it].into_iter()).into_iter().chain([it]);
                it.value() != *value && displaced.any(|it| !sight.includes(layout, it.written()))
            })
        });
        if let Some((name, _)) = { changed }.next() {
            let message =
                format!("someone has changed {name} since the file was sent, so nothing was imported");
            self.trouble.problem = Some(Problem::malformed(message));
            self.focus.invalidate();
            return false;
        }
        self.end_drag();
        self.history.enter(sight);
        self.commit(host, "Import", &batch)
    }

    /// Copies the selection to a little below and to the right of itself.
    pub(crate) fn duplicate(&mut self, host: &mut impl Host) -> bool {
        if !self.can_be("duplicated") {
            return false;
        }
        let shift = Point([self.camera.round(self.camera.length(24.0)); 2]);
        let (clip, remark) = (self.clip(host.layout()), self.left_out(host.layout()));
        self.selection.len() > 0 && self.insert(host, Source::Selection, &clip, shift, remark)
    }

    fn insert(
        &mut self,
        host: &mut impl Host,
        source: Source,
        clip: &Request,
        shift: Point,
        remark: Option<String>,
    ) -> bool {
        if items(clip).iter().filter(|it| matches!(it, Request::Create { .. })).count() > MAX_HANDLED {
            let message = format!("at most {} can be pasted at once", count(MAX_HANDLED, "shape"));
            return self.commit_parsed(host, "", Err(message));
        }
        let Duplicate { requests, names, left_out } = self.copy_of(host, clip, shift);
        let lacking = (left_out > 0).then(|| {
            format!("The copy lacks {} on what this layout does not have.", count(left_out, "rule"))
        });
        let created = items(clip).iter().filter_map(|it| match it {
            Request::Create { shape, .. } if source != Source::OtherClip => Some(shape.clone()),
            _ => None,
        });
        let are_aimed = source != Source::Selection;
        let originals = Originals { names: names.iter().cloned().zip(created).collect(), are_aimed };
        let label = if are_aimed { "Paste" } else { "Duplicate" };
        self.put_down(host, label, requests, (&names, &originals), both(remark, lacking))
    }

    /// What makes a clip's shapes anew, so far away.
    pub(crate) fn copy_of(&mut self, host: &mut impl Host, clip: &Request, shift: Point) -> Duplicate {
        let layout = host.layout();
        let (mut renamed, mut names, mut requests) = (FxHashMap::default(), Vec::new(), Vec::new());
        // A relation's check has the id of its constraint.
        let mut ids = FxHashMap::default();
        for item in items(clip) {
            match item {
                Request::Create { shape, kind, values } => {
                    let name = self.names.fresh(layout, Symbol::of(kind).catalogue().1);
                    let shifted = |(field, value): &(String, Value)| match (axis_of(field), value) {
                        (Some(axis), Value::Number(number)) => {
                            (field.clone(), Value::Number(number + shift[axis]))
                        }
                        _ => (field.clone(), value.clone()),
                    };
                    let values = values.iter().map(shifted).collect();
                    requests.push(Request::Create { shape: name.clone(), kind: kind.clone(), values });
                    renamed.insert(shape.as_str(), name.clone());
                    names.push(name);
                }
                Request::Define { constraint: old, eq, adjust, computes }
                | Request::Restate { constraint: old, eq, adjust, computes } => {
                    let rename = |text: &String| in_copy(layout, text, &renamed);
                    let Some(eq) = rename(eq) else { continue };
                    let adjust = adjust.as_ref().map(|list| list.iter().filter_map(rename).collect());
                    let (constraint, computes) =
                        (self.names.fresh(layout, "c"), computes.as_ref().and_then(rename));
                    ids.insert(old, constraint.clone());
                    requests.push(match item {
                        Request::Restate { .. } => Request::Restate { constraint, eq, adjust, computes },
                        _ => Request::Define { constraint, eq, adjust, computes },
                    });
                }
                Request::Check { check, rule } => {
                    let Some(rule) = in_copy(layout, rule, &renamed) else { continue };
                    let check = ids.remove(check).unwrap_or_else(|| self.names.fresh(layout, "k"));
                    requests.push(Request::Check { check, rule });
                }
                Request::LeaveOff(_) => requests.push(item.clone()),
                _ => {}
            }
        }
        for request in &mut requests {
            let Request::Create { values, .. } = request else { continue };
            for (_, value) in values.iter_mut().filter(|(field, _)| names_a_shape(field)) {
                if let Value::Text(host) = value
                    && let Some(copy) = renamed.get(&**host)
                {
                    host.clone_from(copy);
                }
            }
        }
        let stated = |requests: &[Request]| requests.iter().filter_map(Request::stated).count();
        let left_out = stated(items(clip)) - stated(&requests);
        let copied = FxHashSet::from_iter(names.iter().map(String::as_str));
        let changes = readout_changes(host, &requests);
        for request in requests.iter_mut().filter(|it| readout_of(it).is_none()) {
            let shifted = shifted(request, shift, &changes, &copied);
            if let Request::Define { eq: text, .. }
            | Request::Restate { eq: text, .. }
            | Request::Check { rule: text, .. } = request
            {
                shifted.into_iter().for_each(|it| *text = it);
                // The copy of a relation is another relation.
                if let Some(key) = RelationKey::in_text(text) {
                    *text =
                        RelationKey::replaced_in(text, Some(RelationKey::drawn_from(&(key, names.first()))));
                }
            }
        }
        Duplicate { requests, names, left_out }
    }

    /// Makes copies as one step of the history, and selects them.
    pub(crate) fn put_down(
        &mut self,
        host: &mut impl Host,
        label: &str,
        requests: Vec<Request>,
        (names, originals): (&[String], &Originals),
        remark: Option<String>,
    ) -> bool {
        let pasted = self.commit(host, label, &Request::Batch(requests));
        if pasted {
            self.select_named(host.layout(), names);
            self.history.reopen(label);
            let pasted = Vec::from_iter(self.selection.shapes(host.layout()).iter().map(|it| it.id()));
            self.renew_seats(host, &pasted);
            let unseated = self.seat_selection(host, originals);
            self.history.close(label);
            self.trouble.remark = both(remark, unseated);
        }
        pasted
    }
}

pub(crate) fn both(one: Option<String>, other: Option<String>) -> Option<String> {
    [one, other].into_iter().flatten().reduce(|one, other| format!("{one} {other}"))
}

fn names_a_shape(field: &str) -> bool {
    MOUNTS.contains(&field) || field == AGAINST
}

/// A clip's text with the ids of the copies, and of what it reads here. `None` if some of that is missing.
fn in_copy(layout: &Layout, text: &str, renamed: &FxHashMap<&str, String>) -> Option<String> {
    let is_here = |(shape, field): &(String, String)| {
        renamed.contains_key(&**shape) || layout.shape(shape).is_some_and(|it| it.value(field).is_some())
    };
    let is_whole = !text.contains('~') || attributes_in(text).ok()?.iter().all(is_here);
    is_whole
        .then(|| rename_shapes(text, |shape| renamed.get(shape).cloned().or_else(|| found(layout, shape))))?
}

/// The further number that a formula works out. Such a *readout* stays as it is, and so gives the copy's own figure.
fn readout_of(request: &Request) -> Option<String> {
    let Request::Define { eq, .. } = request else { return None };
    let (shape, field) = split_attribute(eq.split_once(":=")?.0.trim()).ok()?;
    let is_further = axis_of(&field).is_none() && matches!(Field::named(&field, false), Field::Number(_));
    is_further.then(|| attribute_name(&shape, &field))
}

/// How far each readout that changes is from the value which its new shape is given.
fn readout_changes(host: &mut impl Host, requests: &[Request]) -> FxHashMap<String, i64> {
    let readouts = FxHashSet::from_iter(requests.iter().filter_map(readout_of));
    let mut changes = FxHashMap::default();
    if readouts.is_empty() {
        return changes;
    }
    let is_tried = |it: &&Request| {
        matches!(it, Request::Create { .. } | Request::LeaveOff(_)) || readout_of(it).is_some()
    };
    _ = host.foresee(&Request::Batch(requests.iter().filter(is_tried).cloned().collect()), &mut |layout| {
        for request in requests {
            let Request::Create { shape, values, .. } = request else { continue };
            for (field, value) in values {
                let name = attribute_name(shape, field);
                if let (Value::Number(given), Some(Value::Number(now))) = (value, layout.get(&name))
                    && now != *given
                    && readouts.contains(&name)
                {
                    changes.insert(name, now - given);
                }
            }
        }
    });
    changes
}

/// Whether a request defines a constraint that may compute a position.
fn places_a_shape(request: &Request) -> bool {
    let (Request::Define { eq, adjust, computes, .. } | Request::Restate { eq, adjust, computes, .. }) =
        request
    else {
        return false;
    };
    let named = |text: &String| attributes_in(text).unwrap_or_default().into_iter();
    let follower = named(computes.as_ref().unwrap_or(eq)).take(usize::from(adjust.is_none()));
    follower.chain(adjust.iter().flatten().flat_map(named)).any(|(_, field)| axis_of(&field).is_some())
}

/// The equation or the rule for a copy that is so far away. A limit, such as a bulkhead's, is the same for the copy, and gives
/// `None`: that is what places nothing, and reads a single position or compares with a shape that stays behind.
fn shifted(
    request: &Request,
    shift: Point,
    changes: &FxHashMap<String, i64>,
    copied: &FxHashSet<&str>,
) -> Option<String> {
    let change = |shape: &str, field: &str| match axis_of(field) {
        Some(axis) if !copied.contains(shape) => -shift[axis],
        _ if changes.is_empty() => 0,
        _ => changes.get(&attribute_name(shape, field)).copied().unwrap_or(0),
    };
    let (_, text) = request.stated()?;
    let statement = Statement::new(text).ok()?;
    let moved =
        statement.attributes().filter(|(shape, field)| axis_of(field).is_some() || change(shape, field) != 0);
    let is_limit = moved.count() == 1 || statement.attributes().any(|(shape, _)| !copied.contains(shape));
    let stays = is_limit && (!places_a_shape(request) || AsTyped::inequality(text).is_some());
    (!stays).then(|| shift_equation(text, shift.0, change))?
}

/// The bounds of the shapes in a clip.
fn bounds(clip: &Request) -> Option<Rect> {
    let shapes = items(clip).iter().filter_map(|item| {
        let Request::Create { kind, values, .. } = item else { return None };
        let number = |name: &str| match values.iter().find(|(field, _)| field == name) {
            Some((_, Value::Number(number))) => *number,
            _ => 0,
        };
        let point = |x, y| Point(AXES.map(|axis| number(axis.pick(x, y))));
        Some(match Symbol::of(kind) {
            Symbol::Pipe => Rect::between(point("x1", "y1"), point("x2", "y2")),
            _ => Rect::between(point("x", "y"), point("x", "y") + point("w", "h")),
        })
    });
    shapes.reduce(Rect::union)
}
