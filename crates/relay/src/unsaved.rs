//! The copies' edits, from when the relay takes them until the feed brings them back.
//!
//! They go to each server in the order in which they were taken, which is causal and leaves no gap in any
//! writer's edits. An edit stays even if its copy leaves, since a later one here may follow it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZero;

use loft_copy::pair::Arrears;
use loft_server::Entry;
use loft_server::serving::Vetted;
use loft_wire::{Tally, ToServer};

/// What an edit takes in memory besides its contents, roughly.
const ENTRY_BYTES: usize = 64;
/// Small enough for a server to check without handing it to a worker.
const MESSAGE_BYTES: usize = 32 << 10;
/// With more than this unsaved, sending it twice would take longer than waiting.
const MAX_SPARE_BYTES: usize = 256 << 10;
/// One edit that took longer than this to be saved says nothing about the next.
const MAX_USUAL_US: u64 = 50_000;

#[derive(Default)]
pub(crate) struct Unsaved {
    /// Each with when it was taken.
    queue: VecDeque<(u64, Entry)>,
    size_bytes: usize,
    /// How many of the queue the first connection has been sent, and the second.
    sent: [usize; 2],
    /// How many of the queue each writer has.
    writers: BTreeMap<u64, usize>,
    /// The time of the newest edit that has been taken.
    pub latest_us: u64,
    /// How long the last few dozen edits took to be saved, on average.
    pub usual_us: u64,
}

fn size_bytes(edit: &Entry) -> usize {
    ENTRY_BYTES + edit.bytes.len()
}

impl Unsaved {
    pub fn len(&self) -> usize {
        self.queue.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn is_in_flight(&self) -> bool {
        self.sent[0] > 0
    }

    /// Whether the second connection is sent them too.
    pub fn has_spares(&self) -> bool {
        self.size_bytes <= MAX_SPARE_BYTES
    }

    pub fn has_writer(&self, writer: u64) -> bool {
        self.writers.contains_key(&writer)
    }

    pub fn push(&mut self, now_us: u64, Vetted { entry, time_us, .. }: Vetted) {
        self.latest_us = self.latest_us.max(time_us);
        self.size_bytes += size_bytes(&entry);
        *self.writers.entry(entry.writer).or_default() += 1;
        self.queue.push_back((now_us, entry));
    }

    /// Drops the oldest edits as far as they are visible, and says whether there were any. Their writers' other
    /// visible edits go with them: if those are a clone's, a server would save them without the ones before.
    pub fn drop_saved(&mut self, now_us: u64, tally: &Tally) -> bool {
        let before = self.len();
        let mut cleared = BTreeSet::new();
        while let Some((_, first)) = self.queue.front()
            && first.seq <= tally.writers.last(first.writer).seq
            && (cleared.contains(&first.writer) || !self.is_needed(first.writer, tally))
        {
            cleared.insert(first.writer);
            let (taken_us, edit) = self.queue.pop_front().expect("there is a first");
            self.forget(0, now_us - taken_us, &edit);
        }
        if cleared.iter().any(|&writer| self.has_writer(writer)) {
            for (taken_us, edit) in std::mem::take(&mut self.queue) {
                if cleared.contains(&edit.writer) && edit.seq <= tally.writers.last(edit.writer).seq {
                    self.forget(self.len(), now_us - taken_us, &edit);
                } else {
                    self.queue.push_back((taken_us, edit));
                }
            }
        }
        self.len() < before
    }

    /// Accounts for an edit that has left this place in the queue.
    fn forget(&mut self, index: usize, waited_us: u64, edit: &Entry) {
        self.size_bytes -= size_bytes(edit);
        self.sent = self.sent.map(|sent| sent - usize::from(index < sent));
        self.usual_us = (31 * self.usual_us + MAX_USUAL_US.min(waited_us)) / 32;
        match self.writers.get_mut(&edit.writer) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.writers.remove(&edit.writer),
        }
    }

    /// Whether a clone's edit has the number of one here, which must still be saved before those that follow it.
    fn is_needed(&self, writer: u64, tally: &Tally) -> bool {
        let (edits, last) = (self.queue.iter().map(|(_, edit)| edit), tally.writers.last(writer));
        let mut own = edits.filter(|edit| edit.writer == writer).take(self.writers[&writer]);
        let is_displaced = |edit: &Entry| {
            edit.seq == last.seq && loft_wire::prints(&edit.bytes).all(|it| NonZero::new(it) != last.print)
        };
        own.any(is_displaced) && own.any(|edit| edit.seq > last.seq)
    }

    /// The messages for what a connection has not been sent. They wait for what the other has fed.
    pub fn take_unsent(&mut self, is_second: bool, arrears: &Arrears) -> Vec<ToServer> {
        if is_second && !self.has_spares() {
            return Vec::new();
        }
        let from = std::mem::replace(&mut self.sent[usize::from(is_second)], self.queue.len());
        let mut unsent = self.queue.range(from..).map(|(_, edit)| edit).peekable();
        let waits = unsent.peek().is_some() && !arrears.is_clear();
        let mut messages = Vec::from_iter(waits.then(|| ToServer::After(arrears.owed().clone())));
        while let Some(first) = unsent.next() {
            let mut message_bytes = size_bytes(first);
            let rest = std::iter::from_fn(|| {
                let fitting = unsent.next_if(|edit| message_bytes + size_bytes(edit) <= MESSAGE_BYTES);
                fitting.inspect(|edit| message_bytes += size_bytes(edit))
            });
            messages.push(ToServer::Edits(
                [first].into_iter().chain(rest).map(|edit| edit.bytes.clone()).collect(),
            ));
        }
        messages
    }

    pub fn rewind_spares(&mut self) {
        self.sent[1] = 0;
    }

    /// All are to be sent again.
    pub fn disconnect(&mut self) {
        self.sent = [0; 2];
    }
}

#[cfg(test)]
mod tests {
    use loft_layout::{Edit, Writer};
    use loft_wire::Last;

    use super::*;

    fn edit(writer: u64, seq: u64) -> bytes::Bytes {
        Edit { writer: Writer::from_random(writer), seq, time: seq, ops: Vec::new() }.encode().into()
    }

    /// What is left to send of these edits, once a clone of writer 1 has saved its edits up to `clones_seq`.
    fn left_of(edits: &[(u64, u64)], sent: usize, clones_seq: u64) -> Vec<(u64, u64)> {
        let (mut unsaved, mut tally) = (Unsaved::default(), Tally::default());
        let vetted =
            loft_server::serving::vet(edits.iter().map(|&(writer, seq)| edit(writer, seq)).collect());
        vetted.unwrap().into_iter().for_each(|edit| unsaved.push(0, edit));
        unsaved.sent[0] = sent;
        tally.writers.advance(1, Last::of(clones_seq, 99, b"the clone's"));
        unsaved.drop_saved(0, &tally);
        unsaved.queue.range(unsaved.sent[0]..).map(|(_, edit)| (edit.writer, edit.seq)).collect()
    }

    #[test]
    fn a_writers_edits_that_a_clone_has_displaced_all_go_or_all_stay() {
        let edits = [(1, 1), (2, 1), (1, 2), (2, 2), (1, 3), (2, 3)];
        assert_eq!(left_of(&edits, 0, 5), [(2, 1), (2, 2), (2, 3)]);
        assert_eq!(left_of(&edits, 3, 5), [(2, 2), (2, 3)]);
        assert_eq!(left_of(&edits, 0, 2), edits);
    }
}
