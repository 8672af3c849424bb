//! Long loops that have been traced, so that further definitions which close them need not be.
//!
//! A **route** is the constraints of one loop in order: all that one names decides all that the later ones adjust. So
//! a definition closes a loop if a short way leads from it onto a route, and another from further on back to it.

use loft_solver::{Attr, Con, Solver};
use rustc_hash::FxHashMap;

use crate::constraints::Order;

/// The most constraints that are looked at on the way to a route, or back from one.
const MOST_STEPS: usize = 128;

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Routes {
    /// The newest route that each constraint is on, and its place there.
    places: FxHashMap<Con, (u32, u32)>,
    /// For each route, none of its constraints is later in order than this.
    lasts: Vec<Order>,
}

impl Routes {
    pub fn add(&mut self, route: &[Con], last: Order) {
        let number = self.lasts.len() as u32;
        self.places.extend(route.iter().zip(0..).map(|(&con, place)| (con, (number, place))));
        self.lasts.push(last);
    }

    /// If a constraint closes a loop of earlier ones along a route, gives at least those of them that are off it.
    pub fn closed_by(&self, solver: &Solver, con: Con, order: impl Fn(Con) -> Order) -> Option<Vec<Con>> {
        if self.lasts.is_empty() {
            return None;
        }
        let own = order(con);
        let is_earlier = |other| order(other) < own;
        solver.terms(con).take(solver.adjustable(con)).find_map(|start| {
            let ((route, first), onto) = self.nearest(solver, start, true, is_earlier)?;
            let mut ends = solver.terms(con).filter(|&end| end != start && self.lasts[route as usize] < own);
            ends.find_map(|end| {
                let ((other, last), back) = self.nearest(solver, end, false, is_earlier)?;
                (other == route && first <= last).then(|| [&onto[..], &back].concat())
            })
        })
    }

    /// The nearest place on a route that depends on an attribute, or that it depends on, and the constraints crossed.
    fn nearest(
        &self,
        solver: &Solver,
        start: Attr,
        onwards: bool,
        may_cross: impl Fn(Con) -> bool,
    ) -> Option<((u32, u32), Vec<Con>)> {
        let (mut attrs, mut crossed, mut steps) = (vec![start], Vec::new(), 0..MOST_STEPS);
        let mut done = 0;
        while let Some(&attr) = attrs.get(done) {
            for con in solver.constraints_at(attr) {
                steps.next()?;
                let adjustable = || solver.terms(con).take(solver.adjustable(con));
                if !onwards && adjustable().all(|term| term != attr) {
                    continue;
                }
                if let Some(&place) = self.places.get(&con) {
                    return Some((place, crossed));
                }
                if !crossed.contains(&con) && may_cross(con) {
                    crossed.push(con);
                    let count = if onwards { solver.adjustable(con) } else { usize::MAX };
                    attrs.extend(solver.terms(con).take(count).filter(|&term| term != attr));
                }
            }
            done += 1;
        }
        None
    }
}
