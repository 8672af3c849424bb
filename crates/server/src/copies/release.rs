//! Releasing [deposits](crate::deposits) into this server's stream.
//!
//! A deposit is due once all that it rests on is visible. The server that saved it goes first. Others follow in turn, and an
//! edit that two release is a resent one.
//!
//! No edit is ever left out. What a deposit lacks once every site has answered is lost, or was made up. An **orphan** follows
//! or names such an edit, and is applied as if what that made had been deleted. A copy may yet bring the lost edit, and then
//! the order matters. So an orphan raises a [doubt](crate::forks), and every layout comes to what the trailing copies have.
//! Its removals are made again by [sequels](crate::sequels).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use loft_wire::{Last, Position, Vector, Writers};

use super::intake::{Intake, Vetted, vet};
use super::sync::Inquiry;
use crate::context::Context;
use crate::deposits::{Custody, Deposit, Slip, edits_in_order};
use crate::sequels::Sequels;
use crate::{Entry, Notice};

/// Nothing is added to a release of this size.
const RELEASE_BYTES: usize = 256 << 10;

/// Deposits that are released together.
type Lot<'a> = Vec<(Position, &'a Arc<Deposit>)>;

#[derive(Default)]
pub(super) struct Releaser {
    /// The last batch that it has made.
    own_seq: u64,
    /// Since when the first deposit of each lot has been due.
    due_us: BTreeMap<Slip, u64>,
    /// Since when some sequel has been.
    sequels_due_us: Option<u64>,
    /// With what was visible when it began.
    inquiry: Option<(Inquiry, Vector)>,
    /// The batches whose deposits have all that they will get.
    complete: Vector,
    /// The deposits in hand, and those of their edits that are in no batch yet.
    slips: Vec<Slip>,
    edits: VecDeque<Entry>,
}

impl Releaser {
    pub fn tick(&mut self, cx: &mut Context, intake: &mut Intake) {
        if cx.replica.ledger().deposits.is_empty() && !cx.replica.ledger().has_due_sequel() {
            return *self = Self::default();
        }
        self.inquire(cx);
        if cx.replica.visible().get(cx.stream) < self.own_seq {
            return;
        }
        if self.is_idle() {
            self.take_due(cx);
            self.take_sequels(cx);
        }
        if !self.is_idle() {
            self.release_some(cx, intake);
        }
    }

    fn is_idle(&self) -> bool {
        self.slips.is_empty() && self.edits.is_empty()
    }

    /// Takes in hand the sequels that are due, if it is this server's turn.
    fn take_sequels(&mut self, cx: &Context) {
        let ledger = cx.replica.ledger();
        self.sequels_due_us = ledger.has_due_sequel().then(|| self.sequels_due_us.unwrap_or(cx.now_us()));
        if self.sequels_due_us.is_some_and(|it| cx.since(it) >= (turn(cx) - 1) * cx.config.request_timeout_us)
        {
            self.edits.extend(ledger.sequels.due(&ledger.writers).cloned());
        }
    }

    fn inquire(&mut self, cx: &Context) {
        self.inquiry.get_or_insert_with(|| (Inquiry::new(cx.now_us()), cx.replica.visible().clone()));
        if let Some((_, batches)) = self.inquiry.take_if(|(inquiry, _)| inquiry.shown(cx).is_some()) {
            self.complete = batches;
        }
    }

    /// Takes in hand the lots that it is this server's turn to release.
    fn take_due(&mut self, cx: &Context) {
        let (mut taken, mut size_bytes) = (Lot::new(), 0);
        let earlier = std::mem::take(&mut self.due_us);
        for lot in bereaved_lot(cx, &self.complete).map_or_else(|| ready_lots(cx), |lot| vec![lot]) {
            let Some(first) = lot.first().map(|(at, it)| (it.account, *at)) else { continue };
            let since_us = earlier.get(&first).copied().unwrap_or(cx.now_us());
            self.due_us.insert(first, since_us);
            let turns = if usize::from(first.1.stream.server) == cx.config.me { 0 } else { turn(cx) };
            if cx.since(since_us) >= turns * cx.config.request_timeout_us && size_bytes < RELEASE_BYTES {
                size_bytes += lot.iter().map(|(_, it)| it.size_bytes()).sum::<usize>();
                taken.extend(lot);
            }
        }
        let lasts = BTreeMap::from_iter(taken.iter().map(|&(at, it)| ((it.account, at.stream), at)));
        self.slips = lasts.into_iter().map(|((account, _), at)| (account, at)).collect();
        self.edits = edits_in_order(taken.into_iter().map(|(_, it)| it)).into();
    }

    /// Makes one batch. The last ends the deposits in hand.
    fn release_some(&mut self, cx: &mut Context, intake: &mut Intake) {
        let count = first_release(self.edits.iter(), |it| it.bytes.len()).count();
        let new = self.edits.drain(..count).filter(|it| cx.replica.prints.is_same(it) != Some(true));
        let edits = Vec::from_iter(new.flat_map(|it| vet(vec![it.bytes])).flatten());
        let (orphans, sequels) = find_orphans(&cx.replica.ledger().writers, &edits);
        if orphans > 0 {
            cx.notice(Notice::DepositsOrphaned(orphans));
        }
        let slips = if self.edits.is_empty() { std::mem::take(&mut self.slips) } else { Vec::new() };
        edits.into_iter().for_each(|edit| intake.gather(edit));
        self.own_seq =
            intake.append(cx, Some(Custody::Release { slips, has_orphans: orphans > 0, sequels })).seq;
    }
}

fn turn(cx: &Context) -> u64 {
    1 + cx.reachable().filter(|&peer| peer < cx.config.me).count() as u64
}

/// As many of the first as make one release.
fn first_release<T>(all: impl Iterator<Item = T>, size_of: impl Fn(&T) -> usize) -> impl Iterator<Item = T> {
    let mut size_bytes = 0;
    all.take_while(move |it| {
        let has_room = size_bytes < RELEASE_BYTES;
        size_bytes += crate::item::ENTRY_BYTES + size_of(it);
        has_room
    })
}

/// Whether a deposit among some batches lacks nothing, and so is about to be released.
pub(crate) fn has_due_deposit_in(cx: &Context, batches: &Vector) -> bool {
    ready_lots(cx).iter().filter_map(|lot| lot.first()).any(|(at, _)| batches.get(at.stream) >= at.seq)
}

/// For each queue, its first deposits, if they lack nothing.
fn ready_lots(cx: &Context) -> Vec<Lot<'_>> {
    let deposits = &cx.replica.ledger().deposits;
    let is_ready = |&(at, deposit): &(Position, &Arc<Deposit>)| {
        let is_in_the_way = |slip @ &(account, earlier): &Slip| {
            (account, earlier.stream) != (deposit.account, at.stream) && deposits.has(slip)
        };
        cx.replica.visible().covers(&deposit.after) && !deposit.follows.iter().any(is_in_the_way)
    };
    let ready = deposits.queues().map(|queue| queue.take_while(is_ready));
    ready.map(|queue| first_release(queue, |(_, it)| it.size_bytes()).collect()).collect()
}

/// All the `complete` deposits, if any rests on something lost. They go together, since one may hold what another lacks,
/// and so wait for any later one that lacks something too.
fn bereaved_lot<'a>(cx: &'a Context, complete: &Vector) -> Option<Lot<'a>> {
    let (deposits, is_complete) =
        (&cx.replica.ledger().deposits, |at: &Position| complete.get(at.stream) >= at.seq);
    let all = || deposits.queues().flat_map(|queue| queue.take_while(|(at, _)| is_complete(at)));
    let lacks = |it: &Deposit| !cx.replica.visible().covers(&it.after);
    let is_due = all().any(|(_, it)| lacks(it))
        && deposits.queues().flatten().all(|(at, it)| is_complete(&at) || !lacks(it))
        && all().flat_map(|(_, it)| &it.follows).all(|slip| is_complete(&slip.1) || !deposits.has(slip));
    is_due.then(|| all().collect())
}

/// How many of some edits are orphans, and the sequels of those.
fn find_orphans(visible: &Writers, edits: &[Vetted]) -> (usize, Sequels) {
    let (mut taken, mut orphans, mut sequels) = (Writers::default(), 0, Sequels::default());
    for Vetted { entry, time_us, named, .. } in edits {
        let follows = [visible, &taken].iter().any(|it| entry.seq <= it.last(entry.writer).seq + 1);
        taken.advance(entry.writer, Last::unprinted(entry.seq, *time_us));
        let is_lost = |writer, time_us| [visible, &taken].iter().all(|it| it.last(writer).time_us < time_us);
        if !follows || named.iter().any(|&(writer, time_us)| is_lost(writer.get(), time_us)) {
            orphans += 1;
            sequels.add_for(entry, |id| is_lost(id.writer_number(), id.time()));
        }
    }
    (orphans, sequels)
}
