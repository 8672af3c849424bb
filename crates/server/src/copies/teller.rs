//! Taking [deposits](crate::deposits) from the copies that this server cannot serve.
//!
//! They go into its own stream, or a proxy's while its site cannot save. Each connection has one on its way at a time, and
//! the next names that. So a proxy keeps no order, and one that is overdue is simply sent to another.

use std::collections::BTreeMap;
use std::sync::Arc;

use loft_wire::{CAN_SERVE, Hello, Last, NO_ROOM_FOR_DEPOSITS, Position, Suspicion, ToCopy, Vector};
use serde::{Deserialize, Serialize};

use super::intake::Intake;
use super::sync::{Panel, saved_by};
use crate::context::Context;
use crate::deposits::{Custody, Deposit, Slip};
use crate::message::Message;
use crate::{CopyId, Entry};

/// A connection sends no more than a window and one edit before it has an answer.
const MAX_OPEN_BYTES: usize = 32 * loft_wire::WINDOW_BYTES;
/// A proxy is allowed a slow line's time for what it has been sent.
const PATIENCE_US_PER_BYTE: u64 = 2;
const MAX_DOUBLINGS: u32 = 4;

/// A deposit that is on its way.
struct Attempt {
    deposit: Arc<Deposit>,
    /// The server that was last asked to save it, and when that is overdue.
    asked: Option<(usize, u64)>,
    failures: u32,
}

#[derive(Default)]
struct Depositor {
    /// The writers that its hello names.
    named: Vec<u64>,
    /// The cluster has been raised past its program, which may be unable to read the feed.
    is_outdated: bool,
    next: Deposit,
    /// The size of its edits, but for the last.
    ahead_bytes: usize,
    attempt: Option<Attempt>,
    saved: u64,
    /// Each writer's last edit that is saved.
    lasts: BTreeMap<u64, Last>,
}

#[derive(Default)]
pub(super) struct Teller {
    pub has_proxy: bool,
    depositors: BTreeMap<CopyId, Depositor>,
    /// For each unsaved deposit in this server's stream: the server that has asked, and its number for it.
    owed: BTreeMap<Position, (usize, u64)>,
    withheld: Vec<Withheld>,
}

/// Word that a deposit is saved.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    number: u64,
    pub slip: Slip,
    /// Whether the site that has it may lack what it rests on.
    is_unseen: bool,
}

/// A proxy's receipt, while what the deposit rests on may be on its way.
struct Withheld {
    asker: usize,
    receipt: Receipt,
    deposit: Arc<Deposit>,
    until_us: u64,
}

fn has_room(cx: &Context) -> bool {
    cx.replica.ledger().deposits.size_bytes() + cx.replica.pending_bytes() < cx.config.deposit_bytes
}

impl Teller {
    /// Why a copy may make no deposit here, if it may not.
    fn refusal(
        &self,
        cx: &Context,
        depositor: &Depositor,
        all_saved: Option<&Vector>,
    ) -> Option<&'static str> {
        let after = &depositor.next.after;
        let can_serve = !depositor.is_outdated
            && cx.replica.visible().covers(after)
            && !depositor.awaits_audit(cx)
            && !depositor.has_long_backlog(cx);
        if !self.has_proxy && can_serve {
            Some(CAN_SERVE)
        } else if all_saved.is_some_and(|it| !it.covers(after)) && !self.has_proxy {
            Some("no site has all that this copy has seen")
        } else {
            (!has_room(cx)).then_some(NO_ROOM_FOR_DEPOSITS)
        }
    }

    /// Takes a connection, and returns the last saved edit of each of its writers.
    pub fn admit(
        &mut self,
        cx: &Context,
        copy: CopyId,
        hello: &Hello,
    ) -> Result<Vec<(u64, Last)>, &'static str> {
        let ledger = cx.replica.ledger();
        let mut next = Deposit {
            account: (cx.stream.run, copy),
            after: ledger.compact(&ledger.vector),
            ..Deposit::default()
        };
        hello.have.iter().chain([&hello.needs]).for_each(|seen| next.after.join(seen));
        let named = [&hello.writers[..], &hello.makers].concat();
        let is_outdated = Some(hello.level) < ledger.rulings.register.level();
        let mut depositor = Depositor { next, named, is_outdated, ..Depositor::default() };
        let mut lasts =
            BTreeMap::from_iter(hello.writers.iter().map(|&it| (it, (ledger.writers.last(it), None))));
        for (at, deposit) in ledger.deposits.queues().filter_map(|mut queue| queue.next_back()) {
            for (writer, last) in deposit.lasts() {
                if let Some(known) = lasts.get_mut(&writer).filter(|(known, _)| known.seq < last.seq) {
                    *known = (last, Some((deposit.account, at)));
                }
            }
        }
        depositor.next.follows.extend(lasts.values().filter_map(|&(_, slip)| slip));
        let lasts = Vec::from_iter(lasts.into_iter().map(|(writer, (last, _))| (writer, last)));
        depositor.lasts.extend(lasts.iter().copied());
        self.refusal(cx, &depositor, lately_saved(cx).as_ref()).map_or(Ok(()), Err)?;
        self.depositors.insert(copy, depositor);
        Ok(lasts)
    }

    pub fn add(&mut self, copy: CopyId, after: &Vector, edit: Entry) {
        let Some(Depositor { next, ahead_bytes, .. }) = self.depositors.get_mut(&copy) else { return };
        *ahead_bytes += next.edits.last().map_or(0, |it| it.bytes.len());
        next.after.join(after);
        next.edits.push(edit);
    }

    pub fn has_edit_by(&self, writer: u64) -> bool {
        let mut all = self
            .depositors
            .values()
            .flat_map(|it| it.attempt.iter().map(|it| &*it.deposit).chain([&it.next]));
        all.any(|deposit| deposit.edits.iter().any(|edit| edit.writer == writer))
    }

    /// Forgets the connections that have gone, and returns those that must, each with the cause.
    pub fn tick(
        &mut self,
        cx: &Context,
        is_connected: impl Fn(CopyId) -> bool,
    ) -> Vec<(CopyId, &'static str)> {
        self.depositors.retain(|&copy, _| is_connected(copy));
        let all_saved = self.depositors.values().next().and_then(|_| lately_saved(cx));
        let refusal = |depositor: &Depositor| match depositor.ahead_bytes > MAX_OPEN_BYTES {
            true => Some("the server is behind with saving edits"),
            false => self.refusal(cx, depositor, all_saved.as_ref()),
        };
        self.depositors.iter().filter_map(|(&copy, it)| Some((copy, refusal(it)?))).collect()
    }

    /// Sends off each deposit whose turn has come, or that is overdue.
    pub fn poll(&mut self, cx: &mut Context, intake: &mut Intake) {
        self.send_receipts(cx);
        let mut own = Vec::new();
        for depositor in self.depositors.values_mut() {
            let number = depositor.saved;
            let Some(attempt) = depositor.attempt() else { continue };
            match attempt.next_saver(cx, self.has_proxy) {
                Some(saver) if saver == cx.config.me => own.push((number, attempt.deposit.clone())),
                Some(saver) => cx.send(saver, Message::Deposit { number, deposit: attempt.deposit.clone() }),
                None => {}
            }
        }
        own.into_iter().for_each(|(number, deposit)| self.save(cx, intake, (cx.config.me, number), deposit));
    }

    /// Puts a deposit into this server's stream. `asker` is a server, and its number for it.
    pub fn save(
        &mut self,
        cx: &mut Context,
        intake: &mut Intake,
        asker: (usize, u64),
        deposit: Arc<Deposit>,
    ) {
        if asker.0 == cx.config.me || !self.has_proxy && !cx.is_backlogged() && has_room(cx) {
            // Whoever reads only the edits of batches knows a deposit by its having none.
            intake.close(cx);
            self.owed.insert(intake.append(cx, Some(Custody::Deposit(deposit))), asker);
        }
    }

    /// Takes a deposit that has become visible. Returns its receipt if it is from a copy here.
    pub fn show(&mut self, cx: &mut Context, at: Position, deposit: &Arc<Deposit>) -> Option<Receipt> {
        let (asker, number) = self.owed.remove(&at)?;
        let receipt = Receipt { number, slip: (deposit.account, at), is_unseen: true };
        if asker != cx.config.me {
            let until_us = cx.now_us() + cx.config.request_timeout_us / 3;
            self.withheld.push(Withheld { asker, receipt, deposit: deposit.clone(), until_us });
            self.send_receipts(cx);
        }
        (asker == cx.config.me).then_some(receipt)
    }

    fn send_receipts(&mut self, cx: &mut Context) {
        self.withheld.retain(|it| {
            let is_unseen = !cx.replica.visible().covers(&it.deposit.after);
            let waits = is_unseen && cx.now_us() < it.until_us;
            if !waits {
                cx.send(it.asker, Message::Deposited(Receipt { is_unseen, ..it.receipt }));
            }
            waits
        });
    }

    /// Takes word that a deposit is saved, and returns what to tell its copy.
    pub fn receipt(&mut self, cx: &Context, receipt: Receipt) -> Option<ToCopy> {
        let Receipt { number, slip: slip @ (account, at), is_unseen } = receipt;
        let is_awaited = |it: &&mut Depositor| (it.next.account, it.saved) == (account, number);
        let depositor = self.depositors.get_mut(&account.1).filter(is_awaited)?;
        let lasts = Vec::from_iter(depositor.attempt.take()?.deposit.lasts());
        depositor.lasts.extend(lasts.iter().copied());
        let is_unseen =
            is_unseen && !(depositor.is_outdated && cx.replica.visible().covers(&depositor.next.after));
        depositor.saved += 1;
        depositor.next.after.advance(at.stream, at.seq);
        depositor.next.follows = vec![slip];
        Some(ToCopy::Deposited {
            lasts,
            within: depositor.next.after.clone(),
            by_proxy: at.stream != cx.stream,
            is_unseen,
        })
    }
}

/// Covers all that any site had saved a moment ago, if all have said.
fn lately_saved(cx: &Context) -> Option<Vector> {
    saved_by(cx, cx.now_us().saturating_sub(cx.config.silence_us), Panel::Witnesses)
}

impl Depositor {
    /// Whether it may be [given no snapshot](super::unmended) until the logs that an audit needs are in reach.
    fn awaits_audit(&self, cx: &Context) -> bool {
        let ledger = cx.replica.ledger();
        let suspects = ledger.doubts.unmended_writers(&ledger.rulings.register);
        self.named.iter().any(|writer| suspects.get(writer) == Some(&Suspicion::Moot))
    }

    /// Whether the copy, if it were served now, would send much again that is about to be released.
    fn has_long_backlog(&self, cx: &Context) -> bool {
        let shown = &cx.replica.ledger().writers;
        let unshown =
            self.lasts.iter().map(|(&writer, last)| last.seq.saturating_sub(shown.last(writer).seq));
        let unshown = unshown.fold(0, u64::saturating_add).min(cx.replica.ledger().deposits.count() as u64);
        unshown > cx.config.release_edits as u64
    }

    fn attempt(&mut self) -> Option<&mut Attempt> {
        if self.attempt.is_none() && !self.next.edits.is_empty() {
            let deposit =
                Arc::new(Deposit { edits: std::mem::take(&mut self.next.edits), ..self.next.clone() });
            (self.attempt, self.ahead_bytes) = (Some(Attempt { deposit, asked: None, failures: 0 }), 0);
        }
        self.attempt.as_mut()
    }
}

impl Attempt {
    /// The server to ask now, if any. This one loses nothing that it is asked for, so it is never overdue.
    fn next_saver(&mut self, cx: &Context, has_proxy: bool) -> Option<usize> {
        let is_at_it = |(saver, until_us)| match saver == cx.config.me {
            true => !has_proxy,
            false => cx.now_us() < until_us && cx.can_save(saver),
        };
        if self.asked.is_some_and(is_at_it) {
            return None;
        }
        // Deposits merge only in one stream. Otherwise the freshest is best: what has killed this site's servers may have killed others.
        let has_last =
            |peer| self.deposit.follows.iter().any(|(_, at)| usize::from(at.stream.server) == peer);
        let freshness = |&peer: &usize| {
            let is_kept = has_last(peer) && cx.since(cx.peers[peer].spoke_us) < cx.config.request_timeout_us;
            (self.asked.is_none_or(|it| it.0 != peer), is_kept, cx.peers[peer].spoke_us)
        };
        let saver = match has_proxy {
            true => cx.proxies().max_by_key(freshness)?,
            false => Some(cx.config.me).filter(|_| !cx.is_backlogged())?,
        };
        let patience_us =
            cx.config.request_timeout_us + self.deposit.size_bytes() as u64 * PATIENCE_US_PER_BYTE;
        self.asked = Some((saver, cx.now_us() + (patience_us << self.failures.min(MAX_DOUBLINGS))));
        self.failures += 1;
        Some(saver)
    }
}
