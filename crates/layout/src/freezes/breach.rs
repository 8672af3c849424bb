//! Breaches: frozen shapes that are missing or differ. They are worked out when they are read.

use loft_solver::{Attr, Hold, RelationId};
use rustc_hash::FxHashSet;

use super::{FreezeView, Original, OriginalTie, Sign};
use crate::registry::derived;
use crate::{AttributeView, DecodeError, Field, Id, Layout, ShapeView, Value};

/// One shape of an accepted freeze that is not as it was.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Breach {
    /// The freeze's identity.
    pub freeze: Id,
    /// Its sign.
    pub sign: Sign,
    /// The shape's id.
    pub shape: String,
    /// The shape's origin.
    pub origin: Id,
    /// What is wrong.
    pub damage: Damage,
    /// Whether it was deleted, and has been made again with no mending.
    pub is_back: bool,
}

/// What has become of a frozen shape.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Damage {
    /// Somebody who had not heard of the freeze deleted it. One that was made again without mending counts too.
    Deleted,
    /// A constraint or an older freeze overrules the pin on the attribute of this name. That takes a fork, or a mending of level 7 that will be rejected.
    Differs(String),
}

impl Breach {
    /// Some breaches of one freeze, in words.
    pub fn summary(breaches: &[Self]) -> Option<String> {
        let (first, rest) = breaches.split_first()?;
        Some(if rest.is_empty() {
            first.message()
        } else {
            format!("{}, and {} more are in breach", first.message(), rest.len())
        })
    }

    /// It, in words.
    pub fn message(&self) -> String {
        match &self.damage {
            Damage::Deleted if self.is_back => {
                format!("{} is back, but is not held by {} until that is mended", self.shape, self.sign)
            }
            Damage::Deleted => format!("{} was deleted from {}", self.shape, self.sign),
            Damage::Differs(attribute) => format!("{attribute} differs from its value in {}", self.sign),
        }
    }
}

/// What it takes to bring a freeze's missing shapes back.
pub struct Missing {
    /// Each shape, with its values.
    pub shapes: Vec<(Original, Vec<(Field, Value)>)>,
    /// The ties that they had.
    pub ties: Vec<OriginalTie>,
}

impl<'a> ShapeView<'a> {
    /// Its attributes that do not show their pins.
    pub fn overruled(&self) -> impl Iterator<Item = AttributeView<'a>> + use<'a> {
        let layout @ Layout { solver, .. } = self.layout();
        let differs = move |&attr: &Attr| {
            solver.pin(attr).filter(|_| !solver.is_source(attr)).is_some_and(|pin| {
                let (wished, shown) = (super::shown_by(pin), solver.value(attr));
                if solver.is_text(attr) { !solver.texts.are_equal(wished, shown) } else { wished != shown }
            })
        };
        layout.cells(self.slot()).filter(differs).map(|attr| layout.attribute_view(attr))
    }
}

impl FreezeView<'_> {
    /// Its breaches, in the same order on every copy. One that is pending has none.
    pub fn breaches(&self) -> Vec<Breach> {
        self.deletions()
            .into_iter()
            .chain(self.shapes().filter_map(|shape| self.difference_of(shape)))
            .chain(self.disputes())
            .collect()
    }

    /// Those where an older freeze holds another value. The arbiter accepts both if the shape is gone, and a fork can bring it back.
    pub fn disputes(&self) -> Vec<Breach> {
        let layout = self.layout;
        let parts = [self.id()].into_iter().chain(layout.freezes.parts_of(self.id()));
        let accepted = parts.filter(|&part| !layout.is_unjudged(part));
        let breach = |(&shape, field): (&Id, &Field)| {
            let shape = layout.shape_with(shape).filter(|it| it.overruled().next().is_none())?;
            let damage = Damage::Differs(crate::attribute_name(&shape.name(), field.name()));
            self.breach(shape.name().into(), shape.origin(), damage)
        };
        accepted.flat_map(|part| &layout.freezes.all[&part].disputed).filter_map(breach).collect()
    }

    /// Those that are deletions. It is quick if there are no [losses](Self::losses).
    pub fn deletions(&self) -> Vec<Breach> {
        let missing = self.still_missing().into_iter();
        missing.filter_map(|(_, it)| self.breach(it.name, it.origin, Damage::Deleted)).collect()
    }

    /// A pending mending has brought nothing back if another freeze holds its shapes at other values.
    fn still_missing(&self) -> Vec<(usize, Original)> {
        let layout = self.layout;
        layout.missing_from(self.id(), |part| {
            !layout.is_unjudged(part) || layout.freezes.all[&part].shared.is_empty() || layout.pins_show(part)
        })
    }

    /// The shape that has been made again for a missing one. A double that was frozen beside that has a place of its own.
    pub fn stand_in(&self, origin: Id) -> Option<ShapeView<'_>> {
        self.layout.shape_of_origin(origin).filter(|it| !self.was_made_of(it.id()))
    }

    /// The breach of one of its shapes that is here, if that has one.
    pub fn difference_of(&self, shape: ShapeView) -> Option<Breach> {
        let attribute = shape.overruled().min_by_key(AttributeView::field)?;
        self.breach(shape.name().into(), shape.origin(), Damage::Differs(attribute.name()))
    }

    fn breach(&self, shape: String, origin: Id, damage: Damage) -> Option<Breach> {
        (!self.is_pending()).then(|| Breach {
            freeze: self.id(),
            sign: self.sign().clone(),
            shape,
            origin,
            is_back: damage == Damage::Deleted && self.stand_in(origin).is_some(),
            damage,
        })
    }

    /// Once it is accepted, how many of the shapes that it pins have been deleted, mended or not.
    pub fn losses(&self) -> usize {
        Some(self.layout.freezes.all[&self.id()].gone.len())
            .filter(|&gone| gone > 0 && !self.is_pending())
            .unwrap_or(0)
    }

    /// Its missing shapes as they were.
    pub fn missing(&self) -> Result<Missing, DecodeError> {
        let (indices, originals): (Vec<_>, Vec<_>) = self.still_missing().into_iter().unzip();
        self.freeze.blueprint.originals(&indices)?;
        let mut values = vec![Vec::new(); indices.len()];
        self.freeze.visit(|index, field, _, value| {
            indices
                .binary_search(&index)
                .into_iter()
                .for_each(|at| values[at].push((field.clone(), value.value())));
        });
        let ties = self.freeze.blueprint.ties(&originals.iter().map(|it| it.origin).collect())?;
        Ok(Missing { shapes: originals.into_iter().zip(values).collect(), ties })
    }
}

impl Layout {
    /// The shapes that a freeze lacks, with their indices in it, but for those that some of its parts have brought back.
    pub(super) fn missing_from(&self, id: Id, counts: impl Fn(Id) -> bool) -> Vec<(usize, Original)> {
        let held = &self.freezes.all[&id];
        if held.gone.is_empty() {
            return Vec::new();
        }
        let frozen =
            |id: Id| self.freezes.all[&id].freeze.frozen().iter().map(move |it| it.resolve(id.with_part(0)));
        let back = self.freezes.parts_of(id).filter(|&part| counts(part)).flat_map(frozen);
        let back = FxHashSet::from_iter(back.filter_map(|id| Some(self.shape_with(id)?.origin())));
        let index =
            |shape| held.freeze.frozen().binary_search_by_key(shape, |it| it.resolve(id.with_part(0))).ok();
        let gone = held.gone.iter().filter(|it| !back.contains(it)).filter_map(|it| Some((index(it)?, *it)));
        let (indices, ids): (Vec<usize>, Vec<Id>) = gone.unzip();
        if ids.is_empty() {
            return Vec::new();
        }
        // A modified client's blueprint may be unreadable, and its breach must still be reported.
        let unknown = |origin| Original {
            origin,
            name: derived("deleted", &format!("{origin:?}")),
            kind: String::new(),
        };
        let originals = held
            .freeze
            .blueprint
            .originals(&indices)
            .unwrap_or_else(|_| ids.into_iter().map(unknown).collect());
        indices.into_iter().zip(originals).filter(|(_, it)| !back.contains(&it.origin)).collect()
    }

    /// Whether a constraint over some attributes fits, holds, and leaves every pin as safe as it is. Solve first.
    pub(crate) fn may_tie_again(&mut self, edit: Id, relation: RelationId, attrs: &[Attr], gap: i64) -> bool {
        let adjustable = &attrs[..self.forms.form(relation).relation.adjustable()];
        (self.is_exempt(edit, attrs.iter().copied()) || !self.are_all_held(adjustable))
            && self.would_move_nothing(relation, attrs, gap)
    }

    /// Whether a constraint would give one of its terms the value that this has.
    pub(super) fn would_hold(&self, relation: RelationId, attrs: &[Attr], gap: i64, output: usize) -> bool {
        let (solver, relation) = (&self.solver, &self.forms.form(relation).relation);
        solver.would_hold(relation, gap, attrs, output)
            || solver.would_fail_alike(relation, gap, attrs, output)
    }

    fn would_move_nothing(&self, relation: RelationId, attrs: &[Attr], gap: i64) -> bool {
        let holds = |output| self.would_hold(relation, attrs, gap, output);
        let (solver, relation) = (&self.solver, &self.forms.form(relation).relation);
        let (adjustable, read) = attrs.split_at(relation.adjustable());
        let naming = loft_solver::Naming { since: loft_solver::Rank::LOCKED.wish, newest: 1 };
        if solver.clash(attrs, adjustable.len(), naming).is_some() {
            return false;
        }
        let mut reader = solver.hold_reader();
        let free = Vec::from_iter((0..adjustable.len()).filter(|&at| reader.on(attrs[at]) == Hold::Free));
        if !free.is_empty() {
            return free.into_iter().all(holds);
        }
        let way = solver.flow().way_to(adjustable.iter().copied());
        let mut inputs = way
            .iter()
            .flat_map(|&con| solver.terms(con).skip(solver.adjustable(con)))
            .chain(read.iter().copied());
        (0..adjustable.len()).all(holds)
            && way.iter().all(|&con| solver.is_reversible(con))
            && inputs.all(|attr| solver.pin(attr).is_some())
    }
}
