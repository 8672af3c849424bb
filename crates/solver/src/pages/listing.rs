//! A page's lines, in the order that they run.

use std::cell::Cell;

use smallvec::SmallVec;

use super::line::{Context, Line, is_within_reach};
use super::{PAGE_SLOTS, locate, seats};

const SEATS: usize = PAGE_SLOTS as usize;

/// Other pages, each with a set of seats.
pub(super) type Wires = SmallVec<[(u32, u64); 2]>;

#[derive(Clone)]
pub(super) struct Listing {
    /// One for each occupied seat, after those that it reads.
    lines: Vec<Line>,
    /// The lines that those are made of, and until it is sorted, some that they once were.
    pub further: Vec<Line>,
    /// Each line's seat, and each seat's line.
    seats: [u8; SEATS],
    places: [u8; SEATS],
    /// The seats of other pages that its lines read.
    pub inputs: Wires,
    /// No line has changed what it reads since the last sort.
    pub is_sorted: bool,
    /// Each line's first slot is that of the line before.
    is_chain: bool,
    /// Some line has a second slot.
    has_seconds: bool,
}

impl Default for Listing {
    fn default() -> Self {
        let (lines, further, inputs, is_sorted, is_chain, has_seconds) = Default::default();
        let seats = std::array::from_fn(|seat| seat as u8);
        Self { lines, further, seats, places: seats, inputs, is_sorted, is_chain, has_seconds }
    }
}

impl Listing {
    /// A listing for the first so many seats, whose lines are yet to be set.
    pub fn new(seats: usize) -> Self {
        Self { lines: vec![Line::Lost; seats], ..Self::default() }
    }

    #[inline]
    pub fn set(&mut self, seat: usize, line: Line) {
        let old = std::mem::replace(&mut self.lines[usize::from(self.places[seat])], line);
        self.is_sorted &= line.own_slots().is_some() && line.own_slots() == old.own_slots();
    }

    /// The seats whose lines read some seats of a page.
    pub fn reading(&self, page: u32, read: u64) -> u64 {
        let mut found = 0;
        for (line, &seat) in self.lines.iter().zip(&self.seats) {
            line.visit_slots(&self.further, |slot| {
                found |= u64::from(locate(slot).0 == page && locate(slot).1 & read != 0) << seat;
            });
        }
        found
    }

    /// Puts the lines of the occupied seats in order, drops any others, and notes what they read.
    pub fn sort(&mut self, own: u32, occupied: u64) {
        let (mut lines, mut needs) = ([Line::Lost; SEATS], [0; SEATS]);
        self.inputs.clear();
        for seat in seats(occupied) {
            lines[seat] = self.lines[usize::from(self.places[seat])];
            lines[seat].visit_slots(&self.further, |slot| match locate(slot) {
                (0, _) => {}
                (page, read) if page == own => needs[seat] |= read,
                (page, read) => match self.inputs.iter_mut().rfind(|input| input.0 == page) {
                    Some(input) => input.1 |= read,
                    None => self.inputs.push((page, read)),
                },
            });
        }
        self.lines.clear();
        let (mut unseen, mut path, mut depth) = (occupied, [0; SEATS], 0);
        while depth > 0 || unseen != 0 {
            let wanted = if depth == 0 { unseen } else { needs[usize::from(path[depth - 1])] & unseen };
            if wanted == 0 {
                depth -= 1;
                let (seat, place) = (usize::from(path[depth]), self.lines.len());
                (self.seats[place], self.places[seat]) = (seat as u8, place as u8);
                self.lines.push(lines[seat]);
            } else {
                path[depth] = wanted.trailing_zeros() as u8;
                unseen &= !(1 << path[depth]);
                depth += 1;
            }
        }
        self.pack_further();
        let slots = || self.lines.iter().map(Line::own_slots);
        let earlier = self.seats.iter().map(|&seat| Some(own * PAGE_SLOTS + u32::from(seat)));
        self.is_chain = slots().skip(1).zip(earlier).all(|(slots, earlier)| slots.map(|it| it[0]) == earlier);
        self.has_seconds = slots().flatten().any(|slots| slots[1] != 0);
        self.is_sorted = true;
    }

    fn pack_further(&mut self) {
        let old = std::mem::take(&mut self.further);
        if !old.is_empty() {
            self.further.reserve_exact(
                self.lines.iter_mut().filter_map(Line::span).map(|it| it.length as usize).sum(),
            );
            for span in self.lines.iter_mut().filter_map(Line::span) {
                let start = self.further.len() as u32;
                self.further.extend(span.of(&old));
                span.start = start;
            }
        }
    }

    /// Runs the lines, and returns the seats that have moved, and whether it has finished. It stops at a body that
    /// leaves its reach.
    #[inline]
    pub fn run(&self, own: u32, occupied: u64, slots: &mut [i64], context: &mut Context) -> (u64, bool) {
        let slots = Cell::from_mut(slots).as_slice_of_cells();
        let (moved, done) = match (self.is_chain, self.has_seconds) {
            (true, false) => self.run_as::<true, false>(own, slots, context),
            (true, true) => self.run_as::<true, true>(own, slots, context),
            (false, false) => self.run_as::<false, false>(own, slots, context),
            (false, true) => self.run_as::<false, true>(own, slots, context),
        };
        let moved = match moved.count_ones() as usize == self.lines.len() {
            true => occupied,
            false => seats(moved).fold(0, |moved, back| moved | 1 << self.seats[done - 1 - back]),
        };
        (moved, done == self.lines.len())
    }

    /// Returns a bit for each line that it has run, the last lowest, and how many those are. Along a chain the input
    /// is the last result, which need not wait for a store and a load.
    #[inline(never)]
    fn run_as<const CHAIN: bool, const SECONDS: bool>(
        &self,
        own: u32,
        slots: &[Cell<i64>],
        context: &mut Context,
    ) -> (u64, usize) {
        let (own_slots, read) =
            (&slots[(own * PAGE_SLOTS) as usize..][..SEATS], |slot| slots[slot as usize].get());
        let (mut last, mut moved) =
            (self.lines.first().and_then(Line::own_slots).map_or(0, |it| read(it[0])), 0);
        for (done, (line, &seat)) in self.lines.iter().zip(&self.seats).enumerate() {
            let distance = line
                .run(
                    |slot| if CHAIN { last } else { read(slot) },
                    |slot| if SECONDS { read(slot) } else { 0 },
                )
                .or_else(|| line.run_further(&self.further, slots, context));
            let Some(distance) = distance.filter(|&it| is_within_reach(it)) else { return (moved, done) };
            moved = 2 * moved + u64::from(own_slots[usize::from(seat) % SEATS].replace(distance) != distance);
            last = distance;
        }
        (moved, self.lines.len())
    }
}
