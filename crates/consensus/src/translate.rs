//! Converts between our types and raft-rs's. No protobuf is ever encoded or parsed.

use raft::eraftpb::{self, MessageType};

use crate::log::{Base, Entry, EntryId};
use crate::message::Call;

/// raft-rs numbers servers from 1, and uses 0 for "nobody".
pub(crate) fn raft_id(server: usize) -> u64 {
    server as u64 + 1
}

pub(crate) fn server(raft_id: u64) -> Option<usize> {
    (raft_id as usize).checked_sub(1)
}

pub(crate) fn voters(servers: usize) -> eraftpb::ConfState {
    eraftpb::ConfState { voters: (0..servers).map(raft_id).collect(), ..Default::default() }
}

pub(crate) fn entry_to_raft(index: u64, Entry { term, data }: Entry) -> eraftpb::Entry {
    eraftpb::Entry { index, term, data, ..Default::default() }
}

pub(crate) fn entries_from_raft(entries: &[eraftpb::Entry]) -> Vec<Entry> {
    entries.iter().map(|entry| Entry { term: entry.term, data: entry.data.clone() }).collect()
}

pub(crate) fn base_to_raft(base: Base, servers: usize) -> eraftpb::Snapshot {
    let mut snapshot = eraftpb::Snapshot { data: base.state, ..Default::default() };
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (base.last.term, base.last.index);
    metadata.set_conf_state(voters(servers));
    snapshot
}

pub(crate) fn base_from_raft(snapshot: &eraftpb::Snapshot) -> Base {
    let metadata = snapshot.get_metadata();
    Base { last: EntryId { term: metadata.term, index: metadata.index }, state: snapshot.data.clone() }
}

/// Leaves the sender, receiver and term for the caller to fill in.
pub(crate) fn call_to_raft(call: Call, servers: usize) -> eraftpb::Message {
    let mut message = eraftpb::Message::default();
    message.msg_type = match call {
        Call::Append { after, entries, commit } => {
            (message.log_term, message.index, message.commit) = (after.term, after.index, commit);
            message.entries = (after.index + 1..).zip(entries).map(|(i, e)| entry_to_raft(i, e)).collect();
            MessageType::MsgAppend
        }
        Call::Appended { index } => {
            message.index = index;
            MessageType::MsgAppendResponse
        }
        Call::Mismatch { index, hint } => {
            (message.reject, message.index) = (true, index);
            (message.log_term, message.reject_hint) = (hint.term, hint.index);
            MessageType::MsgAppendResponse
        }
        Call::Heartbeat { commit } => {
            message.commit = commit;
            MessageType::MsgHeartbeat
        }
        Call::Alive => MessageType::MsgHeartbeatResponse,
        Call::Restore(base) => {
            message.set_snapshot(base_to_raft(base, servers));
            MessageType::MsgSnapshot
        }
        Call::Canvass { trial, last } => {
            (message.log_term, message.index) = (last.term, last.index);
            // This turns off raft-rs's lease, which cannot depend on who the candidate is.
            message.context = raft::CAMPAIGN_TRANSFER.into();
            if trial { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
        }
        Call::Vote { trial, granted } => {
            message.reject = !granted;
            if trial { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse }
        }
    };
    message
}

pub(crate) fn call_from_raft(message: &eraftpb::Message) -> Call {
    let id = EntryId { term: message.log_term, index: message.index };
    match message.msg_type {
        MessageType::MsgAppend => {
            Call::Append { after: id, entries: entries_from_raft(&message.entries), commit: message.commit }
        }
        MessageType::MsgAppendResponse if message.reject => {
            Call::Mismatch { index: message.index, hint: EntryId { index: message.reject_hint, ..id } }
        }
        MessageType::MsgAppendResponse => Call::Appended { index: message.index },
        MessageType::MsgHeartbeat => Call::Heartbeat { commit: message.commit },
        MessageType::MsgHeartbeatResponse => Call::Alive,
        MessageType::MsgSnapshot => Call::Restore(base_from_raft(message.get_snapshot())),
        MessageType::MsgRequestPreVote => Call::Canvass { trial: true, last: id },
        MessageType::MsgRequestVote => Call::Canvass { trial: false, last: id },
        MessageType::MsgRequestPreVoteResponse => Call::Vote { trial: true, granted: !message.reject },
        MessageType::MsgRequestVoteResponse => Call::Vote { trial: false, granted: !message.reject },
        other => unreachable!("raft-rs sends {other:?} only for features that are not in use"),
    }
}
