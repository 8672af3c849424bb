//! One page: its bodies, its lines, and who reads them.

use super::listing::{Listing, Wires};
use super::seats;

#[derive(Clone)]
pub(super) struct Seat {
    pub body: u32,
    /// How many nodes moved with it when its line was compiled.
    pub nodes: u32,
    /// The driver that it had before it last turned.
    pub former_driver: u32,
}

/// Sets of seats are bits.
#[derive(Clone, Default)]
pub(super) struct Page {
    pub listing: Listing,
    /// The listing as it was before some seats last turned, unless a line has been stale since. People who pull at
    /// a group from different places turn the pages between them back and forth.
    former: Option<(Box<Listing>, u64)>,
    pub seats: Vec<Seat>,
    pub occupied: u64,
    pub stale: u64,
    /// Seats that the plan has given other drivers, and those of them whose former lines are still right.
    pub turned: u64,
    pub returned: u64,
    /// Seats that have been left, and that lines may still read.
    pub vacated: u64,
    /// Seats that have moved more nodes than one.
    pub heavy: u64,
    /// What other pages know that it reads.
    pub inputs: Wires,
    /// The pages that read it, with the seats that each reads.
    pub readers: Wires,
    /// Each exit, and some constraints that once were, with the seat that upsets it.
    pub exits: Vec<(u32, u8)>,
    pub most_exits: usize,
    /// Its place among all the pages ever made.
    pub number: u64,
    /// The order of its first body's group, as of an epoch.
    pub group_order: (i64, u64),
    /// The last solve in which it ran, and how many times.
    pub runs: (u64, u8),
    /// It reads a later page of its own group, as on the path from a new source towards the old one.
    pub rises: bool,
    pub is_woken: bool,
}

impl Page {
    pub fn new(number: u64, seats: usize) -> Self {
        Self { number, listing: Listing::new(seats), seats: Vec::with_capacity(seats), ..Self::default() }
    }

    /// The seats whose lines must be compiled, after going back to the former listing if that leaves fewer.
    pub fn take_outdated(&mut self) -> u64 {
        let [stale, turned, returned, vacated] =
            [&mut self.stale, &mut self.turned, &mut self.returned, &mut self.vacated].map(std::mem::take);
        if stale | vacated != 0 {
            self.former = None;
            self.listing.is_sorted &= vacated == 0;
            return (stale | turned) & self.occupied;
        }
        let (former, differing) = self.former.get_or_insert_default();
        let differing = std::mem::replace(differing, turned);
        let left = (differing | turned) & !(differing & returned);
        if left.count_ones() < turned.count_ones() {
            std::mem::swap(&mut **former, &mut self.listing);
            return left;
        }
        **former = self.listing.clone();
        turned
    }

    /// How many nodes some seats move.
    #[inline]
    pub fn nodes(&self, moved: u64) -> usize {
        let heavy = seats(moved & self.heavy).map(|seat| self.seats[seat].nodes as usize);
        (moved & !self.heavy).count_ones() as usize + heavy.sum::<usize>()
    }
}
