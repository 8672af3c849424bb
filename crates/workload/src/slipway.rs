//! A ship, with the knots and plots that lie beside it.

use anyhow::Result;
use serde_json::Value;

use crate::habits::{Habit, Plot};
use crate::hard::{self, Knot};
use crate::script::{Options, Script};
use crate::ship::{FULL_RIPPLE, FULL_SHAPES, Ship};

/// All that one generated layout holds.
pub struct Slipway {
    /// Where the ordinary traffic is.
    pub ship: Ship,
    knots: Vec<Knot>,
    plots: Vec<Plot>,
}

impl Slipway {
    /// Lays so many knots, and a plot for each habit, beside a ship and in proportion to it.
    pub fn new(ship: Ship, knots: usize, habits: &[Habit], seed: u64) -> Self {
        let shapes = ship.sheet.shapes.iter().filter(|shape| shape.kept).count().min(FULL_SHAPES);
        let plots = habits.iter().enumerate().map(|(index, &habit)| Plot::new(index, habit, shapes, seed));
        Self {
            ship,
            knots: hard::draw(knots, FULL_RIPPLE * shapes / FULL_SHAPES, seed),
            plots: plots.collect(),
        }
    }

    /// The lines of its layout file.
    pub fn lines(&self) -> impl Iterator<Item = Value> {
        let knots = self.knots.iter().flat_map(Knot::lines);
        self.ship.lines().chain(knots).chain(self.plots.iter().flat_map(Plot::lines))
    }

    /// A script that works on all of it.
    pub fn script(&self, options: Options) -> Result<Script<'_>> {
        Ok(Script::new(&self.ship, options)?.with_knots(&self.knots).with_plots(&self.plots))
    }

    /// Each knot and plot, in a few words.
    pub fn extras(&self) -> Vec<String> {
        let knots = self.knots.iter().map(|knot| format!("knot({:?} {:?})", knot.form, knot.links));
        knots.chain(self.plots.iter().map(Plot::to_string)).collect()
    }
}
