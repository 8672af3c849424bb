//! Releasing [deposits](crate::deposits) into this server's stream.
//!
//! A deposit is due once all that it rests on is visible. The server that saved it goes first. Others follow in turn, and an
//! edit that two release is a resent one. After a large release, its server is the **keeper** for a moment, and alone releases
//! all that is due. A backlog goes by the roster's order and by longer turns, so that servers do not begin on it together.
//! It keeps to a pace, and waits for the other sites to show what it has released.
//!
//! No edit is ever left out. What a deposit lacks once every site has answered is lost, or was made up. An **orphan** follows
//! or names such an edit, and is applied as if what that made had been deleted. A copy may yet bring the lost edit, and then
//! the order matters. So an orphan raises a [doubt](crate::forks), and every layout comes to what the trailing copies have.
//! Its removals are made again by [sequels](crate::sequels).

use std::collections::BTreeMap;
use std::sync::Arc;

use loft_wire::{Last, Position, Vector, Writers};

use super::intake::{Intake, Vetted, vet};
use super::sync::Inquiry;
use crate::Notice;
use crate::context::Context;
use crate::deposits::{Custody, Deposit, Slip, by_time};
use crate::item::{Batch, ENTRY_BYTES};
use crate::packed::ByTime;
use crate::sequels::Sequels;
use crate::workers::ArchiveTask;

/// Nothing is added to a release of this size.
const RELEASE_BYTES: usize = 256 << 10;

/// The keeper stays one, and a turn at a backlog lasts, for so many request timeouts.
const KEEPER_TIMEOUTS: u64 = 4;
/// A backlog takes more releases than this.
const BACKLOG_RELEASES: usize = 8;

/// Deposits that are released together.
type Lot<'a> = Vec<(Position, &'a Arc<Deposit>)>;

#[derive(Default)]
pub(super) struct Releaser {
    /// The last batch that it has made, and the one before.
    own_seq: u64,
    earlier_seq: u64,
    /// The keeper, and when its last large release was shown.
    keeper: Option<(usize, u64)>,
    /// The pause after large releases ends then.
    next_us: u64,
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
    edits: ByTime,
    /// Whether a file of those is being read.
    is_reading: bool,
}

impl Releaser {
    pub fn tick(&mut self, cx: &mut Context, intake: &mut Intake) {
        if cx.replica.ledger().deposits.is_empty() && !cx.has_due_sequel() {
            return *self = Self::default();
        }
        self.inquire(cx);
        self.keeper
            .take_if(|(_, shown_us)| cx.since(*shown_us) > KEEPER_TIMEOUTS * cx.config.request_timeout_us);
        if self.keeper.is_some_and(|(server, _)| server != cx.config.me) {
            (self.due_us, self.slips, self.edits) = Default::default();
            return;
        }
        if cx.replica.visible().get(cx.stream) < self.own_seq || self.pauses(cx) {
            return;
        }
        if self.is_idle() {
            self.take_due(cx);
            self.take_sequels(cx);
        }
        let is_idle = self.is_idle();
        match self.edits.wanted() {
            Some(_) if std::mem::replace(&mut self.is_reading, true) => {}
            Some(file) => cx.work(ArchiveTask::ReadDeposits(None, file.into())),
            None if is_idle => {}
            None => self.release_some(cx, intake),
        }
    }

    /// Takes a file. If that has gone, another server has released its deposits.
    pub fn read(&mut self, file: &str, contents: Option<Vec<u8>>) -> Result<(), String> {
        self.is_reading = false;
        match contents {
            Some(contents) => self.edits.supply(file, &contents)?,
            None => (self.slips, self.edits) = Default::default(),
        }
        Ok(())
    }

    /// Takes a batch that has become visible. Of two keepers, the first in the roster stays.
    pub fn show(&mut self, cx: &Context, batch: &Batch) {
        if matches!(batch.custody, Some(Custody::Release { .. }))
            && 4 * batch.edits.len() >= cx.config.release_edits
        {
            let (server, now_us) = (usize::from(batch.stream.server), cx.now_us());
            let pause_us = batch.edits.len() as u64 * cx.config.release_us_per_edit;
            self.next_us =
                (self.next_us.max(now_us) + pause_us).min(now_us + 2 * cx.config.request_timeout_us);
            if self.keeper.is_none_or(|(keeper, _)| server <= keeper) {
                self.keeper = Some((server, now_us));
            }
        }
    }

    /// Whether it is the keeper, and ahead of its pace or of some site. One that stays behind only slows it.
    fn pauses(&self, cx: &Context) -> bool {
        let Some((_, shown_us)) = self.keeper else { return false };
        let shown = |server| match server != cx.config.me && cx.reaches(server) {
            true => cx.peers[server].visible.get(cx.stream),
            false => u64::MAX,
        };
        let is_behind = |&site: &usize| cx.majority_at(site, shown) < self.earlier_seq;
        cx.now_us() < self.next_us
            || cx.since(shown_us) < 2 * cx.config.request_timeout_us
                && (cx.is_backlogged() || cx.members.serving_sites.iter().any(is_behind))
    }

    fn is_idle(&self) -> bool {
        self.slips.is_empty() && self.edits.is_empty()
    }

    /// Takes in hand the sequels that are due, if it is this server's turn.
    fn take_sequels(&mut self, cx: &Context) {
        self.sequels_due_us = cx.has_due_sequel().then(|| self.sequels_due_us.unwrap_or(cx.now_us()));
        if self.sequels_due_us.is_some_and(|it| cx.since(it) >= (turn(cx) - 1) * cx.config.request_timeout_us)
        {
            cx.due_sequels().for_each(|it| self.edits.add(it.clone()));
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
        let (mut taken, mut load) = (Lot::new(), Load::default());
        let earlier = std::mem::take(&mut self.due_us);
        let is_backlog = cx.replica.ledger().deposits.count() > BACKLOG_RELEASES * cx.config.release_edits;
        for lot in bereaved_lot(cx, &self.complete).map_or_else(|| ready_lots(cx), |lot| vec![lot]) {
            let Some(first) = lot.first().map(|(at, it)| (it.account, *at)) else { continue };
            let since_us = earlier.get(&first).copied().unwrap_or(cx.now_us());
            self.due_us.insert(first, since_us);
            let turns = match self.keeper {
                Some(_) => 0,
                None if is_backlog && !Load::of(&lot).has_room(cx) => (turn(cx) - 1) * KEEPER_TIMEOUTS,
                None if usize::from(first.1.stream.server) == cx.config.me => 0,
                None => turn(cx),
            };
            if cx.since(since_us) >= turns * cx.config.request_timeout_us && load.has_room(cx) {
                lot.iter().for_each(|(_, it)| load.add(it.count(), it.plain_bytes()));
                taken.extend(lot);
            }
        }
        let lasts = BTreeMap::from_iter(taken.iter().map(|&(at, it)| ((it.account, at.stream), at)));
        self.slips = lasts.into_iter().map(|((account, _), at)| (account, at)).collect();
        self.edits = by_time(taken.into_iter().map(|(_, it)| it));
    }

    /// Makes one batch. The last ends the deposits in hand.
    fn release_some(&mut self, cx: &mut Context, intake: &mut Intake) {
        let (mut edits, mut load) = (Vec::new(), Load::default());
        while load.has_room(cx)
            && let Some((_, edit)) = self.edits.pop_if(|_| true)
        {
            load.add(1, edit.len());
            edits.extend(vet(vec![edit]).into_iter().flatten());
        }
        edits.retain(|it| cx.replica.prints.is_same(&it.entry) != Some(true));
        let (orphans, sequels) = find_orphans(&cx.replica.ledger().writers, &edits);
        if orphans > 0 {
            cx.notice(Notice::DepositsOrphaned(orphans));
        }
        let slips = if self.edits.is_empty() { std::mem::take(&mut self.slips) } else { Vec::new() };
        edits.into_iter().for_each(|edit| intake.gather(edit));
        self.earlier_seq = self.own_seq;
        self.own_seq =
            intake.append(cx, Some(Custody::Release { slips, has_orphans: orphans > 0, sequels })).seq;
    }
}

fn turn(cx: &Context) -> u64 {
    1 + cx.reachable().filter(|&peer| peer < cx.config.me).count() as u64
}

/// How much is in one release.
#[derive(Default)]
struct Load {
    edits: usize,
    size_bytes: usize,
}

impl Load {
    fn of(lot: &Lot) -> Self {
        let mut load = Self::default();
        lot.iter().for_each(|(_, it)| load.add(it.count(), it.plain_bytes()));
        load
    }

    fn has_room(&self, cx: &Context) -> bool {
        self.edits < cx.config.release_edits && self.size_bytes < RELEASE_BYTES
    }

    fn add(&mut self, edits: usize, size_bytes: usize) {
        self.edits += edits;
        self.size_bytes += edits * ENTRY_BYTES + size_bytes;
    }
}

/// Whether a deposit among some batches lacks nothing, and so is about to be released.
pub(crate) fn has_due_deposit_in(cx: &Context, batches: &Vector) -> bool {
    ready_lots(cx)
        .iter()
        .filter_map(|lot| lot.first())
        .any(|(at, it)| batches.get(at.stream) >= it.first_seq(at.seq))
}

/// For each queue, its first deposits, if they lack nothing. Short lots come first, so that a long one delays nobody else's.
/// Next are those with edits that have come by another way, while their fingerprints can still show that they are the same.
fn ready_lots(cx: &Context) -> Vec<Lot<'_>> {
    let deposits = &cx.replica.ledger().deposits;
    let is_ready = |&(at, deposit): &(Position, &Arc<Deposit>)| {
        let is_in_the_way = |slip @ &(account, earlier): &Slip| {
            (account, earlier.stream) != (deposit.account, at.stream) && deposits.has(slip)
        };
        cx.replica.visible().covers(&deposit.after) && !deposit.follows.iter().any(is_in_the_way)
    };
    let mut lots = Vec::new();
    for queue in deposits.queues() {
        let mut load = Load::default();
        let fits = |(_, it): &(Position, &Arc<Deposit>)| {
            load.has_room(cx).then(|| load.add(it.count(), it.plain_bytes())).is_some()
        };
        let lot = Lot::from_iter(queue.take_while(is_ready).take_while(fits));
        let is_repeated = |(_, it): &(Position, &Arc<Deposit>)| it.may_repeat(&cx.replica.ledger().writers);
        lots.push(((!load.has_room(cx), !lot.first().is_some_and(is_repeated)), lot));
    }
    lots.sort_by_key(|(rank, _)| *rank);
    lots.into_iter().map(|(_, lot)| lot).collect()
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
