//! How a starting server makes sure that it has forgotten no vote and no acknowledged entry.
//!
//! A clean but older disk looks like a normal restart, so every start goes through this:
//!
//! 1. It takes a new incarnation. Every message carries the sender's vector of incarnations. A message from
//!    or to an older incarnation is dropped, and whoever learns of a newer one stops counting what the older
//!    one said: a candidate gives up, everyone forgets what that peer held, and a round starts again.
//! 2. It takes no part until a round of reports is [`enough`]: every majority that it may once have belonged
//!    to has a member that reported and has lost nothing.
//! 3. It never votes in a term up to the highest reported.
//! 4. The best log reported is its floor. Until its own log is that good and on disk, it neither campaigns
//!    nor votes for a log below the floor, and reports itself as unconfirmed. The floor may be an entry that
//!    never commits and is lost, so the round is repeated while the floor stays out of reach.
//!
//! A first start is no exception, since a disk may have gone back to before it. Only one that is [known](crate::Disk::Unused)
//! to be the first has nothing to doubt.
//!
//! An administrator may **forgo** a site that is lost for good. Its silent servers then count as if they had answered from
//! empty disks. An entry that only they and another disk with a loss had can then be forgotten.

use serde::{Deserialize, Serialize};

use crate::log::EntryId;

/// How far a server's report can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Standing {
    /// It has rejoined since it started, or has never taken part.
    Confirmed,
    /// It has not rejoined yet, and its disk looks right.
    Unconfirmed,
    /// Its disk is known to be empty, damaged or copied.
    Suspect,
    /// Its disk looks unused. That is a loss if the cluster has a past, and may be one otherwise.
    New,
}

/// Whether server `me` has heard enough to rejoin. `heard` has every server's standing, its own included,
/// and `virgin` says that all of them are still in term 0.
///
/// It assumes that at any one time, at most a minority of each site has lost state unnoticed and not yet
/// rejoined; but reckons with its own disk even at a site that has no minority.
pub fn enough(sites: &[usize], me: usize, heard: &[Option<Standing>], virgin: bool) -> bool {
    let unheard = heard.iter().filter(|standing| standing.is_none()).count();
    if unheard == 0 {
        // Waiting would bring nothing more.
        return true;
    }
    let is_known_lost = |server: &usize| match heard[*server] {
        Some(Standing::Suspect) => true,
        Some(Standing::New) => !virgin,
        _ => false,
    };
    let is_unconfirmed = |server: &usize| match heard[*server] {
        Some(Standing::Unconfirmed) => true,
        Some(Standing::New) => virgin,
        _ => false,
    };
    let doubtful_at = |site: usize| {
        let members = || (0..sites.len()).filter(move |&server| sites[server] == site);
        let lost = members().filter(is_known_lost).count();
        let unconfirmed = members().filter(is_unconfirmed).count();
        let minority = (members().count() - 1) / 2;
        let own = usize::from(sites[me] == site && is_unconfirmed(&me));
        (lost + unconfirmed).min(minority).max(lost).max(own)
    };
    let first_of_each_site = (0..sites.len()).filter(|&server| !sites[..server].contains(&sites[server]));
    let doubtful: usize = first_of_each_site.map(|server| doubtful_at(sites[server])).sum();
    let majority = sites.len() / 2 + 1;
    unheard + doubtful < majority && sites.len() - unheard >= majority
}

/// What a server tells one that is rejoining.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub standing: Standing,
    pub term: u64,
    pub last: EntryId,
}

/// One attempt to hear enough. Every report in it comes from an incarnation that was known when it began, so
/// the servers in it that had lost state had all lost it at that one moment.
pub(crate) struct Round {
    pub number: u64,
    reports: Vec<Option<Report>>,
}

impl Round {
    pub fn new(number: u64, servers: usize) -> Self {
        Round { number, reports: vec![None; servers] }
    }

    pub fn note(&mut self, server: usize, report: Report) {
        self.reports[server] = Some(report);
    }

    /// Whether asking `server` (again) could help.
    pub fn wants(&self, server: usize) -> bool {
        self.reports[server].is_none_or(|report| report.standing != Standing::Confirmed)
    }

    /// The highest term and the best log reported, once the reports are enough.
    pub fn outcome(&self, sites: &[usize], me: usize, forgone: Option<usize>) -> Option<(u64, EntryId)> {
        let term = self.reports.iter().flatten().map(|report| report.term).max()?;
        let floor = self.reports.iter().flatten().map(|report| report.last).max()?;
        let heard: Vec<_> = self.reports.iter().map(|report| report.map(|report| report.standing)).collect();
        let has_the_rest = 2 * heard.iter().flatten().count() > sites.len()
            && heard.iter().zip(sites).all(|(standing, &site)| standing.is_some() || Some(site) == forgone);
        (has_the_rest || enough(sites, me, &heard, term == 0)).then_some((term, floor))
    }
}

/// An incarnation above `older`: a count, and below it random bits that tell apart two starts which found
/// the same count on disk.
pub(crate) fn incarnation_above(older: u64, random: u32) -> u64 {
    ((older >> 32) + 1) << 32 | u64::from(random)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One letter a server, a space between sites, `-` for unheard. The first server asks.
    fn is_enough(cluster: &str, virgin: bool) -> bool {
        let standing = |letter| match letter {
            'c' => Some(Standing::Confirmed),
            'u' => Some(Standing::Unconfirmed),
            's' => Some(Standing::Suspect),
            'n' => Some(Standing::New),
            _ => None,
        };
        let (sites, heard): (Vec<_>, Vec<_>) = (cluster.split(' ').enumerate())
            .flat_map(|(site, letters)| letters.chars().map(move |letter| (site, standing(letter))))
            .unzip();
        enough(&sites, 0, &heard, virgin)
    }

    #[test]
    fn recovery_cases() {
        let cases = [
            ("u", true, "a lone server restarts"),
            ("s", true, "a lone server is restored from a backup"),
            ("ss-", false, "the silent one may be all that is left"),
            ("sss sss sss", true, "the whole cluster was copied"),
            ("uc-", false, "the silent one may share an entry with my lost state"),
            ("u c -", false, "also where no site has a minority"),
            ("ucc ccc ---", true, "a restart while a site is cut off"),
            ("sc- cc- cc-", true, "a wiped disk while a server of each site is down"),
            ("ucc ucc ---", false, "two restarts while a site is cut off"),
            ("uuu uuu uu-", true, "power returns to all but one"),
            ("uus uus uu-", true, "an empty neighbour is its site's one loss"),
            ("uuu uu- uu-", false, "three older disks and two silent servers make a majority"),
            ("ssu uuu uu-", false, "known losses count beyond a minority"),
            ("nc-", false, "a new server in a cluster with a history is as good as empty"),
        ];
        for (cluster, expected, why) in cases {
            assert_eq!(is_enough(cluster, false), expected, "{cluster}: {why}");
        }
    }

    #[test]
    fn a_majority_creates_a_cluster_only_if_it_is_known_never_to_have_taken_part() {
        for cluster in ["nnn", "nnn nnn nn-", "cc-", "ccc cc- ---", "ncc ccc ---"] {
            assert!(is_enough(cluster, true), "{cluster}");
        }
        for cluster in ["n-", "nn-", "n n -", "cn-", "nnn nnn ---", "nnn nn- nn-", "ccc c-- ---"] {
            assert!(!is_enough(cluster, true), "{cluster}");
        }
    }
}
