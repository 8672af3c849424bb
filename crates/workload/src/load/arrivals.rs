//! Follows each edit until the last copy has it.
//!
//! A copy counts for an edit if it has been online since the edit first reached a copy other than its author's.
//! Copies apply a writer's edits in order, so one number says what a copy has of a writer, and an edit is forgotten
//! once every copy that is online has passed it. Memory follows the edits in flight.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;

use super::note::EditId;
use crate::report::samples::{Class, Origin, Sample};

#[derive(Default)]
pub(super) struct Arrivals {
    writers: FxHashMap<u64, Trail>,
    /// For each copy, since when it has been online.
    online_since_us: Vec<Option<u64>>,
}

/// One writer's edits in flight.
#[derive(Default)]
struct Trail {
    /// The copy that it belongs to, if that is in this process.
    author: Option<usize>,
    /// Edits up to this one are finished with.
    done: u64,
    in_flight: VecDeque<Flight>,
    /// For each copy, the last edit that it has.
    held: Vec<u64>,
    /// For each copy, the last edit that it had when it last loaded a snapshot.
    loaded: Vec<u64>,
}

#[derive(Default)]
struct Flight {
    sample: Sample,
    /// Its author is offline with it unsaved, so its latency starts again at `online`.
    waits: bool,
}

fn of_copy<T: Default>(list: &mut Vec<T>, copy: usize) -> &mut T {
    list.resize_with(list.len().max(copy + 1), T::default);
    &mut list[copy]
}

impl Trail {
    fn held(&mut self, copy: usize) -> &mut u64 {
        of_copy(&mut self.held, copy)
    }

    /// Moves a copy on to `seq`, and returns the edits in flight that are new to it.
    fn advance(&mut self, copy: usize, seq: u64) -> impl Iterator<Item = &mut Flight> {
        let before = *self.held(copy);
        self.held[copy] = before.max(seq);
        let end = seq.saturating_sub(self.done) as usize;
        if self.in_flight.len() < end {
            self.in_flight.resize_with(end, Flight::default);
        }
        self.in_flight.range_mut((before.saturating_sub(self.done) as usize).min(end)..end)
    }
}

impl Arrivals {
    fn since_us(&mut self, copy: usize) -> &mut Option<u64> {
        of_copy(&mut self.online_since_us, copy)
    }

    pub fn authored(&mut self, copy: usize, (writer, seq): EditId, origin: Origin) {
        let waits = self.since_us(copy).is_none();
        let trail = self.writers.entry(writer).or_default();
        trail.author = Some(copy);
        if let Some(flight) = trail.advance(copy, seq).last() {
            flight.sample.last_us = flight.sample.last_us.max(origin.issued_us);
            (flight.sample.origin, flight.waits) = (Some(origin), waits);
        }
    }

    /// A copy has a writer's edits up to this one. Returns whether it came in its turn: next, or among those that
    /// were merged together with a snapshot, which are reported singly after it.
    pub fn reached(&mut self, copy: usize, (writer, seq): EditId, at_us: u64) -> bool {
        let since_us = *self.since_us(copy);
        let trail = self.writers.entry(writer).or_default();
        let before = *trail.held(copy);
        for Flight { sample, .. } in trail.advance(copy, seq) {
            if sample.first_us == 0 || at_us < sample.first_us {
                sample.first_us = at_us;
            }
            if since_us.is_some_and(|since_us| since_us <= sample.first_us) {
                sample.last_us = sample.last_us.max(at_us);
            }
        }
        seq == before + 1 || seq <= *of_copy(&mut trail.loaded, copy)
    }

    pub fn loaded(&mut self, copy: usize, held: &BTreeMap<u64, u64>, at_us: u64) {
        for (&writer, &seq) in held {
            if at_us == 0 {
                // These edits were made before the start.
                self.writers.entry(writer).or_insert_with(|| Trail { done: seq, ..Trail::default() });
            }
            self.reached(copy, (writer, seq), at_us);
            *of_copy(&mut self.writers.entry(writer).or_default().loaded, copy) = seq;
        }
    }

    /// `saved` gives a writer's last acknowledged edit.
    pub fn went_offline(&mut self, copy: usize, saved: impl Fn(u64) -> u64) {
        *self.since_us(copy) = None;
        for (&writer, trail) in self.writers.iter_mut().filter(|(_, trail)| trail.author == Some(copy)) {
            let unsaved = trail.in_flight.iter_mut().skip(saved(writer).saturating_sub(trail.done) as usize);
            unsaved.for_each(|flight| flight.waits = true);
        }
    }

    pub fn came_online(&mut self, copy: usize, at_us: u64) {
        *self.since_us(copy) = Some(at_us);
        let own = self.writers.values_mut().filter(|trail| trail.author == Some(copy));
        for flight in own.flat_map(|trail| &mut trail.in_flight) {
            if let (true, Some(origin)) = (std::mem::take(&mut flight.waits), &mut flight.sample.origin) {
                (origin.due_us, origin.class) = (at_us, Class::Late);
            }
        }
    }

    /// Hands over the edits that every online copy has, each writer's in order.
    pub fn take_arrived(&mut self, mut take: impl FnMut(EditId, Sample)) {
        let online = || self.online_since_us.iter().enumerate().filter(|(_, since)| since.is_some());
        for (&writer, trail) in self.writers.iter_mut().filter(|(_, trail)| !trail.in_flight.is_empty()) {
            let everywhere = online().map(|(copy, _)| *trail.held(copy)).min().unwrap_or(0);
            while trail.done < everywhere
                && let Some(flight) = trail.in_flight.pop_front()
            {
                trail.done += 1;
                take((writer, trail.done), flight.sample);
            }
            trail.in_flight.shrink_to(4 * trail.in_flight.len() + 64);
        }
    }

    /// Hands over the rest. An edit that never reached some copy counts as reaching it at `end_us`.
    pub fn take_rest(mut self, end_us: u64, mut take: impl FnMut(EditId, Sample)) {
        self.take_arrived(&mut take);
        for (writer, trail) in self.writers {
            for (seq, flight) in (trail.done + 1..).zip(trail.in_flight) {
                take((writer, seq), Sample { last_us: end_us, ..flight.sample });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITER: u64 = 9;

    fn three_copies() -> Arrivals {
        let mut arrivals = Arrivals::default();
        (0..3).for_each(|copy| arrivals.came_online(copy, 0));
        arrivals
    }

    fn author(arrivals: &mut Arrivals, seq: u64, due_us: u64) {
        arrivals.authored(0, (WRITER, seq), Origin { due_us, issued_us: due_us + 1, class: Class::Ordinary });
    }

    fn arrived(arrivals: &mut Arrivals) -> Vec<(Class, u64)> {
        let mut latencies = Vec::new();
        arrivals.take_arrived(|_, it| {
            latencies.extend(it.origin.map(|from| (from.class, it.last_us - from.due_us)))
        });
        latencies
    }

    #[test]
    fn the_last_copy_decides_in_whatever_order_the_notes_come() {
        let mut arrivals = three_copies();
        arrivals.reached(2, (WRITER, 1), 170);
        arrivals.reached(1, (WRITER, 1), 120);
        assert_eq!(arrived(&mut arrivals), []);
        author(&mut arrivals, 1, 100);
        assert_eq!(arrived(&mut arrivals), [(Class::Ordinary, 70)]);
    }

    #[test]
    fn a_copy_that_is_cut_back_to_a_snapshot_still_counts() {
        let mut arrivals = three_copies();
        for seq in 1..=2 {
            author(&mut arrivals, seq, 100 * seq);
            arrivals.reached(1, (WRITER, seq), 100 * seq + 10);
        }
        assert_eq!(arrived(&mut arrivals), []);
        arrivals.loaded(2, &[(WRITER, 2)].into(), 5000);
        assert_eq!(arrived(&mut arrivals), [(Class::Ordinary, 4900), (Class::Ordinary, 4800)]);
    }

    #[test]
    fn a_skipped_or_repeated_edit_is_out_of_turn_unless_it_came_with_a_snapshot() {
        let mut arrivals = three_copies();
        arrivals.loaded(1, &[(WRITER, 2)].into(), 100);
        let in_turn = [1, 2, 3, 3, 5].map(|seq| arrivals.reached(1, (WRITER, seq), 200));
        assert_eq!(in_turn, [true, true, true, false, false]);
    }

    #[test]
    fn a_returning_copy_counts_only_for_edits_since_it_returned() {
        let mut arrivals = three_copies();
        arrivals.went_offline(2, |_| 0);
        author(&mut arrivals, 1, 100);
        arrivals.reached(1, (WRITER, 1), 110);
        arrivals.came_online(2, 150);
        author(&mut arrivals, 2, 200);
        arrivals.reached(1, (WRITER, 2), 210);
        arrivals.loaded(2, &[(WRITER, 2)].into(), 900);
        assert_eq!(arrived(&mut arrivals), [(Class::Ordinary, 10), (Class::Ordinary, 700)]);
    }

    #[test]
    fn edits_that_waited_offline_count_from_online() {
        let mut arrivals = three_copies();
        author(&mut arrivals, 1, 100);
        author(&mut arrivals, 2, 110);
        arrivals.went_offline(0, |_| 1);
        author(&mut arrivals, 3, 300);
        arrivals.came_online(0, 1000);
        for copy in [1, 2] {
            arrivals.reached(copy, (WRITER, 1), 140);
            arrivals.reached(copy, (WRITER, 3), 1050);
        }
        assert_eq!(arrived(&mut arrivals), [(Class::Ordinary, 40), (Class::Late, 50), (Class::Late, 50)]);
    }

    #[test]
    fn an_edit_that_never_arrives_counts_until_the_end() {
        let mut arrivals = three_copies();
        author(&mut arrivals, 1, 100);
        arrivals.reached(1, (WRITER, 1), 400);
        let mut rest = Vec::new();
        arrivals
            .take_rest(9000, |edit, it| rest.extend(it.origin.map(|from| (edit, it.last_us - from.due_us))));
        assert_eq!(rest, [((WRITER, 1), 8900)]);
    }
}
