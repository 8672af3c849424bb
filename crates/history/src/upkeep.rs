//! Keeping a history within its limits.
//!
//! Short of room, the oldest drags first lose all but their last frames, and only then are the oldest edits
//! forgotten. Segments are rewritten outside the lock, and the new one is on disk before the old ones go.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, MutexGuard};

use loft_layout::Id;

use crate::History;
use crate::history::{DAY_US, State};
use crate::rows::{Fact, Key, Row, Rows, Rule};
use crate::segment::{self, Detail, Segment};

/// Thinning stops when the whole segments take less than this part of the budget.
const WHOLE_SHARE: u64 = 4;
/// The most segments that are thinned into one.
const MAX_MERGED: usize = 32;

type Numbered = (u64, Arc<Segment>);
/// Some segments to rewrite, and as what.
type Chore = (Detail, Vec<Numbered>);

impl History {
    /// Does what its limits call for at this time. Call it every few seconds.
    pub fn tidy(&self, now_us: u64) -> io::Result<()> {
        let Ok(_upkeep) = self.upkeep.try_lock() else { return Ok(()) };
        let unchecked = self.lock().unchecked.pop();
        unchecked.map_or(Ok(()), |number| self.check(number))?;
        let mut state = self.lock();
        if !state.recent.coverage.is_empty()
            && now_us.saturating_sub(*state.recent_since_us.get_or_insert(now_us)) > DAY_US
        {
            state.flush()?;
        }
        while let Some(number) = state.needless_remains() {
            state.remove(&[number])?;
        }
        // One a call, so that an upgrade holds nothing up.
        let is_outdated =
            |(_, it): &&Numbered| it.footer.has_format_1() && it.footer.detail != Detail::Remains;
        let upgrade =
            state.segments.iter().rfind(is_outdated).map(|it| (it.1.footer.detail, vec![it.clone()]));
        self.do_chores(state, upgrade, Some(now_us))
    }

    /// Waits until it is within its budget. Call it before adding more of the past, which can come faster than it is tidied.
    pub fn make_room(&self) -> io::Result<()> {
        // One segment too many is usual between two tidyings, and fits in the reserve.
        let held_bytes = self.lock().segment_bytes();
        if !self.limits.is_full(held_bytes.saturating_sub(self.limits.recent_bytes())) {
            return Ok(());
        }
        let _upkeep = self.upkeep.lock().expect("a panic ends the process");
        self.do_chores(self.lock(), None, None)
    }

    /// Without the time, it does only what the budget calls for.
    fn do_chores<'a>(
        &'a self,
        mut state: MutexGuard<'a, State>,
        mut first: Option<Chore>,
        now_us: Option<u64>,
    ) -> io::Result<()> {
        while let Some((detail, sources)) = first.take().or_else(|| self.next_chore(&mut state, now_us)) {
            drop(state);
            let mut rewrite = Rewrite::default();
            let failure = sources.iter().find_map(|(number, segment)| {
                let is_full = rewrite.rows.size_bytes() as u64 >= self.limits.recent_bytes();
                if is_full && detail == Detail::Thinned {
                    return None;
                }
                rewrite.take(*number, segment, detail).err().map(|error| (*number, error))
            });
            if detail == Detail::Whole
                && rewrite.rows.newest_us == 0
                && let Some(now_us) = now_us
            {
                rewrite.rows.newest_us = now_us.max(1);
            }
            let file = rewrite.finish(detail)?;
            state = self.lock();
            match failure {
                Some((number, error)) => state.discard_if_damaged(number, error)?,
                None => state.add(&file).and_then(|_| state.remove(&rewrite.taken))?,
            }
        }
        Ok(())
    }

    fn next_chore(&self, state: &mut State, now_us: Option<u64>) -> Option<Chore> {
        // Rulings have no time, so a segment of nothing else is given today's.
        if now_us.is_some()
            && let Some(undated) = state.with_detail(Detail::Whole).find(|(_, it)| it.footer.newest_us == 0)
        {
            return Some((Detail::Whole, vec![undated.clone()]));
        }
        let limits = self.limits;
        let is_full = limits.is_full(state.segment_bytes());
        let mut whole_bytes: u64 = state.with_detail(Detail::Whole).map(|(_, it)| it.size_bytes).sum();
        let is_spare = |(_, segment): &&Numbered| {
            let is_spare = is_full && whole_bytes > limits.budget_bytes / WHOLE_SHARE;
            whole_bytes -= segment.size_bytes;
            is_spare
        };
        let spare: Vec<_> =
            state.with_detail(Detail::Whole).take_while(is_spare).take(MAX_MERGED).cloned().collect();
        if !spare.is_empty() {
            return Some((Detail::Thinned, spare));
        }
        let oldest = state.segments.iter().find(|(_, segment)| segment.footer.detail != Detail::Remains)?;
        if is_full {
            state.crowded_out.join(&oldest.1.footer.coverage.with_all_before());
            state.wanted_back = state.wanted_back.without(&state.crowded_out);
        }
        let is_due = is_full || now_us.is_some_and(|it| limits.has_expired(oldest.1.footer.newest_us, it));
        is_due
            .then(|| (Detail::Remains, state.with_detail(Detail::Remains).chain([oldest]).cloned().collect()))
    }
}

#[derive(Default)]
struct Rewrite {
    rows: Rows,
    taken: Vec<u64>,
    /// The shapes, constraints and checks whose end is being forgotten.
    gone: BTreeSet<Id>,
    /// The constraint of each removal that is being forgotten, and the removals that were void.
    removals: Vec<(Id, Id)>,
    void: BTreeSet<Id>,
}

impl Rewrite {
    fn take(&mut self, number: u64, segment: &Segment, detail: Detail) -> io::Result<()> {
        let mut last: Option<Row> = None;
        segment.each(|mut row| {
            if detail == Detail::Remains {
                return self.keep_remains(row);
            }
            if let Some(earlier) = last.take_if(|last| detail == Detail::Thinned && last.leads_to(&row)) {
                row.take_in(earlier);
            }
            last.replace(row).into_iter().for_each(|it| self.keep(&it));
        })?;
        last.into_iter().for_each(|last| self.keep(&last));
        self.rows.replace(&segment.footer);
        self.taken.push(number);
        Ok(())
    }

    fn keep_remains(&mut self, row: Row) {
        match (row.key, &row.fact) {
            (Key::Name(_) | Key::Line(_), _) => self.keep(&row),
            (_, &Fact::Removed(id)) | (Key::Structure(id), Fact::Outlived | Fact::Unchecked) => {
                self.removals.push((row.at, id))
            }
            (_, Fact::Void) => _ = self.void.insert(row.at),
            (Key::Structure(id), Fact::Deleted | Fact::Rejected(_)) => {
                self.gone.insert(id);
            }
            (_, fact) => {
                let old = fact.rule().map(|rule| Fact::Rule(Rule { is_old: true, ..rule }));
                old.into_iter().for_each(|fact| self.rows.push(row.key, row.at, &fact));
            }
        }
    }

    fn keep(&mut self, row: &Row) {
        self.rows.push(row.key, row.at, &row.fact);
    }

    fn finish(&mut self, detail: Detail) -> io::Result<Vec<u8>> {
        if detail == Detail::Remains {
            // A gap that nobody could fill is forgotten with the edits around it.
            self.rows.coverage = self.rows.coverage.with_all_before();
            self.gone.extend(self.removals.iter().filter(|it| !self.void.contains(&it.0)).map(|it| it.1));
            self.rows.retain(|Row { key, at, fact }| {
                let own = if let Key::Structure(shape) = key { Some(shape) } else { None };
                let others = if let Fact::Rule(rule) = fact { &*rule.others } else { &[] };
                !own.into_iter().chain(others).chain([at]).any(|id| self.gone.contains(id))
            });
        }
        segment::pack(&mut self.rows, detail)
    }
}
