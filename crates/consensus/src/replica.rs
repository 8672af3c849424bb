//! Drives raft-rs: feeds it checked calls, and turns what it has ready into outputs.
//!
//! Invariants:
//! - Every method that changes raft-rs ends by draining it, so a message carries the incarnations known when
//!   it was made, and the store always equals the records issued.
//! - Only a leader's messages, and word of what is on disk already, leave before the records that precede them are.
//! - raft-rs panics on calls that contradict its state, so those never reach it.

use std::collections::VecDeque;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{INVALID_ID, Progress, RawNode, SnapshotStatus, StateRole};

use crate::durable::{Change, Durable, Header};
use crate::election::{HEARTBEAT_TICKS, QUORUM_TICKS};
use crate::log::EntryId;
use crate::message::{Body, Call};
use crate::outbox::Outbox;
use crate::translate::{self, raft_id};
use crate::{Message, Output, Refused};

/// One message holds entries up to this size, or a single larger one.
const MAX_APPEND_BYTES: u64 = 1 << 20;
const MAX_APPENDS_IN_FLIGHT: usize = 128;
const MAX_UNCOMMITTED_BYTES: u64 = 64 << 20;
const NEVER_TICKS: usize = 1 << 30;

pub(crate) struct Replica {
    node: RawNode<Durable>,
    pub outbox: Outbox,
    /// For each ticket that is not yet on disk, the last of raft-rs's readies that it completes.
    unsynced: VecDeque<(u64, u64)>,
    /// The index of the last entry delivered.
    delivered: u64,
    /// The term for which `Leading(true)` was the last word.
    leading_term: Option<u64>,
}

impl Replica {
    pub fn new(me: usize, durable: Durable) -> Self {
        let mut outbox = Outbox::default();
        let base = durable.log.base.clone();
        if base.last.index > 0 {
            outbox.push(Output::Restored { index: base.last.index, state: base.state });
        }
        outbox.persist(durable.record());
        let config = raft::Config {
            id: raft_id(me),
            applied: base.last.index,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: QUORUM_TICKS,
            min_election_tick: NEVER_TICKS,
            max_election_tick: NEVER_TICKS + 1,
            pre_vote: true,
            check_quorum: true,
            // Followers count for themselves, and the next heartbeat tells any that could not.
            skip_bcast_commit: true,
            max_size_per_msg: MAX_APPEND_BYTES,
            max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
            max_uncommitted_size: MAX_UNCOMMITTED_BYTES,
            ..Default::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, durable, &logger).expect("the configuration above is valid");
        let delivered = base.last.index;
        let mut replica = Replica { node, outbox, unsynced: VecDeque::new(), delivered, leading_term: None };
        replica.drain();
        replica
    }

    pub fn durable(&self) -> &Durable {
        self.node.store()
    }

    pub fn header(&self) -> &Header {
        &self.durable().header
    }

    pub fn last(&self) -> EntryId {
        self.durable().log.last()
    }

    pub fn last_on_disk(&self) -> EntryId {
        self.durable().log.id(self.node.raft.raft_log.persisted).unwrap_or_default()
    }

    pub fn role(&self) -> StateRole {
        self.node.raft.state
    }

    pub fn leader(&self) -> Option<usize> {
        translate::server(self.node.raft.leader_id)
    }

    pub fn is_leading(&self) -> bool {
        self.leading_term.is_some()
    }

    /// Ticks since this server heard its leader, gave a vote or campaigned.
    pub fn silent_ticks(&self) -> usize {
        self.node.raft.election_elapsed
    }

    pub fn end_silence(&mut self) {
        self.node.raft.election_elapsed = 0;
    }

    pub fn tick(&mut self) {
        self.node.raft.election_elapsed = self.silent_ticks().min(NEVER_TICKS / 2);
        self.node.tick();
        self.drain();
    }

    /// Starts a pre-vote. All records must be on disk.
    pub fn campaign(&mut self) {
        self.end_silence();
        self.node.advance_apply();
        self.node.campaign().expect("a campaign is never refused");
        self.drain();
    }

    /// Starts an election without trial votes.
    pub fn campaign_outright(&mut self) {
        self.node.raft.campaign(raft::CAMPAIGN_ELECTION);
        self.drain();
    }

    /// Stops leading or campaigning.
    pub fn stand_down(&mut self) {
        if self.role() != StateRole::Follower {
            self.node.raft.become_follower(self.header().term, INVALID_ID);
            self.drain();
        }
    }

    /// Moves on to at least `term`, and gives no further vote in it.
    pub fn abstain_through(&mut self, term: u64) {
        let raft = &mut self.node.raft;
        if term > raft.term {
            raft.become_follower(term, INVALID_ID);
        }
        raft.vote = raft.id;
        self.drain();
    }

    /// As leader, forgets what `peer` has acknowledged, and finds out again.
    pub fn forget_progress(&mut self, peer: usize) {
        let fresh = Progress::new(self.last().index + 1, MAX_APPENDS_IN_FLIGHT);
        if let Some(progress) = self.node.raft.mut_prs().get_mut(raft_id(peer)) {
            *progress = Progress { recent_active: progress.recent_active, ..fresh };
        }
    }

    pub fn ping(&mut self) {
        self.node.ping();
        self.drain();
    }

    pub fn step(&mut self, from: usize, term: u64, call: Call) {
        let (log, is_current) = (&self.node.raft.raft_log, term == self.header().term);
        let contradicts = match &call {
            Call::Heartbeat { commit } => term >= self.header().term && *commit > log.last_index(),
            Call::Appended { index } => is_current && *index > log.last_index(),
            Call::Vote { trial: false, .. } => is_current && log.persisted < log.last_index(),
            _ => false,
        };
        if !contradicts {
            let message = translate::call_to_raft(call, self.header().incarnations.len());
            let message = eraftpb::Message { from: raft_id(from), to: self.node.raft.id, term, ..message };
            self.node.step(message).expect("only proposals and local messages are refused");
            self.drain();
        }
    }

    pub fn propose(&mut self, data: Bytes) -> Result<(), Refused> {
        let raft = &mut self.node.raft;
        // A term's first proposal does not wait to hear how the followers took its empty entry.
        if !raft.raft_log.match_term(raft.raft_log.last_index() - 1, raft.term) {
            raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.resume());
        }
        let mut message = eraftpb::Message { msg_type: MessageType::MsgPropose, ..Default::default() };
        message.entries.push(eraftpb::Entry { data, ..Default::default() });
        self.node.raft.step(message).map_err(|_| Refused::Busy)?;
        self.drain();
        Ok(())
    }

    /// As follower, commits up to an entry that a majority holds, if it is in this log.
    pub fn commit(&mut self, entry: EntryId) {
        if self.node.raft.raft_log.maybe_commit(entry.index, entry.term) {
            self.drain();
        }
    }

    pub fn persisted(&mut self, ticket: u64) {
        self.outbox.persisted(ticket);
        self.drain();
    }

    pub fn compact(&mut self, index: u64, state: Bytes) {
        if index <= self.delivered {
            self.node.mut_store().log.compact(index, state);
        }
    }

    /// Changes and records the parts of the header that raft-rs knows nothing of.
    pub fn amend(&mut self, edit: impl FnOnce(&mut Header)) {
        let mut change = self.next_change();
        edit(&mut change.header);
        self.record(change);
    }

    pub fn send(&mut self, to: usize, body: Body) {
        self.outbox.send_once_durable(to, self.stamp(body));
    }

    pub fn send_now(&mut self, to: usize, body: Body) {
        self.outbox.push(Output::Send { to, message: self.stamp(body) });
    }

    fn stamp(&self, body: Body) -> Message {
        Message { incarnations: self.header().incarnations.clone(), body }
    }

    fn next_change(&self) -> Change {
        let eraftpb::HardState { term, vote, commit, .. } = self.node.raft.hard_state();
        let header = Header { term, vote, commit, ..self.header().clone() };
        Change { number: self.durable().number.wrapping_add(1), header, base: None, tail: None }
    }

    fn record(&mut self, change: Change) {
        let (before, after) = (self.header(), &change.header);
        assert!(
            after.term >= before.term && after.commit >= before.commit,
            "{after:?} goes back on {before:?}"
        );
        assert!(
            change.tail.as_ref().is_none_or(|(kept, _)| *kept >= self.delivered),
            "a delivered entry is replaced"
        );
        self.outbox.persist(change.record());
        self.node.mut_store().apply(change);
    }

    fn drain(&mut self) {
        loop {
            let synced = self.outbox.synced();
            while let Some((_, ready)) = self.unsynced.pop_front_if(|(ticket, _)| *ticket <= synced) {
                self.node.on_persist_ready(ready);
            }
            if !self.node.has_ready() {
                return;
            }
            self.take_ready();
        }
    }

    fn take_ready(&mut self) {
        let mut ready = self.node.ready();
        let term = self.node.raft.term;
        let is_leader = self.role() == StateRole::Leader;
        if self.leading_term.take_if(|led| !is_leader || *led != term).is_some() {
            self.outbox.push(Output::Leading(false));
        }
        let base = (!ready.snapshot().is_empty()).then(|| translate::base_from_raft(ready.snapshot()));
        if let Some(base) = &base {
            self.delivered = base.last.index;
            self.outbox.push(Output::Restored { index: base.last.index, state: base.state.clone() });
        }
        if ready.must_sync() {
            let entries = ready.entries();
            let tail = entries.first().map(|first| (first.index - 1, translate::entries_from_raft(entries)));
            self.record(Change { base, tail, ..self.next_change() });
        }
        for entry in ready.take_committed_entries() {
            assert_eq!(entry.index, self.delivered + 1, "entries are delivered out of turn");
            self.delivered = entry.index;
            if !entry.data.is_empty() {
                self.outbox.push(Output::Committed { index: entry.index, data: entry.data });
            }
        }
        // Only a lone server waits for the term's own empty entry, since it wins before its disk has the term.
        let awaited = self.last().index.saturating_sub((self.header().incarnations.len() > 1).into());
        if is_leader && !self.is_leading() && self.delivered >= awaited {
            self.leading_term = Some(term);
            self.outbox.push(Output::Leading(true));
        }
        let (urgent, withheld) = (ready.take_messages(), ready.take_persisted_messages());
        self.unsynced.pop_back_if(|(ticket, _)| *ticket == self.outbox.issued());
        self.unsynced.push_back((self.outbox.issued(), ready.number()));
        self.node.advance_append_async(ready);
        for message in urgent {
            let (to, stamped) = self.outgoing(&message);
            self.outbox.push(Output::Send { to, message: stamped });
            if message.msg_type == MessageType::MsgSnapshot {
                // It is a few bytes. If it is lost, the next probe fails and it is sent again.
                self.node.report_snapshot(message.to, SnapshotStatus::Finish);
            }
        }
        for message in withheld {
            let (to, stamped) = self.outgoing(&message);
            self.outbox.send_once_durable(to, stamped);
        }
    }

    fn outgoing(&self, message: &eraftpb::Message) -> (usize, Message) {
        let to = translate::server(message.to).expect("raft-rs addresses only servers");
        (to, self.stamp(Body::Raft { term: message.term, call: translate::call_from_raft(message) }))
    }
}
