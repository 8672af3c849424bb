//! The fittings that are drawn in a pipe. A tee and a flange take their lengths from the specification, and others keep their own.

use loft_layout::format_mm;
use loft_layout::raw::PIPE_KIND;

use super::Item;
use super::corners::{Leg, fit_a_tee};
use super::cutter::{Block, Cutter, Fault, Side, WIDEST_GASKET};
use crate::contacts::EXACTLY;
use crate::geometry::ROUNDING;
use crate::joints::Part;
use crate::seats::{Berth, Seat, centred};
use crate::space::Way;
use crate::spec::Size;
use crate::{Plant, ProblemKind, ShapePiping};

impl Plant<'_> {
    /// The pipe whose row a fitting is of: a tee's largest, or else the one that it is on. The first breaks a tie.
    pub(crate) fn pipe_sizing(self, fitting: u32, berths: &[(u32, Berth)]) -> Option<u32> {
        let unfitness = |&&(pipe, berth): &&(u32, Berth)| match self.raw().kind(fitting) {
            "tee" => -self.bore(pipe).unwrap_or(0),
            _ => {
                (berth.middle() - berth.middle().clamp(0, self.run(pipe).map_or(0, |run| run.length()))).abs()
            }
        };
        berths.iter().min_by_key(unfitness).map(|it| it.0)
    }
}

impl<'a> Cutter<'a, '_> {
    /// `seats` are all of the pipe's.
    pub fn placed(&mut self, seat: &Seat<'a>, seats: &[Seat<'a>]) -> Result<Block<'a>, Fault> {
        let (fitting, berth) = seat.fitting.zip(seat.berth_in(self.pipe)).ok_or(None)?;
        let middle = berth.middle();
        let block = |row, span, side| Block::of(Item::Placed(seat.clone(), row), middle, span, side);
        self.inputs.push(fitting.slot());
        if fitting.kind() == "pump" {
            return Ok(block(None, berth.span, Side::Plain));
        }
        let legs = self.legs_of(seat, fitting.slot(), middle)?;
        self.legs.extend(legs.iter().filter(|_| !fitting.is_straight()).map(|&leg| (middle, leg)));
        if fitting.kind() == "tee" {
            let pipes = Vec::from_iter(seat.berths.iter().map(|it| it.0));
            let (row, _) = self.largest(middle, &pipes)?;
            let mut block = block(Some(row), centred(middle, 2 * self.size(row, Size::Tee)?), Side::Welded);
            self.reduce(&mut block, row, [0, 1].map(|side| !berth.covers(self.run, side)))?;
            self.inputs.extend(pipes);
            return Ok(block);
        }
        for side in (0..2).filter(|_| fitting.is_straight() && !self.plant.is_as_in_0_6_0).collect::<Vec<_>>()
        {
            if legs.iter().all(|leg| !leg.way.goes_with(self.run.way(side))) {
                let is_open = fitting
                    .layout()
                    .shape_at(self.pipe)
                    .and_then(|it| it.ends().nth(side))
                    .is_some_and(|it| it.is_declared());
                let short_by = if is_open { 0 } else { (berth.reach[side] - berth.span[side]).abs() };
                self.check_reach(fitting.slot(), short_by, middle)?;
                self.follow_row(fitting.slot(), berth.reach[side], side)?;
            }
        }
        let owner = self.plant.pipe_sizing(fitting.slot(), &seat.berths).unwrap_or(self.pipe);
        let row = self.plant.row_of(owner, self.pipe)?;
        let Some(own) = row.filter(|_| fitting.kind() == "flange") else {
            return Ok(block(row, berth.span, Side::Faced));
        };
        self.inputs.push(owner);
        let (length, faces) =
            (self.size(own, Size::Flange)?, self.faces_of(seat, fitting.slot(), &legs, seats));
        let span = match [0, 1].map(|side| faces.iter().any(|face| face.goes_with(self.run.way(side)))) {
            [true, false] => [berth.span[0], berth.span[0] + length],
            [false, true] => [berth.span[1] - length, berth.span[1]],
            _ => centred(middle, length),
        };
        Ok(block(row, span, Side::Faced))
    }

    /// The ways in which pipes come out of a fitting, if it can have them.
    fn legs_of(&self, seat: &Seat, fitting: u32, middle: i64) -> Result<Vec<Leg>, Fault> {
        let (plant, mut legs) = (self.plant, Vec::new());
        let pipes = Vec::from_iter(seat.berths.iter().map(|it| it.0));
        let fault = |message| {
            Err(self.fault(ProblemKind::Joint, middle, &[&[fitting], &pipes[..]].concat(), message))
        };
        let [x, y] = plant.spot(Part::fitting(fitting)).ok_or(None)?;
        let centre = [x, y, plant.height_of(fitting, &pipes).ok_or(None)?];
        for &(pipe, berth) in &seat.berths {
            let run = plant.run(pipe).ok_or(None)?;
            if run.offset_of(centre) > EXACTLY {
                let (name, by) = (plant.raw().shape_name(pipe), format_mm(run.offset_of(centre)));
                return fault(format!("{name} misses the middle of {} by {by} mm", seat.name));
            }
            legs.extend(
                (0..2).filter(|&side| !berth.covers(run, side)).map(|side| Leg { pipe, way: run.way(side) }),
            );
        }
        let is_in_line = match legs[..] {
            [one, other] => one.turns_by(other, 0),
            _ => legs.len() < 2,
        };
        if !if plant.is_straight(fitting) { is_in_line } else { fit_a_tee(&legs) } {
            return fault(format!(
                "{} meet {} at angles that it has no ports for",
                plant.names_of(&legs),
                seat.name
            ));
        }
        if plant.raw().kind(fitting) != "tee"
            && legs.iter().any(|leg| plant.bore(leg.pipe) != Some(self.row.bore))
        {
            let names = plant.names_of(&legs);
            return fault(format!(
                "{names} differ in bore at {}: join the two bores beside it, for a reducer",
                seat.name
            ));
        }
        Ok(legs)
    }

    /// The ways in which a flange is drawn against something: a flange, a valve, equipment, or the end of its pipe.
    fn faces_of(&mut self, seat: &Seat<'a>, flange: u32, legs: &[Leg], seats: &[Seat<'a>]) -> Vec<Way> {
        let (plant, mut faces) = (self.plant, Vec::new());
        let is_solid = |shape: u32| shape != flange && !matches!(plant.raw().kind(shape), PIPE_KIND | "tee");
        for &(pipe, berth) in &seat.berths {
            let Some(run) = plant.run(pipe) else { continue };
            let theirs = (pipe != self.pipe).then(|| plant.seats(self.index, pipe));
            for side in 0..2 {
                let is_close = |at: i64| {
                    (-ROUNDING..=WIDEST_GASKET).contains(&((at - berth.reach[side]) * [-1, 1][side]))
                };
                let beside =
                    |other: &Seat| Some((other.fitting?.slot(), other.berth_in(pipe)?.reach[1 - side]));
                let mut others = theirs.as_deref().unwrap_or(seats).iter().filter_map(beside);
                let mut against = others.find(|&(other, at)| is_solid(other) && is_close(at)).map(|it| it.0);
                let ends = [0, run.length()];
                // Its pipe stops at that face, or goes on to equipment no further from it than a gasket is thick.
                let mut is_flush = is_close(ends[side]);
                let onward = legs.iter().filter(|leg| leg.way.goes_with(run.way(side)));
                match Vec::from_iter(onward)[..] {
                    [] if !plant.is_as_in_0_6_0 => {
                        against = against
                            .or_else(|| plant.bolted_to(self.index, flange, run, berth.reach[side], side));
                    }
                    [] => {
                        against = against.or_else(|| {
                            plant
                                .hosts(Part::fitting(flange))
                                .find(|&it| is_solid(it) && !self.has_seat(it, seats))
                        })
                    }
                    [leg] if leg.pipe == pipe => {}
                    _ => is_flush = false,
                }
                self.inputs.extend(against);
                faces.extend((against.is_some() || is_flush).then(|| run.way(side)));
            }
        }
        faces
    }

    fn has_seat(&self, fitting: u32, seats: &[Seat]) -> bool {
        seats.iter().any(|seat| seat.fitting.is_some_and(|it| it.slot() == fitting))
    }
}
