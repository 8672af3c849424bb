//! Hearing of the rulings that were made while this server was down, or stood still.
//!
//! Its own site may have missed them too, and one may have shut a user out. So it asks every site, and is **briefed** once it
//! shows the rulings of all who have answered, and
//!
//! | these have answered | after |
//! |---|---|
//! | most of each site | no wait |
//! | most of all servers, as a ruling takes | a silence |
//! | anybody, or nobody | [`BRIEFING_US`] |
//!
//! It goes on fetching what a peer in its reach has told of for up to [`LONGEST_BRIEFING_US`].

use super::Server;
use crate::context::Context;

/// How long a node waits for word of the users before it goes by what it knows.
pub const BRIEFING_US: u64 = 5_000_000;
const LONGEST_BRIEFING_US: u64 = 6 * BRIEFING_US;
/// A node that stands still for this long may have been passed over by a change that takes rights away.
pub const LAPSE_US: u64 = 2_500_000;

/// Why a server may have missed rulings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lapse {
    /// It has just started.
    Start,
    /// It has stood still.
    Pause,
}

pub(super) struct Briefing {
    lapse: Option<Lapse>,
    asked_us: u64,
    polled_us: u64,
    /// By server: the rulings that it had when it first answered.
    told: Vec<Option<u64>>,
}

impl Briefing {
    pub fn new(cx: &Context) -> Self {
        Self { lapse: Some(Lapse::Start), asked_us: cx.now_us(), polled_us: cx.now_us(), told: Vec::new() }
    }

    pub fn poll(&mut self, cx: &Context) {
        let has_paused = cx.since(std::mem::replace(&mut self.polled_us, cx.now_us())) >= LAPSE_US;
        if has_paused || !cx.is_member() {
            *self = Self { lapse: self.lapse.or(Some(Lapse::Pause)), ..Self::new(cx) };
        }
        if self.lapse.is_some() && cx.is_member() && self.is_done(cx) {
            self.lapse = None;
        }
    }

    fn is_done(&mut self, cx: &Context) -> bool {
        self.told.resize(cx.peers.len(), None);
        for server in cx.config.peers() {
            let peer = &cx.peers[server];
            if peer.is_member() && peer.answered_us >= Some(self.asked_us) {
                self.told[server].get_or_insert(peer.accepted.rulings);
            }
        }
        let waited_us = cx.since(self.asked_us);
        let is_ahead = |peer: usize| self.told[peer] > Some(cx.replica.visible().rulings);
        if cx.config.peers().any(|peer| is_ahead(peer) && (waited_us < BRIEFING_US || cx.reaches(peer))) {
            return waited_us >= LONGEST_BRIEFING_US;
        }
        let has_answered = |server: usize| server == cx.config.me || self.told[server].is_some();
        let voters = &cx.panel().voters;
        cx.members.serving_sites.iter().all(|&site| cx.majority_at(site, |it| has_answered(it).into()) > 0)
            || waited_us >= cx.config.silence_us
                && 2 * voters.iter().filter(|&&voter| has_answered(voter)).count() > voters.len()
            || waited_us >= BRIEFING_US
    }
}

impl Server {
    /// Why its register may lack rulings that other sites have made, until it is briefed.
    pub fn lapse(&self) -> Option<Lapse> {
        self.briefing.lapse
    }
}
