//! The piping of one deck.
//!
//! Each system has a main in the tunnel along the centreline. In every room (one side of a compartment) a feeder
//! leaves a main along each bulkhead, headers leave the feeders like two interleaved combs, and units stand on the
//! headers. So pipes cross only in the tunnel.

use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::catalogue::{Kind, System};
use super::hull::{Deck, Hull, LANE, TUNNEL};
use super::pen::{Heading, Pen, Port};
use super::sheet::{Axis, Field, Sheet, Term, Tier};
use super::unit::{DEPTH, Design, Unit};

const MAIN_BORE: i64 = 100;
const HEADER_BORE: i64 = 80;
const FORWARD: Heading = Heading { axis: Axis::X, sign: 1 };

/// One side of a compartment.
pub(crate) struct Room {
    pub deck: usize,
    /// -1 for port, which is up on the sheet, and 1 for starboard.
    pub side: i64,
    /// For each axis, one term from each of the room's groups of positions.
    pub pieces: [Vec<Piece>; 2],
    /// The units on each header.
    pub headers: Vec<Range<usize>>,
    /// The last pipe of each.
    pub blind_ends: Vec<usize>,
}

#[derive(Clone, Copy)]
pub(crate) struct Piece {
    pub term: Term,
    pub unit: Option<usize>,
}

impl Room {
    fn add_piece(&mut self, axis: Axis, term: Term, unit: Option<usize>) {
        self.pieces[axis as usize].push(Piece { term, unit });
    }
}

/// Fits out one deck, adding to `rooms` and `units`.
pub(crate) struct Fitter<'a> {
    pen: Pen<'a>,
    hull: Hull,
    deck: &'a Deck,
    units: &'a mut Vec<Unit>,
    /// The tees on each system's main.
    taps: [Vec<usize>; 6],
    /// Systems still to be dealt, so that even a small ship has them all.
    undealt: Vec<System>,
}

impl<'a> Fitter<'a> {
    pub fn new(
        sheet: &'a mut Sheet,
        random: &'a mut ChaCha8Rng,
        hull: Hull,
        deck: &'a Deck,
        units: &'a mut Vec<Unit>,
    ) -> Self {
        let pen = Pen { sheet, random, system: System::Hull, bore: 0 };
        Fitter { pen, hull, deck, units, taps: Default::default(), undealt: Vec::new() }
    }

    pub fn fit_out(mut self, deck_index: usize) -> Vec<Room> {
        let mut rooms = Vec::new();
        for pair in self.deck.bulkheads.windows(2) {
            for side in [-1, 1] {
                let mut room = Room {
                    deck: deck_index,
                    side,
                    pieces: Default::default(),
                    headers: Vec::new(),
                    blind_ends: Vec::new(),
                };
                self.fit_room(&mut room, pair[0].1, pair[1].1);
                rooms.push(room);
            }
        }
        System::PIPING.into_iter().for_each(|system| self.lay_main(system));
        rooms
    }

    fn main_y(&self, system: System) -> i64 {
        self.deck.origin[1] + (system as i64 - 3) * 220 + 110
    }

    fn fit_room(&mut self, room: &mut Room, aft: i64, fore: i64) {
        // The two sides' feeders stand at different distances from the bulkhead, as both cross the tunnel.
        let inset = 450 + 150 * room.side;
        let (aft, fore) = (aft + inset, fore - inset);
        let mut fed_from = [Vec::new(), Vec::new()];
        for lane in 0..self.hull.lanes {
            let offset = TUNNEL + lane * LANE;
            let fits = [aft, fore].map(|x| self.hull.half_beam_at(x) >= offset + DEPTH);
            let wanted = usize::from(self.hull.lanes > 1 && self.pen.random.random_ratio(1, 2));
            if let Some(end) = [wanted, 1 - wanted].into_iter().find(|&end| fits[end]) {
                fed_from[end].push(offset);
            }
        }
        let wing_fits = [aft, fore].iter().all(|&x| self.hull.half_beam_at(x) >= self.hull.half_beam() - 300);
        self.lay_feeder(room, aft, fore, &fed_from[0], wing_fits && self.hull.wing() > 0);
        self.lay_feeder(room, fore, aft, &fed_from[1], false);
    }

    /// A feeder at `near`, with a header towards `far` at each of `offsets` from the centreline.
    fn lay_feeder(&mut self, room: &mut Room, near: i64, far: i64, offsets: &[i64], has_wing_tank: bool) {
        if offsets.is_empty() && !has_wing_tank {
            return;
        }
        if self.undealt.is_empty() {
            self.undealt = System::PIPING.to_vec();
            self.undealt.shuffle(self.pen.random);
        }
        let system = self.undealt.remove(0);
        (self.pen.system, self.pen.bore) = (system, HEADER_BORE);
        let ([left, middle], out) = (self.deck.origin, Heading { axis: Axis::Y, sign: room.side });
        let tap = self.pen.free_tee([left + near, self.main_y(system)]);
        self.taps[system as usize].push(tap);
        let mut from = Port::centre_of(tap);
        room.add_piece(Axis::X, from.on(Axis::X), None);
        for (index, &offset) in offsets.iter().enumerate() {
            let run = self.pen.run_to(from, out, middle + room.side * offset);
            let goes_on = has_wing_tank || index + 1 < offsets.len();
            from = if goes_on { self.pen.tee(run) } else { run.end() };
            room.add_piece(Axis::Y, from.on(Axis::Y), None);
            self.lay_header(room, from, near, far, offset);
        }
        if has_wing_tank {
            let offset = TUNNEL + self.hull.lanes * LANE + self.hull.wing() / 2;
            let run = self.pen.run_to(from, out, middle + room.side * offset);
            room.add_piece(Axis::Y, run.end().on(Axis::Y), None);
            let inlet = self.pen.spool(run.end(), FORWARD, 1000);
            self.pen.valve(inlet);
            self.pen.flange(inlet, 70);
            let (tank, _) = self.pen.equipment(inlet, Kind::Tank, far - near - 1000, self.hull.wing() - 600);
            self.pen.name(tank, &[system.wing_tank()]);
        }
    }

    fn lay_header(&mut self, room: &mut Room, mut from: Port, near: i64, far: i64, offset: i64) {
        let along = Heading { axis: Axis::X, sign: (far - near).signum() };
        let out = Heading { axis: Axis::Y, sign: room.side };
        let (hull, length, first_unit) = (self.hull, (far - near).abs() - 200, self.units.len());
        let fits =
            |used: i64| used <= length && hull.half_beam_at(near + along.sign * used) >= offset + DEPTH;
        let mut used = 200;
        loop {
            let (system, random) = (self.pen.system, &mut *self.pen.random);
            let choices = [Design::pick(system, random), Design::pick(system, random), Design::Tank];
            let Some(design) = choices.into_iter().find(|it| fits(used + it.extent().0 + it.extent().1))
            else {
                break;
            };
            let (before, after) = design.extent();
            let run = self.pen.run_to(from, along, self.deck.origin[0] + near + along.sign * (used + before));
            from = self.pen.tee(run);
            let unit = design.draw(&mut self.pen, from, along, out);
            room.add_piece(Axis::X, from.on(Axis::X), Some(self.units.len()));
            room.add_piece(Axis::Y, Field::Low(Axis::Y).of(unit.handle), Some(self.units.len()));
            self.units.push(unit);
            used += before + after;
        }
        let blind_end = self.pen.spool(from, along, 400);
        self.pen.flange(blind_end, 0);
        room.blind_ends.push(blind_end.pipe);
        room.headers.push(first_unit..self.units.len());
    }

    /// Joins a system's taps, from a flange aft to a flange forward.
    fn lay_main(&mut self, system: System) {
        (self.pen.system, self.pen.bore) = (system, MAIN_BORE);
        let left = self.deck.origin[0];
        let mut taps = std::mem::take(&mut self.taps[system as usize]);
        taps.sort_by_key(|&tap| self.pen.sheet.shapes[tap].geometry[0]);
        let inlet = self.pen.place(Kind::Flange, [left + 500, self.main_y(system)], [50, 180]);
        let mut from = Port::centre_of(inlet);
        for tap in taps {
            let run = self.pen.run_to(from, FORWARD, self.pen.point(Port::centre_of(tap))[0]);
            for axis in [Axis::X, Axis::Y] {
                // The tap is in its feeder's groups already, and this main is in none of them.
                self.pen.sheet.tie(Tier::Structure, run.end().on(axis), Field::Centre(axis).of(tap));
            }
            from = Port { pipe: Some(run.pipe), ..Port::centre_of(tap) };
        }
        let bow = self.deck.bulkheads.last().map_or(0, |&(_, x)| x);
        let run = self.pen.run_to(from, FORWARD, left + bow + 600);
        self.pen.flange(run, 0);
    }
}
