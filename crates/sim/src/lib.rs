//! A deterministic simulator: Loft's real servers, storage, copies and solver, on a made-up network, disks and
//! clocks, in virtual time and on one thread.
//!
//! A seed decides the cluster, the edits and the faults, and gives the same run every time.
//!
//! ```
//! use loft_sim::{Detail, run};
//!
//! let outcome = run(7, &Detail::Story.into());
//! assert_eq!(outcome.violation, None);
//! assert!(outcome.transcript.iter().any(|line| line.contains("makes edit 0")));
//! ```

mod absences;
mod blend;
mod cabinet;
mod changes;
mod checks;
mod connections;
mod copies;
pub mod delays;
mod dice;
mod disk;
mod disk_loss;
mod ending;
mod faults;
mod forker;
mod freezes;
mod history;
mod imports;
mod inboxes;
mod lapse;
mod lasting;
mod levels;
mod lines;
mod missing;
mod network;
mod notices;
mod pastes;
mod people;
mod posts;
mod queue;
mod relays;
mod releases;
mod rest;
mod rings;
mod scenario;
mod servers;
mod stored;
mod tally;
mod twins;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rayon::prelude::*;

pub use blend::{FIRST_BLENDED_SEED, every_family};
pub use changes::{FIRST_CHANGING_SEED, FIRST_RESEATING_SEED};
pub use checks::{Check, Violation};
pub use forker::{FIRST_FORKING_SEED, FIRST_OUSTING_SEED};
pub use freezes::FIRST_FREEZING_SEED;
pub use imports::FIRST_IMPORTING_SEED;
pub use lapse::FIRST_LAPSING_SEED;
pub use lines::FIRST_THIN_SEED;
pub use missing::FIRST_MISSING_SEED;
pub use pastes::FIRST_PASTING_SEED;
pub use posts::FIRST_POSTING_SEED;
pub use relays::{FIRST_RELAYED_SEED, has_relays};
pub use rest::FIRST_RESTING_SEED;
pub use rings::FIRST_RING_SEED;
pub use tally::{Section, Tally};

/// How much a transcript says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    /// No transcript.
    #[default]
    None,
    /// Edits, faults, saved batches, rulings, and what servers and copies report.
    Story,
    /// Every message too.
    Messages,
}

/// How to run a seed. The detail has no effect on what happens.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// How much the transcript says.
    pub detail: Detail,
    /// A deliberate fault in every server.
    #[cfg(feature = "planted")]
    pub planted: Option<loft_server::Planted>,
}

impl From<Detail> for Options {
    fn from(detail: Detail) -> Self {
        Self {
            detail,
            #[cfg(feature = "planted")]
            planted: None,
        }
    }
}

/// What came of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// What went wrong, if anything. The run stopped there.
    pub violation: Option<Violation>,
    /// How much virtual time passed.
    pub simulated_us: u64,
    /// What happened, in counts.
    pub tally: Tally,
    /// What happened, in words.
    pub transcript: Vec<String>,
    /// A hash of the time of every event, and of every byte that a copy received.
    pub fingerprint: u64,
}

/// What came of many seeds.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// The seeds that failed.
    pub violations: BTreeMap<u64, Violation>,
    /// How much virtual time passed in all.
    pub simulated_us: u64,
    /// What happened in all.
    pub tally: Tally,
}

/// The name under which each kind of fault is counted.
pub fn fault_names() -> impl Iterator<Item = &'static str> {
    faults::Fault::ALL.iter().map(|fault| fault.name())
}

/// Runs one seed.
pub fn run(seed: u64, options: &Options) -> Outcome {
    loft_layout::Tuning::draw(seed);
    let mut world = world::World::new(seed, options);
    let violation = catch_unwind(AssertUnwindSafe(|| world.run().err())).unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Some(Violation::new(Check::Panic, text.unwrap_or_default().into()))
    });
    world.tally.add(Section::Work, "events", world.events);
    Outcome {
        violation,
        simulated_us: world.now_us(),
        fingerprint: world.fingerprint.finish(),
        tally: world.tally,
        transcript: world.transcript,
    }
}

/// Runs seeds on rayon's threads, and calls `each` as each one ends.
pub fn run_many(
    seeds: impl Iterator<Item = u64> + Send,
    options: &Options,
    each: impl Fn(u64, &Outcome) + Sync,
) -> Summary {
    let summarise = |seed| {
        let outcome = run(seed, options);
        each(seed, &outcome);
        let violations = outcome.violation.map(|violation| (seed, violation)).into_iter().collect();
        Summary { violations, simulated_us: outcome.simulated_us, tally: outcome.tally }
    };
    // One seed at a time: a thread that took a long stretch would be left to finish it alone.
    seeds.par_bridge().map(summarise).reduce(Summary::default, |mut all, more| {
        all.violations.extend(more.violations);
        all.simulated_us += more.simulated_us;
        all.tally.merge(&more.tally);
        all
    })
}
