//! Copying from peers the volumes of past edits that this server lacks, as before it takes over a trailing copy.
//!
//! One is asked for at a time, of each peer in turn, and of this site's first. Then comes the peer that gave the last.

use std::collections::{BTreeMap, BTreeSet};

use crate::context::Context;
use crate::message::Message;
use crate::request::{Request, WHOLE_LAYOUT};
use crate::workers::Past;

/// Once every peer has been asked for every volume in vain, so many silences pass before they are asked again.
const PAUSE_SILENCES: u64 = 3;

#[derive(Default)]
pub(crate) struct Volumes {
    request: Request,
    /// The volume in hand, and the peers that have been asked for it.
    wanted: Option<(String, BTreeSet<usize>)>,
    /// Those that no peer had in this round, and in any.
    skipped: BTreeSet<String>,
    missed: BTreeSet<String>,
    /// The peers that have answered that they lack each.
    denied: BTreeMap<String, BTreeSet<usize>>,
    paused_until_us: u64,
    /// The peer at another site that last had a volume.
    lender: Option<usize>,
}

impl Volumes {
    /// Whether the volumes that a cut or a take-over waits for may yet come.
    pub fn may_come(&self, past: &Past) -> bool {
        past.urgent > 0 && !past.lacking[..past.urgent].iter().any(|name| self.missed.contains(name))
    }

    /// Forgets which volumes no peer had.
    pub fn start_again(&mut self) {
        self.skipped.clear();
        self.missed.clear();
    }

    /// Whether it lacks a volume that some server may have.
    pub fn may_be_elsewhere(&self, cx: &Context, past: &Past) -> bool {
        past.lacking.iter().any(|name| {
            let has_denied = |peer: &usize| self.denied.get(name).is_some_and(|peers| peers.contains(peer));
            !cx.config.roster.can_do_without(cx.config.peers().filter(|peer| !has_denied(peer)))
        })
    }

    pub fn answered(&mut self, cx: &Context, peer: usize, id: u64, has_it: bool) {
        if has_it && cx.config.is_far(peer) {
            self.lender = Some(peer);
        }
        if self.request.answered(peer, Some(id))
            && let Some((name, _)) = self.wanted.as_ref().filter(|_| !has_it)
        {
            self.denied.entry(name.clone()).or_default().insert(peer);
        }
    }

    /// A volume that there is no room for counts as one that no peer has.
    pub fn poll(&mut self, cx: &mut Context, past: &Past, has_room: bool) {
        if past.lacking.is_empty() {
            self.missed.clear();
            self.denied.clear();
            return;
        }
        let is_paused = cx.now_us() < self.paused_until_us && !self.may_come(past);
        if is_paused || self.request.is_open(cx) {
            return;
        }
        self.wanted.take_if(|(name, _)| !past.lacking.contains(name));
        // A site's servers start at different places, so that most volumes cross from another site only once.
        let start = if past.urgent > 0 { 0 } else { cx.config.me % 3 * past.lacking.len() / 3 };
        let mut names = past.lacking[start..].iter().chain(&past.lacking[..start]);
        let next = || Some((names.find(|&name| !self.skipped.contains(name))?.clone(), BTreeSet::new()));
        let Some((name, mut asked)) = self.wanted.take().or_else(next) else {
            self.skipped.clear();
            self.paused_until_us = cx.now_us() + PAUSE_SILENCES * cx.config.silence_us;
            return;
        };
        let unasked = || cx.reachable().filter(|peer| has_room && !asked.contains(peer));
        let likely = unasked().filter(|&peer| cx.config.is_near(peer) || Some(peer) == self.lender);
        match self
            .request
            .choose(cx, likely.filter(|&peer| !cx.peers[peer].is_hung))
            .or_else(|| self.request.choose(cx, unasked()))
        {
            Some(peer) => {
                let id = self.request.open(cx, peer, WHOLE_LAYOUT);
                cx.send(peer, Message::AskVolume { id, name: name.clone() });
                asked.insert(peer);
                self.wanted = Some((name, asked));
            }
            None => {
                self.missed.insert(name.clone());
                self.skipped.insert(name);
            }
        }
    }
}
