//! Agreeing on a state that someone wants to release.
//!
//! A *point* is a ruling that names the key of a [`Point`]. Every trailing copy stands at the same settled state when it comes to that
//! ruling. Each server's driver works out the digests of its own, and stores its snapshot: that is its *finding*. The state may be
//! released once a majority of every site have found the same at one point, and have it on disk.
//!
//! A later point does as well as an earlier one, so a driver may pass over all but the last. While a site's servers change, its
//! majority is one of the old set and one of the new.

use std::collections::BTreeMap;

use bytes::Bytes;
use loft_roster::{Roster, Stage};
use loft_wire::Level;
use serde::{Deserialize, Serialize};

use crate::{Decision, Write};

const KEPT_FINDINGS: usize = 64;
const UNSEARCHED_KEY: &str = "points/unsearched";

/// Which state a point stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Point {
    /// The trailing copy, as it comes to the ruling, or to the first after that at which it is not torn.
    Settled,
    /// The [interim](crate::Interim) of all that the ruling depends on.
    Interim,
}

impl Point {
    /// That for a release which does without these sites.
    pub fn without(sites: &[String]) -> Self {
        if sites.is_empty() { Self::Settled } else { Self::Interim }
    }

    /// The change that makes one. It removes keys that are not there, so it leaves nothing in the register.
    pub fn writes(self, level: Level) -> Vec<Write> {
        let keys =
            [self.key()].into_iter().chain((level >= Level::UNSEARCHED_POINTS).then_some(UNSEARCHED_KEY));
        keys.map(|key| Write { key: key.into(), expected: None, value: None }).collect()
    }

    /// Whether a finding at a ruling's point counts the whole layout's problems. Release 0.6.0 goes by that count.
    pub fn counts_problems(decision: &Decision) -> bool {
        !names(decision, UNSEARCHED_KEY)
    }

    pub(crate) fn is_made_by(self, decision: &Decision) -> bool {
        names(decision, self.key())
    }

    fn key(self) -> &'static str {
        ["points/next", "points/interim"][self as usize]
    }
}

fn names(decision: &Decision, key: &str) -> bool {
    decision.changes.iter().flat_map(|change| &change.writes).any(|write| write.key == key)
}

/// What one server found at a point.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// The point.
    pub ruling: u64,
    /// The state's digests, in any form.
    pub contents: Bytes,
    /// Why its snapshot is not on that server's disk, if it is not.
    pub disk_problem: Option<String>,
}

/// What the findings at some points come to.
#[derive(Debug, PartialEq, Eq)]
pub enum Agreement {
    /// These contents may be released, for as long as the roster that they were counted by stands.
    Reached(Bytes),
    /// These two servers found different things at one point.
    Differ(usize, usize),
    /// These sites have no majority yet, perhaps for these servers' disk problems.
    Lacking(Vec<String>, BTreeMap<usize, String>),
}

/// One server's latest findings.
#[derive(Clone, Default)]
pub(crate) struct Findings(BTreeMap<u64, Finding>);

impl Findings {
    pub fn extend(&mut self, findings: impl IntoIterator<Item = Finding>) {
        self.0.extend(findings.into_iter().map(|finding| (finding.ruling, finding)));
        while self.0.len() > KEPT_FINDINGS {
            self.0.pop_first();
        }
    }

    pub fn after(&self, rulings: u64) -> impl Iterator<Item = &Finding> {
        self.0.values().filter(move |finding| finding.ruling > rulings)
    }
}

impl Agreement {
    /// A difference at any point counts, and else the earliest agreement.
    pub(crate) fn of(roster: &Roster, without: &[String], findings: &[(usize, &Finding)]) -> Self {
        let firsts: BTreeMap<_, _> = findings.iter().rev().map(|first| (first.1.ruling, first)).collect();
        let mut closest = (short_sites(roster, without, |_| false), None);
        for (ruling, &(first, found)) in firsts {
            let there = || findings.iter().filter(|(_, finding)| finding.ruling == ruling);
            if let Some(&(other, _)) = there().find(|(_, finding)| finding.contents != found.contents) {
                return Self::Differ(first, other);
            }
            let holds = |server| there().any(|&(by, finding)| by == server && finding.disk_problem.is_none());
            let sites = short_sites(roster, without, holds);
            if sites.len() < closest.0.len() {
                closest = (sites, Some(found));
            }
        }
        let disks = findings.iter().filter_map(|(server, it)| Some((*server, it.disk_problem.clone()?)));
        match closest {
            (sites, Some(found)) if sites.is_empty() => Self::Reached(found.contents.clone()),
            (sites, _) => Self::Lacking(sites, disks.collect()),
        }
    }
}

/// The sites at which no majority of the old set passes a test, or none of the new. One that is still being added is left
/// out, as are those to do `without`.
pub fn short_sites(roster: &Roster, without: &[String], counts: impl Fn(usize) -> bool) -> Vec<String> {
    let is_short = |&site: &usize| {
        let lacks_majority = |is_in: fn(Stage) -> bool| {
            2 * roster.set(site, is_in).filter(|&server| counts(server)).count()
                <= roster.set(site, is_in).count()
        };
        roster.set(site, Stage::is_old).count() > 0
            && !without.contains(&roster.sites[site])
            && (lacks_majority(Stage::is_old) || lacks_majority(Stage::is_new))
    };
    (0..roster.sites.len()).filter(is_short).map(|site| roster.sites[site].clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    /// Each finding is a server of two sites of three, a ruling, a digest, and whether it is on disk.
    fn agreement(findings: &[(usize, u64, u8, bool)]) -> Agreement {
        let finding = |&(_, ruling, digest, is_kept): &(usize, u64, u8, bool)| Finding {
            ruling,
            contents: vec![digest].into(),
            disk_problem: (!is_kept).then(|| "full".into()),
        };
        let all = Vec::from_iter(findings.iter().map(finding));
        let roster = Config::new(0, vec![0, 0, 0, 1, 1, 1], 0).roster;
        Agreement::of(&roster, &[], &Vec::from_iter(findings.iter().map(|it| it.0).zip(&all)))
    }

    #[test]
    fn it_takes_a_majority_of_every_site_with_the_same_digest_at_the_same_ruling_on_disk() {
        let with =
            |last| agreement(&[(0, 7, 1, true), (1, 7, 1, true), (2, 7, 1, true), (3, 7, 1, true), last]);
        assert_eq!(with((5, 7, 1, true)), Agreement::Reached(vec![1].into()));
        assert_eq!(with((5, 7, 1, false)), Agreement::Lacking(vec!["1".into()], [(5, "full".into())].into()));
        assert_eq!(with((5, 8, 2, true)), Agreement::Lacking(vec!["1".into()], [].into()));
        assert_eq!(with((5, 7, 2, true)), Agreement::Differ(0, 5));
        let later = [(0, 7, 1, true), (0, 8, 2, true), (1, 8, 2, true), (3, 8, 2, true), (4, 8, 2, true)];
        assert_eq!(agreement(&later), Agreement::Reached(vec![2].into()));
    }
}
