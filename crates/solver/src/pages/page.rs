//! One page: its lines, their order, and who reads them.

use std::cell::Cell;

use smallvec::SmallVec;

use super::line::{Context, Line, is_within_reach};
use super::{PAGE_SLOTS, locate, seats};

const SEATS: usize = PAGE_SLOTS as usize;

/// Other pages, each with a set of seats.
pub(super) type Wires = SmallVec<[(u32, u64); 2]>;

#[derive(Clone)]
pub(super) struct Seat {
    pub body: u32,
    /// How many nodes moved with it when its line was compiled.
    pub nodes: u32,
}

/// Sets of seats are bits.
#[derive(Clone, Default)]
pub(super) struct Page {
    pub lines: Vec<Line>,
    /// The lines that those are made of, and until it is sorted, some that they once were.
    pub further: Vec<Line>,
    pub seats: Vec<Seat>,
    /// The occupied seats, each after those that it reads.
    order: SmallVec<[u8; SEATS]>,
    pub occupied: u64,
    pub stale: u64,
    /// Seats that have been left, and that lines may still read.
    pub vacated: u64,
    /// Seats that have moved more nodes than one.
    pub heavy: u64,
    /// The seats of other pages that its lines read.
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
    /// Nearly every line reads the one that runs before it.
    is_chain: bool,
    pub is_woken: bool,
    pub is_scheduled: bool,
}

impl Page {
    pub fn new(number: u64, seats: usize) -> Self {
        Self { number, lines: Vec::with_capacity(seats), seats: Vec::with_capacity(seats), ..Self::default() }
    }

    /// The occupied seats whose lines read some seats of a page.
    pub fn reading(&self, page: u32, read: u64) -> u64 {
        let mut found = 0;
        for seat in seats(self.occupied & !self.stale) {
            self.lines[seat].visit_slots(&self.further, |slot| {
                found |= u64::from(locate(slot).0 == page && locate(slot).1 & read != 0) << seat;
            });
        }
        found
    }

    /// Puts the lines in order, and returns what they read of other pages.
    pub fn sort(&mut self, own: u32) -> Wires {
        self.pack_further();
        let (mut needs, mut inputs) = ([0; SEATS], Wires::new());
        for seat in seats(self.occupied) {
            self.lines[seat].visit_slots(&self.further, |slot| match locate(slot) {
                (0, _) => {}
                (page, read) if page == own => needs[seat] |= read,
                (page, read) => match inputs.iter_mut().rfind(|input| input.0 == page) {
                    Some(input) => input.1 |= read,
                    None => inputs.push((page, read)),
                },
            });
        }
        self.order.clear();
        let (mut unseen, mut path, mut depth) = (self.occupied, [0; SEATS], 0);
        while depth > 0 || unseen != 0 {
            let wanted = if depth == 0 { unseen } else { needs[usize::from(path[depth - 1])] & unseen };
            if wanted == 0 {
                depth -= 1;
                self.order.push(path[depth]);
            } else {
                path[depth] = wanted.trailing_zeros() as u8;
                unseen &= !(1 << path[depth]);
                depth += 1;
            }
        }
        let follows = |pair: &&[u8]| {
            self.lines[usize::from(pair[1])].own_slots().map(|slots| slots[0])
                == Some(own * PAGE_SLOTS + u32::from(pair[0]))
        };
        self.is_chain = self.order.windows(2).filter(follows).count() * 8 >= self.order.len() * 7;
        inputs
    }

    fn pack_further(&mut self) {
        if !self.further.is_empty() {
            let old = std::mem::take(&mut self.further);
            for seat in seats(self.occupied) {
                if let Some(span) = self.lines[seat].span() {
                    let start = self.further.len() as u32;
                    self.further.extend(span.of(&old));
                    span.start = start;
                }
            }
            self.further.shrink_to_fit();
        }
    }

    /// Runs the lines, and returns the seats that have moved, and whether it has finished. It stops at a body that
    /// leaves its reach.
    #[inline]
    pub fn run(&self, own: u32, slots: &mut [i64], context: &mut Context) -> (u64, bool) {
        let slots = Cell::from_mut(slots).as_slice_of_cells();
        match self.is_chain {
            true => self.run_as::<true>(own, slots, context),
            false => self.run_as::<false>(own, slots, context),
        }
    }

    /// Along a chain the input is the last result, which need not wait for a store and a load. Elsewhere, asking
    /// whether it is would be a branch that cannot be predicted.
    #[inline(never)]
    fn run_as<const CHAIN: bool>(&self, own: u32, slots: &[Cell<i64>], context: &mut Context) -> (u64, bool) {
        let (first, lines) = (own * PAGE_SLOTS, &self.lines[..]);
        let own_slots = &slots[first as usize..][..SEATS];
        let (mut last, mut moved) = ((0, 0), 0);
        for seat in self.order.iter().map(|&seat| usize::from(seat) % SEATS) {
            let read = |slot| if CHAIN && slot == last.0 { last.1 } else { slots[slot as usize].get() };
            let line = &lines[seat];
            let distance = line.run(slots, read).or_else(|| line.run_further(&self.further, slots, context));
            let Some(distance) = distance.filter(|&it| is_within_reach(it)) else { return (moved, false) };
            moved |= u64::from(own_slots[seat].replace(distance) != distance) << seat;
            last = (first + seat as u32, distance);
        }
        (moved, true)
    }

    /// How many nodes some seats move.
    #[inline]
    pub fn nodes(&self, moved: u64) -> usize {
        let heavy = seats(moved & self.heavy).map(|seat| self.seats[seat].nodes as usize);
        (moved & !self.heavy).count_ones() as usize + heavy.sum::<usize>()
    }
}
