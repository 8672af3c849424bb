//! Running the dirty lines, in sweeps from the first place to the last.
//!
//! A line that is marked behind the sweep waits for the next. Nothing depends on itself, so the sweeps come to an end
//! whatever the order. In a good one the first is the last.

use super::{Lines, WORD_LINES, locate, places};
use crate::Solver;
use crate::log::Log;

/// Going back for another sweep, and moving a line to a better place, cost about as much as running so many lines.
const SWEEP_COST: i64 = 4;
const MOVE_COST: i64 = 16;

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Sweep {
    /// The first place that it has not passed.
    next: u32,
    /// Counts solves.
    solve: u64,
    /// How many lines have run in this solve, how often between them, and how many nodes they have moved.
    lines: i64,
    runs: u64,
    pub nodes: usize,
    /// Most of the last word changed.
    is_in_ripple: bool,
    /// What bad order has cost so far, less what has been spent on mending it.
    waste: i64,
}

/// What came of going through a word.
pub(super) struct Pass {
    pub ran: u64,
    pub changed: u64,
    /// The line that had no result, if any, and whether it was dirty.
    pub stop: Option<(u32, bool)>,
}

impl Lines {
    /// The first word from this one on that may have a dirty line.
    #[inline]
    pub(super) fn busy_word(&self, from: usize) -> Option<usize> {
        let (mut above, bit) = locate(from as u32);
        let mut bits = self.marks.busy.get(above)? & !(bit - 1);
        while bits == 0 {
            above += 1;
            bits = *self.marks.busy.get(above)?;
        }
        Some(above * WORD_LINES as usize + bits.trailing_zeros() as usize)
    }

    /// Goes on to the end of the sweep, or just past a line that has no result, whose constraint it returns.
    #[inline]
    fn go_on(&mut self, dense_from: u32, log: &mut Log) -> Option<u32> {
        while let Some(index) = self.busy_word(locate(self.sweep.next).0) {
            let (first, word) = (index as u32 * WORD_LINES, &self.marks.words[index]);
            let due = word.dirty & !0 << self.sweep.next.saturating_sub(first);
            let ahead = word.live & (due | due.wrapping_neg());
            let is_most = |lines: u64| lines.count_ones() >= dense_from.max(ahead.count_ones() / 2);
            let Pass { ran, changed, stop } = match self.sweep.is_in_ripple || is_most(due) {
                true => self.run_whole(index, ahead),
                false => self.run_marked(index, ahead),
            };
            self.sweep.is_in_ripple = changed == ahead && self.sweep.is_in_ripple || is_most(changed);
            if log.is_on() {
                places(index, changed).for_each(|place| log.moved(self.targets[place as usize]));
            }
            let (word, sweep) = (&mut self.marks.words[index], &mut self.sweep);
            let before = if word.ran_in == sweep.solve { word.ran } else { 0 };
            (word.ran, word.ran_in) = (before | ran, sweep.solve);
            let (runs, repeats) = (ran.count_ones(), (ran & before).count_ones());
            sweep.runs += u64::from(runs);
            sweep.lines += i64::from(runs - repeats);
            sweep.waste += i64::from(repeats);
            if word.dirty == 0 {
                self.marks.busy[locate(index as u32).0] &= !locate(index as u32).1;
            }
            sweep.next = first + stop.map_or(WORD_LINES, |(seat, _)| seat + 1);
            if let Some((seat, true)) = stop {
                return Some(self.origins[(first + seat) as usize].constraint);
            }
        }
        None
    }

    /// Runs those of a word's lines `ahead` that are dirty when their turn comes.
    #[inline]
    fn run_marked(&mut self, index: usize, mut ahead: u64) -> Pass {
        let mut pass = Pass { ran: 0, changed: 0, stop: None };
        while let Some(place) = places(index, self.marks.words[index].dirty & ahead).next() {
            let (bit, target) = (locate(place).1, self.targets[place as usize]);
            self.marks.words[index].dirty ^= bit;
            (ahead, pass.ran) = (ahead & bit.wrapping_neg(), pass.ran | bit);
            let Some(distance) = self.lines[place as usize].run::<3>(&mut self.slots.distances, &self.pools)
            else {
                return Pass { stop: Some((place % WORD_LINES, true)), ..pass };
            };
            if std::mem::replace(&mut self.slots.distances[target as usize], distance) != distance {
                self.sweep.nodes += self.slots.mark_readers(target, &mut self.marks) as usize;
                pass.changed |= bit;
            }
        }
        pass
    }
}

impl Solver {
    /// Runs lines until none is dirty, or one has no result. That one's constraint is left to the caller.
    #[inline]
    pub(crate) fn run_lines(&mut self) -> Option<u32> {
        let lines = &mut self.bodies.lines;
        loop {
            let stop = lines.go_on(self.graph.tuning.dense_from, &mut self.bodies.log);
            let (is_over, sweep) = (stop.is_none() && lines.busy_word(0).is_none(), &mut lines.sweep);
            if stop.is_some() {
                return stop;
            }
            sweep.next = 0;
            if is_over {
                self.changed += std::mem::take(&mut sweep.nodes);
                self.effort += std::mem::take(&mut sweep.runs);
                (sweep.solve, sweep.lines, sweep.is_in_ripple) = (sweep.solve + 1, 0, false);
                lines.close_holes(&mut self.graph);
                lines.pools.tidy(&mut lines.lines);
                return None;
            }
            sweep.waste += SWEEP_COST;
            if sweep.waste > MOVE_COST * sweep.lines + self.graph.tuning.most_waste {
                lines.sweep.waste -= MOVE_COST * lines.arrange(&mut self.graph) as i64;
            }
        }
    }
}
