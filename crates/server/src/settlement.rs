//! Keeping this server's trailing copy supplied with rulings and batches.
//!
//! Reads run one window ahead of the trailing copy. When the log lacks what it needs, it is *stuck*, and reads from a
//! peer's log. If no peer in reach has that, or only another site has, it takes over a trailing copy that is further on, with its
//! volumes. If there is none, it waits: only an administrator can give up on the past. It is stuck too while the volumes of
//! the cut in hand would fill its disk.

use std::sync::Arc;

use loft_wire::Vector;

use crate::Notice;
use crate::context::Context;
use crate::fetch::{Choice, Goods, Purpose, Search, Supply, Want};
use crate::forks::Span;
use crate::item::{BySource, Source};
use crate::ledger::Reach;
use crate::message::Extent;
use crate::refill::lacks_past;
use crate::shelf::Shelf;
use crate::spool::Spool;
use crate::stored::Place;
use crate::workers::{FileTask, Loan, Need, Progress, TrailingTask};

/// After a heal, the cut comes within this many silences, unless settlement waits for another site.
const CUT_SILENCES: u64 = 10;
/// A history that is this many spools behind goes without the next, and copies that part from a peer.
const MAX_RECORDING: usize = 16;
/// Each read from another site takes a round trip, however little it brings. After this many, a trailing copy that is
/// still `FAR_BEHIND_ITEMS` behind one there takes that over.
const MAX_READS: usize = 512;
const FAR_BEHIND_ITEMS: u64 = 64;

pub(crate) struct Settlement {
    /// The lane's last word, with `need` moved on past what it has been given since.
    progress: Progress,
    /// Jobs that will each bring a new `Progress`.
    working: usize,
    is_reading: bool,
    /// The reads from peers since it last had no patch ahead of it, or was lent a trailing copy.
    reads: usize,
    volumes: Search,
    is_stuck: bool,
    /// Since when it has been stuck with no peer able to help.
    hopeless_us: Option<u64>,
    /// When it last had no patch ahead of it, or was reading its way through one.
    abreast_us: u64,
    /// The spools that the history has yet to take.
    pub recording: usize,
}

impl Settlement {
    pub fn new(progress: Progress) -> Self {
        let volumes = Search::new(Purpose::Volume);
        Self {
            progress,
            working: 0,
            is_reading: false,
            reads: 0,
            volumes,
            is_stuck: false,
            hopeless_us: None,
            abreast_us: 0,
            recording: 0,
        }
    }

    /// It could take settlement up again for any edit after this time.
    pub fn reach_us(&self) -> u64 {
        self.progress.past.from_us
    }

    /// The size of the volumes that the cluster keeps, unless this server is too far behind to know.
    pub fn past_bytes(&self, cx: &Context) -> Option<u64> {
        let has_settled = self.place().done.covers(&cx.replica.ledger().rulings.released.batches);
        (cx.is_member() && self.is_current(cx) && has_settled).then_some(self.progress.past.size_bytes)
    }

    /// Whether the record lacks something that only a cut can write, though every cut has been worked through.
    pub fn needs_cut(&self, cx: &Context) -> bool {
        self.progress.has_rows && self.is_current(cx)
    }

    /// Whether somebody waits to read the settled layout, which is torn.
    pub fn wants_full_cut(&self) -> bool {
        self.progress.wants_full_cut
    }

    /// Whether it depends on peers for a part of the past.
    pub fn lacks_past(&self, cx: &Context, shelf: &Shelf) -> bool {
        self.is_stuck
            || lacks_past(cx, &shelf.trailing)
            || !self.progress.past.lacking.iter().all(|name| self.volumes.is_lost(cx, name))
    }

    /// Whether the volumes that a cut or a take-over waits for may yet come.
    fn may_get_volumes(&self) -> bool {
        let past = &self.progress.past;
        past.urgent > 0 && !past.lacking[..past.urgent].iter().any(|name| self.volumes.has_missed(name))
    }

    fn is_in_cut(&self) -> bool {
        self.progress.need.is_some() || self.progress.past.is_awaited
    }

    pub fn place(&self) -> &Place {
        &self.progress.place
    }

    /// A trailing copy from before a rebase, or without the seed, is of no use and is given nothing more.
    pub fn is_current(&self, cx: &Context) -> bool {
        self.place().epoch >= cx.replica.ledger().rulings.epoch && !self.may_lack_seed(cx)
    }

    /// Whether the trailing copy has worked through every visible cut.
    pub fn has_no_cut_ahead(&self, cx: &Context) -> bool {
        self.is_current(cx) && self.place().done.covers(&cx.replica.ledger().rulings.last_cut().batches)
    }

    pub fn has_settled(&self, span: &Span) -> bool {
        self.place().done.covers(&span.vector) && self.progress.bound_us >= span.time_us
    }

    /// Whether the record has what some edits came to.
    pub fn has_recorded(&self, cx: &Context, edits: &Reach) -> bool {
        self.is_current(cx)
            && self.place().done.covers(&edits.batches)
            && self.progress.recorded_us >= edits.time_us
    }

    /// Whether it should soon have read the items that a patch stood for, and so have given them to the history.
    pub fn will_read_patched(&self, cx: &Context) -> bool {
        !self.place().done.covers(cx.replica.merged())
            && cx.since(self.abreast_us) < CUT_SILENCES * cx.config.silence_us
    }

    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    /// How far the trailing copy has come, if a peer could have it. Peers that may lack the seed wait to hear that it is empty.
    pub fn on_offer(&self) -> Option<Extent> {
        (!self.is_stuck || !self.is_in_cut() || self.place().done == Vector::default())
            .then(|| self.place().extent())
    }

    /// Whether it is stuck, and every peer in reach has had time to say that it cannot help.
    pub fn is_hopeless(&self, cx: &Context) -> bool {
        self.hopeless_us.is_some_and(|since_us| cx.since(since_us) >= cx.config.silence_us)
    }

    pub fn progressed(&mut self, cx: &mut Context, mut progress: Progress) {
        self.working -= 1;
        if let (Some(new), Some(old), 1..) = (&mut progress.need, &self.progress.need, self.working)
            && new.is_scouting == old.is_scouting
        {
            new.after.join(&old.after);
        }
        if let Some(peer) = progress.lender {
            cx.notice(Notice::FetchedTrailing(peer));
        }
        self.progress = progress;
    }

    /// Takes the answer to a read of this server's own log.
    pub fn read_here(&mut self, cx: &mut Context, spool: Spool) {
        self.is_reading = false;
        self.give(cx, spool);
    }

    pub fn read_there(&mut self, cx: &mut Context, spool: Spool) {
        cx.notice(Notice::ReadForTrailing(spool.count()));
        self.reads += 1;
        self.give(cx, spool);
    }

    pub fn fetched(&mut self, cx: &mut Context, peer: usize, loan: Arc<Loan>) {
        if self.is_stuck && self.working == 0 && loan.rulings() > self.furthest_ruling() {
            #[cfg(feature = "planted")]
            let loan = if crate::config::planted!(cx.config, DropRecord) {
                loan.without_record().into()
            } else {
                loan
            };
            self.reads = 0;
            self.volumes.start_again();
            self.install(cx, Some(peer), loan);
        }
    }

    pub fn volume_came(&mut self, cx: &mut Context, peer: usize, goods: Goods) {
        self.volumes.answered(peer, &goods);
        let volumes = match goods {
            Goods::File(contents) => vec![contents],
            Goods::Volumes(volumes) => volumes,
            _ => Vec::new(),
        };
        volumes.into_iter().for_each(|contents| self.work(cx, TrailingTask::Shelve(contents)));
    }

    pub fn install(&mut self, cx: &mut Context, lender: Option<usize>, loan: Arc<Loan>) {
        self.work(cx, TrailingTask::Install(lender, loan));
    }

    pub fn poll(&mut self, cx: &mut Context, shelf: &Shelf, supply: &mut Supply) {
        let is_past_patches = self.place().done.covers(cx.replica.merged());
        if self.is_in_cut() && self.hopeless_us.is_none() || is_past_patches {
            self.abreast_us = cx.now_us();
        }
        if is_past_patches {
            self.reads = 0;
        }
        if self.working > 0 && !self.progress.past.lacking.is_empty() {
            self.volumes.keep_turn(cx);
        }
        if self.working > usize::from(self.progress.need.is_some()) {
            return;
        }
        if self.working == 0 {
            self.volumes.poll(cx, &self.progress.past.lacking, shelf.can_take_volume(cx));
        }
        if !self.is_in_cut() && self.wants_checkpoint(cx, shelf) {
            return self.work(cx, TrailingTask::Save);
        }
        let mut is_stuck = !self.is_current(cx)
            || self.progress.past.is_awaited
            || self.is_in_cut() && shelf.is_overrun_by(cx, self.progress.past.size_bytes);
        let mut choice = Choice::Nobody;
        if let Some(need) = self.need(cx).filter(|_| !is_stuck) {
            let mut here = cx.unreadable().reach(&need.after, &need.upto);
            here.meet(cx.replica.accepted());
            is_stuck = here.at(need.starved) <= need.after.at(need.starved);
            if !self.is_reading && !need.after.covers(&here) {
                self.is_reading = true;
                if let Some(spool) = supply.read(cx, shelf, Purpose::Trailing, need.after.clone(), here) {
                    self.read_here(cx, spool);
                }
            }
            // Only an idle lane can take over, and reading ahead would keep it busy for a whole cut.
            let is_pausing = self.working > 0 && self.reads > 0 && self.reads.is_multiple_of(MAX_READS);
            if !cx.awaits(Purpose::Trailing) && !self.may_get_volumes() && !is_pausing {
                if is_stuck && self.is_stuck && self.working == 0 {
                    choice = self.skip_reading(cx, &need);
                }
                if choice == Choice::Nobody {
                    let elsewhere = cx.unreadable().lack(&need.after, &need.upto);
                    choice = cx.ask_for_past(Purpose::Trailing, need.after, &elsewhere);
                }
            }
        }
        if self.working == 0 {
            self.is_stuck = is_stuck;
            let has_hope = !is_stuck
                || choice != Choice::Nobody
                || cx.awaits(Purpose::Trailing)
                || self.may_get_volumes()
                || self.fetch(cx, |_, _, _| true) != Choice::Nobody;
            self.hopeless_us = (!has_hope).then(|| self.hopeless_us.unwrap_or(cx.now_us()));
        }
    }

    /// No ruling names the [seed](crate::seed) of a restored cluster. So an empty trailing copy that came to the rulings
    /// by a patch takes over a peer's, unless every peer's is empty too.
    fn may_lack_seed(&self, cx: &Context) -> bool {
        let is_empty = |done: &Vector| *done == Vector::default();
        let has_none = |peer: usize| cx.peers[peer].trailing.as_ref().is_some_and(|it| is_empty(&it.done));
        self.lacks_seed(cx)
            || is_empty(&self.place().done)
                && cx.replica.floor().rulings > 0
                && !cx.config.expected_peers().all(has_none)
    }

    /// Whether only the live layout has had the seed. A checkpoint would forget that.
    pub fn lacks_seed(&self, cx: &Context) -> bool {
        cx.replica.has_merged_seed && self.place().done == Vector::default()
    }

    /// Whether a checkpoint of the trailing copy would free some of the disk, or make up for a hole in the log.
    fn wants_checkpoint(&self, cx: &Context, shelf: &Shelf) -> bool {
        let (done, lacks) = (&self.place().done, |done| lacks_past(cx, done));
        // The last one may be large with edits that were then waiting for their cut.
        let is_at_rest = || {
            let ledger = cx.replica.ledger();
            done.covers(&ledger.vector) && ledger.rulings.released.time_us >= ledger.latest_us
        };
        let would_free = shelf.wants_trailing_checkpoint(done)
            || shelf.is_packing && shelf.is_far_behind(cx, &shelf.trailing, done)
            || shelf.is_over_budget(cx)
                && (self.progress.past.has_stale_volumes || !shelf.trailing.covers(done) && is_at_rest());
        // While corrections go out in parts, each checkpoint would have all of them, and free only one part.
        would_free && !self.place().has_corrections_over(cx.config.ruling_bytes)
            || cx.lacks_past && lacks(&shelf.trailing) && !lacks(done)
    }

    fn need(&self, cx: &Context) -> Option<Need> {
        let (done, visible) = (&self.place().done, cx.replica.visible());
        self.progress.need.clone().or_else(|| {
            (visible.rulings > done.rulings).then(|| Need {
                starved: Source::Rulings,
                after: done.clone(),
                upto: visible.only_rulings(),
                is_scouting: false,
            })
        })
    }

    /// The last ruling in its own trailing copy, or in one that it is taking over.
    fn furthest_ruling(&self) -> u64 {
        self.progress.incoming_rulings.into_iter().fold(self.place().done.rulings, u64::max)
    }

    /// Asks for a trailing copy in place of the items that this one needs, if that is better.
    fn skip_reading(&self, cx: &mut Context, Need { starved, after, upto, .. }: &Need) -> Choice {
        let is_past = |vector: &Vector| vector.at(*starved) > after.at(*starved);
        if cx.missed(Purpose::Trailing) > 0 {
            // The only log that has them may be on a disk that does not answer.
            self.fetch(cx, |_, _, _| true)
        } else if cx
            .reachable()
            .any(|peer| cx.config.is_near(peer) && is_past(&cx.past_at(peer, after, upto)))
        {
            Choice::Nobody
        } else {
            let is_worth_crossing =
                |done: &Vector| self.reads >= MAX_READS && done.lead_over(after) >= FAR_BEHIND_ITEMS;
            self.fetch(cx, |cx, peer, it| {
                (cx.config.is_near(peer) || is_worth_crossing(&it.done))
                    && !cx.peers[peer].is_hung
                    && is_past(&it.done)
            })
        }
    }

    /// Asks for a trailing copy that is further on, if a peer has one that passes a test.
    fn fetch(&self, cx: &mut Context, will_do: impl Fn(&Context, usize, &Extent) -> bool) -> Choice {
        let mut wanted = Extent { epoch: cx.replica.ledger().rulings.epoch, ..Extent::default() };
        wanted.done.raise(Source::Rulings, self.furthest_ruling() + 1);
        let has_it = |&peer: &usize| {
            cx.peers[peer].trailing.as_ref().is_some_and(|it| it.covers(&wanted) && will_do(cx, peer, it))
        };
        let choice = cx.choose(Purpose::Trailing, &Vec::from_iter(cx.reachable().filter(has_it)));
        if let Choice::Peer(peer) = choice {
            cx.ask(Purpose::Trailing, peer, Want::Trailing(wanted));
        }
        choice
    }

    fn give(&mut self, cx: &mut Context, spool: Spool) {
        if let Some(need) = &mut self.progress.need {
            for (&stream, run) in &spool.runs {
                if run.after == need.after.get(stream) {
                    need.after.advance(stream, run.last);
                }
            }
        }
        let was_patched = spool.stretches().any(|it| it.after < cx.replica.merged().at(it.source));
        let is_scouting = self.progress.need.as_ref().is_some_and(|it| it.is_scouting);
        if was_patched && !is_scouting && self.recording < MAX_RECORDING {
            self.recording += 1;
            cx.work(FileTask::Record(spool.clone()));
        }
        self.work(cx, TrailingTask::Take(spool, cx.replica.ledger().rulings.seals.clone()));
    }

    fn work(&mut self, cx: &mut Context, task: TrailingTask) {
        self.working += 1;
        self.hopeless_us = None;
        cx.work(task);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trailing_copy_that_is_stuck_in_its_first_cut_still_says_that_it_is_empty() {
        let mut settlement = Settlement { is_stuck: true, ..Settlement::new(Progress::default()) };
        settlement.progress.past.is_awaited = true;
        assert!(settlement.on_offer().is_some_and(|it| it.done == Vector::default()));
        settlement.progress.place.done.rulings = 1;
        assert!(settlement.on_offer().is_none());
    }
}
