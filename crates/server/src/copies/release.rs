//! Releasing [deposits](crate::deposits) into this server's stream.
//!
//! A deposit is due once all that it rests on is visible, or all that any site had saved when it was made. What it still
//! lacks then is lost, or was made up. Its edits are checked only now, and one that follows or names a lost edit is dropped.
//! The server that saved it goes first. Others follow in turn, and an edit that two release is a resent one.

use std::collections::BTreeMap;

use loft_wire::{Last, Position, Vector, Writers};

use super::intake::{Intake, Vetted, vet};
use super::sync::Inquiry;
use crate::Notice;
use crate::context::Context;
use crate::deposits::{Custody, Deposit, Slip};

/// No deposit is added to a release of this size.
const RELEASE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Releaser {
    /// The last batch that it has made.
    own_seq: u64,
    /// Since when the first deposit of each queue has been due.
    due_us: BTreeMap<Slip, u64>,
    /// With what was visible when it began.
    inquiry: Option<(Inquiry, Vector)>,
    /// The batches whose deposits have all that they will get.
    complete: Vector,
}

impl Releaser {
    pub fn tick(&mut self, cx: &mut Context, intake: &mut Intake) {
        if cx.replica.ledger().deposits.is_empty() {
            return *self = Self::default();
        }
        self.inquire(cx);
        if cx.replica.visible().get(cx.stream) < self.own_seq {
            return;
        }
        let (slips, edits) = self.take_due(cx);
        if !slips.is_empty() {
            sift(cx, edits).into_iter().for_each(|edit| intake.add(cx, edit));
            self.own_seq = intake.append(cx, Some(Custody::Release(slips))).seq;
        }
    }

    fn inquire(&mut self, cx: &Context) {
        self.inquiry.get_or_insert_with(|| (Inquiry::new(cx.now_us()), cx.replica.visible().clone()));
        if let Some((_, batches)) = self.inquiry.take_if(|(inquiry, _)| inquiry.shown(cx).is_some()) {
            self.complete = batches;
        }
    }

    /// The deposits that it is this server's turn to release: the last of each queue, and the edits of all.
    fn take_due(&mut self, cx: &Context) -> (Vec<Slip>, Vec<Vetted>) {
        let (mut slips, mut edits, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        let earlier = std::mem::take(&mut self.due_us);
        for queue in cx.replica.ledger().deposits.queues() {
            let mut due = queue.take_while(|(at, it)| is_due(cx, &self.complete, *at, it)).peekable();
            let Some(first) = due.peek().map(|(at, it)| (it.account, *at)) else { continue };
            let since_us = earlier.get(&first).copied().unwrap_or(cx.now_us());
            self.due_us.insert(first, since_us);
            let turns = if usize::from(first.1.stream.server) == cx.config.me { 0 } else { turn(cx) };
            let is_turn = cx.since(since_us) >= turns * cx.config.request_timeout_us;
            let mut last = None;
            while let Some((at, deposit)) = due.next_if(|_| is_turn && size_bytes < RELEASE_BYTES) {
                (last, size_bytes) = (Some((deposit.account, at)), size_bytes + deposit.size_bytes());
                edits.extend(
                    vet(deposit.edits.iter().map(|it| it.bytes.clone()).collect()).into_iter().flatten(),
                );
            }
            slips.extend(last);
        }
        (slips, edits)
    }
}

fn turn(cx: &Context) -> u64 {
    1 + cx.reachable().filter(|&peer| peer < cx.config.me).count() as u64
}

/// Whether a deposit can be released with those before it in its queue.
fn is_due(cx: &Context, complete: &Vector, at: Position, deposit: &Deposit) -> bool {
    let is_in_the_way = |slip @ &(account, earlier): &Slip| {
        (account, earlier.stream) != (deposit.account, at.stream) && cx.replica.ledger().deposits.has(slip)
    };
    (cx.replica.visible().covers(&deposit.after) || complete.get(at.stream) >= at.seq)
        && !deposit.follows.iter().any(is_in_the_way)
}

/// Leaves out the edits that are visible already, and those that never can be. A twin's is saved beside the other.
fn sift(cx: &mut Context, mut edits: Vec<Vetted>) -> Vec<Vetted> {
    let (visible, mut taken, mut dropped) = (&cx.replica.ledger().writers, Writers::default(), 0);
    edits.retain(|Vetted { entry, time_us, named, .. }| {
        let lasts = |writer| [visible.last(writer), taken.last(writer)].into_iter();
        let follows = lasts(entry.writer).any(|last| entry.seq <= last.seq + 1)
            && named.iter().all(|&(writer, time_us)| lasts(writer.get()).any(|last| time_us <= last.time_us));
        match follows {
            true => _ = taken.advance(entry.writer, Last { seq: entry.seq, time_us: *time_us, print: None }),
            false => dropped += 1,
        }
        follows && cx.replica.prints.is_same(entry) != Some(true)
    });
    if dropped > 0 {
        cx.notice(Notice::DepositsDropped(dropped));
    }
    edits
}
