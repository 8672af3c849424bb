//! Keeping this server's trailing copy supplied with rulings and batches.
//!
//! Reads run one window ahead of the trailing copy. When the log lacks what it needs, it is *stuck*. The
//! arbiter's then reads from a peer's log, or takes over any trailing copy that is further on. The others
//! wait until a peer's has passed the whole hole and take that over, so that a long cut is worked through
//! once and not at every server.
//!
//! It is stuck too while a cut waits for [volumes](crate::volumes), until those come or a peer has passed the cut.

use std::sync::Arc;

use bytes::Bytes;
use loft_wire::Vector;

use crate::Notice;
use crate::context::Context;
use crate::item::{BySource, Source};
use crate::message::{Extent, Message, Purpose};
use crate::record::{Place, TrailingCheckpoint};
use crate::request::{Request, WHOLE_LAYOUT};
use crate::shelf::Shelf;
use crate::spool::Spool;
use crate::supply::{Reader, Supply};
use crate::volumes::Volumes;
use crate::workers::{Need, Progress, TrailingTask};

#[derive(Default)]
pub(crate) struct Settlement {
    /// The lane's last word, with `need` moved on past what it has been given since.
    progress: Progress,
    /// Jobs that will each bring a new `Progress`.
    working: usize,
    is_reading: bool,
    request: Request,
    volumes: Volumes,
    is_stuck: bool,
    /// Since when it has been stuck with no peer able to help.
    hopeless_us: Option<u64>,
}

impl Settlement {
    pub fn new(progress: Progress) -> Self {
        Self { progress, ..Self::default() }
    }

    /// It could take settlement up again for any edit after this time.
    pub fn reach_us(&self) -> u64 {
        self.progress.past.from_us
    }

    /// Whether peers may have a part of the past that is in neither this log nor this trailing copy and its volumes.
    pub fn lacks_past(&self, cx: &Context) -> bool {
        let needed = Extent { epoch: cx.replica.ledger().rulings.epoch, done: cx.replica.floor().clone() };
        !self.place().extent().covers(&needed) || self.volumes.may_be_elsewhere(cx, &self.progress.past)
    }

    fn is_in_cut(&self) -> bool {
        self.progress.need.is_some() || self.progress.past.awaited > 0
    }

    pub fn place(&self) -> &Place {
        &self.progress.place
    }

    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    /// How far the trailing copy has come, if a peer could have it.
    pub fn on_offer(&self) -> Option<Extent> {
        (!self.is_stuck || !self.is_in_cut()).then(|| self.place().extent())
    }

    pub fn is_hopeless(&self, cx: &Context) -> bool {
        // Most of the wait is for a peer that may come back, or finish the cut itself.
        let is_stuck_too = |peer| cx.reaches(peer) && cx.peers[peer].is_member() && cx.peers[peer].stuck;
        let wait_us = || cx.config.rebase_after_us / if cx.config.peers().all(is_stuck_too) { 10 } else { 1 };
        self.hopeless_us.is_some_and(|since_us| cx.since(since_us) >= wait_us())
    }

    pub fn progressed(&mut self, mut progress: Progress) {
        self.working -= 1;
        if let (Some(new), Some(old), 1..) = (&mut progress.need, &self.progress.need, self.working) {
            new.after.join(&old.after);
        }
        self.progress = progress;
    }

    /// Takes the answer to a read of this server's own log.
    pub fn read_here(&mut self, cx: &mut Context, spool: Spool) {
        self.is_reading = false;
        self.give(cx, spool);
    }

    pub fn read_there(&mut self, cx: &mut Context, peer: usize, id: u64, spool: Spool) {
        if self.request.answered(peer, Some(id)) && spool.count() > 0 {
            cx.notice(Notice::ReadForTrailing(spool.count()));
            self.give(cx, spool);
        }
    }

    pub fn fetched(&mut self, cx: &mut Context, peer: usize, checkpoint: Arc<TrailingCheckpoint>) {
        self.request.answered(peer, None);
        if self.is_stuck && self.working == 0 && checkpoint.place.done.rulings > self.place().done.rulings {
            cx.notice(Notice::FetchedTrailing(peer));
            self.install(cx, checkpoint);
        }
    }

    pub fn volume_came(&mut self, cx: &mut Context, peer: usize, id: u64, contents: Option<Bytes>) {
        self.volumes.answered(peer, id, contents.is_some());
        contents.into_iter().for_each(|contents| self.work(cx, TrailingTask::Shelve(contents)));
    }

    pub fn install(&mut self, cx: &mut Context, checkpoint: Arc<TrailingCheckpoint>) {
        self.work(cx, TrailingTask::Install(checkpoint));
    }

    pub fn poll(&mut self, cx: &mut Context, shelf: &Shelf, supply: &mut Supply, is_arbiter: bool) {
        if self.working > usize::from(self.progress.need.is_some()) {
            return;
        }
        if self.working == 0 {
            self.volumes.poll(cx, &self.progress.past);
        }
        if !self.is_in_cut() && shelf.wants_trailing_checkpoint(&self.place().done) {
            return self.work(cx, TrailingTask::Save);
        }
        // A trailing copy from before a rebase is given nothing more.
        let is_current = self.place().epoch >= cx.replica.ledger().rulings.epoch;
        let mut is_stuck = !is_current || self.progress.past.awaited > 0;
        if let Some(need) = self.need(cx).filter(|_| !is_stuck) {
            let logged = cx.replica.floor().at(need.starved)..cx.replica.accepted().at(need.starved);
            is_stuck = !logged.contains(&need.after.at(need.starved));
            self.read_own_log(cx, shelf, supply, &need);
            if is_arbiter && !self.request.is_open(cx) {
                self.read_peers_log(cx, &need);
            }
        }
        if self.working == 0 {
            self.is_stuck = is_stuck;
            let has_hope = !is_stuck
                || self.request.is_open(cx)
                || self.fetch(cx, is_arbiter)
                || self.volumes.may_come(&self.progress.past);
            self.hopeless_us = (is_arbiter && !has_hope).then(|| self.hopeless_us.unwrap_or(cx.now_us()));
        }
    }

    fn need(&self, cx: &Context) -> Option<Need> {
        let (done, visible) = (&self.place().done, cx.replica.visible());
        self.progress.need.clone().or_else(|| {
            (visible.rulings > done.rulings).then(|| Need {
                starved: Source::Rulings,
                after: done.clone(),
                upto: visible.only(|source, _| source == Source::Rulings),
            })
        })
    }

    fn read_own_log(&mut self, cx: &mut Context, shelf: &Shelf, supply: &mut Supply, need: &Need) {
        let mut upto = need.within(cx.replica.floor());
        upto.meet(cx.replica.accepted());
        if !self.is_reading && !need.after.covers(&upto) {
            self.is_reading = true;
            let reader = Reader { server: cx.config.me, purpose: Purpose::Trailing, id: 0 };
            if let Some(items) = supply.read(cx, shelf, reader, need.after.clone(), upto) {
                self.read_here(cx, items.into_iter().collect());
            }
        }
    }

    fn read_peers_log(&mut self, cx: &mut Context, need: &Need) {
        if need.after.covers_both(&need.upto, cx.replica.floor()) {
            return;
        }
        let supply = |peer: usize| -> Vector {
            let mut upto = need.within(&cx.peers[peer].floor);
            upto.meet(cx.replica.floor());
            upto.meet(cx.offer_of(peer));
            upto
        };
        let able = cx.reachable().filter(|&peer| !need.after.covers(&supply(peer)));
        if let Some(peer) = self.request.choose(cx, able) {
            let (id, upto) = (self.request.open(cx, peer, WHOLE_LAYOUT), Some(supply(peer)));
            cx.send(peer, Message::Ask { id, purpose: Purpose::Trailing, after: need.after.clone(), upto });
        }
    }

    /// Asks for a peer's trailing copy, and returns whether anyone has one that would help.
    fn fetch(&mut self, cx: &mut Context, is_arbiter: bool) -> bool {
        let mut wanted = Extent { epoch: cx.replica.ledger().rulings.epoch, ..Extent::default() };
        if !is_arbiter {
            wanted.done.clone_from(cx.replica.floor());
        }
        wanted.done.raise(Source::Rulings, self.place().done.rulings + 1);
        let has_it = |&peer: &usize| cx.peers[peer].trailing.as_ref().is_some_and(|it| it.covers(&wanted));
        let Some(peer) = self.request.choose(cx, cx.reachable().filter(has_it)) else { return false };
        self.request.open(cx, peer, WHOLE_LAYOUT);
        cx.send(peer, Message::AskTrailing(wanted));
        true
    }

    fn give(&mut self, cx: &mut Context, spool: Spool) {
        if let Some(need) = &mut self.progress.need {
            for (&stream, run) in &spool.runs {
                if run.after == need.after.get(stream) {
                    need.after.advance(stream, run.last);
                }
            }
        }
        self.work(cx, TrailingTask::Take(spool));
    }

    fn work(&mut self, cx: &mut Context, task: TrailingTask) {
        self.working += 1;
        self.hopeless_us = None;
        cx.work(task);
    }
}
