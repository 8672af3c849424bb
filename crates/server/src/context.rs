//! The state that every part of the server reads, and the one queue that they all write to.

use loft_roster::MAX_SITE_SERVERS;
use loft_wire::{StreamId, Vector};

use crate::cadence::Cadence;
use crate::crossing::Handouts;
use crate::fetch::{Passing, Requests, Transfers};
use crate::item::{BySource, Source};
use crate::line::Lines;
use crate::members::Members;
use crate::message::{Message, Standing};
use crate::peers::Peer;
use crate::replica::Replica;
use crate::workers::Task;
use crate::{Action, Config, Job, Notice, Now, PeerMessage};

pub(crate) struct Context {
    pub config: Config,
    pub now: Now,
    /// This run's stream.
    pub stream: StreamId,
    pub standing: Standing,
    /// Whether it has yet to [get back](crate::refill) what settlement needs of it.
    pub lacks_past: bool,
    /// When a rebuild last found nobody to ask.
    pub starved_us: Option<u64>,
    /// What it held when it last had its past.
    pub kept: Vector,
    /// The rulings that it has [spared](crate::refill::spared) since.
    pub spared: u64,
    /// Whether it is [sure](crate::join) to hold all that it ever acknowledged.
    pub is_witness: bool,
    /// Whether its disk has stopped answering.
    pub is_hung: bool,
    /// Whether it takes no more items, so that its disk keeps the room to catch up once settlement can go on.
    pub is_full: bool,
    /// Its disk may have gone back, and a neighbour that could tell has been away.
    pub is_unvouched: bool,
    /// Whether that room is all that it has, even if it takes items.
    pub is_cramped: bool,
    /// How often it has heard of a new run at its site.
    pub starts_heard: u64,
    /// Whether a majority of its site has counted at once. Until then it may hold saved edits that it does not show.
    pub has_counted: bool,
    /// When an arbiter was last known.
    pub arbiter_known_us: u64,
    /// What its trailing copy is [owed](loft_settlement::Trailing::owed), by writer.
    pub owed: Vec<(u64, bytes::Bytes)>,
    pub members: Members,
    pub replica: Replica,
    pub cadence: Cadence,
    pub handouts: Handouts,
    pub requests: Requests,
    pub transfers: Transfers,
    pub passing: Passing,
    pub lines: Lines,
    /// By server index. This server's own entry is unused.
    pub peers: Vec<Peer>,
    /// The size of what workers have been given and have not finished.
    pub backlog_bytes: usize,
    pub actions: Vec<Action>,
}

/// The highest number that a majority of these servers have reached.
pub(crate) fn majority_of(set: &[usize], value: impl Fn(usize) -> u64) -> u64 {
    let mut values = [0; MAX_SITE_SERVERS];
    values.iter_mut().zip(set).for_each(|(slot, &server)| *slot = value(server));
    values.sort_unstable();
    values[MAX_SITE_SERVERS - (set.len() / 2 + 1)]
}

impl Context {
    /// The [sequels](crate::sequels) that are to be saved now.
    pub fn due_sequels(&self) -> impl Iterator<Item = &bytes::Bytes> {
        let ledger = self.replica.ledger();
        let owed = self.owed.iter().filter(|it| ledger.writers.last(it.0).seq == 0).map(|it| &it.1);
        ledger.sequels.due(&ledger.writers).map(|it| &it.bytes).chain(owed)
    }

    pub fn has_due_sequel(&self) -> bool {
        self.due_sequels().next().is_some()
    }

    pub fn now_us(&self) -> u64 {
        self.now.monotonic_us
    }

    /// The time since `then_us`.
    pub fn since(&self, then_us: u64) -> u64 {
        self.now_us().saturating_sub(then_us)
    }

    /// Sends over the link, or by the [route](crate::routes) round it.
    pub fn send(&mut self, to: usize, message: Message) {
        if let Some(message) = self.send_in_pieces(to, message).and_then(|it| self.send_round(to, it)) {
            self.send_directly(to, message);
        }
    }

    pub fn send_directly(&mut self, to: usize, message: Message) {
        let Some(message) = self.bundle(to, message) else { return };
        self.actions.push(Action::ToPeer { to, message: PeerMessage(message, self.origin()) });
    }

    /// Sends to every peer that `pick` accepts.
    pub fn send_each(&mut self, pick: impl Fn(&Config, usize) -> bool, message: &Message) {
        for to in self.config.peers().filter(|&peer| pick(&self.config, peer)).collect::<Vec<_>>() {
            self.send(to, message.clone());
        }
    }

    pub fn work(&mut self, task: impl Into<Task>) {
        // An import is in up to three jobs at once, and must not by itself make the server shed its input.
        let job = Job::new(task.into(), self.config.backlog_bytes / 4);
        self.backlog_bytes += job.size_bytes();
        self.actions.push(Action::Work(job.lane(), job));
    }

    pub fn notice(&mut self, notice: Notice) {
        self.actions.push(Action::Notice(notice));
    }

    /// Whether the workers are so far behind, or the disk so full, that new items must be shed.
    pub fn is_backlogged(&self) -> bool {
        self.is_full || self.backlog_bytes > self.config.backlog_bytes
    }

    /// Whether its log stands still, so that it must step aside.
    pub fn cannot_log(&self) -> bool {
        self.is_hung || self.is_full
    }

    pub fn is_member(&self) -> bool {
        self.standing == Standing::Member
    }

    /// Whether it reaches a majority of each.
    pub fn reaches_every_site(&self) -> bool {
        let is_in_reach = |server| (server == self.config.me || self.reaches(server)).into();
        self.members.serving_sites.iter().all(|&site| self.majority_at(site, is_in_reach) > 0)
    }

    /// Whether messages have lately passed both ways, by any route.
    ///
    /// One echo of an old report does not show that: after a partition, it is of the last that got through before.
    pub fn reaches(&self, peer: usize) -> bool {
        let (peer, silence_us) = (&self.peers[peer], self.config.silence_us);
        let is_steady = peer.echoed_us.saturating_sub(peer.echoed_before_us) <= silence_us;
        self.since(peer.echoed_us) <= silence_us
            && peer.answered_us.is_some_and(|sent_us| is_steady || self.since(sent_us) <= silence_us)
    }

    pub fn reachable(&self) -> impl Iterator<Item = usize> + '_ {
        self.config.peers().filter(|&peer| self.reaches(peer))
    }

    /// Whether it has known no arbiter for so long that its site seems to be cut off.
    pub fn is_cut_off(&self) -> bool {
        self.since(self.arbiter_known_us) > self.config.cut_off_us
    }

    /// These servers, for a person.
    pub fn names(&self, servers: impl Iterator<Item = usize>) -> String {
        servers.map(|server| self.config.roster.seats[server].name.as_str()).collect::<Vec<_>>().join(", ")
    }

    /// What a peer would give if asked. Unsaved batches stay at their site.
    pub fn offer_of(&self, peer: usize) -> &Vector {
        if self.config.is_near(peer) { &self.peers[peer].accepted } else { &self.peers[peer].visible }
    }

    /// What this server gives a peer that asks.
    pub fn offer_to(&self, peer: usize) -> &Vector {
        if self.config.is_near(peer) { self.replica.accepted() } else { self.replica.visible() }
    }

    /// Whether a peer is a member whose word on its disk still stands.
    ///
    /// It may have lost that disk, and started again with the help of neighbours that lacked something. Each of those has
    /// heard of a start. So its word counts beside a neighbour's only if it has answered since that neighbour last told of one.
    fn counts(&self, server: usize) -> bool {
        let peer = &self.peers[server];
        let neighbours = self.members.sets[self.config.roster.seats[server].site].iter().flatten();
        let others = neighbours.filter(|&&other| other != server).map(|&other| &self.peers[other]);
        let told_us = others.filter(|other| other.is_member()).map(|other| other.told_of_start_us);
        peer.is_member() && peer.answered_us >= Some(told_us.fold(peer.met_us, u64::max))
    }

    /// What `server` holds, if it is a member. Only members' disks count towards a majority.
    pub fn held_by(&self, server: usize) -> Option<&Vector> {
        if server == self.config.me {
            self.is_member().then(|| self.replica.held())
        } else {
            self.counts(server).then(|| &self.peers[server].held)
        }
    }

    /// What `server` holds in a form that settlement can use, if it is a member.
    pub fn kept_by(&self, server: usize) -> Option<&Vector> {
        if server == self.config.me {
            self.is_member().then_some(&self.kept)
        } else {
            self.counts(server).then(|| &self.peers[server].kept)
        }
    }

    /// The highest number that a majority of a site's servers have reached, in each set that counts.
    pub fn majority_at(&self, site: usize, value: impl Fn(usize) -> u64) -> u64 {
        self.members.sets[site].iter().map(|set| majority_of(set, &value)).min().unwrap_or(0)
    }

    /// How much of `source` a majority of `site` holds.
    pub fn site_holds(&self, site: usize, source: Source) -> u64 {
        self.majority_at(site, |server| self.held_by(server).map_or(0, |held| held.at(source)))
    }

    /// Whether a majority of this site holds all of these items.
    pub fn site_holds_all(&self, items: &Vector) -> bool {
        let holds =
            |server| self.held_by(server).is_some_and(|it| self.replica.ledger().expand(it).covers(items));
        self.majority_at(self.config.site(), |server| holds(server).into()) > 0
    }

    /// Whether an item would outlive the loss of a whole site: the majorities of two sites hold it.
    pub fn is_stable(&self, source: Source, seq: u64) -> bool {
        let spared =
            |server: usize| if server == self.config.me { self.spared } else { self.peers[server].spared };
        let has = |server| match source {
            Source::Rulings => self.kept_by(server).map_or(0, |kept| kept.rulings.max(spared(server))),
            Source::Stream(stream) => self.held_by(server).map_or(0, |held| held.get(stream)),
        };
        let sites = &self.members.serving_sites;
        sites.iter().filter(|&&site| self.majority_at(site, has) >= seq).nth(sites.len().min(2) - 1).is_some()
    }
}
