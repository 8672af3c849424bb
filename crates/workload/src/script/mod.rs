//! Seeded scripts of people editing a generated ship, made one line at a time.
//!
//! Time is cut into slots, exactly `rate` a second and unevenly spaced. A slot goes to the step that has been due
//! longest, or starts a new gesture if none is due. So the rate is exact, and the number of people dragging at once
//! follows from it.
//!
//! Invariants:
//! - Lines are in time order, and memory does not grow with the script's length.
//! - Whatever a gesture creates, removes or deletes, a later step of it undoes, before the script ends.
//! - Drags write positions near the generated ones, so the layout does not wander.

mod gestures;
mod people;

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use crate::habits::{self, Plot};
use crate::hard::{self, Crew, Knot};
use crate::ship::Ship;
use gestures::{Gestures, RIPPLE_ROUND_US};
use people::People;

const SECOND_US: u64 = 1_000_000;
const WINDOWS_PER_SECOND: u64 = 20;

/// What a script is to contain.
#[derive(Clone, Debug)]
pub struct Options {
    /// The same seed gives the same script.
    pub seed: u64,
    /// Its length.
    pub seconds: u64,
    /// All clients, including laptops and late joiners.
    pub clients: u32,
    /// The cluster's sites, so that competing gestures can come from different ones.
    pub sites: u32,
    /// Edits a second.
    pub rate: u64,
    /// How many of those drag a block.
    pub ripple_rate: u64,
    /// Clients that work offline half of the time.
    pub laptops: u32,
    /// How long a laptop stays offline.
    pub offline_seconds: u64,
    /// Clients that work offline from the start until the end.
    pub away: u32,
    /// Clients that open the layout a third of the way through.
    pub joiners: u32,
    /// The time over which the joins, and each round of returns, are spread.
    pub spread_seconds: u64,
}

impl Options {
    /// The usual mix: one edit in 30 ripples, one client in 50 is a laptop, and one in 100 joins late.
    pub fn new(clients: u32, rate: u64, seconds: u64) -> Options {
        Options {
            seed: 1,
            seconds,
            clients,
            sites: 3,
            rate,
            ripple_rate: (rate / 30).min(400),
            laptops: clients / 50,
            offline_seconds: (seconds / 4).clamp(1, 60),
            away: 0,
            joiners: clients / 100,
            spread_seconds: (seconds / 6).min(60),
        }
    }

    fn check(&self) -> Result<()> {
        ensure!((1..=1_000_000).contains(&self.rate), "the rate must be 1 to 1,000,000 edits a second");
        let times = [self.seconds, self.offline_seconds, self.spread_seconds + 1];
        ensure!(times.iter().all(|time| (1..=10_000_000).contains(time)), "times must be 1 to 10,000,000 s");
        ensure!((1..=100_000).contains(&self.clients), "a script has 1 to 100,000 clients");
        ensure!(self.sites > 0, "a cluster has at least one site");
        ensure!(self.ripple_rate <= self.rate / 2, "at most half of the edits can be ripples");
        let others: u64 = [self.laptops, self.away, self.joiners].into_iter().map(u64::from).sum();
        ensure!(others < self.clients.into(), "laptops, away clients and joiners must leave one client over");
        Ok(())
    }
}

/// One edit of a gesture.
struct Step {
    client: u32,
    edit: Value,
    /// It undoes an earlier step, so the script must not end without it.
    tidies: bool,
}

/// Steps that are waiting for a slot, by when they are due and then by when they were planned.
#[derive(Default)]
struct Agenda {
    steps: BTreeMap<(u64, u64), Step>,
    planned: u64,
}

impl Agenda {
    fn plan(&mut self, due_us: u64, step: Step) {
        self.planned += 1;
        self.steps.insert((due_us, self.planned), step);
    }

    fn take_due(&mut self, now_us: u64) -> Option<Step> {
        self.steps.first_entry().filter(|first| first.key().0 <= now_us).map(|first| first.remove())
    }
}

/// The lines of a script, without line endings.
pub struct Script<'a> {
    options: Options,
    random: ChaCha8Rng,
    gestures: Gestures<'a>,
    window: u64,
    next_ripples_us: u64,
    ship: &'a Ship,
    knots: &'a [Knot],
    plots: &'a [Plot],
    /// The slots in this second: the rate, less the edits of habits.
    slots: u64,
    /// The rest of this second's work on knots and plots.
    hard: VecDeque<hard::Step>,
    lines: VecDeque<String>,
}

impl<'a> Script<'a> {
    /// A script for a cluster that has imported `ship`.
    pub fn new(ship: &'a Ship, options: Options) -> Result<Script<'a>> {
        options.check()?;
        ensure!(!ship.units.is_empty(), "this layout is too small to have equipment to work on");
        let mut random = ChaCha8Rng::seed_from_u64(options.seed);
        let gestures =
            Gestures::new(ship, People::new(&options), &options, ChaCha8Rng::from_rng(&mut random));
        let (hard, lines) = Default::default();
        Ok(Script {
            options,
            random,
            gestures,
            window: 0,
            next_ripples_us: 0,
            ship,
            knots: &[],
            plots: &[],
            slots: 0,
            hard,
            lines,
        })
    }

    /// Adds work on these knots, over and above the rate.
    pub fn with_knots(self, knots: &'a [Knot]) -> Self {
        Script { knots, ..self }
    }

    /// Gives part of the rate to the habits of these plots.
    pub fn with_plots(self, plots: &'a [Plot]) -> Self {
        Script { plots, ..self }
    }

    fn plan_second(&mut self, second: u64) {
        let (crew, Options { rate, seed, .. }) =
            (Crew { clients: self.gestures.people.desks }, &self.options);
        let mut steps = habits::second(self.plots, self.ship, crew, *rate, second, *seed);
        self.slots = rate.saturating_sub(steps.len() as u64);
        steps.extend(hard::mixed_second(self.knots, crew, second, *seed));
        steps.sort_by_key(|step| step.at_ms);
        self.hard.extend(steps);
    }

    fn fill_window(&mut self) {
        let length_us = SECOND_US / WINDOWS_PER_SECOND;
        if self.window.is_multiple_of(WINDOWS_PER_SECOND) {
            self.plan_second(self.window / WINDOWS_PER_SECOND);
        }
        let slots_before = |window: u64| self.slots * window / WINDOWS_PER_SECOND;
        let mut slots: Vec<_> = (slots_before(self.window)..slots_before(self.window + 1))
            .map(|_| self.window * length_us + self.random.random_range(0..length_us))
            .collect();
        slots.sort_unstable();
        for now_us in slots {
            self.write_comings_and_goings(now_us);
            if now_us >= self.next_ripples_us {
                self.gestures.plan_ripples(self.next_ripples_us, self.options.ripple_rate);
                self.next_ripples_us += RIPPLE_ROUND_US;
            }
            let step = loop {
                match self.gestures.agenda.take_due(now_us) {
                    Some(step) => break step,
                    None => self.gestures.start_one(now_us),
                }
            };
            self.write(now_us, step.client, &step.edit);
        }
        self.window += 1;
    }

    /// Only at rates too low for their gestures are there steps left to tidy up here.
    fn finish(&mut self) {
        let end_us = self.options.seconds * SECOND_US;
        self.write_comings_and_goings(end_us);
        self.write_hard(end_us);
        while let Some(step) = self.gestures.agenda.take_due(u64::MAX) {
            if step.tidies {
                self.write(end_us, step.client, &step.edit);
            }
        }
    }

    fn write_comings_and_goings(&mut self, until_us: u64) {
        while let Some((at_us, client, op)) = self.gestures.people.next_change(until_us) {
            self.write(at_us, client, &serde_json::json!({"op": op}));
        }
    }

    fn write_hard(&mut self, before_us: u64) {
        while let Some(step) = self.hard.pop_front_if(|step| step.at_ms < before_us / 1000) {
            self.lines.push_back(step.to_string());
        }
    }

    fn write(&mut self, at_us: u64, client: u32, object: &Value) {
        self.write_hard(at_us);
        let fields = &object.to_string()[1..];
        self.lines.push_back(format!("{{\"at\":{},\"client\":{client},{fields}", at_us / 1000));
    }
}

impl Iterator for Script<'_> {
    type Item = String;

    fn next(&mut self) -> Option<String> {
        while self.lines.is_empty() && self.window < self.options.seconds * WINDOWS_PER_SECOND {
            self.fill_window();
        }
        if self.lines.is_empty() {
            self.finish();
        }
        self.lines.pop_front()
    }
}
