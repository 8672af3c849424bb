//! Which constraints are active.
//!
//! In *order*, the accepted constraints come first and then the pending ones, each by priority. A constraint is
//! active if it fits with the active ones before it. That is kept true without replaying the order, by holding
//! for each waiting constraint the active ones before it that keep it out.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use loft_solver::{Attr, Bond, Clash, Con, Keep, Naming, Rank, RelationId, reference};

use crate::finger::Finger;
use crate::waiting::Obstacles;
use crate::{Id, Layout, MAX_NAMED};

/// A place in the order: whether a constraint is pending, and its priority.
pub(crate) type Order = (bool, Id);
/// Constraints to try, by their place in the order.
pub(crate) type Queue = BTreeSet<(Order, Con)>;

impl Layout {
    pub(crate) fn find_constraint(&self, id: Id) -> Option<Con> {
        self.constraints.find(id, |slot| self.solver.priority(Con(slot))).map(Con)
    }

    /// The same for one of many. Only an active one is guessed, since a free slot looks like a waiting one.
    pub(crate) fn find_constraint_near(&self, finger: &mut Finger, id: Id) -> Option<Con> {
        let holds = |slot| self.solver.is_active_slot(slot) && self.solver.priority(Con(slot)) == id;
        finger.find(id, holds, || Some(self.find_constraint(id)?.0)).map(Con)
    }

    pub(crate) fn constraint_named(&self, name: &str) -> Option<Con> {
        self.constraints.named(name, |slot| self.solver.priority(Con(slot))).map(Con)
    }

    pub(crate) fn constraint_name(&self, con: Con) -> Cow<'_, str> {
        self.constraints.name(con.0, |slot| self.solver.priority(Con(slot)))
    }

    pub(crate) fn constraints_in_order(&self) -> Vec<Con> {
        self.constraints.in_order(|slot| self.solver.priority(Con(slot))).into_iter().map(Con).collect()
    }

    /// The shapes that a constraint names, in its template's order.
    #[inline]
    pub(crate) fn shapes_of(&self, con: Con) -> impl Iterator<Item = u32> + '_ {
        let form = self.forms.form(self.solver.equation(con).0);
        let terms = (0..form.shapes).filter_map(|slot| form.term_of_shape(slot));
        terms.map(move |term| self.solver.owner(self.solver.term(con, term)))
    }

    /// The constraints that name a shape, active or not, in order of identity.
    pub(crate) fn constraints_on(&self, shape: u32) -> Vec<Con> {
        let active = self.cells(shape).flat_map(|attr| self.solver.constraints_at(attr));
        let mut found: Vec<Con> = active.chain(self.waiting_on(shape)).collect();
        found.sort_unstable_by_key(|&con| self.solver.priority(con));
        found.dedup();
        found
    }

    /// The waiting ones among them, in no set order, and some perhaps twice.
    pub(crate) fn waiting_on(&self, shape: u32) -> impl Iterator<Item = Con> {
        self.cells(shape).flat_map(|attr| self.waiting.at(attr))
    }

    /// All of them in the order that a deletion removes them: the waiting ones first, so that none is let in.
    pub(crate) fn constraints_to_remove(&self, shape: u32) -> Vec<Con> {
        let mut found = self.constraints_on(shape);
        found.sort_by_key(|&con| self.solver.is_active(con));
        found
    }

    /// Adds a constraint, and enforces it if it fits. `None` if the shapes are not what its template needs.
    pub(crate) fn add_constraint(
        &mut self,
        id: Id,
        name: &str,
        relation: RelationId,
        shapes: &[u32],
        gap: i64,
    ) -> Option<Con> {
        let mut attrs = Vec::new();
        let gap = self.bind(relation, shapes, gap, &mut attrs)?;
        Some(self.add_bound(id, name, (relation, gap), &attrs))
    }

    /// The same for one that is [bound](Self::bind) already.
    pub(crate) fn add_bound(
        &mut self,
        id: Id,
        name: &str,
        (relation, gap): (RelationId, i64),
        attrs: &[Attr],
    ) -> Con {
        let con = self.solver.add_constraint(id, relation, gap, attrs);
        self.register(con);
        self.constraints.insert_name(con.0, name);
        let mut queue = Queue::new();
        self.try_to_activate(con, &mut queue);
        self.drain(queue);
        con
    }

    /// An equation that names a position which its shape lacks could not be read back from an export.
    pub(crate) fn has_cancelled_terms(&self, relation: RelationId, shapes: &[u32]) -> bool {
        let mut cancelled = self.forms.form(relation).cancelled.iter();
        cancelled.all(|(slot, field)| shapes.get(*slot).is_some_and(|&it| self.attr(it, field).is_some()))
    }

    /// Lists the attributes for a new constraint's terms, takes a use of its template, and returns its gap.
    /// `None` if the shapes are not what the template needs.
    #[inline]
    pub(crate) fn bind(
        &mut self,
        relation: RelationId,
        shapes: &[u32],
        gap: i64,
        attrs: &mut Vec<Attr>,
    ) -> Option<i64> {
        let form = self.forms.form(relation);
        let in_use =
            |slot| form.term_of_shape(slot).is_some() && shapes[..slot].iter().all(|&it| it != shapes[slot]);
        if shapes.len() != form.shapes || !(0..shapes.len()).all(in_use) {
            return None;
        }
        // A text has no gap.
        let gap = if form.terms[0].1.is_text() { 0 } else { gap };
        attrs.clear();
        attrs.extend(form.terms.iter().map_while(|(slot, field)| self.attr(shapes[*slot], field)));
        if attrs.len() < form.terms.len() {
            *attrs = self.add_unwritten_terms(relation, shapes)?.into_vec();
        }
        self.forms.share(relation);
        Some(gap)
    }

    /// Lets a new constraint be found by its identity.
    #[inline]
    pub(crate) fn register(&mut self, con: Con) {
        self.constraints.insert_identity(con.0, |slot| self.solver.priority(Con(slot)));
        if self.forms.form(self.solver.equation(con).0).is_gear() {
            self.gears.insert(self.solver.priority(con), con);
        }
        if let Some(key) = self.relation_key(con) {
            self.enforcers.insert((key, con.0));
            self.note_enforcer(con);
        }
    }

    /// Chooses the active ones, when the only constraints are those stored by [`loft_solver::Solver::store_constraint`].
    ///
    /// Nearly always they all fit, or else all the accepted ones do. Those left out are tried one at a time.
    pub(crate) fn activate_stored(&mut self) {
        let all = (0..self.constraints.len() as u32).map(Con);
        let pending = |layout: &Self, con| layout.order(con).0;
        for is_left_out in [|_: &Self, _| false, pending, |_: &Self, _| true] {
            let left_out: Vec<Con> = all.clone().filter(|&con| is_left_out(self, con)).collect();
            if self.solver.activate_together(&left_out, |shape, attr| self.shapes.is_position(shape, attr)) {
                return self.retry_all(&left_out);
            }
        }
    }

    /// Removes a constraint, sets `keep`, and enforces whatever it kept out.
    pub(crate) fn drop_constraint(&mut self, con: Con, keep: Option<(Attr, Keep)>) {
        let mut queue = Queue::new();
        if !self.waiting.remove(&self.solver, con) {
            self.deactivate(con, keep, &mut queue);
            self.free_links(con, &mut queue);
        } else if let Some((attr, keep)) = keep {
            self.solver.set_keep(attr, Some(keep));
        }
        let unwritten = self.unwritten_in(con);
        self.drop_inactive(con);
        self.drain(queue);
        self.drop_unheld(&unwritten);
    }

    /// Removes a constraint that is neither active nor waiting.
    #[inline]
    pub(crate) fn drop_inactive(&mut self, con: Con) {
        let (id, relation) = (self.solver.priority(con), self.solver.equation(con).0);
        self.constraints.remove(con.0, id);
        if self.forms.form(relation).is_gear() {
            self.gears.remove(&id);
        }
        if let Some(key) = self.relation_key(con) {
            self.enforcers.remove(&(key, con.0));
            self.forget_enforcer(con);
        }
        self.solver.remove_constraint(con);
        self.forms.release(&mut self.solver, relation);
    }

    /// Tries the waiting constraints that are accepted again, after some have moved up the order.
    pub(crate) fn retry_accepted(&mut self) {
        self.solver.forget_marks();
        let queue: Queue =
            self.waiting.keys().map(|&con| (self.order(con), con)).filter(|entry| !entry.0.0).collect();
        self.drain(queue);
    }

    /// Makes some constraints neither active nor waiting, and chooses among the rest without them.
    pub(crate) fn set_aside(&mut self, cons: &[Con]) {
        for &con in cons {
            if !self.waiting.remove(&self.solver, con) {
                self.solver.deactivate(con, None);
            }
        }
        self.retry_all(&[]);
    }

    /// Tries every waiting constraint again, and some that were set aside, after any change in the order.
    pub(crate) fn retry_all(&mut self, aside: &[Con]) {
        self.solver.forget_marks();
        self.waiting.forget_shared();
        let queue = self.waiting.keys().chain(aside).map(|&con| (self.order(con), con)).collect();
        self.drain(queue);
    }

    pub(crate) fn order(&self, con: Con) -> Order {
        let id = self.solver.priority(con);
        (self.is_unjudged(id), id)
    }

    pub(crate) fn drain(&mut self, mut queue: Queue) {
        while let Some((_, con)) = queue.pop_first() {
            self.waiting.remove(&self.solver, con);
            self.try_to_activate(con, &mut queue);
        }
    }

    fn try_to_activate(&mut self, con: Con, queue: &mut Queue) {
        if self.is_dormant(con) {
            return self.waiting.enter(&self.solver, con, Obstacles::Dormant);
        }
        if self.is_barred(con, queue) {
            return self.waiting.bar(&self.solver, con);
        }
        if let Some(obstacles) = self.waiting.routes.closed_by(&self.solver, con, |con| self.order(con)) {
            return self.waiting.insert_with_many(&self.solver, con, &obstacles);
        }
        while self.solver.activate(con).is_err() {
            let clash = self.trace_clash(con, 1);
            let last = self.orders(&clash.with).max();
            let Some(later) = last.filter(|last| last.0 > self.order(con)) else {
                let last = last.map_or_else(Order::default, |last| last.0);
                return self.waiting.insert(&self.solver, con, clash, last);
            };
            self.deactivate(later.1, None, queue);
            queue.insert(later);
            let is_swap = matches!(clash.bond, Some(Bond::Group([0, 1])))
                && [con, later.1].iter().all(|&it| self.solver.adjustable(it) == 2);
            if is_swap && self.solver.activate(con).is_ok() {
                let priorities = clash.with.iter().chain([&con]).map(|&it| self.solver.priority(it));
                return self.waiting.note_swap(priorities.max().expect("it has one"));
            }
            self.free_links(later.1, queue);
        }
    }

    fn deactivate(&mut self, con: Con, keep: Option<(Attr, Keep)>, queue: &mut Queue) {
        let barred = self.waiting.barred().filter(|&other| self.share_a_group(con, other));
        queue.extend(barred.map(|other| (self.order(other), other)).filter(|it| it.0 > self.order(con)));
        self.solver.deactivate(con, keep);
        if !self.waiting.is_empty() {
            let freed = self.waiting.freed_by(&self.solver, con, self.order(con));
            queue.extend(freed.into_iter().map(|other| (self.order(other), other)));
        }
    }

    /// Deactivates a constraint, to be tried again in its turn.
    pub(crate) fn requeue(&mut self, con: Con, queue: &mut Queue) {
        self.deactivate(con, None, queue);
        self.free_links(con, queue);
        queue.insert((self.order(con), con));
    }

    /// Call it after a deactivation, unless that was half of a swap.
    fn free_links(&mut self, lost: Con, queue: &mut Queue) {
        if !self.waiting.is_empty() {
            let freed = self.waiting.links_freed_by(&self.solver, self.order(lost));
            queue.extend(freed.into_iter().map(|other| (self.order(other), other)));
        }
    }

    /// The places of many constraints in the order.
    pub(crate) fn orders<'a>(&'a self, cons: &'a [Con]) -> impl Iterator<Item = (Order, Con)> + 'a {
        let first_unjudged = self.unjudged.keys().next();
        cons.iter().map(move |&con| {
            let id = self.solver.priority(con);
            ((first_unjudged.is_some_and(|&first| first <= id) && self.is_unjudged(id), id), con)
        })
    }

    /// What keeps a constraint out, if it is waiting. At least the last [`MAX_NAMED`] in order are named.
    pub(crate) fn obstacles_of(&self, con: Con) -> Option<Clash> {
        match self.waiting.get(&con)? {
            Obstacles::Few(clash) => Some(clash.clone()),
            Obstacles::Dormant => None,
            Obstacles::Barred => {
                let (attrs, adjustable) =
                    (Vec::from_iter(self.solver.terms(con)), self.solver.adjustable(con));
                let clashes =
                    self.solver.clash(&attrs, adjustable, Naming { since: Rank::LOCKED.wish, newest: 1 });
                clashes.map(|_| self.trace_clash(con, MAX_NAMED)).or_else(|| {
                    let with = self.bar_on(&attrs[..adjustable]).map_or_else(Vec::new, |it| it.1);
                    Some(Clash { kind: loft_solver::ClashKind::Conflict, with, more: 0, bond: None })
                })
            }
            _ => Some(self.trace_clash(con, MAX_NAMED)),
        }
    }

    /// Why a constraint does not fit, naming at least so many of its obstacles that are last in order.
    fn trace_clash(&self, con: Con, newest: usize) -> Clash {
        let attrs: Vec<Attr> = self.solver.terms(con).collect();
        let adjustable = self.solver.adjustable(con);
        let found = |clash: Option<Clash>| {
            let clash = clash.expect("it does not fit");
            #[cfg(test)]
            crate::heal_tests::NAMED.with(|named| named.update(|it| it + clash.with.len()));
            clash
        };
        // Naming every pending one costs the length of the loop, and the newest are nearly always the last.
        let clash = found(self.solver.clash(&attrs, adjustable, Naming { since: Rank::LOCKED.wish, newest }));
        let Some(&since) = self.unjudged.keys().next().filter(|_| clash.more > 0) else { return clash };
        if clash.with.len() + clash.more <= MAX_NAMED {
            // A short clash may be kept whole, so it is traced in full.
            found(self.solver.clash(&attrs, adjustable, Naming { since, newest }))
        } else if self.names_the_last(&clash, newest, since) {
            clash
        } else {
            found(self.solver.clash_marked(&attrs, adjustable, newest, |id| self.is_unjudged(id)))
        }
    }

    /// Whether a clash's `newest`, which it names, are also the last in order. None from before `since` is pending.
    fn names_the_last(&self, clash: &Clash, newest: usize, since: Id) -> bool {
        let mut named: Vec<Id> = clash.with.iter().map(|&con| self.solver.priority(con)).collect();
        let (newer, &mut oldest, _) = named.select_nth_unstable_by_key(newest - 1, |&id| Reverse(id));
        oldest < since || newer.iter().chain([&oldest]).all(|&id| self.is_unjudged(id))
    }

    /// Checks that each waiting constraint really is kept out by active ones before it.
    pub(crate) fn check_waiting(&self) -> Result<(), String> {
        let (active, waiting): (Vec<Con>, Vec<Con>) = self
            .constraints_in_order()
            .into_iter()
            .filter(|&con| !self.is_dormant(con))
            .partition(|&con| self.solver.is_active(con));
        for con in waiting.into_iter().filter(|con| !matches!(self.waiting.get(con), Some(Obstacles::Barred)))
        {
            let is_obstacle = |&other: &Con| {
                self.waiting
                    .get(&con)
                    .is_some_and(|obstacles| self.waiting.may_hold(obstacles, other, self.order(other)))
                    && self.order(other) < self.order(con)
            };
            let with: Vec<Con> = active.iter().copied().filter(is_obstacle).collect();
            let ahead = match self.waiting.get(&con) {
                Some(Obstacles::Few(clash)) => clash.with.len() == with.len(),
                _ => true,
            };
            let all: Vec<_> = with.iter().chain([&con]).map(|&con| self.solver.to_reference(con)).collect();
            let clashes = ahead && reference::check(self.solver.attribute_slots(), &all).is_err();
            if !clashes {
                return Err(format!("{} waits without cause", self.constraint_name(con)));
            }
        }
        Ok(())
    }
}
