//! Opening **ahead**: apart, though a node serves, since that lacks edits which earlier runs have saved.
//!
//! The copy then goes on as the last run would have. It looks for a node that has all it has seen, and
//! [deposits](crate::depot) its edits meanwhile.

use loft_layout::{Layout, Writer};
use loft_wire::{LACKS_EDITS, MAX_HELLO_WRITERS, Vector};

use crate::connection::Failure;
use crate::receive::Reload;
use crate::state::State;
use crate::{Action, Keep, LocalCopy, Memo, StoredCopy};

#[derive(Clone, Default)]
pub(super) struct Ahead {
    /// The writers of the latest runs before this one.
    writers: Vec<Writer>,
    is_so: bool,
}

impl StoredCopy {
    /// The number of the last edit that it has of each of some writers, if a layout with this vector may lack that.
    pub(super) fn saved_beyond(&self, vector: &Vector, writers: &[Writer]) -> Vec<(Writer, u64)> {
        // Another tab's snapshot lists only that tab's writers beside it.
        let layout =
            (!vector.covers(&self.base.vector)).then(|| Layout::load(self.snapshot()).ok()).flatten();
        let in_snapshot = |writer| layout.as_ref().map_or(0, |it| it.last_seq(writer));
        let lasts = self.lasts_of(writers.to_vec(), self.acknowledged());
        lasts.into_iter().map(|(writer, last)| (writer, last.seq.max(in_snapshot(writer)))).collect()
    }
}

impl LocalCopy {
    /// Has a copy that has just been [resumed](Self::resume) open no node's layout that lacks a stored edit of the runs that
    /// gave out these memos, on whichever [side](super::sides) that is.
    pub fn insist_on(&mut self, memos: &[Memo]) {
        let writers =
            memos.iter().rev().filter_map(|it| if let Memo::Writer(it) = it { Some(*it) } else { None });
        if let Some(keeper) = &mut self.keeper {
            keeper.ahead.writers = writers.take(MAX_HELLO_WRITERS / 2).collect();
            if let State::Stored(opening) = &mut self.state
                && let Some(entries) = opening.join_sides(&keeper.ahead.writers)
            {
                keeper.go_on_from(&opening.stored);
                self.actions.extend([Keep::Append(entries), Keep::Fold].map(Action::Keep));
            }
        }
    }

    /// Whether a node lacked one of them, so that it opened the stored copy.
    pub fn opened_ahead(&self) -> bool {
        self.keeper.as_ref().is_some_and(|it| it.ahead.is_so)
    }

    /// The writers whose stored edits the first layout must have. Its snapshot is stored with their last edits.
    pub(crate) fn insisted_on(&self) -> &[Writer] {
        self.keeper.as_ref().filter(|_| !self.state.is_open()).map_or(&[], |it| &it.ahead.writers)
    }

    /// Fails, with the connection ended and the stored copy open, if neither a node's layout nor the journal has one of them.
    pub(crate) fn open_ahead_of(&mut self, now_us: u64, reload: &Reload) -> Result<(), Failure> {
        let is_lacking = |&(writer, saved): &(Writer, u64)| {
            let reached = reload.source.lasts.iter().filter(|it| it.0 == writer).map(|it| it.1.seq);
            let reached = reached.fold(reload.layout.last_seq(writer), u64::max);
            reached < saved
                && self.outbox.edits().iter().all(|it| (it.writer, it.seq) != (writer, reached + 1))
        };
        let opening = self.state.stored().filter(|_| reload.source.snapshot.is_some());
        // A node that has all of the stored feed can still lack an edit that was acknowledged ahead of that.
        let doubted = opening.or(self.state.stored().filter(|it| !reload.vector.covers(&it.stored.needs())));
        let saved = doubted.map(|it| it.stored.saved_beyond(&reload.vector, self.insisted_on()));
        // The journal's edits may be saved too.
        let would_set_aside = self.trial.waived.is_some() && opening.is_some_and(|it| it.beyond() == 0);
        if !would_set_aside && !saved.iter().flatten().any(is_lacking) {
            return Ok(());
        }
        self.disconnect(LACKS_EDITS.into());
        self.tend_opening(now_us, true);
        self.keeper.iter_mut().for_each(|it| it.ahead.is_so = self.state.is_open());
        Err(Failure::own(LACKS_EDITS))
    }
}
