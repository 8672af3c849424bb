//! Where a leader's entries wait until this server has what they depend on.
//!
//! It stands between the network and [`Consensus::handle`](crate::Consensus::handle), and only ever gives out messages
//! that the leader could have sent. So Raft sees a slow network at worst, and heartbeats and votes never wait.

use crate::Message;
use crate::log::{Entry, EntryId};
use crate::message::{Body, Call};

/// Past this, the waiting entries are dropped, and the leader sends them again.
const MAX_WAITING_BYTES: usize = 64 << 20;

/// Keeps back the entries that the caller is not ready for. `is_ready` is given an entry's data, and once it has said
/// yes to that, it must always do so.
#[derive(Default)]
pub struct Lobby {
    waiting: Option<Run>,
}

/// Consecutive entries of one leader's log.
struct Run {
    from: usize,
    incarnations: Vec<u64>,
    term: u64,
    after: EntryId,
    entries: Vec<Entry>,
    commit: u64,
}

impl Lobby {
    /// Takes a message from the network, and returns as much of it as may be handled now.
    pub fn pass(&mut self, from: usize, message: Message, is_ready: impl FnMut(&[u8]) -> bool) -> Message {
        let is_well_formed = message.is_well_formed(message.incarnations.len());
        match message.body {
            Body::Raft { term, call: Call::Append { after, entries, commit } } if is_well_formed => {
                let mut run = Run { from, incarnations: message.incarnations, term, after, entries, commit };
                if let Some(waiting) = self.waiting.take().filter(|waiting| waiting.may_join(&run)) {
                    run = waiting.join(run);
                }
                let count = run.count_ready(is_ready);
                self.admit(run, count)
            }
            _ => message,
        }
    }

    /// The entries that need wait no longer, if there are any, and who sent them.
    pub fn release(&mut self, is_ready: impl FnMut(&[u8]) -> bool) -> Option<(usize, Message)> {
        let count = self.waiting.as_ref()?.count_ready(is_ready);
        let run = self.waiting.take_if(|_| count > 0)?;
        Some((run.from, self.admit(run, count)))
    }

    fn admit(&mut self, mut run: Run, count: usize) -> Message {
        let (after, entries) = (run.after, Vec::from_iter(run.entries.drain(..count)));
        let term = entries.last().map_or(after.term, |entry| entry.term);
        run.after = EntryId { term, index: after.index + count as u64 };
        let body = Body::Raft { term: run.term, call: Call::Append { after, entries, commit: run.commit } };
        let message = Message { incarnations: run.incarnations.clone(), body };
        self.waiting = Some(run).filter(|run| !run.entries.is_empty());
        message
    }
}

impl Run {
    fn end(&self) -> u64 {
        self.after.index + self.entries.len() as u64
    }

    /// Raft's own entries are empty, and depend on nothing.
    fn count_ready(&self, mut is_ready: impl FnMut(&[u8]) -> bool) -> usize {
        self.entries.iter().take_while(|entry| entry.data.is_empty() || is_ready(&entry.data)).count()
    }

    fn may_join(&self, other: &Run) -> bool {
        (self.from, self.term, &self.incarnations) == (other.from, other.term, &other.incarnations)
            && self.after.index.max(other.after.index) <= self.end().min(other.end())
            && self.entries.iter().map(|entry| entry.data.len()).sum::<usize>() <= MAX_WAITING_BYTES
    }

    fn join(self, other: Run) -> Run {
        let (mut first, second) =
            if self.after.index <= other.after.index { (self, other) } else { (other, self) };
        let shared = (first.end() - second.after.index) as usize;
        first.entries.extend(second.entries.into_iter().skip(shared));
        first.commit = first.commit.max(second.commit);
        first
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The entries after `after` up to `last`, each of which holds its index.
    fn append(term: u64, after: u8, last: u8) -> Message {
        let entries = (after + 1..=last).map(|index| Entry { term: 1, data: vec![index].into() }).collect();
        let call = Call::Append { after: EntryId { term: 1, index: after.into() }, entries, commit: 0 };
        Message { incarnations: vec![1; 3], body: Body::Raft { term, call } }
    }

    fn up_to(index: u8) -> impl FnMut(&[u8]) -> bool {
        move |data| data[0] <= index
    }

    #[test]
    fn entries_wait_in_order_however_their_messages_overlap() {
        let mut lobby = Lobby::default();
        assert_eq!(lobby.pass(0, append(1, 2, 5), up_to(3)), append(1, 2, 3));
        assert_eq!(lobby.pass(0, append(1, 5, 7), up_to(3)), append(1, 3, 3));
        assert_eq!(lobby.pass(0, append(1, 1, 4), up_to(3)), append(1, 1, 3));
        assert_eq!(lobby.release(up_to(3)), None);
        assert_eq!(lobby.release(up_to(6)), Some((0, append(1, 3, 6))));
        assert_eq!(lobby.pass(0, append(1, 6, 9), up_to(9)), append(1, 6, 9));
        assert_eq!(lobby.release(up_to(9)), None);
    }

    #[test]
    fn entries_are_not_joined_across_a_gap_a_term_or_a_restart() {
        let restarted = |message| Message { incarnations: vec![1, 2, 1], ..message };
        for next in [append(1, 6, 7), append(2, 5, 7), restarted(append(1, 5, 7))] {
            let mut lobby = Lobby::default();
            lobby.pass(0, append(1, 2, 5), up_to(2));
            assert_eq!(lobby.pass(0, next.clone(), up_to(9)), next);
            assert_eq!(lobby.release(up_to(9)), None);
        }
    }
}
