//! Keeping this server's trailing copy supplied with rulings and batches.
//!
//! When the log lacks what the trailing copy needs, it is *stuck*. The arbiter's then reads from a peer's
//! log, or takes over any trailing copy that is further on. The others wait until a peer's has passed the
//! whole hole and take that over, so that a long cut is worked through once and not at every server.

use std::sync::Arc;

use crate::Notice;
use crate::context::Context;
use crate::item::{BySource, Item, Source};
use crate::message::{Extent, Message, Purpose};
use crate::record::{Place, TrailingCheckpoint};
use crate::request::{Request, WHOLE_LAYOUT};
use crate::shelf::Shelf;
use crate::supply::{Reader, Supply};
use crate::workers::{Need, Progress, TrailingTask};

#[derive(Default)]
pub(crate) struct Settlement {
    progress: Progress,
    /// Jobs and local reads that will each bring a new `Progress`.
    outstanding: usize,
    request: Request,
    is_stuck: bool,
    /// Since when it has been stuck with no peer able to help.
    hopeless_us: Option<u64>,
}

impl Settlement {
    pub fn new(place: Place) -> Self {
        Self { progress: Progress { place, need: None }, ..Self::default() }
    }

    pub fn place(&self) -> &Place {
        &self.progress.place
    }

    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    /// How far the trailing copy has come, if a peer could have it.
    pub fn on_offer(&self) -> Option<Extent> {
        (!self.is_stuck || self.progress.need.is_none()).then(|| self.place().extent())
    }

    pub fn is_hopeless(&self, cx: &Context) -> bool {
        self.hopeless_us.is_some_and(|since_us| cx.since(since_us) >= cx.config.rebase_after_us)
    }

    pub fn progressed(&mut self, progress: Progress) {
        self.progress = progress;
        self.outstanding -= 1;
    }

    /// Takes the answer to a read of this server's own disk.
    pub fn read_here(&mut self, cx: &mut Context, items: Vec<Arc<Item>>) {
        self.outstanding -= 1;
        self.work(cx, TrailingTask::Take(items));
    }

    pub fn read_there(&mut self, cx: &mut Context, peer: usize, id: u64, items: Vec<Arc<Item>>) {
        self.request.answered(peer, Some(id));
        if !items.is_empty() && self.outstanding == 0 {
            cx.notice(Notice::ReadForTrailing(items.len()));
            self.work(cx, TrailingTask::Take(items));
        }
    }

    pub fn fetched(&mut self, cx: &mut Context, peer: usize, checkpoint: Arc<TrailingCheckpoint>) {
        self.request.answered(peer, None);
        let (theirs, ours) = (&checkpoint.place, self.place());
        if self.is_stuck && self.outstanding == 0 && theirs.done.rulings > ours.done.rulings {
            cx.notice(Notice::FetchedTrailing(peer));
            self.install(cx, checkpoint);
        }
    }

    pub fn install(&mut self, cx: &mut Context, checkpoint: Arc<TrailingCheckpoint>) {
        self.work(cx, TrailingTask::Install(checkpoint));
    }

    pub fn poll(&mut self, cx: &mut Context, shelf: &Shelf, supply: &mut Supply, is_arbiter: bool) {
        if self.outstanding > 0 {
            return;
        }
        if self.progress.need.is_none() && shelf.wants_trailing_checkpoint(&self.place().done) {
            return self.work(cx, TrailingTask::Save);
        }
        let Some(need) = self.need(cx) else {
            (self.is_stuck, self.hopeless_us) = (false, None);
            return;
        };
        let is_current = self.place().epoch >= cx.replica.ledger().rulings.epoch;
        match need.within(cx.replica.floor()).filter(|_| is_current) {
            Some(upto) => {
                (self.is_stuck, self.hopeless_us) = (false, None);
                let reader = Reader { server: cx.config.me, purpose: Purpose::Trailing, id: 0 };
                self.outstanding += 1;
                if let Some(items) = supply.read(cx, shelf, reader, need.after, upto) {
                    self.read_here(cx, items);
                }
            }
            None => {
                self.is_stuck = true;
                let has_hope =
                    self.request.is_open(cx) || self.seek_help(cx, is_current.then_some(need), is_arbiter);
                self.hopeless_us = (is_arbiter && !has_hope).then(|| self.hopeless_us.unwrap_or(cx.now_us()));
            }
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

    /// Asks a peer for what would get the trailing copy moving, and returns whether there was one to ask.
    /// Without a `need`, the trailing copy is from before a rebase.
    fn seek_help(&mut self, cx: &mut Context, need: Option<Need>, is_arbiter: bool) -> bool {
        let mut wanted = Extent { epoch: cx.replica.ledger().rulings.epoch, ..Extent::default() };
        if !is_arbiter {
            wanted.done.clone_from(cx.replica.floor());
        }
        wanted.done.raise(Source::Rulings, self.place().done.rulings + 1);
        if let Some(need) = need.filter(|_| is_arbiter) {
            let next = need.after.at(need.starved) + 1;
            let has_log = |&peer: &usize| {
                need.within(&cx.peers[peer].floor).is_some() && cx.offer_of(peer).at(need.starved) >= next
            };
            if let Some(peer) = self.request.choose(cx, cx.reachable().filter(has_log)) {
                let (id, upto) =
                    (self.request.open(cx, peer, WHOLE_LAYOUT), need.within(&cx.peers[peer].floor));
                cx.send(peer, Message::Ask { id, purpose: Purpose::Trailing, after: need.after, upto });
                return true;
            }
        }
        let has_it = |&peer: &usize| cx.peers[peer].trailing.as_ref().is_some_and(|it| it.covers(&wanted));
        let Some(peer) = self.request.choose(cx, cx.reachable().filter(has_it)) else { return false };
        self.request.open(cx, peer, WHOLE_LAYOUT);
        cx.send(peer, Message::AskTrailing(wanted));
        true
    }

    fn work(&mut self, cx: &mut Context, task: TrailingTask) {
        self.outstanding += 1;
        self.hopeless_us = None;
        cx.work(task);
    }
}
