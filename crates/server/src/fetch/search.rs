//! Looking among the peers for files that this server lacks, by their names.
//!
//! One is sought at a time, of each peer in reach, and of this site's first. A *round*
//! ends when that has been done for every name. A file is *lost* once the cluster could do without all the peers that have not
//! answered that they lack it. It is still asked for, ever more seldom.

use std::collections::{BTreeMap, BTreeSet};

use super::{Choice, Goods, Purpose, Want};
use crate::context::Context;

/// The pause after a round is this many silences. It doubles after each further one, this often.
const PAUSE_SILENCES: u64 = 2;
const MAX_DOUBLINGS: u32 = 3;
/// How many one request names.
const MOST_VOLUMES: usize = 16;

pub(crate) struct Search {
    purpose: Purpose,
    in_hand: Option<InHand>,
    /// The last that was asked for. An answer may come even after its round.
    last: String,
    /// Those that no peer gave in this round.
    skipped: BTreeSet<String>,
    /// Those that no peer gave in any, each with the peers that answered that they lack it.
    missed: BTreeMap<String, BTreeSet<usize>>,
    rounds: u32,
    paused_until_us: u64,
    reached: usize,
    /// The version of the roster that the answers were given under.
    roster: u64,
}

#[derive(Default)]
struct InHand {
    name: String,
    asked: Vec<usize>,
    denied: BTreeSet<usize>,
    /// Whether it has waited for its turn since it asked its neighbours.
    has_waited: bool,
}

impl Search {
    pub fn new(purpose: Purpose) -> Self {
        Self {
            purpose,
            in_hand: None,
            last: String::new(),
            skipped: BTreeSet::new(),
            missed: BTreeMap::new(),
            rounds: 0,
            paused_until_us: 0,
            reached: 0,
            roster: 0,
        }
    }

    pub fn has_missed(&self, name: &str) -> bool {
        self.missed.contains_key(name)
    }

    /// Whether no peer has given a file in this round.
    pub fn has_skipped(&self, name: &str) -> bool {
        self.skipped.contains(name)
    }

    pub fn try_again(&mut self, name: &str) {
        self.skipped.remove(name);
        self.paused_until_us = 0;
    }

    /// The peers that may have a file which none has given.
    pub fn silent(&self, cx: &Context, name: &str) -> Option<Vec<usize>> {
        let denied = self.missed.get(name)?;
        Some(cx.config.peers().filter(|peer| !denied.contains(peer)).collect())
    }

    pub fn is_lost(&self, cx: &Context, name: &str) -> bool {
        self.silent(cx, name).is_some_and(|silent| cx.config.roster.can_do_without(silent))
    }

    /// Forgets which files no peer had.
    pub fn start_again(&mut self) {
        self.skipped.clear();
        self.missed.clear();
    }

    /// Takes an answer, and returns the name that it is for.
    pub fn answered(&mut self, peer: usize, goods: &Goods) -> &str {
        if let Some(InHand { asked, denied, .. }) = self.in_hand.as_mut().filter(|it| it.name == self.last) {
            // A late answer has ended the request to the next peer.
            asked.pop_if(|next| *next != peer);
            denied.extend(matches!(goods, Goods::Nothing).then_some(peer));
        }
        &self.last
    }

    /// Call it at each tick while a file is being stored, since neighbours cannot have that yet.
    pub fn keep_turn(&self, cx: &mut Context) {
        if self.in_hand.is_some() && cx.claims().contains(&self.purpose) {
            cx.claim(self.purpose);
        }
    }

    /// Call it at all other ticks. A file that there is no room for is missed.
    pub fn poll(&mut self, cx: &mut Context, lacking: &[String], has_room: bool) {
        if lacking.is_empty() {
            (self.in_hand, self.rounds) = (None, 0);
            cx.withdraw(self.purpose);
            return self.start_again();
        }
        // A newcomer that lacked a file may have had it since from a server that is gone.
        if std::mem::replace(&mut self.roster, cx.config.roster.version) < self.roster {
            self.start_again();
            self.in_hand.iter_mut().for_each(|it| it.denied.clear());
        }
        if std::mem::replace(&mut self.reached, cx.reachable().count()) < self.reached {
            (self.rounds, self.paused_until_us) = (0, 0);
        }
        if cx.awaits(self.purpose) {
            return;
        }
        let is_paused = cx.now_us() < self.paused_until_us;
        let is_due = |name: &&String| !(self.skipped.contains(*name) || is_paused && self.has_missed(name));
        let next = lacking.iter().find(is_due).map(|name| InHand { name: name.clone(), ..InHand::default() });
        match self.in_hand.take().filter(|it| lacking.contains(&it.name)).or(next) {
            Some(in_hand) => self.ask_next(cx, in_hand, lacking, has_room),
            None if is_paused => {}
            None => {
                let pause_us = (PAUSE_SILENCES * cx.config.silence_us) << self.rounds;
                (self.rounds, self.paused_until_us) =
                    (MAX_DOUBLINGS.min(self.rounds + 1), cx.now_us() + pause_us);
                let skipped = std::mem::take(&mut self.skipped);
                let stale =
                    self.missed.keys().filter(|&name| !skipped.contains(name) && !self.is_lost(cx, name));
                Vec::from_iter(stale.cloned()).iter().for_each(|name| _ = self.missed.remove(name));
            }
        }
    }

    /// A round trip costs the same for a small volume, so others come along while the disk has room.
    fn want(&self, cx: &Context, name: &str, lacking: &[String]) -> Want {
        if self.purpose != Purpose::Volume || cx.is_cramped {
            return Want::File(name.into());
        }
        let others = lacking.iter().filter(|it| *it != name && !self.has_missed(it)).cloned();
        Want::Volumes([name.into()].into_iter().chain(others).take(MOST_VOLUMES).collect())
    }

    fn ask_next(&mut self, cx: &mut Context, mut it: InHand, lacking: &[String], has_room: bool) {
        let peers = Vec::from_iter(cx.reachable().filter(|peer| has_room && !it.asked.contains(peer)));
        match cx.choose(self.purpose, &peers) {
            Choice::Later => it.has_waited = true,
            Choice::Peer(_) | Choice::Nobody if std::mem::take(&mut it.has_waited) => {
                it.asked.retain(|&peer| !cx.config.is_near(peer) || !it.denied.remove(&peer))
            }
            Choice::Peer(peer) => {
                if std::mem::replace(&mut self.last, it.name.clone()) != it.name {
                    cx.withdraw(self.purpose);
                }
                cx.ask(self.purpose, peer, self.want(cx, &it.name, lacking));
                it.asked.push(peer);
            }
            Choice::Nobody => {
                if self.is_lost(cx, &it.name) {
                    it.denied.extend(&self.missed[&it.name]);
                }
                self.skipped.insert(it.name.clone());
                self.missed.insert(it.name, it.denied);
                return;
            }
        }
        self.in_hand = Some(it);
    }
}
