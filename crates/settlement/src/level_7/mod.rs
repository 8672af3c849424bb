//! A rule of level 7 alone: an undo *gives way* to the edits that it had not seen.
//!
//! From level 8 an undo is an ordinary edit. A cut of level 7 must still come to what release 0.5.0 made of it, in a
//! cluster that has both and in a log that is settled again. So nothing here may change its results, and no other cut
//! runs any of it. What such a cut [reinstated](crate::notes::Reinstatement) stays in the annals, like any other past.

mod giving_way;
mod undos;
mod witnesses;

use loft_layout::{AttributeView, Closing, Edit, Id, Key, Layout, Op, Priority};
use serde::{Deserialize, Serialize};

use self::undos::Undos;
use self::witnesses::Witnesses;
use crate::Trailing;
use crate::annals::{AnnalsError, Library, OpenChapter};
use crate::lost::{Recorder, writes_in};
use crate::notes::{Place, Reinstatement, place_of};
use crate::replay::Reopened;
use crate::severed::Severed;

/// What the rule remembers. A cut of another level leaves it empty.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Level7 {
    undos: Undos,
    witnesses: Witnesses,
    #[serde(skip)]
    cut: Cut,
}

/// What is gathered during a cut.
#[derive(Clone, Default)]
struct Cut {
    /// The time of its earliest edit.
    first_us: Option<u64>,
    /// What its undos have written, and the definitions that may have come after undos which hide them.
    undone: Vec<Place>,
    tied: Vec<Id>,
}

impl Level7 {
    /// Takes in an edit that is about to be settled, perhaps after later ones.
    pub fn note(&mut self, edit: &Edit, is_out_of_order: bool, recorder: &mut Recorder) {
        let Self { undos, witnesses, cut } = self;
        cut.first_us = Some(cut.first_us.map_or(edit.time, |it| it.min(edit.time)));
        cut.tied.extend(edit.definitions().take_while(|&id| is_out_of_order && undos.may_hide(id)));
        if undos.note(edit) {
            recorder.note_undo(edit);
            cut.undone.extend(writes_in(edit).map(|(_, shape, field, _)| (shape, field.clone())));
        }
        witnesses.note(edit);
        for op in &edit.ops {
            if let &Op::Close { key: Key::Work(write), closing: Closing::DismissedByLoser } = op {
                undos.dismiss(write);
            }
        }
    }

    /// The keeps by which undos give way in a solved layout, and the time of the cut's earliest edit.
    fn keeps(
        &mut self,
        layout: &mut Layout,
        severed: &mut Severed,
        recorder: &mut Recorder,
    ) -> Option<(Vec<Reinstatement>, u64)> {
        let (Cut { first_us, undone: mut places, tied }, undos) =
            (std::mem::take(&mut self.cut), &self.undos);
        let first_us = first_us.filter(|_| !undos.is_empty())?;
        places.extend(recorder.falling(layout).into_iter().filter(|it| undos.may_hide(it.0)).map(|it| it.1));
        let ties = tied.iter().filter_map(|&id| layout.raw().find_constraint(id));
        places.extend(
            ties.filter_map(|con| layout.raw().solver().terms(con).next()).map(|it| place_of(layout, it)),
        );
        let keeps = giving_way::give_way(layout, undos, places, severed.all(), recorder.unnamed());
        keeps.iter().for_each(|it| recorder.forgive(it.rank.lift));
        Some((keeps, first_us))
    }

    /// Says of a write that does not show whether it [is no loss](witnesses::Hearing::is_no_loss).
    pub fn excuses(&self) -> impl FnMut(Priority, AttributeView, Option<Priority>) -> bool {
        let mut hearing = self.witnesses.hearing();
        move |write, attribute, last_lost| hearing.is_no_loss(&self.undos, write, attribute, last_lost)
    }
}

impl Trailing {
    /// Has undos give way, if the cut in hand is of level 7. Their keeps are put in their places in the past, since later
    /// removals may have frozen what they replace.
    pub(crate) fn give_way(&mut self, library: &mut dyn Library) -> Result<(), AnnalsError> {
        let Some(recorder) = self.watch.recorder().filter(|it| it.has_undos_give_way()) else {
            self.level_7 = Level7::default();
            return Ok(());
        };
        let (keeps, from_us) =
            self.level_7.keeps(&mut self.layout, &mut self.changes.severed, recorder).unwrap_or_default();
        let Some(first_us) = keeps.iter().map(|it| it.rank.wish.time()).min() else {
            return Ok(());
        };
        let mut amendment = OpenChapter::default();
        amendment.notes.reinstated = keeps;
        self.annals.append(amendment, self.bound());
        let replayed = self.replay(Reopened::reinstating(first_us.max(from_us)), self.bound(), library)?;
        self.settlement.corrections.retain(|it| !replayed.keeps.contains_key(&(it.shape, it.field.clone())));
        self.correct(replayed.keeps);
        Ok(())
    }
}
