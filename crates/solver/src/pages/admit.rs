//! Which bodies are on pages: those that a large ripple has gone through, until they have long stood still.

use super::page::{Page, Seat};
use super::{PAGE_SLOTS, seats};
use crate::propagate::Agenda;
use crate::slab::NONE;
use crate::{Solver, Tuning};

impl Solver {
    /// Puts the bodies that a solve has evaluated on pages, if it was a large ripple from so many changes.
    #[inline]
    pub(crate) fn admit_ripple(&mut self, changes: usize, agenda: &mut Agenda) {
        let Tuning { ripple_from, spread, .. } = self.graph.tuning;
        if agenda.upsets >= ripple_from + spread * changes {
            // Loosened bodies belong among the others, so unless they are few, all wait for the next ripple.
            if spread * self.loosen_strained(agenda) <= agenda.evaluated.len() {
                self.admit(std::mem::take(&mut agenda.evaluated), agenda);
            }
        }
    }

    /// Puts bodies on new pages in this order, unless they are on one already or can ride with an earlier one.
    pub(crate) fn admit(&mut self, mut bodies: Vec<u32>, agenda: &mut Agenda) {
        // A rider that had to be evaluated is better off with a line. Slot 0 keeps it from boarding again.
        let riders = bodies.iter().copied().filter(|&handle| self.bodies.slab[handle].carrier().is_some());
        for rider in riders.collect::<Vec<_>>() {
            self.leave_convoy(self.bodies.slab[rider].entry);
            self.bodies.slab[rider].set_slot(0);
        }
        let mut page = 0;
        bodies.retain(|&handle| {
            let body = &self.bodies.slab[handle];
            let is_free = body.carrier().is_none() && body.slot().is_none_or(|slot| slot == 0);
            if is_free {
                self.seat(handle, &mut page, agenda);
            }
            is_free
        });
        for handle in bodies {
            self.list_ports(handle, agenda);
            agenda.upset.drain(..).for_each(|port| self.wire(port));
        }
    }

    /// Gives a body the next seat on a page, or on a new one if that is full or 0.
    fn seat(&mut self, body: u32, handle: &mut u32, agenda: &mut Agenda) {
        self.bodies.slab[body].anchor = NONE;
        self.gather_last_convoy(body, agenda);
        let pages = &mut self.bodies.pages;
        if *handle == 0 || pages.slab[*handle].seats.len() == self.graph.tuning.filled_seats {
            (pages.made, pages.count) = (pages.made + 1, pages.count + 1);
            *handle = pages.slab.insert(Page::new(pages.made, self.graph.tuning.filled_seats));
            pages.slots.resize((pages.slab.slots() * PAGE_SLOTS) as usize, 0);
            pages.is_scheduled.resize(pages.slab.slots() as usize, false);
        }
        let page = &mut pages.slab[*handle];
        let slot = *handle * PAGE_SLOTS + page.seats.len() as u32;
        page.occupied |= 1 << page.seats.len();
        page.seats.push(Seat { body, nodes: 0, former_driver: NONE });
        pages.slots[slot as usize] = 0;
        pages.make_stale(slot);
        self.bodies.slab[body].set_slot(slot);
    }

    /// Takes a body off its page, if it has one, with every other body there.
    pub(crate) fn dissolve_page_of(&mut self, body: u32) {
        self.bodies.slab[body].slot().into_iter().for_each(|slot| self.dissolve(slot / PAGE_SLOTS));
    }

    /// Takes every body off a page.
    pub(super) fn dissolve(&mut self, handle: u32) {
        for seat in seats(self.bodies.pages.slab[handle].occupied) {
            self.bodies.vacate(self.bodies.pages.slab[handle].seats[seat].body);
        }
    }

    /// Starts a solve. Now and then that dissolves a page that is idle, or mostly vacated.
    #[inline]
    pub(crate) fn age_pages(&mut self) {
        let pages = &mut self.bodies.pages;
        pages.solves += 1;
        let Tuning { lately_solves_log2, solves_to_a_look_log2, most_idle_solves, .. } = self.graph.tuning;
        self.strains.age(pages.solves, lately_solves_log2);
        if pages.solves.is_multiple_of(1 << solves_to_a_look_log2) {
            let handle = ((pages.solves >> solves_to_a_look_log2) % u64::from(pages.slab.slots())) as u32;
            let page = &pages.slab[handle];
            let is_sparse = 4 * (page.occupied.count_ones() as usize) < page.seats.len();
            if is_sparse || pages.solves - page.runs.0 > most_idle_solves {
                self.dissolve(handle);
            }
        }
    }

    /// Ends a solve, after which no line reads an empty page.
    #[inline]
    pub(crate) fn free_empty_pages(&mut self) {
        let pages = &mut self.bodies.pages;
        while let Some(handle) = pages.emptied.pop() {
            debug_assert!(pages.slab[handle].readers.is_empty());
            pages.slab[handle] = Page::default();
            pages.slab.remove(handle);
            pages.count -= 1;
        }
    }
}
