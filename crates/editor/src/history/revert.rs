//! The edit that takes a step back, leaving out whatever would wipe a colleague's later work.
//!
//! | the step | is taken back unless |
//! |---|---|
//! | changed a value | the value is no longer the one that it left, or a colleague has since typed, tied or locked it |
//! | made a shape | the shape is no longer as it was made, or something else names it, as a colleague's comment does |
//! | defined a constraint or a check | it is gone, says something else, or ties a shape that has to stay |
//! | deleted a shape | somebody has brought it back |
//! | removed a constraint or a check | a colleague removed it too, one of its shapes is gone, or it would pull back something that has moved since |
//!
//! Later steps of one's own have been taken back by then, so what differs is a colleague's doing, whoever wrote it last.
//! This only proposes. A [trial](super::trial) finds what the edit would really move, and has it proposed again without that.

use std::cell::RefCell;

use loft_authoring::{Fit, Refitter, formula_over, keeper_of};
use loft_layout::{
    Attr, AttributeView, Handle, Id, Layout, Overheard, Piece, Request, ShapeView, Value, Writer, WrittenBy,
    attribute_name, shown_values, takes_back,
};
use loft_piping::{FACING, RANKS};
use rustc_hash::{FxHashMap, FxHashSet};

use super::in_deleting_order;
use super::known::Forerunners;
use super::step::{Change, Place, Removed, Step};

/// What a colleague has done to something.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deed {
    Changed,
    Locked,
    Deleted,
    Removed,
    Discussed,
}

/// The edit that is proposed. It names things by the ids that they have now, or that it gives them.
#[derive(Default)]
pub struct Reversal {
    /// All but the writes.
    pub requests: Vec<Request>,
    /// For each definition and check among them, by its place, the identity that it had.
    pub ties: FxHashMap<usize, Id>,
    /// The values that it brings back, each with whether it was a source.
    pub values: Vec<(String, Value, bool)>,
    /// Those of them that the step had set itself.
    pub meant: FxHashSet<String>,
    /// The colleagues' work that shows afterwards, though the step ran over it or this makes it follow.
    pub still_shown: Vec<Id>,
    /// The ids of what is left as it is, for a colleague's sake.
    pub left: Vec<(String, Deed)>,
    /// The shapes that it brings back.
    pub shapes: FxHashMap<Handle, String>,
    /// The old and new ids of those whose own are taken.
    pub renamed: Vec<[String; 2]>,
    /// The shapes that it deletes.
    pub doomed: FxHashSet<Id>,
}

/// What trials have shown must be left as it is.
#[derive(Default)]
pub struct Held {
    pub attributes: FxHashSet<String>,
    /// The constraints and checks that are refused.
    pub ties: FxHashSet<Id>,
    /// The shapes that colleagues have since commented on.
    pub discussed: FxHashSet<Id>,
}

/// A step, and the layout in which it is to be taken back.
#[derive(Clone, Copy)]
pub struct Case<'a> {
    pub step: &'a Step,
    pub layout: &'a Layout,
    pub overheard: &'a Overheard,
    pub own: &'a [Writer],
    pub forerunners: &'a Forerunners,
}

struct Planner<'a> {
    case: Case<'a>,
    step: &'a Step,
    layout: &'a Layout,
    held: &'a Held,
    fitter: Refitter<'a>,
    reversal: Reversal,
    /// What stands for each of the constraints and checks that the step made.
    made_ties: FxHashMap<Id, Id>,
    /// Of the shapes that the step made, those that must stay.
    spared: FxHashSet<Id>,
    /// Of the constraints and checks that the step replaced, those whose replacements go.
    unreplaced: FxHashSet<Id>,
    /// The answers of [`Self::follows_new_tie`] so far, so that a chain is walked once.
    followers: RefCell<FxHashMap<Attr, bool>>,
    added: FxHashSet<Place>,
}

impl<'a> Case<'a> {
    pub fn reversal(self, held: &Held) -> Reversal {
        let (Self { step, layout, .. }, case, fitter) = (self, self, Refitter::new(self.layout));
        let (reversal, made_ties, spared, unreplaced, added) = Default::default();
        let mut planner = Planner {
            followers: RefCell::default(),
            case,
            step,
            layout,
            held,
            fitter,
            reversal,
            made_ties,
            spared,
            unreplaced,
            added,
        };
        planner.find_ties();
        planner.sort_shapes();
        let replaced = planner.remove_ties();
        planner.swap_shapes();
        planner.restore_constraints(&replaced);
        planner.restore_checks(&replaced);
        planner.restore_values();
        planner.reversal
    }

    /// The shape that stands for one of the step's. A double that was there beside one that it deleted does not.
    pub fn shape(&self, handle: Handle) -> Option<ShapeView<'a>> {
        let is_deleted = || self.step.deleted.contains_key(&handle);
        self.layout
            .shape_by(handle)
            .filter(|it| !is_deleted() || !self.step.sight.includes(self.layout, it.id()))
    }

    pub fn attribute(&self, place: &Place) -> Option<AttributeView<'a>> {
        self.shape(place.shape)?.attribute(&place.field)
    }

    pub fn value(&self, place: &Place) -> Option<Value> {
        self.attribute(place).map(|it| it.value())
    }

    /// The name that an attribute has once a reversal is made, if it is there then.
    pub fn name(&self, reversal: &Reversal, place: &Place) -> Option<String> {
        let live =
            || self.shape(place.shape).filter(|it| !reversal.doomed.contains(&it.id())).map(|it| it.name());
        let shape = reversal.shapes.get(&place.shape).map(Into::into).or_else(live)?;
        Some(attribute_name(&shape, &place.field))
    }

    pub fn is_news(&self, priority: Id) -> bool {
        self.step.is_news(self.layout, self.own, priority)
    }

    /// Whether a constraint is one that a colleague has made since the step, and not only made again.
    pub fn is_new_tie(&self, id: Id) -> bool {
        !self.step.sight.includes(self.layout, id)
            && self.is_news(self.forerunners.first_of(self.layout, &self.step.sight, id))
    }

    /// Whether a colleague has since chosen the value that an attribute has, or tied it.
    pub fn is_colleagues(&self, attribute: AttributeView, own_write: Option<Id>) -> bool {
        let (written, shape) = (attribute.written(), attribute.shape());
        // Nobody chooses the values that a shape comes back with, or the one that their undo returns to its author.
        let is_put_back = (attribute.has_first_value() && !self.is_news(shape.origin()))
            || self.overheard.only_follows(attribute)
            || (own_write.is_some() && takes_back(written));
        let is_chosen = attribute.shows_its_write() && self.is_news(written) && !is_put_back;
        let is_kept = |keep: Id| {
            attribute.is_source() && attribute.shows_its_write() && written.writer() == keep.writer()
        };
        is_chosen
            || attribute
                .kept()
                .is_some_and(|it| self.is_news(it) && is_kept(it) && !attribute.has_first_value())
            || attribute.ties().any(|id| self.is_new_tie(id))
    }
}

/// Whether the editor gives old piping this attribute outside the history.
fn is_written_for_good(field: &str) -> bool {
    field == FACING || RANKS.contains(&field)
}

fn blank_like(value: &Value) -> Value {
    if let Value::Text(_) = value { Value::Text(String::new()) } else { Value::Number(0) }
}

/// The id that a constraint or a check had.
fn id_of(tie: &Piece) -> &str {
    tie.request().stated().map_or("", |(id, _)| id)
}

impl<'a> Planner<'a> {
    fn leave(&mut self, name: &str, deed: Deed) {
        self.reversal.left.push((name.into(), deed));
    }

    /// The id and shapes of a constraint or a check, and the request that takes it away.
    fn tie(&self, id: Id) -> Option<(String, Vec<ShapeView<'a>>, Request)> {
        let constraint = self.layout.constraint_with(id).map(|it| {
            (it.name().into(), it.shapes().collect(), Request::Remove { constraint: it.name().into() })
        });
        let check = || self.layout.check_with(id);
        constraint.or_else(|| {
            check().map(|it| {
                (it.name().into(), it.shapes().collect(), Request::Uncheck { check: it.name().into() })
            })
        })
    }

    /// Whether a constraint or a check has a tie's id and one of its shapes, as it has after a change of gap.
    fn has_successor(&self, tie: &Piece) -> bool {
        let id = match tie.request() {
            Request::Check { check, .. } => self.layout.check(check).map(|it| it.id()),
            _ => self.layout.constraint(id_of(tie)).map(|it| it.id()),
        };
        let shapes = id.and_then(|id| self.tie(id)).map(|(_, shapes, _)| shapes).unwrap_or_default();
        shapes.iter().any(|shape| tie.shapes().iter().any(|(_, it)| it.origin == shape.origin()))
    }

    /// Whether a colleague has since made a check that says the same as this one, and would outlast it.
    fn has_twin(&self, id: Id) -> bool {
        self.layout.check_with(id).is_some_and(|check| {
            let mut others = check.shapes().take(1).flat_map(|shape| shape.checks());
            others.any(|it| it.id() != id && self.case.is_news(it.id()) && it.rule() == check.rule())
        })
    }

    fn find_ties(&mut self) {
        for (&id, piece) in self.step.defined.iter().chain(&self.step.checked) {
            let is_there = self.layout.has_constraint(id) || self.layout.check_with(id).is_some();
            let found = is_there.then_some(id).or_else(|| self.fitter.find_tie(piece));
            self.made_ties.extend(found.map(|found| (id, found)));
        }
    }

    fn sort_shapes(&mut self) {
        let ties = FxHashSet::from_iter(self.made_ties.values().copied());
        for (&handle, made) in &self.step.created {
            let Some(shape) = self.layout.shape_by(handle) else { continue };
            let mut tied = shape.constraints().map(|it| it.id()).chain(shape.checks().map(|it| it.id()));
            if self.is_changed(shape, made) || tied.any(|it| !ties.contains(&it)) {
                self.spared.insert(shape.id());
                self.leave(&shape.name(), Deed::Changed);
            } else if self.held.discussed.contains(&shape.id()) {
                self.spared.insert(shape.id());
                self.leave(&shape.name(), Deed::Discussed);
            } else {
                self.reversal.doomed.insert(shape.id());
            }
        }
        let gone = self.step.deleted.keys().filter(|&&it| self.case.shape(it).is_none());
        self.reversal.shapes.extend(gone.map(|&it| (it, String::new())));
    }

    fn is_changed(&self, shape: ShapeView, made: &Piece) -> bool {
        let Request::Create { values, .. } = made.request() else { return false };
        shape.attributes().any(|attribute| {
            let (now, is_own) = (attribute.value(), self.case.own.contains(&attribute.written().writer()));
            match shown_values(values).find(|(field, _)| *field == attribute.field_name()) {
                Some((_, then)) => *then != now && (attribute.is_source() || !is_own),
                None => now != blank_like(&now) && !(is_own && is_written_for_good(attribute.field().name())),
            }
        })
    }

    /// Returns the constraints and checks that the step replaced by others with their ids.
    fn remove_ties(&mut self) -> FxHashSet<Id> {
        let step = self.step;
        let removed = step.removed.iter().map(|(&id, it)| ((false, id_of(&it.definition)), id));
        let unchecked = step.unchecked.iter().map(|(&id, it)| ((true, id_of(it)), id));
        let (by_id, mut all_replaced) =
            (FxHashMap::from_iter(removed.chain(unchecked)), FxHashSet::default());
        let made = step.defined.iter().map(|it| (false, it)).chain(step.checked.iter().map(|it| (true, it)));
        // The newest go first, since an id passes to a newer one that was given it too.
        let (mut removals, mut unopposed) = (Vec::new(), Vec::new());
        for (is_check, (id, piece)) in made {
            let replaced = by_id.get(&(is_check, id_of(piece))).copied();
            all_replaced.extend(replaced);
            // One among shapes that all go, goes with them, and for a fraction of the cost.
            if let Some(&id) =
                self.made_ties.get(id).filter(|&&it| replaced.is_none() && self.is_among_doomed(it))
            {
                self.fitter.drop(id);
                continue;
            }
            let fits = |old: Id| step.removed.get(&old).is_none_or(|it| self.still_fits(old, it));
            match self.made_ties.get(id).and_then(|&id| Some((id, self.tie(id)?))) {
                Some((_, (_, shapes, _))) if self.holds_spared(&shapes) => {}
                Some((id, (name, ..))) if replaced.is_some() && self.has_twin(id) => {
                    self.leave(&name, Deed::Changed)
                }
                Some((id, (.., removal))) if replaced.is_none_or(fits) => {
                    self.unreplaced.extend(replaced);
                    self.fitter.drop(id);
                    removals.push((id, removal));
                    unopposed.extend(replaced.is_none().then_some(id));
                }
                Some((_, (name, ..))) => self.leave(&name, Deed::Changed),
                None if self.has_successor(piece) => self.leave(id_of(piece), Deed::Changed),
                None if replaced.is_some() => self.leave(id_of(piece), Deed::Removed),
                None => {}
            }
        }
        removals.sort_by_key(|&(id, _)| std::cmp::Reverse(id));
        // Removing the constraint of a relation that the step did not make would otherwise remove that.
        let keepers = unopposed.into_iter().filter_map(|id| keeper_of(&self.layout.constraint_with(id)?));
        if { keepers }.any(|(check, _)| removals.iter().all(|it| it.0 != check.id())) {
            self.reversal.requests.push(Request::Verbatim);
        }
        self.reversal.requests.extend(removals.into_iter().map(|(_, removal)| removal));
        all_replaced
    }

    /// Whether a tie is a constraint of no relation's, all of whose shapes are to be deleted.
    fn is_among_doomed(&self, tie: Id) -> bool {
        let raw = self.layout.raw();
        let is_doomed = |shape| self.reversal.doomed.contains(&raw.shape_id(shape));
        raw.find_constraint(tie).is_some_and(|con| raw.shapes_of(con).all(is_doomed))
            && !(self.layout.has_relations()
                && self.layout.constraint_with(tie).is_some_and(|it| keeper_of(&it).is_some()))
    }

    /// Whether a constraint or check on these shapes stays, since it holds one that does.
    fn holds_spared(&self, shapes: &[ShapeView]) -> bool {
        shapes.iter().any(|it| self.spared.contains(&it.id()))
            && !shapes.iter().any(|it| self.reversal.doomed.contains(&it.id()))
    }

    fn swap_shapes(&mut self) {
        let Reversal { doomed, requests, shapes, renamed, .. } = &mut self.reversal;
        doomed.iter().for_each(|&id| self.fitter.drop(id));
        requests
            .extend(in_deleting_order(doomed.iter().filter_map(|&id| self.layout.shape_with(id)).collect()));
        for (handle, piece) in &self.step.deleted {
            if let Some(name) = shapes.get_mut(handle) {
                requests.extend(self.fitter.remake(piece));
                *name = self.fitter.name(*handle).unwrap_or_default().into();
            }
        }
        *renamed = self.fitter.renamed().to_vec();
    }

    /// Whether an attribute has its value by way of a constraint that a colleague has since made.
    fn follows_new_tie(&self, attribute: AttributeView) -> bool {
        let (mut known, mut path) = (self.followers.borrow_mut(), vec![attribute.attr()]);
        let follows = known.get(&path[0]).copied().or_else(|| {
            attribute.derivation().find_map(|(tie, input)| {
                if self.case.is_new_tie(tie.id()) {
                    return Some(true);
                }
                path.push(input?.attr());
                known.get(&input?.attr()).copied()
            })
        });
        known.extend(path.into_iter().map(|attr| (attr, follows == Some(true))));
        follows == Some(true)
    }

    fn can_restore(&self, place: &Place, change: &Change) -> bool {
        let attribute = self.case.attribute(place);
        let is_colleagues =
            |it: AttributeView| self.case.is_colleagues(it, change.write) || self.follows_new_tie(it);
        attribute.map(|it| it.value()) == change.after
            && attribute.is_none_or(|it| {
                (self.held.attributes.is_empty() || !self.held.attributes.contains(&it.name()))
                    && (change.before == change.after || !is_colleagues(it))
            })
    }

    fn restore_values(&mut self) {
        for (place, change) in self.step.values.iter().filter(|(_, change)| change.before != change.after) {
            // The step has where a bounded shape was wanted too, and it follows that.
            if !change.was_source && self.case.attribute(place).and_then(formula_over).is_some() {
                continue;
            }
            let is_gone = change.after.is_none() && self.case.shape(place.shape).is_none();
            let was_kept_out =
                self.step.rejected && self.case.shape(place.shape).is_some_and(|it| it.is_frozen());
            if is_gone
                || was_kept_out
                || [&self.step.created, &self.step.deleted].iter().any(|it| it.contains_key(&place.shape))
            {
                continue;
            }
            let before = change.before.clone().unwrap_or(Value::Absent);
            let name = self.case.shape(place.shape).map(|it| attribute_name(&it.name(), &place.field));
            match self.case.attribute(place) {
                _ if let Some(name) = name.filter(|_| self.can_restore(place, change)) => {
                    self.reversal.meant.extend(change.is_meant.then(|| name.clone()));
                    self.reversal.values.push((name, before, change.was_source));
                    self.reversal.still_shown.extend(&change.interrupters);
                }
                attribute if attribute.map(|it| it.value()) == change.before => {}
                Some(it) => {
                    self.leave(&it.shape().name(), if it.has_lock() { Deed::Locked } else { Deed::Changed })
                }
                None => self.leave(&change.shape, Deed::Deleted),
            }
        }
    }

    /// Whether a removed constraint or check is to come back, if it fits.
    fn is_wanted(&mut self, id: Id, tie: &Piece, replaced: &FxHashSet<Id>) -> bool {
        if replaced.contains(&id) {
            return self.unreplaced.contains(&id);
        }
        if self.fitter.has_tie(tie) {
            return false;
        }
        let is_theirs = self.case.overheard.has_removed(id);
        if is_theirs && !self.has_successor(tie) {
            self.leave(id_of(tie), Deed::Removed);
        }
        !is_theirs
    }

    fn bring_back(&mut self, id: Id, tie: &Piece) {
        if let Fit::Now(request) = self.fitter.tie(tie) {
            self.reversal.ties.insert(self.reversal.requests.len(), id);
            self.reversal.requests.push(request);
        }
    }

    fn restore_constraints(&mut self, replaced: &FxHashSet<Id>) {
        for (&id, removed) in &self.step.removed {
            if !self.is_wanted(id, &removed.definition, replaced) {
                continue;
            }
            if self.still_fits(id, removed) {
                self.add_terms(removed);
                let spares = |_: &_| !replaced.contains(&id) && self.is_set_by_colleague(&removed.terms[0]);
                self.bring_back(
                    id,
                    removed.as_it_flowed.as_deref().filter(spares).unwrap_or(&removed.definition),
                );
            } else {
                self.leave(id_of(&removed.definition), Deed::Changed);
            }
        }
    }

    /// Gives shapes again the attributes that the step took away with a constraint, which cannot be defined without them.
    fn add_terms(&mut self, removed: &Removed) {
        let lacking = removed.terms.iter().filter(|term| self.case.attribute(term).is_none());
        let values = Vec::from_iter(lacking.filter_map(|term| {
            let name = attribute_name(&self.case.shape(term.shape)?.name(), &term.field);
            let before = self.step.values.get(term)?.before.clone()?;
            self.added.insert(term.clone()).then_some((name, before))
        }));
        self.reversal.requests.extend((!values.is_empty()).then_some(Request::Set { values }));
    }

    /// Whether an attribute's source is a value that a colleague set, which must not become a follower.
    fn is_set_by_colleague(&self, place: &Place) -> bool {
        let Some(attribute) = self.case.attribute(place) else { return false };
        let source = attribute.derivation().last().map_or(Some(attribute), |(_, input)| input);
        source.is_some_and(|it| !self.case.own.contains(&it.written().writer()) && !it.has_first_value())
    }

    /// Whether a removed constraint can come back without moving anything that has been moved since.
    fn still_fits(&self, id: Id, removed: &Removed) -> bool {
        let is_restored = |term: &Place| self.reversal.shapes.contains_key(&term.shape);
        let is_as_left =
            |term: &Place| self.step.values.get(term).is_some_and(|it| self.can_restore(term, it));
        !self.held.ties.contains(&id)
            && removed.terms.iter().all(|term| is_restored(term) || self.case.shape(term.shape).is_some())
            && (removed.terms[..removed.adjustable].iter().all(is_restored)
                || removed.terms.iter().all(|term| is_restored(term) || is_as_left(term)))
    }

    fn restore_checks(&mut self, replaced: &FxHashSet<Id>) {
        for (&id, check) in &self.step.unchecked {
            if !self.is_wanted(id, check, replaced) {
                continue;
            }
            if let Some((gone, _)) = check.shapes().iter().find(|it| self.fitter.name(it.1).is_none()) {
                self.leave(gone, Deed::Deleted);
            } else if self.held.ties.contains(&id) {
                self.leave(id_of(check), Deed::Changed);
            } else {
                self.bring_back(id, check);
            }
        }
    }
}
