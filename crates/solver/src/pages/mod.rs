//! Pages: large ripples, as flat arithmetic on a dense array.
//!
//! The bodies that a large ripple has gone through are put on pages, 64 to each, in the order that it took. Each
//! gets a *slot*, which holds how far it has moved since, and a *line*, which computes that slot from others. When
//! a slot changes, each page that reads it is run whole. That costs about as much as one body evaluated otherwise.
//!
//! - A line's constants hold every value and offset that is not in a slot. Whatever would have a body evaluated makes
//!   its line *stale* instead, and only that line is compiled again. A page then sorts its own lines.
//! - Every constraint that a slot's change can upset is a line that reads the slot, or an *exit* of its page.
//! - Pages are only a cache. Their order affects what a ripple costs, and never its result.
//! - A body on a page may carry a convoy, but does not ride in one.

mod admit;
mod compile;
mod forms;
mod line;
mod listing;
mod page;
mod run;

use crate::Slab;
use crate::bodies::{Bodies, is_tame};
use crate::slab::NONE;
use page::Page;
pub(crate) use run::Turn;

/// Slots are numbered by page, and then by seat. Page 0 has slot 0, which stays 0, and the scratch slots.
pub(crate) const PAGE_SLOTS: u32 = u64::BITS;

#[derive(Clone)]
pub(crate) struct Pages {
    pub slots: Vec<i64>,
    slab: Slab<Page>,
    /// By page: it is on the agenda. A page may have many readers, and this keeps them out of the cache.
    is_scheduled: Vec<bool>,
    /// Pages that must run, and are not yet on the agenda as they now are.
    woken: Vec<u32>,
    /// Pages that have lost their last body in the solve in progress.
    emptied: Vec<u32>,
    /// Constraints that may have a new output, or terms that other slots move.
    rewired: Vec<u32>,
    /// Counts changes to the groups' order.
    epoch: u64,
    pub solves: u64,
    /// Counts the pages ever made.
    made: u64,
    /// How many are in use.
    count: usize,
}

impl Default for Pages {
    fn default() -> Self {
        let (mut slab, is_scheduled, woken, emptied, rewired) = Default::default();
        Slab::insert(&mut slab, Page::default());
        let slots = vec![0; PAGE_SLOTS as usize];
        Self { slots, slab, is_scheduled, woken, emptied, rewired, epoch: 1, solves: 0, made: 0, count: 0 }
    }
}

/// The page of a slot, and the bit of its seat there.
#[inline]
fn locate(slot: u32) -> (u32, u64) {
    (slot / PAGE_SLOTS, 1 << (slot % PAGE_SLOTS))
}

/// The seats in a set of them.
#[inline]
fn seats(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let seat = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(seat)
    })
}

impl Pages {
    /// Notes that a constraint has a new output, or a term that has changed body.
    #[inline]
    pub fn rewire(&mut self, constraint: u32) {
        if self.count > 0 {
            self.rewired.push(constraint);
        }
    }

    /// Notes that the groups' order may have changed.
    pub fn reorder(&mut self) {
        self.epoch += 1;
    }

    /// Has the line of a slot compiled again, and run.
    #[inline]
    pub fn make_stale(&mut self, slot: u32) {
        let (page, seat) = locate(slot);
        self.wake(page).stale |= seat;
    }

    /// Notes that a link computes the body in a slot, in place of its `former` driver. `left` is the slot of the
    /// body that the link computed before.
    #[inline]
    pub fn turn(&mut self, slot: u32, link: u32, former: u32, left: Option<u32>) {
        let (handle, seat) = locate(slot);
        let page = self.wake(handle);
        let is_back =
            std::mem::replace(&mut page.seats[(slot % PAGE_SLOTS) as usize].former_driver, former) == link;
        // While the link's line was on this page, any change to it would have cost the page its former listing.
        if is_back && left.is_some_and(|left| left != slot && locate(left).0 == handle) {
            page.returned |= seat;
        }
        page.stale |= page.turned & seat;
        page.turned |= seat;
    }

    #[inline]
    fn wake(&mut self, handle: u32) -> &mut Page {
        let page = &mut self.slab[handle];
        if !std::mem::replace(&mut page.is_woken, true) {
            self.woken.push(handle);
        }
        page
    }
}

impl Bodies {
    /// The slot of a body or of its carrier, or else 0.
    #[inline]
    pub fn slot_moving(&self, body: u32) -> u32 {
        let body = &self.slab[body];
        body.carrier().map_or(body, |carrier| &self.slab[carrier]).slot().unwrap_or(0)
    }

    /// Takes a body off its page, if it is on one, without changing a value. Its line may have been about to run,
    /// so it is dirty.
    #[inline]
    pub fn vacate(&mut self, handle: u32) {
        let body = &mut self.slab[handle];
        if let Some(slot) = body.slot() {
            (body.anchor, body.base) = (NONE, body.base.wrapping_add(self.pages.slots[slot as usize]));
            body.wild |= !is_tame(body.base);
            self.pages.rewired.extend((body.driver != NONE).then_some(body.driver));
            let (page, seat) = locate(slot);
            let page = self.pages.wake(page);
            page.occupied &= !seat;
            page.vacated |= seat;
            self.mark_dirty(handle);
        }
    }
}
