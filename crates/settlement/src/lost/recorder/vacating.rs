//! What the rule makes of edits that [give up their identities](crate::claims).
//!
//! An edit that only defines is judged again in its new place, and its names count only if it is accepted there. So the annals
//! note the writes that it takes out of the watch, and those are watched again when it moves, unless something else has ended them.
//! One that was lost already has an entry, which the record [opens again](Row::Withdrawn).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use loft_layout::{Closing, Edit, Id, Key, Layout, Op, Priority};
use serde::{Deserialize, Serialize};

use super::Recorder;
use crate::annals::{Annals, AnnalsError, Library};
use crate::forked::Forked;
use crate::lost::open::{Open, Rules, Write, writes_in};
use crate::lost::spared::{always_counts, is_void, only_defines};
use crate::lost::{Entry, Row, Work};

/// A write that such an edit has named.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GivenUp {
    at: Priority,
    write: Write,
    was_lost: bool,
}

impl Recorder {
    /// Notes that an edit will be made again in this cut. Only the verdicts on its new place say whether its names count.
    pub fn expect_move(&mut self, edit: &Edit) {
        self.cut.moving.extend((self.cut.rules == Rules::Level8).then(|| edit.span().start));
    }

    /// Whether an edit's names of colleagues' writes stand or fall with its verdicts.
    fn has_names_at_stake(&self, edit: &Edit) -> bool {
        self.cut.rules == Rules::Level8 && only_defines(edit) && !self.cut.moving.contains(&edit.span().start)
    }

    /// The watched and lost writes that such an edit is about to give up.
    pub(super) fn at_stake(&self, edit: &Edit) -> Vec<GivenUp> {
        let runs = self.has_names_at_stake(edit).then(|| edit.named_of_others()).into_iter().flatten();
        let writes =
            runs.flat_map(|run| self.open.within(run.clone()).chain(self.aftermath.lost.within(run)));
        writes
            .map(|(at, write)| GivenUp { at, write: write.clone(), was_lost: self.open.get(at).is_none() })
            .collect()
    }

    /// The same for writes whose name came before them. Whether their people had replaced them is not looked up.
    pub(super) fn named_early(&self, run: RangeInclusive<Priority>) -> impl Iterator<Item = GivenUp> {
        let writes = self.open.within(run).filter(|_| self.cut.rules == Rules::Level8);
        writes.map(|(at, write)| GivenUp {
            at,
            write: Write { sure: false, ..write.clone() },
            was_lost: false,
        })
    }

    /// Stops watching the writes of an edit that is about to be made again.
    pub fn forget_writes(&mut self, edit: &Edit) {
        self.end_drags();
        let span = edit.span();
        for writes in [&mut self.open, &mut self.aftermath.lost] {
            writes.take_name(span.start..=span.end.with_part(span.end.part() - 1));
        }
        if self.has_names_at_stake(edit) {
            self.cut.withdrawn.extend(edit.named_of_others().map(|run| (edit.time, run)));
            let runs = edit.named_of_others().map(RangeInclusive::into_inner);
            self.rows.extend(runs.map(|(first, last)| Row::Withdrawn { first, last, by: span.start }));
        }
    }

    /// Watches again what only the edits that have moved had named. The annals must have them in their new places.
    pub fn withdraw_names(
        &mut self,
        annals: &Annals,
        forked: &Forked,
        library: &mut dyn Library,
    ) -> Result<(), AnnalsError> {
        let (times_us, runs): (Vec<_>, Vec<_>) = std::mem::take(&mut self.cut.withdrawn).into_iter().unzip();
        // A server need not have any earlier volume.
        let Some(from_us) = times_us.into_iter().min() else { return Ok(()) };
        let is_named = |at: &Priority| runs.iter().any(|run| run.contains(at));
        let counts = |edit: &Edit| !edit.makes_something() || forked.holds_claim(edit);
        let (mut writes, mut lost, mut rejected) = (Open::default(), BTreeSet::new(), BTreeSet::new());
        annals.read_from(from_us, library, |chapter| {
            let notes = chapter.notes()?;
            rejected.extend(notes.rejected);
            for GivenUp { at, write, was_lost } in notes.given_up.into_iter().filter(|it| is_named(&it.at)) {
                lost.extend(was_lost.then_some(at));
                writes.insert(at, write);
            }
            Ok(())
        })?;
        annals.read_edits(from_us, library, |edit| {
            if counts(&edit) {
                self.end_again(&mut writes, &edit, &rejected);
            }
        })?;
        let writes = writes.iter().map(|(at, write)| (at, write.clone()));
        let (mut lost, watched): (Vec<_>, Vec<_>) = writes.partition(|it| lost.contains(&it.0));
        lost.retain(|it| self.unnamed().iter().all(|held| held.get(it.0).is_none()));
        self.aftermath.remember(&lost);
        watched.into_iter().for_each(|(at, write)| self.watch_again(at, write));
        Ok(())
    }

    /// Drops those of some writes that a settled edit has replaced, named or restored. An entry that it dismissed stays so.
    fn end_again(&mut self, writes: &mut Open, edit: &Edit, rejected: &BTreeSet<Id>) {
        writes_in(edit).for_each(|(at, shape, field, _)| writes.supersede(shape, field, at, Rules::Level8));
        let is_void = is_void(edit, rejected);
        for run in edit.named().filter(|run| !is_void || always_counts(edit, run, rejected)) {
            writes.take_name(run);
        }
        for op in &edit.ops {
            if let &Op::Close { key: key @ Key::Work(at), closing } = op
                && writes.get(at).is_some()
            {
                match closing {
                    Closing::Restored => drop(writes.remove(at)),
                    _ => self.cut.closed.push(Row::Closed { key, closing, by: edit.writer }),
                }
            }
        }
    }

    /// Tells the maker of something in a solved layout that it is about to be ousted.
    pub fn note_ousted(&mut self, layout: &Layout, id: Id, name: String) {
        let piece = layout.shape_with(id).map(|it| it.piece());
        let piece = piece.or_else(|| Some(layout.constraint_with(id)?.piece(None)));
        let piece = piece.or_else(|| Some(layout.check_with(id)?.piece()));
        self.lose(Entry {
            id,
            work: Work::Ousted { name, piece: piece.map(Box::new) },
            winner: None,
            sure: true,
        });
    }
}
