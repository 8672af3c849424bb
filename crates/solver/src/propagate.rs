//! The order of evaluation: only bodies whose inputs have changed, group by group, in the groups' order.
//!
//! A group is a tree, so a change at one body reaches each other body by one path, and needs no ordering. Only when
//! many bodies of one group are dirty together are they sorted first. Bodies on `pages` take their turns in the
//! same order, a page at a time.

use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::Solver;
use crate::pages::Turn;
use crate::slab::NONE;

/// With more dirty bodies in a group than this, sorting them beats following each change through separately.
const MOST_UNSORTED: usize = 4;

/// With more strained constraints than this, one pass over a body beats shifting a side for each. A large
/// body gets more, because the pass also costs it its convoy.
const MOST_SHIFTS: usize = 8;

/// A body's place in the order of evaluation: its group's order, its group, and itself.
type Place = (i64, u32, u32);

/// The work of the solve in progress. It is kept between solves only for its buffers.
#[derive(Clone, Default)]
pub(crate) struct Agenda {
    /// Bodies of later groups: those that were dirty at the start, the next one last, and those found since.
    first: Vec<Reverse<Place>>,
    later: BinaryHeap<Reverse<Place>>,
    /// The group in hand, and its bodies, the next one last.
    pub group: u32,
    pub stack: Vec<u32>,
    pub strained: FxHashMap<u32, SmallVec<[u32; 4]>>,
    /// The constraints that the last evaluation may have upset.
    pub upset: Vec<u32>,
    pub members: Vec<(u32, u32)>,
    pub turns: BinaryHeap<Reverse<Turn>>,
    /// The bodies that could be on pages, in the order that they were evaluated.
    pub evaluated: Vec<u32>,
    /// The rigid constraints that the changes have strained on their way.
    pub strains: Vec<u32>,
    /// Past this size, bodies of texts are put off until the next solve.
    pub most_bytes: usize,
    pub put_off: Vec<u32>,
    pub evaluations: usize,
    /// How many constraints have been upset, each of which a page would have saved.
    pub upsets: usize,
}

impl Solver {
    /// Brings every value up to date, and returns about how many attributes have changed since the last solve.
    pub fn solve(&mut self) -> usize {
        self.solve_within(usize::MAX)
    }

    /// The same, but it computes no more texts once the [size](Self::size_bytes) is past a limit. If it is past that
    /// afterwards, texts may be out of date until the next solve.
    pub fn solve_within(&mut self, most_bytes: usize) -> usize {
        self.guarded(None, |solver| solver.propagate(most_bytes));
        self.sweep_texts();
        std::mem::take(&mut self.changed)
    }

    /// How many solves it has made, plus the evaluations in them: a measure of work that no clock disturbs.
    pub fn effort(&self) -> u64 {
        self.effort
    }

    fn propagate(&mut self, most_bytes: usize) {
        let mut agenda = Agenda { most_bytes, ..std::mem::take(&mut self.agenda) };
        self.plan();
        let is_cause = |&&body: &&u32| self.bodies.slab[body].driver == NONE || self.bodies.slab[body].wild;
        let changes = self.bodies.upset.len() + self.bodies.dirty.iter().filter(is_cause).count();
        (agenda.group, agenda.evaluations, agenda.upsets) = (NONE, 0, 0);
        agenda.evaluated.clear();
        self.age_pages();
        while let Some(constraint) = self.bodies.upset.pop() {
            self.upset(constraint, NONE, &mut agenda);
        }
        agenda.strains.clear();
        self.schedule_dirty(&mut agenda);
        // Sorting is several times quicker than emptying a heap, which shows when a whole layout is dirty.
        agenda.first =
            std::mem::replace(&mut agenda.later, std::mem::take(&mut agenda.first).into()).into_vec();
        agenda.first.sort_unstable();
        self.work_through(&mut agenda);

        self.prepare_rebuilt(&mut agenda);
        self.bodies.forget_old_drags(self.graph.tuning.most_dragged);
        self.admit_ripple(changes, &mut agenda);
        self.work_through(&mut agenda);
        self.free_empty_pages();
        self.effort += 1 + agenda.evaluations as u64;
        let put_off = std::mem::take(&mut agenda.put_off);
        if agenda.evaluations < 1 << 18 {
            self.agenda = agenda;
        } else {
            (self.bodies.dirty, self.bodies.upset) = Default::default();
        }
        put_off.into_iter().for_each(|body| self.bodies.mark_dirty(body));
    }

    /// Takes groups and pages in turn, until none is left.
    fn work_through(&mut self, agenda: &mut Agenda) {
        loop {
            self.schedule_dirty(agenda);
            self.schedule_pages(agenda);
            let next = agenda.first.last().max(agenda.later.peek()).map(|next| next.0);
            let is_next = |turn: &PeekMut<Reverse<Turn>>| next.is_none_or(|next| turn.0.group_order < next.0);
            if let Some(Reverse(turn)) = agenda.turns.peek_mut().filter(is_next).map(PeekMut::pop) {
                self.take_turn(turn, agenda);
                self.schedule_upset(NONE, agenda);
            } else if let Some((_, group, _)) = next {
                self.solve_group(group, agenda);
            } else {
                return;
            }
        }
    }

    #[inline]
    fn schedule_dirty(&mut self, agenda: &mut Agenda) {
        while let Some(handle) = self.bodies.dirty.pop() {
            let body = &mut self.bodies.slab[handle];
            if let Some(slot) = body.slot().filter(|_| body.dirty) {
                body.dirty = body.wild || body.scheduled;
                self.bodies.pages.make_stale(slot);
            }
            if self.bodies.slab[handle].dirty {
                self.schedule(handle, agenda);
            }
        }
    }

    fn solve_group(&mut self, group: u32, agenda: &mut Agenda) {
        agenda.group = group;
        while let Some(Reverse((.., body))) = agenda.first.pop_if(|next| next.0.1 == group) {
            agenda.stack.push(body);
        }
        while agenda.later.peek().is_some_and(|next| next.0.1 == group) {
            agenda.stack.extend(agenda.later.pop().map(|next| next.0.2));
        }
        if agenda.stack.len() > MOST_UNSORTED {
            self.sort_group(agenda);
        }
        while let Some(body) = agenda.stack.pop() {
            self.bodies.slab[body].scheduled = false;
            if std::mem::take(&mut self.bodies.slab[body].dirty) {
                agenda.evaluations += 1;
                self.changed += self.evaluate(body, agenda);
                self.schedule_upset(self.bodies.slab[body].driver, agenda);
            }
        }
        agenda.group = NONE;
    }

    #[inline]
    fn schedule_upset(&mut self, just_satisfied: u32, agenda: &mut Agenda) {
        while let Some(constraint) = agenda.upset.pop() {
            self.upset(constraint, just_satisfied, agenda);
        }
    }

    /// The body that must be evaluated to satisfy a constraint.
    #[inline]
    pub(crate) fn target(&self, constraint: u32) -> u32 {
        self.graph.nodes[self.graph.node(constraint, self.graph.constraints[constraint].output.into())].body
    }

    #[inline]
    fn upset(&mut self, constraint: u32, just_satisfied: u32, agenda: &mut Agenda) {
        if constraint == just_satisfied || self.graph.constraints[constraint].attached == 0 {
            return;
        }
        let target = self.target(constraint);
        if self.graph.constraints[constraint].is_rigid() {
            if self.strain(constraint, target).is_some() {
                let strained = agenda.strained.entry(target).or_default();
                if !strained.contains(&constraint) {
                    strained.push(constraint);
                }
                let body = &mut self.bodies.slab[target];
                body.wild = strained.len() > MOST_SHIFTS + body.size as usize / 256;
            } else if !self.bodies.slab[target].wild {
                // A port may be stale. Counting it would have a large body evaluated node by node for nothing.
                return;
            }
            agenda.strains.push(constraint);
        }
        agenda.upsets += 1;
        match self.slot_of_line(constraint) {
            Some(slot) => self.bodies.pages.make_stale(slot),
            None => self.schedule(target, agenda),
        }
    }

    #[inline]
    fn schedule(&mut self, handle: u32, agenda: &mut Agenda) {
        let body = &mut self.bodies.slab[handle];
        body.dirty = true;
        if std::mem::replace(&mut body.scheduled, true) {
            return;
        }
        let entry = body.entry;
        match self.group(entry) {
            group if group == agenda.group => agenda.stack.push(handle),
            group => agenda.later.push(Reverse((self.groups.order(&self.graph, entry), group, handle))),
        }
    }

    /// Whether the constraint that computes a body takes an input from a dirty body of the same group.
    fn follows_dirty(&self, handle: u32) -> bool {
        let driver = self.bodies.slab[handle].driver;
        let dirty = |body| body != handle && self.bodies.slab[body].dirty;
        driver != NONE && self.graph.adjustable(driver).any(|node| dirty(self.graph.nodes[node].body))
    }

    /// Orders the stack so that each body is above those that depend on it.
    ///
    /// Turning the plan round leaves one run of dirty bodies, and ordering that is enough. Many separate runs are
    /// ordered together with everything downstream of them.
    fn sort_group(&mut self, agenda: &mut Agenda) {
        let scattered =
            agenda.stack.iter().filter(|&&body| !self.follows_dirty(body)).nth(MOST_UNSORTED).is_some();
        // A depth-first search that lists each body on leaving it. `true` marks a body that has been entered.
        let mut search: Vec<(u32, bool)> = agenda.stack.drain(..).map(|body| (body, false)).collect();
        search.iter().for_each(|&(body, _)| self.bodies.slab[body].scheduled = false);
        while let Some((handle, entered)) = search.pop() {
            if entered {
                agenda.stack.push(handle);
            } else if !std::mem::replace(&mut self.bodies.slab[handle].scheduled, true) {
                search.push((handle, true));
                self.list_ports(handle, agenda);
                let active = agenda
                    .upset
                    .drain(..)
                    .filter(|&constraint| self.graph.constraints[constraint].attached != 0);
                let targets = active.map(|constraint| self.target(constraint));
                let in_group = |&handle: &u32| {
                    let body = &self.bodies.slab[handle];
                    (scattered && body.slot().is_none() || body.dirty)
                        && self.group(body.entry) == agenda.group
                };
                search.extend(targets.filter(in_group).map(|target| (target, false)));
            }
        }
    }
}
