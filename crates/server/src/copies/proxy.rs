//! Having another site save edits, while this one cannot.
//!
//! The server keeps its copies and relays. It makes no batches, but *entrusts* their edits to a server of another site, its
//! *proxy*, and they come back in the feed. Edits are checked before they are entrusted. The proxy takes them in order, and
//! only behind all that was visible here. It promises nothing: whatever is overdue goes to another, from the start.
//! See journal/a-site-that-saves-by-proxy.md.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use loft_roster::Stage;
use loft_wire::Vector;
use serde::{Deserialize, Serialize};

use super::intake::{Vetted, vet};
use crate::context::Context;
use crate::item::{ENTRY_BYTES, Entry, Item, Source};
use crate::message::Message;

/// Neighbours say at once what they hold. So most of a site has stopped if an item waits for so many ticks without a word from them.
const SILENT_TICKS: u32 = 5;
/// No edit is added to a consignment of this size.
const CONSIGNMENT_BYTES: usize = 128 << 10;
/// A proxy is allowed a slow line's time for what it has been sent.
const PATIENCE_US_PER_BYTE: u64 = 2;
const MAX_DOUBLINGS: u32 = 4;

/// Some edits for a proxy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Consignment {
    /// The sender's run, and when it chose this proxy.
    attempt: (u64, u64),
    /// From 0 in each attempt.
    number: u64,
    /// What the edits may rest on (compact).
    after: Vector,
    edits: Vec<Bytes>,
}

impl Consignment {
    pub fn size_bytes(&self) -> usize {
        self.edits.iter().map(|edit| ENTRY_BYTES + edit.len()).sum()
    }
}

impl Context {
    /// Whether it is linked to a majority of a site that can save.
    pub fn can_save_at(&self, site: usize) -> bool {
        self.majority_at(site, |server| (server == self.config.me || self.can_save(server)).into()) > 0
    }

    fn can_save(&self, peer: usize) -> bool {
        self.is_linked(peer) && self.peers[peer].is_member() && !self.peers[peer].is_hung
    }

    fn proxies(&self) -> impl Iterator<Item = usize> {
        let roster = &self.config.roster;
        let is_fit = move |&site: &usize| {
            site != self.config.site()
                && self.can_save_at(site)
                && !roster.is_rebuilding(site)
                && !roster.is_closing(site)
        };
        let sites = self.members.serving_sites.iter().copied().filter(is_fit);
        sites.flat_map(|site| roster.set(site, Stage::is_old)).filter(|&peer| self.can_save(peer))
    }
}

/// Notices that the site has stopped saving, long before its links count as down.
#[derive(Default)]
pub(super) struct Lookout {
    /// When an item was first seen to wait with no word since, and for how many ticks. A stall of this server's own is one tick.
    silence: Option<(u64, u32)>,
}

impl Lookout {
    /// Whether edits should now be saved by proxy.
    pub fn tick(&mut self, cx: &Context) -> bool {
        let site = cx.config.site();
        self.silence.take_if(|&mut (since_us, _)| {
            cx.majority_at(site, |it| (it == cx.config.me || cx.peers[it].heard_us > since_us).into()) > 0
        });
        self.silence = match self.silence {
            Some((since_us, ticks)) => Some((since_us, ticks.saturating_add(1))),
            None => (!cx.replica.pending().is_empty()).then_some((cx.now_us(), 0)),
        };
        // A false alarm must not send an import across twice.
        let is_costly = || {
            cx.replica.pending().iter().any(|it| it.source() == Source::Stream(cx.stream) && cx.is_large(it))
        };
        let is_silent = self.silence.is_some_and(|(_, ticks)| ticks >= SILENT_TICKS)
            && cx.can_save_at(site)
            && !is_costly();
        // If its neighbours answer by another route, its copies do better to go to those.
        let is_well = |it: usize| {
            it == cx.config.me || cx.reaches(it) && cx.peers[it].is_member() && !cx.peers[it].is_hung
        };
        let is_alone = cx.majority_at(site, |it| is_well(it).into()) == 0;
        // One that is leaving may have been retired, and its copies must then be able to go on at its heirs.
        let has_stopped = (is_silent || is_alone) && cx.stage(cx.config.me) == Stage::Serving
            || cx.config.roster.is_rebuilding(site);
        has_stopped && cx.is_member() && cx.proxies().next().is_some()
    }
}

struct Unsaved {
    entry: Entry,
    /// Whether it is in this server's stream already.
    is_batched: bool,
}

/// The use of one proxy.
struct Attempt {
    proxy: usize,
    began_us: u64,
    consignments: u64,
    /// How many of the unsaved edits it has been sent.
    sent: usize,
    /// When an edit was last saved, or none was waiting to be.
    progress_us: u64,
}

/// The edits that a server has taken and not yet seen saved, while it saves by proxy.
#[derive(Default)]
pub(super) struct Entrusted {
    unsaved: VecDeque<Unsaved>,
    size_bytes: usize,
    attempt: Option<Attempt>,
    /// The attempts that have saved nothing since one did.
    failures: u32,
}

impl Entrusted {
    /// Starts with the edits of this server's unsaved batches, since later ones follow those.
    pub fn new(cx: &Context) -> Self {
        let mut entrusted = Self::default();
        for item in cx.replica.pending() {
            if let Item::Batch(batch) = &**item
                && batch.stream == cx.stream
            {
                batch.edits.iter().for_each(|entry| entrusted.push(entry.clone(), true));
            }
        }
        entrusted
    }

    pub fn add(&mut self, entry: Entry) {
        self.push(entry, false);
    }

    fn push(&mut self, entry: Entry, is_batched: bool) {
        self.size_bytes += ENTRY_BYTES + entry.bytes.len();
        self.unsaved.push_back(Unsaved { entry, is_batched });
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn edits(&self) -> impl Iterator<Item = &Entry> {
        self.unsaved.iter().map(|it| &it.entry)
    }

    /// Those that the server's own stream must take before any other, when it goes back to that.
    pub fn into_unbatched(self) -> Vec<Vetted> {
        let unbatched = self.unsaved.into_iter().filter(|it| !it.is_batched);
        vet(unbatched.map(|it| it.entry.bytes).collect()).expect("they were vetted when they came")
    }

    /// Forgets those that are visible. One whose number a twin has taken is so only if it is among the `shown`.
    pub fn drop_saved(&mut self, cx: &Context, shown: &[Entry]) {
        let is_saved = |Unsaved { entry, .. }: &mut Unsaved| {
            entry.seq <= cx.replica.ledger().writers.last(entry.writer).seq
                && (cx.replica.prints.is_same(entry) != Some(false)
                    || shown.iter().any(|it| it.bytes == entry.bytes))
        };
        while let Some(Unsaved { entry, .. }) = self.unsaved.pop_front_if(is_saved) {
            self.size_bytes -= ENTRY_BYTES + entry.bytes.len();
            self.failures = 0;
            if let Some(attempt) = &mut self.attempt {
                (attempt.sent, attempt.progress_us) = (attempt.sent.saturating_sub(1), cx.now_us());
            }
        }
    }

    /// Sends the proxy what it lacks, or everything to another if it is overdue.
    pub fn send(&mut self, cx: &mut Context) {
        let patience_us = (cx.config.request_timeout_us + self.size_bytes as u64 * PATIENCE_US_PER_BYTE)
            << self.failures.min(MAX_DOUBLINGS);
        let failed = self
            .attempt
            .take_if(|it| it.sent > 0 && cx.since(it.progress_us) > patience_us || !cx.can_save(it.proxy));
        self.failures += u32::from(failed.is_some());
        if self.attempt.is_none() && !self.unsaved.is_empty() {
            // What has killed this site's servers may have killed others.
            let freshness =
                |&peer: &usize| (failed.as_ref().is_none_or(|it| it.proxy != peer), cx.peers[peer].spoke_us);
            let began_us = cx.now_us();
            let begin = |proxy| Attempt { proxy, began_us, consignments: 0, sent: 0, progress_us: began_us };
            self.attempt = cx.proxies().max_by_key(freshness).map(begin);
        }
        let Some(attempt) = &mut self.attempt else { return };
        if attempt.sent == 0 {
            attempt.progress_us = cx.now_us();
        }
        while attempt.sent < self.unsaved.len() {
            let (mut edits, mut size_bytes) = (Vec::new(), 0);
            while let Some(next) = self.unsaved.get(attempt.sent).filter(|_| size_bytes < CONSIGNMENT_BYTES) {
                size_bytes += ENTRY_BYTES + next.entry.bytes.len();
                edits.push(next.entry.bytes.clone());
                attempt.sent += 1;
            }
            let consignment = Consignment {
                attempt: (cx.stream.run, attempt.began_us),
                number: attempt.consignments,
                after: cx.replica.ledger().compact(cx.replica.visible()),
                edits,
            };
            attempt.consignments += 1;
            cx.send(attempt.proxy, Message::Entrust(Box::new(consignment)));
        }
    }
}

/// What one server has entrusted to this, and must wait for its turn.
#[derive(Default)]
struct Charge {
    attempt: (u64, u64),
    next: u64,
    waiting: BTreeMap<u64, Consignment>,
    size_bytes: usize,
}

/// A server's work as a proxy, by peer.
#[derive(Default)]
pub(super) struct Charges(BTreeMap<usize, Charge>);

impl Charges {
    pub fn take(&mut self, cx: &Context, from: usize, consignment: Consignment) {
        let (charge, attempt) = (self.0.entry(from).or_default(), consignment.attempt);
        if attempt.0 != charge.attempt.0 || attempt > charge.attempt {
            *charge = Charge { attempt, ..Charge::default() };
        }
        if attempt == charge.attempt
            && consignment.number >= charge.next
            && !charge.waiting.contains_key(&consignment.number)
            && charge.size_bytes < cx.config.backlog_bytes
        {
            charge.size_bytes += consignment.size_bytes();
            charge.waiting.insert(consignment.number, consignment);
        }
    }

    /// Such an edit may yet be saved, even if the server that entrusted it has started again without it.
    pub fn has_edit_by(&self, writer: u64) -> bool {
        let waiting = self.0.values().flat_map(|it| it.waiting.values());
        waiting.flat_map(|it| vet(it.edits.clone())).flatten().any(|it| it.entry.writer == writer)
    }

    /// The edits whose turn has come, but for those that are saved already.
    pub fn take_due(&mut self, cx: &Context) -> Vec<Vetted> {
        let mut due = Vec::new();
        for charge in self.0.values_mut() {
            while let Some(first) = charge.waiting.first_entry()
                && *first.key() == charge.next
                && cx.replica.visible().covers(&first.get().after)
            {
                charge.size_bytes -= first.get().size_bytes();
                let Ok(edits) = vet(first.remove().edits) else { break };
                charge.next += 1;
                due.extend(edits);
            }
        }
        due.retain(|Vetted { entry, .. }| {
            entry.seq > cx.replica.ledger().writers.last(entry.writer).seq
                || cx.replica.prints.is_same(entry) != Some(true)
        });
        due
    }
}
