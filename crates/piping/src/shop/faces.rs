//! What a flange or a valve meets at a face that no pipe comes out of.

use loft_layout::format_mm;

use super::cutter::{Cutter, Fault, WIDEST_GASKET};
use crate::astray::is_fitting;
use crate::contacts::EXACTLY;
use crate::geometry::{ROUNDING, distance, grown};
use crate::joints::Part;
use crate::nearby::{Nearby, Sort};
use crate::space::Run;
use crate::spec::Size;
use crate::{Plant, ProblemKind};

/// The most fittings in a row that have no pipe.
const MOST_IN_A_ROW: usize = 64;

/// The fittings that are bolted on beyond one of a pipe's own.
pub(super) struct Row {
    /// The slot of that one.
    pub first: u32,
    /// Those that are on no pipe, outwards, each with its near and its far face as distances along the pipe.
    pub loose: Vec<(u32, [i64; 2])>,
    /// The one that ends the row, if that is on a pipe.
    pub last: Option<u32>,
}

impl Plant<'_> {
    /// The fitting that is drawn against a face, which is so far along a line and looks to its start or its end. It comes with
    /// the distances of its own near and far face.
    fn fitting_against(
        self,
        index: &dyn Nearby,
        own: u32,
        run: Run,
        face: i64,
        side: usize,
    ) -> Option<(u32, [i64; 2])> {
        let ([x, y, _], outwards) = (run.at(face), [-1, 1][side]);
        let against = |other: u32| {
            let (body, pipes) = (self.body(other)?, self.pipes_of(other));
            let (length, [x, y]) = (body.size()[self.facing(other, &pipes)? % 2], body.middle());
            // One with no pipe and no height of its own is at that of the fitting that it is against.
            let middle = [x, y, self.height_of(other, &pipes).or_else(|| run.height_at([x, y]))?];
            let reach = if run.is_riser() { length } else { crate::seats::reach_of(run, length) };
            let near = run.along(middle) - outwards * (reach / 2);
            let is_close = (-ROUNDING..=WIDEST_GASKET + ROUNDING).contains(&((near - face) * outwards));
            (is_close && run.offset_of(middle) <= EXACTLY).then_some((other, [near, near + outwards * reach]))
        };
        let near = self.few_within(index, grown([[x, y]; 2], WIDEST_GASKET + 2 * ROUNDING), Sort::Fitting);
        let others = near.into_iter().filter(|&it| it != own && !self.decks_differ(own, it));
        others.filter_map(against).min_by_key(|it| self.precedence(it.0))
    }

    /// What a flange's face is bolted to with no pipe between them: a flange, a valve, or equipment that it is tied to.
    pub(super) fn bolted_to(
        self,
        index: &dyn Nearby,
        flange: u32,
        run: Run,
        face: i64,
        side: usize,
    ) -> Option<u32> {
        let [x, y, _] = run.at(face);
        let is_equipment = |it: &u32| {
            let is_close = |nearest| distance(nearest, [x, y]) <= WIDEST_GASKET;
            let kind = self.raw().kind(*it);
            (kind == "pump" || !is_fitting(kind))
                && self.body(*it).is_some()
                && self.nearest_on(*it, [x, y]).is_some_and(is_close)
        };
        let fitting = self.fitting_against(index, flange, run, face, side).map(|it| it.0);
        let equipment =
            || self.tied_to(Part::fitting(flange)).filter(is_equipment).min_by_key(|&it| self.precedence(it));
        fitting.filter(|&it| self.raw().kind(it) != "tee").or_else(|| equipment().filter(|_| !run.is_riser()))
    }
}

impl Cutter<'_, '_> {
    /// Follows the fittings that are bolted on beyond one, which is drawn up to so far along the pipe.
    pub(super) fn follow_row(&mut self, first: u32, mut face: i64, side: usize) -> Result<(), Fault> {
        let (plant, mut row) = (self.plant, Row { first, loose: Vec::new(), last: None });
        while row.loose.len() < MOST_IN_A_ROW
            && let own = row.loose.last().map_or(first, |it| it.0)
            && let Some((next, faces)) = plant.fitting_against(self.index, own, self.run, face, side)
        {
            let (has_pipes, is_tee) =
                (!plant.berths(self.index, next).is_empty(), plant.raw().kind(next) == "tee");
            if has_pipes && (row.loose.is_empty() || !is_tee) {
                row.last = Some(next).filter(|_| !is_tee);
                break;
            }
            // A flange's true length is not its symbol's, so only the last of a row can do without a pipe.
            let misfit = Some(own).filter(|&it| it != first && plant.raw().kind(it) == "flange");
            if let Some(misfit) = misfit.or((!plant.is_straight(next)).then_some(next)) {
                return Err(self.lacks_a_pipe(misfit, face));
            }
            row.loose.push((next, faces));
            face = faces[1];
        }
        if let Some((flange, faces)) = row.loose.last_mut().filter(|it| plant.raw().kind(it.0) == "flange") {
            if row.last.is_some() {
                return Err(self.lacks_a_pipe(*flange, face));
            }
            faces[1] = faces[0] + [-1, 1][side] * self.size(self.row, Size::Flange)?;
        }
        self.inputs.extend(row.loose.iter().map(|it| it.0));
        self.rows.extend((row.last.is_some() || !row.loose.is_empty()).then_some(row));
        Ok(())
    }

    fn lacks_a_pipe(&self, fitting: u32, along: i64) -> Fault {
        let (pipe, name) = (self.name(), self.plant.raw().shape_name(fitting));
        let message = format!(
            "{name} is between other fittings beyond {pipe}, and is on no pipe: run a pipe on through it"
        );
        self.fault(ProblemKind::Joint, along, &[fitting], message)
    }

    /// On a steep pipe a fitting is shorter than its symbol covers, so it cannot reach what that is drawn against.
    pub(super) fn check_reach(&mut self, fitting: u32, short_by: i64, along: i64) -> Result<(), Fault> {
        if short_by <= self.row.size(Size::Gap).unwrap_or(0).clamp(EXACTLY, WIDEST_GASKET) {
            return Ok(());
        }
        let (pipe, name, by) = (self.name(), self.plant.raw().shape_name(fitting), format_mm(short_by));
        let message = format!(
            "{name} ends {pipe}, which falls so steeply that it is {by} mm short of what it is drawn against: put it on a level pipe or a riser"
        );
        Err(self.fault(ProblemKind::Joint, along, &[fitting], message))
    }
}
