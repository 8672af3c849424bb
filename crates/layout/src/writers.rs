//! Writers, and how far each has got. That tells a resent edit from a new one, and "deleted" from "not yet seen".

use serde::{Deserialize, Serialize};

use crate::{Id, Layout, Priority};

/// One run of one client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Writer(pub(crate) u64);

impl Writer {
    /// Makes a 48-bit writer from random bits. The lowest and highest numbers are reserved.
    pub fn from_random(bits: u64) -> Self {
        Self((bits & Priority::MAX_WRITER).clamp(1, Priority::MAX_WRITER - 1))
    }

    /// Whether it is one of the two numbers that no client has.
    pub fn is_reserved(self) -> bool {
        self != Self::from_random(self.0)
    }

    /// Its number.
    pub fn get(self) -> u64 {
        self.0
    }
}

/// The writer in a priority.
pub trait WrittenBy {
    /// Who made the edit.
    fn writer(self) -> Writer;
}

impl WrittenBy for Priority {
    fn writer(self) -> Writer {
        Writer(self.writer_number())
    }
}

/// A writer's last applied edit. The derived order is the order in which progress is made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    /// Its number.
    pub seq: u64,
    /// Its time.
    pub time: u64,
    /// Whether the writer has been retired since.
    pub retired: bool,
}

impl Layout {
    pub(crate) fn progress(&self, writer: Writer) -> Progress {
        self.writers.get(writer).unwrap_or_default()
    }

    /// The number of the writer's last applied edit, or 0.
    pub fn last_seq(&self, writer: Writer) -> u64 {
        self.progress(writer).seq
    }

    /// The time of the writer's last applied edit, or 0.
    pub fn last_time(&self, writer: Writer) -> u64 {
        self.progress(writer).time
    }

    /// Every writer, with the number and time of its last applied edit.
    pub fn last_edits(&self) -> impl Iterator<Item = (Writer, u64, u64)> {
        self.writers.iter().map(|(writer, progress)| (writer, progress.seq, progress.time))
    }

    /// Whether the writer has been retired, and has made no edit since.
    pub fn is_retired(&self, writer: Writer) -> bool {
        self.progress(writer).retired
    }

    /// Drops the retired writers, but for those that `own` accepts. For copies, whose servers keep retired
    /// writers' duplicates away from them.
    pub fn forget_retired(&mut self, own: impl Fn(Writer) -> bool) {
        self.forget_retired_if(|writer, _| !own(writer));
    }

    pub(crate) fn forget_retired_if(&mut self, goes: impl Fn(Writer, Progress) -> bool) {
        let retired = self.writers.extract(|writer, progress| progress.retired && goes(writer, progress));
        self.forgotten.extend(retired.into_iter().map(|(writer, progress)| (writer, progress.time)));
    }

    /// The writers, not yet retired, whose last edit is from before a time, each with that edit's number.
    pub fn idle_writers(&self, before_us: u64) -> Vec<(Writer, u64)> {
        let idle = self.writers.iter().filter(|(_, progress)| !progress.retired && progress.time < before_us);
        idle.map(|(writer, progress)| (writer, progress.seq)).collect()
    }

    /// Retires a writer unless it has got further, so the result is the same before and after its next edit.
    pub(crate) fn retire(&mut self, writer: Writer, seq: u64) {
        if self.writers.get(writer).is_some_and(|progress| progress.seq == seq) {
            self.writers.update(writer, |progress| progress.retired = true);
        }
    }

    /// Whether the edit that made `id` has been applied.
    pub fn has_seen(&self, id: Id) -> bool {
        id.time() <= self.progress(id.writer()).time
    }
}
