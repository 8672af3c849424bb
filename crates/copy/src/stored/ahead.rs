//! Opening **ahead**: apart, though a node serves, since that lacks edits which earlier runs have saved.
//!
//! The copy then goes on as the last run would have. It looks for a node that has all it has seen, and
//! [deposits](crate::depot) its edits meanwhile.

use loft_layout::Writer;
use loft_wire::{LACKS_EDITS, Level, MAX_HELLO_WRITERS};

use crate::connection::Failure;
use crate::receive::Reload;
use crate::{LocalCopy, Memo, StoredCopy};

#[derive(Clone, Default)]
pub(super) struct Ahead {
    /// The number of each earlier run's last saved edit.
    saved: Vec<(Writer, u64)>,
    is_so: bool,
}

impl StoredCopy {
    /// The number of the last edit that it has of each of the latest writers in some memos.
    pub fn saved_by(&self, memos: &[Memo]) -> Vec<(Writer, u64)> {
        let writers =
            memos.iter().rev().filter_map(|it| if let Memo::Writer(it) = it { Some(*it) } else { None });
        let lasts = self.lasts_of(writers.take(MAX_HELLO_WRITERS / 2).collect(), self.acknowledged());
        lasts.into_iter().map(|(writer, last)| (writer, last.seq)).collect()
    }
}

impl LocalCopy {
    /// Has a copy that has just been [resumed](Self::resume) open no node's layout that lacks these [edits](StoredCopy::saved_by).
    pub fn insist_on(&mut self, saved: Vec<(Writer, u64)>) {
        if let Some(keeper) = &mut self.keeper {
            keeper.ahead.saved = saved;
        }
    }

    /// Whether a node lacked one of them, so that it opened the stored copy.
    pub fn opened_ahead(&self) -> bool {
        self.keeper.as_ref().is_some_and(|it| it.ahead.is_so)
    }

    /// Those that the first layout must have.
    pub(crate) fn insisted_on(&self) -> &[(Writer, u64)] {
        self.state.stored().and(self.keeper.as_ref()).map_or(&[], |it| &it.ahead.saved)
    }

    /// Fails, with the connection ended and the stored copy open, if neither a node's layout nor the journal has one of them.
    pub(crate) fn open_ahead_of(&mut self, now_us: u64, reload: &Reload) -> Result<(), Failure> {
        let is_lacking = |&(writer, saved): &(Writer, u64)| {
            let reached = reload.source.lasts.iter().filter(|it| it.0 == writer).map(|it| it.1.seq);
            let reached = reached.fold(reload.layout.last_seq(writer), u64::max);
            reached < saved
                && self.outbox.edits().iter().all(|it| (it.writer, it.seq) != (writer, reached + 1))
        };
        // Without deposits, it could not save.
        if self.level < Level::DEPOSITS || !self.insisted_on().iter().any(is_lacking) {
            return Ok(());
        }
        self.disconnect(LACKS_EDITS.into());
        self.tend_opening(now_us, true);
        self.keeper.iter_mut().for_each(|it| it.ahead.is_so = self.state.is_open());
        Err(Failure::own(LACKS_EDITS))
    }
}
