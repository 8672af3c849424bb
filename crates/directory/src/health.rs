//! What machines say of themselves and of their neighbours.
//!
//! Silence proves nothing, since it may be the planner that is cut off. So a silent machine is only a *suspect*. Machines
//! of its own site are asked to call it, and it counts as dead by their word alone. Those are a layout's other servers
//! there, and in case too few of those are left, a few of its neighbours.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use loft_roster::{Roster, Stage, machine_of};
use serde::{Deserialize, Serialize};

use crate::{Crowd, Directory, Layout};

/// A machine is a suspect once it has missed this many reports.
const MISSED_REPORTS: u64 = 3;
const NEIGHBOURS: usize = 3;
/// For so many reports after a failure, a machine is the last choice. It would otherwise be the first, being the emptiest.
const SHUNNED_REPORTS: u64 = 720;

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
#[serde(default)]
pub struct Report {
    /// What it has.
    pub capacity: Usage,
    /// What each layout's server or relay takes, by id.
    pub servers: BTreeMap<String, Usage>,
    /// The copies of each server that has any, by id.
    pub crowds: BTreeMap<String, Crowd>,
    /// The layouts whose server or relay keeps ending, or cannot use its folder.
    pub failing: BTreeSet<String>,
    /// The layouts whose servers wait for their turn to run, and may have lost their folders.
    pub unchecked: BTreeSet<String>,
    /// Whether it cannot write to its disk.
    pub has_disk_failed: bool,
    /// The layouts being founded whose data folders it has made.
    pub founded: BTreeSet<String>,
    /// The rosters that its servers go by, where the directory has an older one.
    pub rosters: BTreeMap<String, Roster>,
    /// The suspects that it has just called in vain.
    pub unreachable: BTreeSet<String>,
    /// From its last receipt, unless that is [stale](Receipt::lasts_ms).
    pub memo: Memo,
}

/// The planner's answer to a report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Receipt {
    /// Those to call before the next report.
    pub suspects: BTreeSet<String>,
    /// To send back with it.
    pub memo: Memo,
}

impl Receipt {
    /// After this long it is stale, and so is what the calls found.
    pub fn lasts_ms(interval_ms: u64) -> u64 {
        MISSED_REPORTS * interval_ms
    }
}

/// How far a planner has come with its waits. Machines keep that, so that the next planner need not start them afresh.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Memo {
    /// For how long each trouble has been in every report, with no break in the reports.
    lasted_ms: Vec<(Trouble, u64)>,
    /// For how long most of the site's machines have been reporting.
    in_touch_ms: u64,
}

impl Memo {
    fn lasted_ms(&self, trouble: &Trouble) -> Option<u64> {
        self.lasted_ms.iter().find(|(it, _)| it == trouble).map(|&(_, lasted_ms)| lasted_ms)
    }
}

struct Heard {
    at_ms: u64,
    /// With its memo brought up to that time.
    report: Report,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Trouble {
    Misses(String),
    Fails(String),
    Disk,
    Overload,
}

impl Report {
    /// What all its servers and relays take.
    pub fn used(&self) -> Usage {
        self.servers.values().copied().fold(Usage::default(), Usage::plus)
    }

    /// Whether too much of its memory is taken.
    pub(crate) fn is_overloaded(&self) -> bool {
        self.used().shares_of(self.capacity)[0] > crate::placing::FULL
    }

    fn troubles(&self) -> impl Iterator<Item = Trouble> {
        (self.unreachable.iter().cloned().map(Trouble::Misses))
            .chain(self.failing.iter().cloned().map(Trouble::Fails))
            .chain(self.has_disk_failed.then_some(Trouble::Disk))
            .chain(self.is_overloaded().then_some(Trouble::Overload))
    }
}

/// Each machine's last report, for as long as that is fresh.
#[derive(Default)]
pub(crate) struct Health {
    heard: BTreeMap<String, Heard>,
    /// For how long most of a site's machines have been reporting.
    in_touch_ms: BTreeMap<String, u64>,
    /// The sites that will be out of touch unless their late machines report.
    fading: BTreeSet<String>,
    /// When a machine last had a failure, if that was lately.
    failed_ms: BTreeMap<String, u64>,
    now_ms: u64,
}

impl Health {
    /// Only a planner that `is_new` goes by the report's own memo.
    pub fn take(&mut self, now_ms: u64, machine: &str, mut report: Report, is_new: bool) -> Memo {
        let (before, passed_ms) = match self.heard.remove(machine) {
            Some(heard) => (heard.report.memo, now_ms - heard.at_ms),
            None if is_new => (report.memo.clone(), 0),
            None => (Memo::default(), 0),
        };
        let lasted_ms =
            |trouble: &Trouble| before.lasted_ms(trouble).map_or(0, |it| it.saturating_add(passed_ms));
        let memo =
            Memo { lasted_ms: report.troubles().map(|it| (it.clone(), lasted_ms(&it))).collect(), ..before };
        report.memo = memo.clone();
        if report.has_disk_failed || !report.failing.is_empty() {
            self.failed_ms.insert(machine.into(), now_ms);
        }
        self.heard.insert(machine.into(), Heard { at_ms: now_ms, report });
        memo
    }

    pub fn advance(&mut self, now_ms: u64, directory: &Directory, is_new: bool) {
        let interval_ms = directory.report_interval_ms();
        let passed_ms = now_ms - std::mem::replace(&mut self.now_ms, now_ms);
        self.heard.retain(|_, heard| now_ms < heard.at_ms + MISSED_REPORTS * interval_ms);
        self.failed_ms.retain(|_, at_ms| now_ms < *at_ms + SHUNNED_REPORTS * interval_ms);
        // A silent machine that no layout counts on has probably been dead for long.
        let rosters = directory.layouts.values().filter_map(Layout::placement).map(|it| &it.roster);
        let seats = rosters.flat_map(|it| &it.seats).filter(|it| it.stage.is_old() || it.stage.is_new());
        let late = BTreeSet::from_iter(
            seats.map(|it| machine_of(&it.name)).filter(|it| self.is_overdue(directory, it)),
        );
        let leads = |counts: &dyn Fn(&str) -> bool| {
            let mut leads = BTreeMap::<&String, isize>::new();
            for (name, machine) in &directory.machines {
                *leads.entry(&machine.site).or_default() +=
                    if counts(name) { 1 } else { -isize::from(late.contains(name.as_str())) };
            }
            leads
        };
        let (punctual, leads) =
            (leads(&|it| !self.is_overdue(directory, it)), leads(&|it| self.report(it).is_some()));
        self.fading =
            punctual.into_iter().filter(|&(_, lead)| lead <= 0).map(|(site, _)| site.clone()).collect();
        let lasted = |site: &String| {
            let remembered_ms = || {
                let machines = directory.machines.iter().filter(|(_, it)| is_new && it.site == *site);
                machines.filter_map(|(name, _)| Some(self.report(name)?.memo.in_touch_ms)).max().unwrap_or(0)
            };
            (
                site.clone(),
                self.in_touch_ms.get(site).map_or_else(remembered_ms, |it| it.saturating_add(passed_ms)),
            )
        };
        self.in_touch_ms =
            leads.into_iter().filter(|&(_, lead)| lead > 0).map(|(site, _)| lasted(site)).collect();
        for (name, heard) in self.heard.iter_mut().filter(|_| !is_new) {
            let lasted_ms = directory.machines.get(name).and_then(|it| self.in_touch_ms.get(&it.site));
            heard.report.memo.in_touch_ms = *lasted_ms.unwrap_or(&0);
        }
    }

    /// `None` for a suspect.
    pub fn report(&self, machine: &str) -> Option<&Report> {
        self.heard.get(machine).map(|heard| &heard.report)
    }

    /// Whether a machine's report is late. It is called from then on, so that the answers are in when it becomes a suspect.
    pub fn is_overdue(&self, directory: &Directory, machine: &str) -> bool {
        let late_ms = directory.report_interval_ms() * 5 / 4;
        self.heard.get(machine).is_none_or(|heard| self.now_ms > heard.at_ms + late_ms)
    }

    /// Whether most of these servers are on machines that report.
    pub fn hears_most(&self, roster: &Roster, servers: impl Iterator<Item = usize> + Clone) -> bool {
        is_majority(roster, servers, |machine| self.report(machine).is_some())
    }

    /// Whether a machine could run a server.
    pub fn is_fit(&self, machine: &str) -> bool {
        self.report(machine).is_some_and(|report| !report.has_disk_failed)
    }

    /// Whether it could run this layout's. A change to one where that keeps failing would be cancelled at once.
    pub fn can_run(&self, machine: &str, id: &str) -> bool {
        self.is_fit(machine) && self.report(machine).is_some_and(|report| !report.failing.contains(id))
    }

    pub fn has_failed_lately(&self, machine: &str) -> bool {
        self.failed_ms.contains_key(machine)
    }

    pub fn has_failed(&self, machine: &str, id: &str, for_ms: u64) -> bool {
        self.has_failed_lately(machine)
            && [Trouble::Disk, Trouble::Fails(id.into())].iter().any(|it| self.has_had(machine, it, for_ms))
    }

    pub fn has_been_overloaded(&self, machine: &str, for_ms: u64) -> bool {
        self.has_had(machine, &Trouble::Overload, for_ms)
    }

    /// Whether a layout has open copies.
    pub fn is_in_work(&self, id: &str, roster: &Roster) -> bool {
        let mut reports =
            roster.present().filter_map(|seat| self.report(machine_of(&roster.seats[seat].name)));
        reports.any(|report| report.crowds.contains_key(id))
    }

    /// Whether a suspect has been missed for so long by most of a layout's servers at its site.
    pub fn is_dead(&self, roster: &Roster, site: usize, suspect: &str, for_ms: u64) -> bool {
        let has_missed = |accuser: &str| self.has_had(accuser, &Trouble::Misses(suspect.into()), for_ms);
        self.report(suspect).is_none() && is_majority(roster, roster.set(site, Stage::is_old), has_missed)
    }

    /// Whether, for the whole time, most of a suspect's site has been in touch and all its neighbours have missed it.
    /// No less will do: `sync` waits for servers that are given up, and these may only be rebooting.
    pub fn is_gone(&self, directory: &Directory, suspect: &str) -> bool {
        let for_ms = directory.replace_after_ms;
        let in_touch_ms = directory
            .machines
            .get(suspect)
            .filter(|it| !self.fading.contains(&it.site))
            .and_then(|it| self.in_touch_ms.get(&it.site));
        self.report(suspect).is_none()
            && in_touch_ms.is_some_and(|&lasted_ms| lasted_ms >= for_ms)
            && self
                .neighbours(directory, suspect)
                .all(|it| self.has_had(it, &Trouble::Misses(suspect.into()), for_ms))
    }

    /// The next few machines of its site that report.
    pub fn neighbours<'a>(&self, directory: &'a Directory, suspect: &str) -> impl Iterator<Item = &'a str> {
        let (machines, name) = (&directory.machines, suspect.to_owned());
        let site = machines.get(suspect).map(|it| &it.site);
        let ring = machines.range((Excluded(name.clone()), Unbounded)).chain(machines.range(..name));
        let heard = ring.filter(move |(name, it)| Some(&it.site) == site && self.report(name).is_some());
        heard.take(NEIGHBOURS).map(|(name, _)| name.as_str())
    }

    fn has_had(&self, machine: &str, trouble: &Trouble, for_ms: u64) -> bool {
        let lasted_ms = |heard: &Heard| heard.report.memo.lasted_ms(trouble);
        self.heard.get(machine).and_then(lasted_ms).is_some_and(|lasted_ms| lasted_ms >= for_ms)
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
