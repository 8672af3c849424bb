//! One question to one peer at a time, given up on with growing patience.

use crate::context::Context;
use crate::peers::Peer;

/// Patience stops doubling after this many missed deadlines.
const MAX_DOUBLINGS: u32 = 5;
/// A whole layout is given this many times as long as a window of items.
pub(crate) const WHOLE_LAYOUT: u64 = 8;

#[derive(Default)]
pub(crate) struct Request {
    /// Counts the requests made.
    id: u64,
    peer: Option<usize>,
    deadline_us: Option<u64>,
    has_failed: bool,
    /// The deadlines that have passed since the last answer. Losing a peer says nothing of how long an answer takes.
    missed: u32,
}

impl Request {
    /// Whether an answer is still awaited. It fails if the peer is lost, or the deadline passes with nothing arriving.
    pub fn is_open(&mut self, cx: &Context) -> bool {
        let is_lost = self.peer.is_some_and(|peer| !cx.reaches(peer));
        let is_arriving = self.peer.is_some_and(|peer| cx.arriving_from(peer).is_some());
        let is_late = |deadline_us: &mut u64| is_lost || cx.now_us() >= *deadline_us && !is_arriving;
        if self.deadline_us.take_if(is_late).is_some() {
            self.has_failed = true;
            self.missed += u32::from(!is_lost);
        }
        self.deadline_us.is_some()
    }

    /// How many deadlines have passed since the last answer.
    pub fn missed(&self) -> u32 {
        self.missed
    }

    /// The best peer to ask: not one whose disk hangs or that just failed, then one that is linked, then one of this site, then the last heard from.
    pub fn choose(&self, cx: &Context, candidates: impl Iterator<Item = usize>) -> Option<usize> {
        let failed = self.peer.filter(|_| self.has_failed);
        candidates.max_by_key(|&peer| {
            let Peer { is_hung, heard_us, .. } = cx.peers[peer];
            (!is_hung, Some(peer) != failed, cx.is_linked(peer), cx.config.is_near(peer), heard_us)
        })
    }

    /// Starts waiting for `peer`, for `scale` times the usual time, and returns the request's id.
    pub fn open(&mut self, cx: &Context, peer: usize, scale: u64) -> u64 {
        let patience_us = (scale * cx.config.request_timeout_us) << self.missed.min(MAX_DOUBLINGS);
        self.id += 1;
        self.peer = Some(peer);
        self.deadline_us = Some(cx.now_us() + patience_us);
        self.id
    }

    /// Notes an answer, with its request's id if it names one. Returns whether it is to the last request.
    pub fn answered(&mut self, peer: usize, id: Option<u64>) -> bool {
        let is_awaited = self.peer == Some(peer) && id.is_none_or(|id| id == self.id);
        if is_awaited {
            (self.peer, self.deadline_us, self.has_failed, self.missed) = (None, None, false, 0);
        }
        is_awaited
    }
}
