//! One question to one peer at a time for each purpose, given up on with growing patience.
//!
//! A request that is made again stays good. The answer that is furthest on is taken, and the others are stopped. So one that a
//! cut has broken off goes on from where it was.
//!
//! A server *claims* a purpose, in its reports, while it fetches for that from another site. Its neighbours wait, and find
//! that it has what they lack. When nobody claims, they take their turns in the order of their seats.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Purpose, Want};
use crate::context::Context;
use crate::message::Message;
use crate::peers::Peer;

/// Patience stops doubling after this many missed deadlines.
const MAX_DOUBLINGS: u32 = 5;
/// How long a whole layout or a file may take to begin, and a transfer may bring nothing, in request timeouts.
const WHOLE_LAYOUT: u64 = 8;
const STALL: u64 = 16;
/// A claim takes this many reports at most to be heard. It lasts as long again after the last answer.
const TURN_REPORTS: u64 = 10;

/// Names a request, and its answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ticket {
    pub purpose: Purpose,
    pub id: u64,
}

impl Ticket {
    /// Peers know one purpose for far gaps. This bit of an id, which they only send back, stands for the other.
    const OTHER: u64 = 1 << 63;

    fn for_peer(self) -> Self {
        match self.purpose {
            Purpose::OtherFarGap => Self { purpose: Purpose::FarGap, id: self.id | Self::OTHER },
            _ => self,
        }
    }

    fn as_made(self) -> Self {
        match self.id & Self::OTHER {
            0 => self,
            _ => Self { purpose: Purpose::OtherFarGap, id: self.id ^ Self::OTHER },
        }
    }
}

/// Whom to ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Choice {
    Peer(usize),
    /// Only another site can help, and it is a neighbour's turn.
    Later,
    Nobody,
}

#[derive(Default)]
pub(crate) struct Requests {
    requests: BTreeMap<Purpose, Request>,
    turns: BTreeMap<Purpose, Turn>,
    /// The peer at another site that last gave something. It has measured the room of its link.
    lenders: BTreeMap<Purpose, usize>,
    made: u64,
}

/// What has been asked for one purpose since its last answer.
struct Request {
    /// The first id of those.
    first_id: u64,
    peer: usize,
    stage: Stage,
    deadline_us: u64,
    /// The deadlines that have passed. Losing a peer says nothing of how long an answer takes.
    missed: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Asked,
    Arriving { transfer: u64 },
    Failed,
}

#[derive(Clone, Copy)]
enum Turn {
    /// No neighbour has claimed it between these times, all through which this server has wanted it.
    Wanted {
        since_us: u64,
        last_us: u64,
    },
    Claimed {
        used_us: u64,
    },
}

impl Purpose {
    /// The purpose whose turn it shares, since both may want the same items.
    fn turn(self) -> Purpose {
        match self {
            Purpose::Audit | Purpose::Refill => Purpose::Trailing,
            Purpose::OtherFarGap => Purpose::FarGap,
            _ => self,
        }
    }

    fn timeouts(self) -> u64 {
        use Purpose::*;
        if matches!(self, NearGap | FarGap | OtherFarGap | Judge | Audit) { 1 } else { WHOLE_LAYOUT }
    }
}

impl Context {
    /// Whether an answer is still awaited.
    pub fn awaits(&self, purpose: Purpose) -> bool {
        self.requests.requests.get(&purpose).is_some_and(|it| it.stage != Stage::Failed)
    }

    /// Whether it has begun to come.
    pub fn is_answering(&self, purpose: Purpose) -> bool {
        self.requests.requests.get(&purpose).is_some_and(|it| matches!(it.stage, Stage::Arriving { .. }))
    }

    /// The peer that was last asked, until its answer has come.
    pub fn asked(&self, purpose: Purpose) -> Option<usize> {
        self.requests.requests.get(&purpose).map(|it| it.peer)
    }

    /// How many deadlines have passed since the last answer.
    pub fn missed(&self, purpose: Purpose) -> u32 {
        self.requests.requests.get(&purpose).map_or(0, |it| it.missed)
    }

    /// The best peer to ask: not one whose disk hangs or that just failed, then one that is linked, then one of this site, then the
    /// last lender, then the last heard from.
    pub fn best_of(&self, purpose: Purpose, candidates: &[usize]) -> Option<usize> {
        let failed = self.requests.requests.get(&purpose).map(|it| it.peer);
        let lender = self.requests.lenders.get(&purpose);
        candidates.iter().copied().max_by_key(|&peer| {
            let Peer { is_hung, heard_us, .. } = self.peers[peer];
            (
                !is_hung,
                Some(peer) != failed,
                self.is_linked(peer),
                self.config.is_near(peer),
                Some(&peer) == lender,
                heard_us,
            )
        })
    }

    /// The same, in this server's turn. Call it at each tick until that comes.
    pub fn choose(&mut self, purpose: Purpose, candidates: &[usize]) -> Choice {
        match self.best_of(purpose, candidates) {
            Some(peer) if self.config.is_near(peer) || self.take_turn(purpose.turn(), peer) => {
                Choice::Peer(peer)
            }
            Some(_) => Choice::Later,
            None => Choice::Nobody,
        }
    }

    pub fn ask(&mut self, purpose: Purpose, peer: usize, want: Want) {
        let ticket = self.open(purpose, peer);
        self.send(peer, Message::Ask(want, ticket));
    }

    /// Starts waiting for `peer`, perhaps before the question is ready.
    pub fn open(&mut self, purpose: Purpose, peer: usize) -> Ticket {
        self.requests.made += 1;
        let (id, missed) = (self.numbered(self.requests.made), self.missed(purpose));
        let first_id = self.requests.requests.get(&purpose).map_or(id, |it| it.first_id);
        let Peer { echoed_us, answered_us, .. } = self.peers[peer];
        let round_trip_us = echoed_us.saturating_sub(answered_us.unwrap_or(echoed_us));
        let deadline_us =
            self.deadline_us(purpose.timeouts(), missed) + round_trip_us.min(self.config.silence_us);
        self.requests
            .requests
            .insert(purpose, Request { first_id, peer, stage: Stage::Asked, deadline_us, missed });
        Ticket { purpose, id }.for_peer()
    }

    /// No answer to what has been asked so far is wanted.
    pub fn withdraw(&mut self, purpose: Purpose) {
        self.requests.requests.remove(&purpose);
    }

    /// Notes an answer, and returns whether it is wanted.
    pub fn answered(&mut self, ticket: Ticket) -> bool {
        let ticket = ticket.as_made();
        self.is_good(ticket) && self.requests.requests.remove(&ticket.purpose).is_some()
    }

    /// Notes a piece of an answer, and returns whether the rest is wanted.
    pub(super) fn answer_moved(
        &mut self,
        ticket: Ticket,
        peer: usize,
        transfer: u64,
        arrived_bytes: usize,
    ) -> bool {
        let ticket = ticket.as_made();
        let (stage, deadline_us) =
            (Stage::Arriving { transfer }, self.deadline_us(STALL, self.missed(ticket.purpose)));
        let is_good = self.is_good(ticket);
        let Some(request) = self.requests.requests.get_mut(&ticket.purpose) else { return false };
        let is_first = (request.peer, request.stage) == (peer, stage)
            || !matches!(request.stage, Stage::Arriving { transfer: rival }
                if self.transfers.arrived_bytes(request.peer, rival) >= arrived_bytes);
        if is_good && is_first {
            (request.peer, request.stage, request.deadline_us) = (peer, stage, deadline_us);
            if self.config.is_far(peer) {
                self.requests.lenders.insert(ticket.purpose, peer);
            }
        }
        is_good && is_first
    }

    /// Notes that an answer has been stopped, since another transfer brings the same.
    pub(super) fn answer_declined(&mut self, ticket: Ticket) {
        let request = self.requests.requests.get_mut(&ticket.as_made().purpose);
        request.filter(|it| it.stage == Stage::Asked).into_iter().for_each(|it| it.stage = Stage::Failed);
    }

    pub fn claims(&self) -> Vec<Purpose> {
        let turns = self.requests.turns.iter();
        turns.filter(|(_, turn)| matches!(turn, Turn::Claimed { .. })).map(|(&purpose, _)| purpose).collect()
    }

    pub(super) fn claim(&mut self, purpose: Purpose) {
        self.requests.turns.insert(purpose.turn(), Turn::Claimed { used_us: self.now_us() });
    }

    /// A request fails if its peer or its answer is lost, or its deadline passes.
    pub fn tick_requests(&mut self) {
        let mut requests = std::mem::take(&mut self.requests.requests);
        for request in requests.values_mut().filter(|it| it.stage != Stage::Failed) {
            let is_lost = !self.reaches(request.peer)
                || matches!(request.stage, Stage::Arriving { transfer } if !self.transfers.is_kept(request.peer, transfer));
            if is_lost || self.now_us() >= request.deadline_us {
                request.stage = Stage::Failed;
                self.requests.lenders.retain(|_, lender| *lender != request.peer);
                request.missed += u32::from(!is_lost);
            }
        }
        self.requests.requests = requests;
        let mut turns = std::mem::take(&mut self.requests.turns);
        turns.retain(|&purpose, turn| match turn {
            Turn::Claimed { used_us } if self.expected(purpose).next().is_some() => {
                *used_us = self.now_us();
                true
            }
            Turn::Claimed { used_us: last_us } | Turn::Wanted { last_us, .. } => {
                self.since(*last_us) <= self.turn_us()
            }
        });
        self.requests.turns = turns;
    }

    /// The id of this run's request or transfer of a number. Another run's are far from it.
    pub(super) fn numbered(&self, number: u64) -> u64 {
        (self.stream.run >> 16) + number
    }

    fn is_good(&self, Ticket { purpose, id }: Ticket) -> bool {
        let last_id = self.numbered(self.requests.made);
        self.requests.requests.get(&purpose).is_some_and(|it| (it.first_id..=last_id).contains(&id))
    }

    fn deadline_us(&self, timeouts: u64, missed: u32) -> u64 {
        self.now_us() + ((timeouts * self.config.request_timeout_us) << missed.min(MAX_DOUBLINGS))
    }

    fn turn_us(&self) -> u64 {
        TURN_REPORTS * self.config.report_interval_us
    }

    /// The peers that it expects an answer from. A request that has waited in vain holds up no other.
    fn expected(&self, turn: Purpose) -> impl Iterator<Item = usize> {
        let is_hopeful =
            |it: &Request| it.stage != Stage::Failed && (it.stage != Stage::Asked || it.missed == 0);
        let requests = self.requests.requests.iter();
        requests.filter(move |(purpose, it)| purpose.turn() == turn && is_hopeful(it)).map(|(_, it)| it.peer)
    }

    fn take_turn(&mut self, turn: Purpose, source: usize) -> bool {
        let is_rival = |&other: &usize| {
            let peer = &self.peers[other];
            // What it fetches is no help if its log does not reach back to this server.
            let can_pass_on = turn != Purpose::FarGap || self.replica.accepted().covers(&peer.floor);
            self.config.is_near(other)
                && !peer.is_hung
                && self.since(peer.heard_us) <= 2 * self.turn_us()
                && can_pass_on
        };
        let site = |server: usize| self.config.roster.seats[server].site;
        let could_fetch = |peer: &Peer| {
            let mut there = self.config.peers().filter(|&server| site(server) == site(source));
            !self.is_linked(source) || there.any(|server| !peer.link.unlinked.contains(&server))
        };
        let (me, now_us, rivals) = (self.config.me, self.now_us(), || self.linked().filter(is_rival));
        let claimant =
            rivals().find(|&it| self.peers[it].claims.contains(&turn) && could_fetch(&self.peers[it]));
        let since_us = match self.requests.turns.get(&turn) {
            Some(Turn::Claimed { .. }) if claimant.is_none_or(|other| me < other) => {
                let is_in_the_way = |peer| turn != Purpose::FarGap || site(peer) == site(source);
                let is_free =
                    !self.expected(turn).any(|peer| self.config.is_far(peer) && is_in_the_way(peer));
                self.claim(turn);
                return is_free;
            }
            Some(&Turn::Wanted { since_us, .. }) if claimant.is_none() => since_us,
            _ => now_us,
        };
        let wait_us = rivals().filter(|&other| other < me).count() as u64 * self.turn_us();
        let has_come = claimant.is_none() && self.since(since_us) >= wait_us;
        let wanted = Turn::Wanted { since_us, last_us: now_us };
        self.requests.turns.insert(turn, if has_come { Turn::Claimed { used_us: now_us } } else { wanted });
        has_come
    }
}
