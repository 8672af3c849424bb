//! Bringing woken pages up to date, and running them in turn.

use std::cmp::Reverse;

use super::line::Context;
use super::{PAGE_SLOTS, locate, seats};
use crate::Solver;
use crate::propagate::Agenda;

/// A page that runs more often in one solve is out of order. Its bodies get new pages, in the order that then holds.
const MOST_RUNS: u8 = 8;

/// A page's exits are pruned once they have doubled and gained this many.
const SPARE_EXITS: usize = 8;

/// When a page runs. Pages go in their groups' order. A group's pages were made outwards from one source, so
/// whatever its sources are now, flow runs back through the pages as far as it does, and then only forward.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    pub group_order: i64,
    /// The page's number, which is negative on the way back.
    place: i64,
    page: u32,
}

impl Solver {
    /// The slot whose line a constraint is.
    #[inline]
    pub(crate) fn slot_of_line(&self, constraint: u32) -> Option<u32> {
        let is_link = !self.graph.constraints[constraint].is_rigid();
        is_link.then(|| self.bodies.slab[self.target(constraint)].slot()).flatten()
    }

    /// Makes a constraint a stale line, or else an exit of each slot that can upset it.
    pub(super) fn wire(&mut self, constraint: u32) {
        if self.graph.constraints[constraint].attached == 0 {
            return;
        }
        if let Some(slot) = self.slot_of_line(constraint) {
            return self.bodies.pages.make_stale(slot);
        }
        for index in 0..self.graph.constraints[constraint].terms {
            let slot = self.slot_moving_term(constraint, index);
            let (handle, seat) = (locate(slot).0, (slot % PAGE_SLOTS) as u8);
            if slot != 0 && self.is_exit(handle, constraint, seat) {
                let page = &mut self.bodies.pages.slab[handle];
                page.exits.push((constraint, seat));
                if page.exits.len() > page.most_exits + SPARE_EXITS {
                    self.prune_exits(handle);
                }
            }
        }
    }

    fn slot_moving_term(&self, constraint: u32, index: u8) -> u32 {
        self.bodies.slot_moving(self.graph.nodes[self.graph.any_node(constraint, index.into())].body)
    }

    /// Whether moving an occupied seat can upset a constraint, which is active and no line.
    fn is_exit(&self, page: u32, constraint: u32, seat: u8) -> bool {
        self.imbalance(constraint, self.bodies.pages.slab[page].seats[usize::from(seat)].body, 0) != Some(0)
    }

    fn prune_exits(&mut self, handle: u32) {
        let mut exits = std::mem::take(&mut self.bodies.pages.slab[handle].exits);
        exits.sort_unstable();
        exits.dedup();
        exits.retain(|&(constraint, seat)| {
            let slot = handle * PAGE_SLOTS + u32::from(seat);
            (0..self.graph.constraints[constraint].attached)
                .any(|it| self.slot_moving_term(constraint, it) == slot)
                && self.slot_of_line(constraint).is_none()
                && self.is_exit(handle, constraint, seat)
        });
        let page = &mut self.bodies.pages.slab[handle];
        (page.most_exits, page.exits) = (2 * exits.len(), exits);
    }

    /// Compiles every stale line, and puts the woken pages on the agenda.
    #[inline]
    pub(crate) fn schedule_pages(&mut self, agenda: &mut Agenda) {
        while let Some(constraint) = self.bodies.pages.rewired.pop() {
            self.wire(constraint);
        }
        while let Some(handle) = self.bodies.pages.woken.pop() {
            let page = &self.bodies.pages.slab[handle];
            if page.stale | page.turned | page.vacated != 0 {
                self.refresh(handle);
            }
            self.bodies.pages.slab[handle].is_woken = false;
            self.schedule_page(handle, agenda);
        }
    }

    #[inline]
    fn schedule_page(&mut self, handle: u32, agenda: &mut Agenda) {
        if !std::mem::replace(&mut self.bodies.pages.is_scheduled[handle as usize], true) {
            let (solves, page) = (self.bodies.pages.solves, &self.bodies.pages.slab[handle]);
            let place = if page.rises && page.runs.0 != solves { -1 } else { 1 } * page.number as i64;
            agenda.turns.push(Reverse(Turn { group_order: self.group_order(handle), place, page: handle }));
        }
    }

    #[inline]
    fn group_order(&mut self, handle: u32) -> i64 {
        let (epoch, page) = (self.bodies.pages.epoch, &mut self.bodies.pages.slab[handle]);
        if page.group_order.1 != epoch
            && let Some(seat) = seats(page.occupied).next()
        {
            let entry = self.bodies.slab[page.seats[seat].body].entry;
            page.group_order = (self.groups.order(&self.graph, entry), epoch);
        }
        page.group_order.0
    }

    fn refresh(&mut self, handle: u32) {
        let pages = &mut self.bodies.pages;
        let vacated = pages.slab[handle].vacated;
        if vacated != 0 {
            let readers = pages.slab[handle].readers.clone();
            for (reader, _) in readers.into_iter().filter(|it| it.1 & vacated != 0).chain([(handle, 0)]) {
                let page = pages.wake(reader);
                page.stale |= page.listing.reading(handle, vacated);
            }
            pages.emptied.extend((pages.slab[handle].occupied == 0).then_some(handle));
        }
        let outdated = pages.slab[handle].take_outdated();
        let mut further = std::mem::take(&mut pages.slab[handle].listing.further);
        for seat in seats(outdated) {
            let body = self.bodies.pages.slab[handle].seats[seat].body;
            let (line, nodes) = (self.compile(body, &mut further), self.bodies.nodes_moved_by(body));
            let page = &mut self.bodies.pages.slab[handle];
            page.listing.set(seat, line);
            page.seats[seat].nodes = nodes as u32;
            page.heavy |= u64::from(nodes > 1) << seat;
        }
        let page = &mut self.bodies.pages.slab[handle];
        page.listing.further = further;
        if !page.listing.is_sorted {
            page.listing.sort(handle, page.occupied);
        }
        if page.inputs != page.listing.inputs {
            self.tell_inputs(handle);
        }
    }

    /// Tells the pages that a page now reads, or has stopped reading.
    fn tell_inputs(&mut self, handle: u32) {
        let slab = &mut self.bodies.pages.slab;
        let (old, new) = (std::mem::take(&mut slab[handle].inputs), slab[handle].listing.inputs.clone());
        for &(input, _) in old.iter().filter(|input| !new.contains(input)) {
            let place = slab[input].readers.iter().rposition(|reader| reader.0 == handle);
            slab[input].readers.swap_remove(place.expect("each input knows its reader"));
        }
        for &(input, read) in new.iter().filter(|input| !old.contains(input)) {
            slab[input].readers.push((handle, read));
        }
        let (number, order) = (slab[handle].number, self.group_order(handle));
        let rises = new.iter().any(|&(input, _)| {
            self.bodies.pages.slab[input].number > number && self.group_order(input) >= order
        });
        (self.bodies.pages.slab[handle].inputs, self.bodies.pages.slab[handle].rises) = (new, rises);
    }

    /// Runs a page, and lists the exits that this may upset.
    pub(crate) fn take_turn(&mut self, Turn { page: handle, .. }: Turn, agenda: &mut Agenda) {
        let pages = &mut self.bodies.pages;
        let page = &mut pages.slab[handle];
        pages.is_scheduled[handle as usize] = false;
        page.runs =
            (pages.solves, if page.runs.0 == pages.solves { page.runs.1.saturating_add(1) } else { 1 });
        let context = &mut Context { relations: &self.relations, texts: &mut self.texts };
        let (changed, has_finished) = page.listing.run(handle, page.occupied, &mut pages.slots, context);
        let may_stay = has_finished && page.runs.1 < MOST_RUNS;
        if changed != 0 {
            self.changed += page.nodes(changed);
            if self.bodies.log.is_on() {
                seats(changed).for_each(|seat| self.bodies.log.moved(page.seats[seat].body));
            }
            self.follow_page(handle, changed, agenda);
        }
        if !may_stay {
            self.dissolve(handle);
        }
    }

    #[inline]
    fn follow_page(&mut self, handle: u32, changed: u64, agenda: &mut Agenda) {
        let readers = std::mem::take(&mut self.bodies.pages.slab[handle].readers);
        readers.iter().filter(|it| it.1 & changed != 0).for_each(|it| self.schedule_page(it.0, agenda));
        self.bodies.pages.slab[handle].readers = readers;
        let mut is_untidy = false;
        for &(exit, _) in self.bodies.pages.slab[handle].exits.iter().filter(|it| changed >> it.1 & 1 != 0) {
            if self.graph.constraints[exit].attached != 0 && self.slot_of_line(exit).is_none() {
                agenda.upset.push(exit);
            } else {
                is_untidy = true;
            }
        }
        if is_untidy {
            self.prune_exits(handle);
        }
    }
}
