//! Who the servers are, as this one knows it.
//!
//! The *roster* says who saves, and is kept in the register. The *panel* says who votes for the arbiter, and
//! each is committed by the one before. Both are facts once committed, so any server may pass them on.
//!
//! - A server takes no report from a peer that knows a newer roster or panel until it has that too. So it
//!   never counts a majority by an old roster with the help of a server that knows better.
//! - What it adopts goes into the log ahead of all that it accepts or votes for afterwards.
//! - No server is retired while it is on the panel.
//! - A site tells its retired servers to stop only once those that stay would not need them after a crash.

mod estates;
mod steward;

use std::sync::Arc;

use loft_roster::{Roster, Stage, seated_at};
use serde::{Deserialize, Serialize};

pub(crate) use self::steward::Steward;
use crate::arbiter::Link;
use crate::context::Context;
use crate::message::Message;
use crate::register::{Register, Write};

const ROSTER_KEY: &str = "members/roster";
const WRITTEN_OFF: &str = "members/written-off/";

impl Register {
    /// The roster, unless it is still the one that the cluster was created with.
    pub fn roster(&self) -> Option<Roster> {
        postcard::from_bytes(&self.get(ROSTER_KEY)?.value).ok()
    }

    /// A write that changes nothing, and fails if the roster is no longer this register's.
    pub fn keeping_roster(&self) -> Write {
        self.replacing(ROSTER_KEY, self.get(ROSTER_KEY).map(|stored| stored.value.clone()))
    }

    /// A write of the roster that follows this register's.
    pub fn replacing_roster(&self, next: &Roster) -> Write {
        self.replacing(ROSTER_KEY, Some(postcard::to_stdvec(next).expect("a roster is plain data").into()))
    }

    /// A write that records that a server is taken out with whatever it alone has saved.
    pub fn writing_off(&self, server: &str) -> Write {
        self.replacing(format!("{WRITTEN_OFF}{server}"), Some(Default::default()))
    }

    /// The names of those servers.
    pub fn written_off(&self) -> impl Iterator<Item = &str> {
        self.under(WRITTEN_OFF).map(|(key, _)| &key[WRITTEN_OFF.len()..])
    }
}

/// One consensus group. Its voters never change: it hands over to the next.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Panel {
    pub number: u64,
    /// Servers, in order.
    pub voters: Vec<usize>,
    /// The last ruling of the panel before.
    pub head: Link,
    /// Runs that began before this panel existed, and so cannot have forgotten a vote in it.
    pub runs: Vec<u64>,
}

impl Panel {
    pub fn place_of(&self, server: usize) -> Option<usize> {
        self.voters.binary_search(&server).ok()
    }
}

/// Names a roster and a panel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Edition {
    pub roster: u64,
    pub panel: u64,
}

impl Edition {
    pub fn covers(self, other: Edition) -> bool {
        self.roster >= other.roster && self.panel >= other.panel
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub roster: Arc<Roster>,
    pub panel: Arc<Panel>,
}

impl Membership {
    /// With the first panel, which is the founders.
    pub fn new(roster: Arc<Roster>) -> Self {
        Self { panel: Arc::new(Panel { voters: (0..roster.founders).collect(), ..Panel::default() }), roster }
    }

    pub fn edition(&self) -> Edition {
        Edition { roster: self.roster.version, panel: self.panel.number }
    }

    /// The newer roster and the newer panel of the two, if that is news and makes sense.
    pub fn updated_by(&self, other: &Membership) -> Option<Membership> {
        if self.edition().covers(other.edition()) {
            return None;
        }
        let roster = if other.roster.version > self.roster.version { &other.roster } else { &self.roster };
        let panel = if other.panel.number > self.panel.number { &other.panel } else { &self.panel };
        let keeps_seats = roster.seats.len() >= self.roster.seats.len()
            && self.roster.seats.iter().zip(&roster.seats).all(|(a, b)| {
                a.site == b.site && (a.name == b.name || seated_at(&b.name) > Some(self.roster.version))
            });
        let is_seated = panel.voters.is_sorted_by(|a, b| a < b)
            && panel.voters.last().is_some_and(|&last| last < roster.seats.len());
        (keeps_seats && is_seated && roster.check().is_ok())
            .then(|| Membership { roster: roster.clone(), panel: panel.clone() })
    }

    /// The same with a register's roster, if the register has changed since it was at `seen_version`.
    pub fn following(&self, register: &Register, seen_version: &mut u64) -> Option<Membership> {
        let has_changed = std::mem::replace(seen_version, register.version()) != register.version();
        let roster = has_changed.then(|| register.roster())??;
        Some(Membership { roster: Arc::new(roster), panel: self.panel.clone() })
    }

    /// The servers of a site that stay, if `next` is the step that ends a change and retires others there.
    ///
    /// One that restarts under the overlap waits for both sets. So the site takes that step from its register only once a
    /// majority of these have it on disk. Another site may tell it sooner, and can then tell it again.
    pub fn heirs(&self, next: &Membership, site: usize) -> Option<Vec<usize>> {
        let (now, next) = (&self.roster, &next.roster);
        let retires = now.present().any(|server| now.seats[server].site == site && next.is_retired(server));
        let heirs =
            Vec::from_iter(now.present().filter(|&it| now.seats[it].site == site && !next.is_retired(it)));
        (next.version == now.version + 1 && retires && !heirs.is_empty()).then_some(heirs)
    }

    /// Who is to lead its panel first, after this arbiter of the last: the same server, or else a neighbour that is not new.
    pub fn heir_of(&self, arbiter: usize) -> Option<usize> {
        let seats = &self.roster.seats;
        let distance = |&voter: &usize| {
            (voter != arbiter, seats[voter].stage != Stage::Serving, seats[voter].site != seats[arbiter].site)
        };
        self.panel.voters.iter().copied().min_by_key(distance)
    }

    /// Roughly the memory that it takes.
    pub fn size_bytes(&self) -> usize {
        128 * (self.roster.seats.len() + self.roster.relays.len())
    }
}

/// The membership in force, laid out for counting.
pub(crate) struct Members {
    pub current: Membership,
    /// When the roster was adopted. Reports from before then may predate the hand-over of a site's edits.
    pub since_us: u64,
    /// For each site, the sets that its majority must be a majority of.
    pub sets: Vec<Vec<Vec<usize>>>,
    pub serving_sites: Vec<usize>,
    /// Whether there are several sites, and one has a majority of the panel by itself.
    pub is_lopsided: bool,
}

impl Members {
    pub fn new(current: Membership, since_us: u64) -> Self {
        let roster = &current.roster;
        let sets = (0..roster.sites.len()).map(|site| roster.sets(site).map(Vec::from_iter).collect());
        let (serving_sites, voters) = (Vec::from_iter(roster.serving_sites()), &current.panel.voters);
        let voters_at = |site| voters.iter().filter(|&&voter| roster.seats[voter].site == site).count();
        let is_lopsided =
            serving_sites.len() > 1 && (0..roster.sites.len()).any(|site| 2 * voters_at(site) > voters.len());
        Self { sets: sets.collect(), serving_sites, is_lopsided, since_us, current }
    }
}

impl Context {
    pub fn edition(&self) -> Edition {
        self.members.current.edition()
    }

    /// Whether to take a server's word under this edition: not from ahead of its own, nor from an earlier holder of that seat.
    pub fn believes(&self, server: usize, edition: Edition) -> bool {
        let own = self.edition();
        own == edition
            || own.covers(edition)
                && seated_at(&self.config.roster.seats[server].name) <= Some(edition.roster)
    }

    /// Whether a server is a [witness](crate::join), and is this one or in its reach.
    pub fn reaches_witness(&self, server: usize) -> bool {
        match server == self.config.me {
            true => self.is_witness,
            false => self.reaches(server) && self.peers[server].is_witness,
        }
    }

    pub fn panel(&self) -> &Panel {
        &self.members.current.panel
    }

    pub fn stage(&self, server: usize) -> Stage {
        self.config.roster.seats[server].stage
    }

    /// Sends the membership to a server that may lack it, unless that was done a moment ago.
    pub fn inform(&mut self, server: usize) {
        let peer = &self.peers[server];
        let is_due = peer.informed_us.is_none_or(|at_us| self.since(at_us) >= self.config.request_timeout_us);
        // One that is silent may have started again with nothing, and not know of this server.
        let known = if self.reaches(server) { peer.edition } else { Edition::default() };
        if is_due && !known.covers(self.edition()) {
            self.peers[server].informed_us = Some(self.now_us());
            self.send(server, Message::Membership(self.members.current.clone()));
        }
    }
}
