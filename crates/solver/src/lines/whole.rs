//! Running a whole word of lines without marks, which would be half the work of a ripple.

use smallvec::SmallVec;

use super::run::Pass;
use super::{Lines, WORD_LINES, locate, places};

/// A line with more readers, or that moves more nodes, is left out of its word's summary.
const MOST_SUMMED: u32 = 8;

/// Who reads some of a word's lines, all together. That may mark a few lines in vain for each that has changed.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Summary {
    /// The lines that it covers, and those that it has left out.
    covered: u64,
    left_out: u64,
    nodes: u32,
    readers: SmallVec<[(u32, u64); 3]>,
}

impl Lines {
    /// Runs some live lines of a word, none of which reads more than `SLOTS`, and marks nothing. Returns those that
    /// changed, and those that are left because the first of them had no result.
    #[inline(never)]
    fn run_unmarked<const SLOTS: usize>(&mut self, index: usize, mut ahead: u64) -> (u64, u64) {
        let first = index * WORD_LINES as usize;
        let lines = &self.lines[first..][..WORD_LINES as usize];
        let targets = &self.targets[first..][..WORD_LINES as usize];
        let (distances, mut changed) = (&mut self.slots.distances[..], 0);
        while ahead != 0 {
            let (seat, rest) = (ahead.trailing_zeros() as usize, ahead & (ahead - 1));
            let Some(distance) = lines[seat].run::<SLOTS>(distances, &self.pools) else { break };
            let before = std::mem::replace(&mut distances[targets[seat] as usize], distance);
            changed |= if before == distance { 0 } else { ahead ^ rest };
            ahead = rest;
        }
        (changed, ahead)
    }

    /// As [`Lines::run_marked`], but it runs all of `ahead`.
    #[inline]
    pub(super) fn run_whole(&mut self, index: usize, ahead: u64) -> Pass {
        let (changed, left) = match self.marks.words[index].most_slots {
            0 | 1 => self.run_unmarked::<1>(index, ahead),
            2 => self.run_unmarked::<2>(index, ahead),
            _ => self.run_unmarked::<3>(index, ahead),
        };
        let is_dense = left == 0 && 2 * changed.count_ones() >= ahead.count_ones();
        let singly = if is_dense { self.mark_summed(index, changed) } else { changed };
        // A line that has run is dirty again only by one behind it.
        let (ran, mut again) = (ahead ^ left, 0);
        for place in places(index, singly) {
            self.marks.words[index].dirty &= !ran;
            self.sweep.nodes +=
                self.slots.mark_readers(self.targets[place as usize], &mut self.marks) as usize;
            again |= self.marks.words[index].dirty & (locate(place).1 - 1);
        }
        let (word, stop) = (&mut self.marks.words[index], left & left.wrapping_neg());
        let is_due = word.dirty & stop != 0;
        word.dirty = word.dirty & !(ran | stop) | again;
        Pass { ran: ran | stop, changed, stop: (left != 0).then_some((left.trailing_zeros(), is_due)) }
    }

    /// Marks the readers of a word's summary, after adding to it. Returns the changed lines that it does not cover.
    #[inline]
    fn mark_summed(&mut self, index: usize, changed: u64) -> u64 {
        let summary = &self.summaries[index];
        places(index, changed & !(summary.covered | summary.left_out)).for_each(|place| self.sum_up(place));
        let summary = &self.summaries[index];
        summary.readers.iter().for_each(|&(word, bits)| self.marks.mark(word as usize, bits));
        let nodes =
            summary.nodes * (changed & summary.covered).count_ones() / summary.covered.count_ones().max(1);
        self.sweep.nodes += nodes as usize;
        changed & summary.left_out
    }

    /// Its readers further on in its own word are not needed. With one behind it there, it is left out.
    #[inline(never)]
    fn sum_up(&mut self, place: u32) {
        let ((index, bit), slot) = (locate(place), self.targets[place as usize]);
        let readers = || self.slots.readers(slot).take(MOST_SUMMED as usize + 1);
        if readers().map(|(_, bits)| bits.count_ones()).sum::<u32>() > MOST_SUMMED
            || readers().any(|(word, bits)| word == index && bits & (bit - 1) != 0)
            || *self.slots.nodes(slot) > MOST_SUMMED
        {
            self.summaries[index].left_out |= bit;
            return;
        }
        if let Some(other) = self.slots.note_summary(slot, index as u32) {
            self.summaries[other as usize] = Summary::default();
        }
        let summary = &mut self.summaries[index];
        summary.covered |= bit;
        summary.nodes += *self.slots.nodes(slot);
        for (word, bits) in self.slots.readers(slot).filter(|&(word, _)| word != index) {
            match summary.readers.iter_mut().rev().take(8).find(|known| known.0 == word as u32) {
                Some(known) => known.1 |= bits,
                None => summary.readers.push((word as u32, bits)),
            }
        }
    }
}
