//! A pipe that was turned round without one of its fittings, which was deleted then, or was put on unseen.
//!
//! A facing and an old offset are in the ship's axes, so a turn rewrites them. It also toggles [`TURNED_ROUND`] on a pipe whose
//! run it reverses, and on the fittings that it has rewritten. So one that it has missed differs from its pipe.

use loft_layout::raw::PIPE_KIND;

use crate::astray::is_fitting;
use crate::joints::Part;
use crate::{OFFSETS, Plant, Problem, ProblemKind, Remedy, VALVE_TYPE};

/// The number that a pipe and the fittings that ride on it have once it has been turned round an odd number of times.
pub const TURNED_ROUND: &str = "turned_round";

/// The types of valve that are the same either way round.
const EVEN_VALVES: [&str; 5] = ["", "gate", "ball", "butterfly", "plug"];

impl Plant<'_> {
    pub(crate) fn is_turned_round(self, shape: u32) -> bool {
        self.raw().attr_named(shape, TURNED_ROUND).is_some_and(|(field, _)| !field.is_text())
    }

    /// The pipe by both of whose ends a fitting is placed.
    pub(crate) fn pipe_ridden(self, fitting: u32) -> Option<u32> {
        is_fitting(self.raw().kind(fitting)).then_some(())?;
        let tied = self.tied_to(Part::fitting(fitting));
        let ridden = tied.filter(|&it| self.raw().kind(it) == PIPE_KIND && self.rides(fitting, it));
        ridden.min_by_key(|&it| self.raw().shape_id(it))
    }

    /// Whether it matters which way round a fitting is.
    pub(crate) fn is_one_way(self, fitting: u32) -> bool {
        let given = || self.text_named(fitting, VALVE_TYPE).unwrap_or("").trim();
        match self.raw().kind(fitting) {
            "valve" => !EVEN_VALVES.iter().any(|it| it.eq_ignore_ascii_case(given())),
            kind => kind == "pump" || kind.ends_with("valve"),
        }
    }

    pub(crate) fn missed_turn(self, fitting: u32) -> Option<Problem> {
        let pipe = self.pipe_ridden(fitting)?;
        (self.is_turned_round(pipe) != self.is_turned_round(fitting)).then_some(())?;
        let mut offsets = OFFSETS.iter().filter_map(|name| self.raw().attr_named(fitting, name));
        let doubt = match offsets.any(|it| self.solver().constraints_at(it.1).next().is_some()) {
            true => "be at its wrong end",
            false => self.is_one_way(fitting).then_some("face against the flow")?,
        };
        let [own, under] = [fitting, pipe].map(|shape| self.raw().shape_name(shape));
        let message = format!("{under} was turned round without {own}, which may {doubt}");
        let problem =
            self.between(ProblemKind::Order, &[fitting, pipe], self.spot(Part::fitting(fitting)), message);
        Some(Problem { remedy: Some(Remedy::Rank), ..problem })
    }
}
