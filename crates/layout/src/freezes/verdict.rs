//! Judging freezes and thaws. They come after all the definitions of their ruling, oldest first. Loosenings come before all.
//!
//! | | is accepted if |
//! |---|---|
//! | a freeze | its name is free, any of its shapes is there, all its pins show, it pins what is read on the way to them, and it agrees with the others on shapes that are gone |
//! | a part that mends one | its shapes stand for ones that were missing, and with its edit's definitions every freeze is as sound as it was |
//! | a thaw | the freeze is there, with just the parts that it lists |
//!
//! Each verdict bears on the next, so they are tried out on a clone.

use std::collections::{BTreeMap, BTreeSet};

use loft_solver::{ABSENT, Attr, Hold};
use rustc_hash::FxHashSet;

use super::op::Pinned;
use super::{Freeze, OriginalTie, Thaw, terms_to_pin};
use crate::{FreezeView, Id, Layout, Reason, Rejection, Subject, Value, Verdicts};

impl Layout {
    /// What a pending freeze or thaw is, and its name.
    pub(crate) fn freeze_subject(&self, id: Id) -> Option<(Subject, &str)> {
        let thaw = || self.freezes.thaws.get(&id).map(|thaw| (Subject::Thaw, &*thaw.name));
        self.freezes.get(id).map(|freeze| (freeze.subject(), &*freeze.sign.name)).or_else(thaw)
    }

    /// The freezes and thaws that have no verdict, oldest first.
    pub(crate) fn unjudged_freezes(&self) -> Vec<Id> {
        let all = self.freezes.all.keys().chain(self.freezes.thaws.keys());
        let mut unjudged = Vec::from_iter(all.copied().filter(|&id| self.is_unjudged(id)));
        unjudged.sort_unstable();
        unjudged
    }

    /// Verdicts on all that is unjudged and not in flight, where that may turn on a freeze.
    pub(crate) fn judge_on_clone(&self, in_flight: &[&Verdicts]) -> Verdicts {
        let mut ids =
            self.unjudged.iter().flat_map(|(edit, all)| all.iter().map(|it| edit.with_part(it.part)));
        if ids.all(|id| in_flight.iter().any(|it| it.judges(id))) {
            return Verdicts::default();
        }
        let mut trial = self.clone();
        in_flight.iter().for_each(|verdicts| drop(trial.apply_verdicts(verdicts, |_, _| true)));
        let fallen = trial.fallen_imports();
        // A lock goes after its ties, which are dormant only while it is there.
        fallen.iter().rev().for_each(|it| trial.remove(it.id, None));
        trial.wake_ties();
        let mut verdicts = trial.judge_in_turn();
        verdicts.rejected.extend(fallen);
        verdicts.rejected.sort_by_key(|it| it.id);
        verdicts.rejected.dedup_by_key(|it| it.id);
        verdicts
    }

    /// The accepted freeze that hides an attribute, unless something accepted names that, so that it shows anyway.
    /// A height that nobody has given a pipe is 0 with or without a name, and so is not hidden.
    pub(crate) fn freeze_hiding(&self, attr: Attr) -> Option<FreezeView<'_>> {
        let pin = self.solver.pin(attr).filter(|it| it.value == ABSENT && self.is_pinned_for_good(attr))?;
        let (shape, field) = self.place(attr);
        let is_height = self.shapes.kind(shape) == crate::raw::PIPE_KIND
            && crate::Reading::Heights.names()[..2].contains(&field.name())
            && self.would_read(crate::Reading::Heights);
        if is_height && (self.is_unwritten(attr) || self.solver.written(attr).0 == ABSENT) {
            return None;
        }
        let checks = self.checks.on(shape).into_iter();
        let checks = checks.filter(|&check| self.attrs_in_check(check).any(|it| it == attr));
        let ties = self.solver.constraints_at(attr).map(|con| self.solver.priority(con));
        let shows_anyway =
            ties.chain(checks.map(|it| self.checks.get(it).id)).any(|id| !self.is_unjudged(id));
        self.freeze_holding(Hold::Pinned(pin.tier)).filter(|_| !shows_anyway)
    }

    /// The rejections of all that is pending and would give a frozen shape an attribute by naming it, or rests on
    /// something else that a freeze denies.
    pub(crate) fn prying(&self) -> Vec<Rejection> {
        if self.freezes.last_accepted.is_none() {
            return Vec::new();
        }
        let ids = self.unjudged.iter().flat_map(|(edit, all)| all.iter().map(|it| edit.with_part(it.part)));
        let rejection = |id| {
            let Some(con) = self.find_constraint(id) else { return self.denial_of(id) };
            let freeze = self.solver.terms(con).find_map(|attr| self.freeze_hiding(attr))?;
            let name = self.constraints.given_name(con.0).into();
            Some(Rejection {
                freeze: Some(freeze.sign().clone().into()),
                ..Rejection::blameless(id, name, Reason::Conflict)
            })
        };
        ids.filter(|&id| self.mending_with(id).is_none()).filter_map(rejection).collect()
    }

    fn judge_in_turn(&mut self) -> Verdicts {
        let loosenings = self.reject_loosenings();
        // A mending's definitions wait for its turn, and bear on no other's verdict.
        let ids = self.unjudged.iter().flat_map(|(edit, all)| all.iter().map(|it| edit.with_part(it.part)));
        let ties =
            Vec::from_iter(ids.filter_map(|id| Some((self.mending_with(id)?, self.find_constraint(id)?))));
        self.set_aside(&Vec::from_iter(ties.iter().map(|it| it.1)));
        let mut prying = self.prying();
        for rejection in &prying {
            self.remove(rejection.id, None);
            self.remove_check(rejection.id);
        }
        self.solve();
        let mut verdicts = self.judge_definitions(&[]).expect("no verdict is in flight");
        prying.retain(|it| verdicts.rejection(it.id).is_none());
        verdicts.rejected.extend(prying.into_iter().chain(loosenings));
        let mut turns = self.unjudged_freezes();
        turns.retain(|&id| self.freezes.get(id).is_none_or(|it| !it.loosens()));
        for rejection in &verdicts.rejected {
            self.remove(rejection.id, None);
        }
        for (edit, all) in &mut self.unjudged {
            all.retain(|it| turns.binary_search(&edit.with_part(it.part)).is_ok());
        }
        for id in turns {
            let (subject, name) = self
                .freeze_subject(id)
                .map(|(subject, name)| (subject, name.to_owned()))
                .expect("it is pending");
            let ties = Vec::from_iter(ties.iter().filter(|it| it.0 == id).map(|it| it.1));
            if let Err(reason) = self.try_out(id, &ties) {
                for con in ties {
                    let name = self.constraints.given_name(con.0).into();
                    let freeze = self.freezes.get(id).map(|it| it.sign.clone().into());
                    verdicts.rejected.push(Rejection {
                        freeze,
                        ..Rejection::blameless(self.solver.priority(con), name, Reason::Conflict)
                    });
                    self.drop_constraint(con, None);
                }
                verdicts.rejected.push(Rejection { subject, ..Rejection::blameless(id, name, reason) });
                self.drop_freeze(id);
            }
        }
        verdicts.rejected.sort_by_key(|it| it.id);
        verdicts
    }

    /// Accepts a freeze or a thaw, with some definitions that were set aside, or says why they must all be dropped.
    fn try_out(&mut self, id: Id, ties: &[loft_solver::Con]) -> Result<(), Reason> {
        if let Some(thaw) = self.freezes.thaws.get(&id).cloned() {
            // What it writes bears on no verdict.
            return self.check_thaw(&thaw).map(|()| thaw.ended().for_each(|id| self.drop_freeze(id)));
        }
        self.solve();
        let accepted = self.freezes.all.keys().copied().filter(|&other| !self.is_unjudged(other));
        let at_risk = accepted.filter(|&other| other > id || !ties.is_empty());
        let at_risk = Vec::from_iter(
            at_risk.filter(|&other| self.is_sound(other, |attr| self.is_pinned_for_good(attr))),
        );
        let waiting = self.waiting.keys().count();
        self.retry_all(ties);
        self.solve();
        self.check_freeze(id)?;
        if !self.barred_by_other_freezes(id, ties).is_empty() {
            return Err(Reason::Conflict);
        }
        self.unjudged.entry(id.with_part(0)).or_default().retain(|it| it.part != id.part());
        self.conclude_freeze(id, true);
        self.solve();
        let is_sound = |&other: &Id| self.is_sound(other, |attr| self.is_pinned_for_good(attr));
        let fits = ties.iter().all(|&con| self.solver.is_active(con))
            && self.waiting.keys().count() == waiting
            && at_risk.iter().chain([&id]).all(is_sound);
        fits.then_some(()).ok_or(Reason::Conflict)
    }

    fn is_pinned_for_good(&self, attr: Attr) -> bool {
        self.solver.pin(attr).is_some_and(|pin| Some(pin.tier) <= self.freezes.last_accepted)
    }

    fn check_thaw(&self, thaw: &Thaw) -> Result<(), Reason> {
        self.freeze_with(thaw.freeze()).filter(|it| !it.is_pending()).ok_or(Reason::Missing)?;
        let parts = self.freezes.parts_of(thaw.freeze()).filter(|&part| !self.is_unjudged(part));
        parts.eq(thaw.ended().skip(1)).then_some(()).ok_or(Reason::Conflict)
    }

    /// Checks the first pending freeze, whose pins rank just below the accepted ones.
    fn check_freeze(&self, id: Id) -> Result<(), Reason> {
        let freeze = &self.freezes.all[&id].freeze;
        let mut shapes = freeze.frozen().iter().map(|it| it.resolve(id.with_part(0)));
        let gone = shapes.clone().filter(|&shape| self.shapes.find(shape).is_none()).count();
        if gone > 0 && (gone == freeze.frozen || freeze.mends().is_some()) {
            return Err(Reason::Missing);
        }
        if let Some(whole) = freeze.mends() {
            self.freeze_with(whole).filter(|it| !it.is_pending()).ok_or(Reason::Missing)?;
            let missing = self.missing_from(whole, |part| !self.is_unjudged(part));
            let missing = FxHashSet::from_iter(missing.into_iter().map(|it| it.1.origin));
            let is_needed = shapes.all(|shape| missing.contains(&self.shapes.lines.origin_of(shape)));
            return (is_needed && freeze.frozen > 0).then_some(()).ok_or(Reason::Duplicate);
        }
        if self.freezes().any(|other| !other.is_pending() && other.sign().name == freeze.sign.name) {
            return Err(Reason::Duplicate);
        }
        let slots = Vec::from_iter(shapes.filter_map(|it| self.shapes.find(it)));
        let mut cells = slots.iter().flat_map(|&shape| self.cells(shape));
        // It would take away what a constraint or a check that it had not heard of reads.
        let hides_a_term = cells.any(|attr| {
            self.solver.pin(attr).is_some_and(|pin| pin.value == ABSENT)
                && !self.is_pinned_for_good(attr)
                && self.is_named(attr)
        });
        let fits = !hides_a_term && !self.strands_a_tie(freeze, &slots) && self.is_sound_alone(id);
        (fits && self.agrees_on_the_gone(id)).then_some(()).ok_or(Reason::Conflict)
    }

    /// Whether a freeze gives its shapes that are gone the values that accepted freezes do. A copy on one side of a fork may
    /// still have such a shape, and could show only one freeze's.
    fn agrees_on_the_gone(&self, id: Id) -> bool {
        let held = &self.freezes.all[&id];
        let rivals = self
            .freezes
            .all
            .iter()
            .filter(|it| !self.is_unjudged(*it.0) && !it.1.gone.is_disjoint(&held.gone));
        let pins_on = |id: Id, shapes: &BTreeSet<Id>| {
            let mut pins = BTreeMap::new();
            self.visit_pins(id, |index, field, _, value| {
                let shape = self.freezes.all[&id].freeze.shapes[index].resolve(id.with_part(0));
                pins.extend(
                    shapes
                        .contains(&shape)
                        .then(|| ((shape, field.clone()), value.value().or_empty(field).shown())),
                );
            });
            pins
        };
        rivals.into_iter().all(|(&rival, other)| {
            let shared = BTreeSet::from_iter(held.gone.intersection(&other.gone).copied());
            let [own, theirs] = [id, rival].map(|id| (id, pins_on(id, &shared)));
            [(&own, &theirs), (&theirs, &own)].into_iter().all(|((freezer, frozen), (_, pins))| {
                let mut on_frozen = pins
                    .iter()
                    .filter(|((shape, _), _)| self.freezes.all[freezer].freeze.freezes(*freezer, *shape));
                on_frozen
                    .all(|(place, value)| *frozen.get(place).unwrap_or(&Value::empty(&place.1)) == *value)
            })
        })
    }

    /// Whether a freeze would overrule the writes that came with a tie which has been restated unheard. That is any check of
    /// its shapes, or a constraint among them. One that leads outside takes the other shape along.
    fn strands_a_tie(&self, freeze: &Freeze, shapes: &[u32]) -> bool {
        let is_overruled = |attr, tie: Id| {
            let (raw, written) = self.solver.written(attr);
            written >= tie.with_part(0) && raw != self.solver.value(attr)
        };
        let (frozen, mut stranded, mut named) = (FxHashSet::from_iter(shapes), BTreeMap::new(), Vec::new());
        for check in shapes.iter().flat_map(|&it| self.checks.on(it)) {
            let tie = self.checks.get(check);
            if self.attrs_in_check(check).any(|attr| is_overruled(attr, tie.id)) {
                named.extend(self.check_at(check).shapes().map(|it| it.origin()));
                stranded
                    .insert((true, self.checks.given_name(check)), (tie.compiled.template.clone(), tie.gap));
            }
        }
        for con in shapes.iter().flat_map(|&it| self.constraints_on(it)) {
            if self.solver.terms(con).all(|attr| frozen.contains(&self.solver.owner(attr)))
                && self.solver.terms(con).any(|attr| is_overruled(attr, self.solver.priority(con)))
            {
                let tie = self.constraint_record(con);
                named.extend(tie.shapes.iter().map(|&it| self.shapes.lines.origin_of(it)));
                stranded
                    .insert((false, self.constraints.given_name(con.0)), ((*tie.template).clone(), tie.gap));
            }
        }
        let is_restated = |old: &OriginalTie| {
            let new = stranded.get(&(old.is_check, &*old.name));
            new.is_some_and(|(template, gap)| (template, *gap) != (&old.template, old.gap))
        };
        !stranded.is_empty()
            && freeze
                .blueprint
                .ties(&named.into_iter().collect())
                .is_ok_and(|all| all.iter().any(is_restated))
    }

    pub(super) fn is_wholly_sound(&self, id: Id) -> bool {
        let mut parts = self.freezes.parts_of(id).filter(|&part| !self.is_unjudged(part)).chain([id]);
        self.is_sound_alone(id) && parts.all(|part| self.is_sound(part, |attr| self.is_pinned_for_good(attr)))
    }

    /// Whether an accepted freeze can be moved, or has another's name.
    pub(crate) fn has_unsound_freeze(&self) -> bool {
        let mut names = BTreeSet::new();
        let mut accepted = self.freezes.iter().filter(|(id, it)| !self.is_unjudged(*id) && !it.loosens());
        accepted.any(|(id, freeze)| {
            freeze.mends().is_none() && !names.insert(&freeze.sign.name)
                || !self.is_sound(id, |attr| self.is_pinned_for_good(attr))
        })
    }

    fn is_sound_alone(&self, id: Id) -> bool {
        let mut own = fixedbitset::FixedBitSet::with_capacity(self.solver.attribute_slots());
        self.visit_pinned(id, |attr, _| own.insert(attr.index()));
        self.is_sound(id, |attr| own.contains(attr.index()))
    }

    /// The freezes that are sound beside the others, with `false`, and those that are so alone, with `true`.
    pub(crate) fn soundness(&mut self) -> BTreeSet<(Id, bool)> {
        self.solve();
        let all = self.freezes.all.keys().copied();
        let together = all.clone().filter(|&id| self.is_sound(id, |attr| self.is_pinned_for_good(attr)));
        let alone = all.filter(|&id| self.is_sound_alone(id));
        together.map(|id| (id, false)).chain(alone.map(|id| (id, true))).collect()
    }

    /// Whether a freeze's pins show, and all that must be pinned on the way to them is.
    fn is_sound(&self, id: Id, is_pinned: impl Fn(Attr) -> bool) -> bool {
        let (mut computed, mut all_show) = (Vec::new(), true);
        let has_all = self.visit_pinned(id, |attr, shows| {
            all_show &= shows;
            computed.extend((!self.solver.is_source(attr)).then_some(attr));
        });
        let way = self.solver.flow().way_to(computed);
        has_all && all_show && way.into_iter().flat_map(|con| terms_to_pin(&self.solver, con)).all(is_pinned)
    }

    pub(super) fn pins_show(&self, id: Id) -> bool {
        let mut all_show = true;
        self.visit_pinned(id, |_, shows| all_show &= shows) && all_show
    }

    /// Visits the attributes that a freeze pins, saying of each whether it shows that value. Returns whether its
    /// shapes that are here have all of them.
    fn visit_pinned(&self, id: Id, mut visit: impl FnMut(Attr, bool)) -> bool {
        let (freeze, mut has_all, mut listed) = (&self.freezes.all[&id].freeze, true, FxHashSet::default());
        let slots =
            Vec::from_iter(freeze.shapes.iter().map(|it| self.shapes.find(it.resolve(id.with_part(0)))));
        self.visit_pins(id, |index, field, _, value| {
            match slots[index].map(|shape| self.attr(shape, field)) {
                Some(Some(attr)) => {
                    listed.extend(self.solver.column(attr).map(|_| attr));
                    visit(attr, Pinned::of(self, attr) == value);
                }
                Some(None) => has_all = false,
                None => {}
            }
        });
        let further = slots[..freeze.frozen].iter().flatten().flat_map(|&shape| self.further_attrs(shape));
        for (_, attr) in further.filter(|(field, attr)| !field.is_hidden() && !listed.contains(attr)) {
            let is_empty = [Pinned::Number(0), Pinned::Text(Some(""))].contains(&Pinned::of(self, attr));
            visit(attr, is_empty || self.is_absent(attr));
        }
        has_all
    }
}
