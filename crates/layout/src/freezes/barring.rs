//! A pending definition is **barred** if all that it could compute is held, by the accepted freezes and the active
//! constraints before it. It then waits, as one that clashes does.
//!
//! One that has a free attribute takes no pin's place, and leaves every other pending one a free attribute too.
//!
//! While the author of a mending chooses its ties, one whose terms are all pinned is **exempt**, so that it is seen to fit and
//! to hold. Elsewhere the pins may be others, so it then waits for its verdict. In a layout that has had no
//! [edit of level 8](crate::Op::OneValue) it stays exempt, as it does in 0.5.0.

use loft_solver::{Attr, Con, Hold};
use smallvec::SmallVec;

use crate::constraints::Queue;
use crate::{Id, Layout, Priority, Sign, Subject};

impl Layout {
    fn adjustable_in(&self, con: Con) -> SmallVec<[Attr; 4]> {
        self.solver.terms(con).take(self.solver.adjustable(con)).collect()
    }

    /// The part that mends a freeze in the same edit as a definition.
    pub(super) fn mending_with(&self, definition: Id) -> Option<Id> {
        let mut beside =
            self.freezes.all.range(definition.with_part(0)..=definition.with_part(Priority::MAX_PART));
        beside.find(|(_, held)| held.freeze.subject() == Subject::Mending).map(|(&id, _)| id)
    }

    /// Whether a mending's tie holds, and waits only for its verdict. Solve first.
    pub(crate) fn awaits_mending(&self, con: Con) -> bool {
        self.waiting.is_barred(con) && self.mending_with(self.solver.priority(con)).is_some() && {
            let (relation, gap) = self.solver.equation(con);
            self.would_hold(relation, &Vec::from_iter(self.solver.terms(con)), gap, 0)
        }
    }

    /// States the edit whose ties are being chosen here, or that they have been.
    pub(crate) fn set_mending_in_hand(&mut self, edit: Option<Id>) {
        (self.freezes.mending_in_hand, self.freezes.is_stale) = (edit, true);
        self.update_pins();
    }

    /// Has the next solve look again at which ties are exempt.
    pub(crate) fn review_exemptions(&mut self) {
        self.freezes.is_stale |= !self.freezes.all.is_empty();
    }

    pub(super) fn is_exempt(&self, definition: Id, mut terms: impl Iterator<Item = Attr>) -> bool {
        let exempts = |part: &Id| {
            self.one_value_us.is_none() || self.freezes.mending_in_hand == Some(part.with_part(0))
        };
        self.mending_with(definition).filter(exempts).is_some_and(|part| {
            let is_firm = |tier| tier <= self.freezes.last_accepted || tier == self.freezes.all[&part].tier;
            terms.all(|attr| self.solver.pin(attr).is_some_and(|pin| is_firm(Some(pin.tier))))
        })
    }

    /// Those of a mending's ties that other freezes would bar if the mended one were thawed. They could then move what
    /// those hold.
    pub(crate) fn barred_by_other_freezes(&self, edit: Id, ties: &[Con]) -> Vec<Con> {
        let Some(whole) = self.mending_with(edit).and_then(|part| self.freezes.get(part)?.mends()) else {
            return Vec::new();
        };
        let own = Vec::from_iter(self.freezes.parts_of(whole).chain([whole]));
        let ties = Vec::from_iter(ties.iter().copied().filter(|&con| self.solver.is_active(con)));
        if ties.is_empty() || own.len() == self.freezes.all.len() {
            return Vec::new();
        }
        let (mut thawed, mut barred) = (self.clone(), Vec::new());
        // While the ties are there, an attribute that only they name outlasts its pin.
        own.into_iter().for_each(|part| thawed.drop_freeze(part));
        thawed.update_pins();
        thawed.set_aside(&ties);
        thawed.solve();
        for con in ties {
            if thawed.has_only_held(con) {
                barred.push(con);
            } else {
                thawed.drain(Queue::from([(thawed.order(con), con)]));
            }
        }
        barred
    }

    fn has_only_held(&mut self, con: Con) -> bool {
        self.are_all_held(&self.adjustable_in(con))
    }

    pub(super) fn are_all_held(&mut self, attrs: &[Attr]) -> bool {
        let Some(last) = self.freezes.last_accepted else { return false };
        attrs.iter().all(|&attr| self.solver.hold_on(attr) <= Hold::Pinned(last))
    }

    fn pending_active(&self, from: Id) -> impl Iterator<Item = Con> {
        let edits = self.unjudged.range(from.with_part(0)..);
        let ids = edits.flat_map(|(edit, all)| all.iter().map(|it| edit.with_part(it.part)));
        ids.filter(move |&id| id >= from)
            .filter_map(|id| self.find_constraint(id))
            .filter(|&it| self.solver.is_active(it))
    }

    /// Whether two constraints could compute attributes of one group.
    pub(crate) fn share_a_group(&self, active: Con, other: Con) -> bool {
        let group = self.solver.group_of(self.solver.term(active, 0));
        self.adjustable_in(other).into_iter().any(|attr| self.solver.group_of(attr) == group)
    }

    /// Whether an inactive constraint is barred. If later ones might make it seem so, they are queued to be tried after it.
    #[inline]
    pub(crate) fn is_barred(&mut self, con: Con, queue: &mut Queue) -> bool {
        self.freezes.last_accepted.is_some() && self.has_only_held(con) && self.is_held_by_earlier(con, queue)
    }

    fn is_held_by_earlier(&mut self, con: Con, queue: &mut Queue) -> bool {
        let (is_pending, id) = self.order(con);
        let can_be_barred = is_pending && !self.is_exempt(id, self.solver.terms(con));
        let is_pinned =
            |attr| self.solver.pin(attr).is_some_and(|it| Some(it.tier) <= self.freezes.last_accepted);
        if can_be_barred && self.adjustable_in(con).into_iter().all(is_pinned) {
            return true;
        }
        let later = self.pending_active(if is_pending { id } else { Id::default() });
        for later in Vec::from_iter(later.filter(|&it| self.share_a_group(it, con))) {
            self.requeue(later, queue);
        }
        can_be_barred && self.has_only_held(con)
    }

    /// Tries again every definition that a change of pins may have barred, or let in.
    pub(super) fn bar_afresh(&mut self) {
        let mut queue = Queue::from_iter(self.waiting.barred().map(|con| (self.order(con), con)));
        if self.freezes.last_accepted.is_some() {
            let mut suspects = Vec::from_iter(self.pending_active(Id::default()));
            suspects.retain(|&con| self.has_only_held(con));
            suspects.into_iter().for_each(|con| self.requeue(con, &mut queue));
        }
        self.drain(queue);
    }

    /// If all of some attributes are held and a freeze has a part in that: its sign, and the constraints that have. Solve first.
    pub(crate) fn bar_on(&self, attrs: &[Attr]) -> Option<(&Sign, Vec<Con>)> {
        let (mut holds, mut flow, mut with) = (self.solver.hold_reader(), self.solver.flow(), Vec::new());
        let sign = self.freeze_holding(attrs.iter().map(|&attr| holds.on(attr)).max()?)?.sign();
        let (mut stack, mut seen) = (attrs.to_vec(), rustc_hash::FxHashSet::default());
        while let Some(attr) = stack.pop() {
            if self.solver.pin(attr).is_none()
                && let Some(con) = flow.computing(attr).filter(|&con| seen.insert(con))
            {
                stack.extend(self.adjustable_in(con).into_iter().filter(|&it| it != attr));
                with.push(con);
            }
        }
        Some((sign, with))
    }

    /// Checks against the reference solver that no active definition should be barred, and that each barred one should.
    pub(crate) fn check_barred(&self) -> Result<(), String> {
        let mut order = self.constraints_in_order();
        order.retain(|&con| !self.is_dormant(con));
        order.sort_by_key(|&con| self.order(con));
        let is_pinned = |attr: &usize| {
            let pin = self.solver.pin(Attr::of_cell(*attr as u32));
            pin.is_some_and(|it| Some(it.tier) <= self.freezes.last_accepted)
        };
        let (pinned, mut before) =
            (Vec::from_iter((0..self.solver.attribute_slots()).filter(is_pinned)), Vec::new());
        for con in order {
            let (stated, (is_pending, id)) = (self.solver.to_reference(con), self.order(con));
            let is_due = is_pending
                && self.freezes.last_accepted.is_some()
                && !self.is_exempt(id, self.solver.terms(con))
                && loft_solver::reference::has_only_held(
                    self.solver.attribute_slots(),
                    &before,
                    &pinned,
                    &stated,
                );
            let is_active = self.solver.is_active(con);
            if if is_due { is_active } else { self.waiting.barred().any(|it| it == con) } {
                return Err(format!("{} is wrongly barred, or wrongly let in", self.constraint_name(con)));
            }
            before.extend(is_active.then_some(stated));
        }
        Ok(())
    }
}
