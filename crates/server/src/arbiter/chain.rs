//! Turning the consensus log into numbered rulings.
//!
//! A proposal names the ruling before it, and is ignored unless that is the last one: it was judged on
//! the assumption that its predecessors stand. A ruling leaves the consensus log only once the majorities
//! of two sites have it in their own logs, from which anyone can be given it.
//!
//! No server takes a proposal into its log before the batches that it depends on, and they go to the disk in that
//! order. So a majority holds those once it commits, and so does every later arbiter.
//!
//! A proposal may instead name the next panel. Nothing after that one is read, and the chain goes on in a new log.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use loft_consensus::{Consensus, Disk, Lobby, Output};
use loft_wire::{StreamId, Vector};
use serde::{Deserialize, Serialize};

use crate::config::planted;
use crate::context::Context;
use crate::item::{Decision, Item, Source};
use crate::members::{Membership, Panel};
use crate::message::Message;
use crate::stored::{self, Logged};
use crate::workers::LogTask;

/// Names one term of office.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tag {
    pub stream: StreamId,
    pub term: u64,
}

/// Names a ruling: its number, and the term of office that it was made in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Link {
    pub number: u64,
    pub tag: Option<Tag>,
}

#[derive(Serialize, Deserialize)]
struct Proposal<D> {
    after: Link,
    tag: Tag,
    motion: Motion<D>,
}

#[derive(Serialize, Deserialize)]
enum Motion<D> {
    Rule(D),
    HandOver(Membership),
}

/// The first fields of a [`Decision`], which can be read without the rest.
#[derive(Deserialize)]
struct Opening {
    _number: u64,
    deps: Vector,
}

/// The batches that a proposal depends on, and the ruling before it does not.
fn deps_of(data: &[u8]) -> Vector {
    match stored::decode(data) {
        Ok(Proposal { motion: Motion::Rule(Opening { deps, .. }), .. }) => deps,
        // One that cannot be read stops the server if it commits.
        _ => Vector::default(),
    }
}

/// Whether a proposal may go into this server's log.
fn is_ready(cx: &mut Context, data: &[u8]) -> bool {
    let deps = deps_of(data);
    // An arbiter has shown them. Should this server be the next, it must give them to other sites.
    cx.replica.learn_saved(&deps);
    cx.replica.accepted().covers(&deps) || planted!(cx.config, VoteWithoutBatches)
}

pub(crate) enum Event {
    /// This server has begun to lead, or has stopped.
    LeadChanged,
    Committed {
        tag: Tag,
        item: Arc<Item>,
    },
    Ignored {
        tag: Tag,
    },
    /// It is the last event of this panel.
    HandedOver(Membership),
}

struct Committed {
    index: u64,
    link: Link,
    item: Arc<Item>,
    at_us: u64,
}

#[derive(Default)]
pub(crate) struct Chain {
    /// Started only once the server has caught up, and if it is on the panel.
    consensus: Option<Consensus>,
    /// Until then, the records that it will start from.
    records: Vec<Bytes>,
    lobby: Lobby,
    head: Link,
    /// The rulings that are still in the consensus log, with consecutive numbers.
    committed: VecDeque<Committed>,
    /// Those up to this one have been visible.
    shown: u64,
    panel: Arc<Panel>,
    /// Tickets run on from one panel to the next: the last of the panel before, and the last of all.
    earlier_tickets: u64,
    last_ticket: u64,
}

impl Chain {
    pub fn new(records: Vec<Bytes>) -> Self {
        Self { records, ..Self::default() }
    }

    /// Forgets the panel so far. All its rulings can be had from other servers.
    pub fn dissolve(&mut self) {
        *self = Self { earlier_tickets: self.last_ticket, last_ticket: self.last_ticket, ..Self::default() };
    }

    pub fn start(&mut self, cx: &mut Context, mut disk: Disk) -> Result<(), String> {
        (self.panel, self.head) = (cx.members.current.panel.clone(), cx.panel().head);
        let Some(me) = self.panel.place_of(cx.config.me) else { return Ok(()) };
        if matches!(disk, Disk::New | Disk::Unused) && !self.records.is_empty() {
            disk = Disk::Intact;
        }
        let sites = self.panel.voters.iter().map(|&voter| cx.config.roster.seats[voter].site).collect();
        let config = loft_consensus::Config { me, sites, seed: cx.config.seed };
        let records = std::mem::take(&mut self.records);
        let consensus =
            Consensus::start(config, disk, records, cx.now_us()).map_err(|error| error.to_string())?;
        consensus.entries().for_each(|data| cx.replica.learn_saved(&deps_of(data)));
        self.consensus = Some(consensus);
        #[cfg(feature = "planted")]
        if planted!(cx.config, VoteOnOldDisk) {
            self.with(Consensus::plant_vote_on_old_disk);
        }
        Ok(())
    }

    pub fn consensus(&self) -> Option<&Consensus> {
        self.consensus.as_ref()
    }

    /// Gives the consensus replica an input, if it has started.
    pub fn with(&mut self, input: impl FnOnce(&mut Consensus)) {
        self.consensus.as_mut().map(input);
    }

    /// The server that leads the panel, if one is known.
    pub fn arbiter(&self) -> Option<usize> {
        Some(self.panel.voters[self.consensus.as_ref()?.leader()?])
    }

    pub fn handle(&mut self, cx: &mut Context, from: usize, panel: u64, message: loft_consensus::Message) {
        if let Some(from) = self.panel.place_of(from).filter(|_| panel == self.panel.number) {
            let message = self.lobby.pass(from, message, |data| is_ready(cx, data));
            // Time that passed before a heartbeat is no silence after it.
            self.with(|consensus| consensus.tick(cx.now_us()));
            self.with(|consensus| consensus.handle(from, message));
        }
    }

    pub fn link_up(&mut self, peer: usize) {
        if let Some(peer) = self.panel.place_of(peer) {
            self.with(|consensus| consensus.link_up(peer));
        }
    }

    pub fn persisted(&mut self, ticket: u64) {
        let ticket = ticket.saturating_sub(self.earlier_tickets);
        self.with(|consensus| consensus.persisted(ticket));
    }

    pub fn head(&self) -> Link {
        self.head
    }

    /// How many rulings have left the consensus log.
    pub fn compacted(&self) -> u64 {
        self.head.number.saturating_sub(self.committed.len() as u64)
    }

    pub fn len(&self) -> usize {
        self.committed.len()
    }

    /// The size of the committed rulings that are still in the consensus log.
    pub fn rulings_bytes(&self) -> usize {
        self.committed.iter().map(|it| it.item.size_bytes()).sum()
    }

    /// Returns whether the proposal was taken. Even so it may never commit.
    pub fn propose(&mut self, after: Link, tag: Tag, decision: &Decision) -> bool {
        self.submit(&Proposal { after, tag, motion: Motion::Rule(decision) })
    }

    /// The same, for the next panel, which will go on from `after`.
    pub fn propose_successor(&mut self, after: Link, tag: Tag, successor: &Membership) -> bool {
        let panel = Arc::new(Panel { head: after, ..Panel::clone(&successor.panel) });
        self.submit(&Proposal {
            after,
            tag,
            motion: Motion::HandOver(Membership { panel, ..successor.clone() }),
        })
    }

    fn submit(&mut self, proposal: &Proposal<&Decision>) -> bool {
        let data = stored::encode(proposal).into();
        self.consensus.as_mut().is_some_and(|consensus| consensus.propose(data).is_ok())
    }

    /// One record that replaces all the consensus records so far. Call it straight after `drain`.
    pub fn state_record(&self) -> Logged {
        let state = self.consensus.as_ref().map(|consensus| vec![consensus.durable_state()]);
        Logged::ConsensusState(state.unwrap_or_else(|| self.records.clone()))
    }

    pub fn drain(&mut self, cx: &mut Context, log: &mut LogTask) -> Result<Vec<Event>, String> {
        if let Some((from, message)) = self.lobby.release(|data| is_ready(cx, data)) {
            self.with(|consensus| consensus.handle(from, message));
        }
        let mut events = Vec::new();
        while !matches!(events.last(), Some(Event::HandedOver(_)))
            && let Some(output) = self.consensus.as_mut().and_then(Consensus::poll)
        {
            match output {
                Output::Persist { ticket, record } => {
                    log.records.append(&mut cx.replica.take_unlogged());
                    log.records.push(Logged::Consensus(record));
                    self.last_ticket = self.earlier_tickets + ticket;
                    log.consensus_ticket = Some(self.last_ticket);
                }
                Output::Send { to, message } => {
                    cx.send(self.panel.voters[to], Message::Consensus { panel: self.panel.number, message })
                }
                Output::Committed { index, data } => events.push(self.commit(cx, index, &data)?),
                Output::Restored { state, .. } => {
                    self.head = if state.is_empty() { self.panel.head } else { stored::decode(&state)? };
                    self.committed.clear();
                }
                Output::Leading(_) => events.push(Event::LeadChanged),
            }
        }
        Ok(events)
    }

    /// Accepts each committed ruling whose batches have arrived.
    pub fn deliver(&mut self, cx: &mut Context) {
        self.show_skipped(cx);
        let Some(first) = self.committed.front() else { return };
        let Some(skipped) = (cx.replica.accepted().rulings + 1).checked_sub(first.link.number) else {
            return;
        };
        for Committed { item, .. } in self.committed.iter().skip(skipped as usize) {
            if !item.follows(cx.replica.accepted()) {
                break;
            }
            cx.replica.offer(&cx.config, [item.clone()]);
        }
    }

    /// Gives the history the rulings that a patch has kept out of the log. Otherwise only their arbiter might have shown them.
    fn show_skipped(&mut self, cx: &mut Context) {
        let visible = cx.replica.visible().rulings.min(self.head.number);
        let after = std::mem::replace(&mut self.shown, visible).max(self.compacted());
        let skipped = self.rulings(after, visible).filter(|item| cx.replica.missing().has(item));
        cx.actions.extend(skipped.filter_map(|item| cx.config.observation(item)));
    }

    /// The committed rulings that follow on from the one numbered `after`, up to `last`, while they are in the log.
    pub fn rulings(&self, after: u64, last: u64) -> impl Iterator<Item = Arc<Item>> {
        let skipped = self.committed.front().and_then(|first| (after + 1).checked_sub(first.link.number));
        let later = self.committed.iter().skip(skipped.map_or(usize::MAX, |it| it as usize));
        later.take_while(move |it| it.link.number <= last).map(|it| it.item.clone())
    }

    /// Shortens the consensus log, leaving time for peers that are only slow to be sent its entries.
    pub fn compact(&mut self, cx: &Context) {
        let can_go = |ruling: &Committed| {
            cx.since(ruling.at_us) > cx.config.silence_us && cx.is_stable(Source::Rulings, ruling.link.number)
        };
        let count = self.committed.iter().take_while(|ruling| can_go(ruling)).count();
        let last = self.committed.drain(..count).next_back();
        if let Some(last) = last {
            self.with(|consensus| consensus.compact(last.index, stored::encode(&last.link).into()));
        }
    }

    fn commit(&mut self, cx: &Context, index: u64, data: &[u8]) -> Result<Event, String> {
        let Proposal::<Decision> { after, tag, motion } =
            stored::decode(data).map_err(|cause| format!("cannot read a committed ruling: {cause}"))?;
        if after != self.head {
            return Ok(Event::Ignored { tag });
        }
        let decision = match motion {
            Motion::Rule(decision) => decision,
            Motion::HandOver(successor) => return Ok(Event::HandedOver(successor)),
        };
        self.head = Link { number: decision.number, tag: Some(tag) };
        let item = Arc::new(Item::Ruling(decision));
        self.committed.push_back(Committed {
            index,
            link: self.head,
            item: item.clone(),
            at_us: cx.now_us(),
        });
        Ok(Event::Committed { tag, item })
    }
}
