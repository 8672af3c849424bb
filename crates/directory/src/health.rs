//! What machines say of themselves and of their neighbours.
//!
//! Silence proves nothing, since it may be the planner that is cut off. So a silent machine is only a *suspect*. Machines
//! of its own site are asked to call it, and it counts as dead by their word alone.

use std::collections::{BTreeMap, BTreeSet};

use loft_roster::{Roster, Stage, machine_of};
use serde::{Deserialize, Serialize};

use crate::Crowd;

/// A machine is a suspect once it has missed this many reports.
const MISSED_REPORTS: u64 = 3;

/// An amount of memory and processor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Resident memory.
    pub memory_mib: u32,
    /// Thousandths of a core.
    pub millicores: u32,
}

/// What a machine tells the planner. Its size depends only on what is placed on that machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// What it has.
    pub capacity: Usage,
    /// What each layout's server or relay takes, by id.
    pub servers: BTreeMap<String, Usage>,
    /// The copies of each server that has any, by id.
    pub crowds: BTreeMap<String, Crowd>,
    /// The layouts being founded whose data folders it has made.
    pub founded: BTreeSet<String>,
    /// The rosters that its servers go by, where the directory has an older one.
    pub rosters: BTreeMap<String, Roster>,
    /// The suspects that it has just called in vain.
    pub unreachable: BTreeSet<String>,
}

struct Heard {
    at_ms: u64,
    report: Report,
    /// Since when it has missed each suspect, in every report and with no break in its reports.
    missed_since_ms: BTreeMap<String, u64>,
}

/// Each machine's last report, for as long as that is fresh.
#[derive(Default)]
pub(crate) struct Health(BTreeMap<String, Heard>);

impl Health {
    pub fn take(&mut self, now_ms: u64, machine: &str, report: Report) {
        let before = self.0.get(machine).map(|it| &it.missed_since_ms);
        let since = |suspect: &String| before.and_then(|it| it.get(suspect).copied()).unwrap_or(now_ms);
        let missed_since_ms = report.unreachable.iter().map(|it| (it.clone(), since(it))).collect();
        self.0.insert(machine.into(), Heard { at_ms: now_ms, report, missed_since_ms });
    }

    pub fn expire(&mut self, now_ms: u64, interval_ms: u64) {
        self.0.retain(|_, heard| now_ms < heard.at_ms + MISSED_REPORTS * interval_ms);
    }

    /// `None` for a suspect.
    pub fn report(&self, machine: &str) -> Option<&Report> {
        self.0.get(machine).map(|heard| &heard.report)
    }

    /// Whether most of these servers are on machines that report.
    pub fn hears_most(&self, roster: &Roster, servers: impl Iterator<Item = usize> + Clone) -> bool {
        is_majority(roster, servers, |machine| self.0.contains_key(machine))
    }

    /// Whether a silent machine has been missed for so long by most of a layout's servers at its site.
    pub fn is_dead(&self, roster: &Roster, site: usize, suspect: &str, for_ms: u64) -> bool {
        let has_missed = |witness: &str| self.has_missed(witness, suspect, for_ms);
        !self.0.contains_key(suspect) && is_majority(roster, roster.set(site, Stage::is_old), has_missed)
    }

    fn has_missed(&self, witness: &str, suspect: &str, for_ms: u64) -> bool {
        let missed_ms = |heard: &Heard| Some(heard.at_ms - heard.missed_since_ms.get(suspect)?);
        self.0.get(witness).and_then(missed_ms).is_some_and(|missed_ms| missed_ms >= for_ms)
    }
}

/// Whether most of these servers are on machines that pass a test.
pub(crate) fn is_majority(
    roster: &Roster,
    servers: impl Iterator<Item = usize> + Clone,
    passes: impl Fn(&str) -> bool,
) -> bool {
    2 * servers.clone().filter(|&seat| passes(machine_of(&roster.seats[seat].name))).count() > servers.count()
}
