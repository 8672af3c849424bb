//! Taking a colleague's large edit in slices, out of sight, while edits that do not depend on it pass.
//!
//! The copy has taken all of the feed as ever: its vector, its acknowledgements and what it stores go in the feed's order. Only
//! the layout lags. It [prepares](loft_layout::Layout::prepare) the large edit, a slice at each advance, and then applies that
//! and all that has been held behind it in one step.
//!
//! Each edit [says](Remarks::calm_ticks) when the latest large edit was made that its author had. Whoever has an edit has all
//! that its author had, so that time only rises along a chain of edits. Of what comes behind a large edit:
//!
//! | | |
//! |---|---|
//! | an edit whose author had none so late | passes |
//! | one whose author had | is held. So is any that depends on it, by the same rule |
//! | a ruling with only verdicts, until one judges the large edit | passes, since the arbiter judges all that it has |
//! | that one, and those after it | are held. Whoever has them has the large edit |
//! | an edit that does not say, or any other ruling | is held, and so is all that follows |
//! | another large edit, a twin's edit, or a message that speaks of the feed so far | has all shown first |
//!
//! A false word cannot make copies differ: no edit passes one that it names, or one of its own writer.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use loft_layout::{Edit, Layout, Priority, Remarks, Ruling};
use loft_wire::{Level, ToCopy, Vector};

use crate::LocalCopy;
use crate::wait::Phase;

/// The latest large edit that a layout has.
#[derive(Clone, Copy, Default)]
pub(crate) struct LatestLarge {
    tick: u64,
    /// If not, that edit may be any amount earlier.
    is_exact: bool,
}

impl LatestLarge {
    /// For a layout that has had edits in a snapshot or a patch.
    pub(crate) fn unknown_in(layout: &Layout) -> Self {
        Self { tick: Remarks::tick(layout.latest_time()), is_exact: false }
    }

    pub(crate) fn note(&mut self, edit: &Edit) {
        if edit.is_large() && Remarks::tick(edit.time) >= self.tick {
            *self = Self { tick: Remarks::tick(edit.time), is_exact: true };
        }
    }

    /// What an edit that is made on the layout says.
    pub(crate) fn calm_ticks(self, edit: &Edit, level: Level) -> Option<u64> {
        let ticks = Remarks::tick(edit.time).checked_sub(self.tick).filter(|_| level >= Level::SLICES)?;
        (self.is_exact || ticks >= Remarks::MOST_CALM_TICKS).then_some(ticks)
    }
}

/// What the layout shows beyond its [vector](LocalCopy::vector), having passed a large edit.
#[derive(Clone, Default)]
pub struct Passed {
    /// Edits, as they were fed.
    pub edits: Vec<Bytes>,
    /// The number of the last ruling, if any has passed, and else 0.
    pub rulings: u64,
}

#[derive(Clone)]
enum Held {
    Edit(Edit),
    Ruling(Ruling),
}

/// A large edit that is being prepared.
#[derive(Clone)]
pub(crate) struct Slicing {
    edit: Arc<Edit>,
    has_definitions: bool,
    /// The copy's vector before it.
    vector: Vector,
    passed: Passed,
    held: Vec<Held>,
    /// The priorities of the held edits, with its own.
    unshown: BTreeSet<Priority>,
    /// A held ruling has judged one of those.
    is_judged: bool,
    /// Something is held that what follows may depend on without saying so.
    is_blocked: bool,
    /// When the last slice began. `None` in the advance that decoded the edit, which is work enough.
    sliced_us: Option<u64>,
}

impl Slicing {
    /// Whether an edit that the layout lacks may be applied now. If not, it must be held.
    fn lets_pass(&mut self, layout: &Layout, edit: &Edit, bytes: &[u8]) -> bool {
        let had_tick = Remarks::of(bytes).calm_ticks.map(|it| Remarks::tick(edit.time).saturating_sub(it));
        let has_seen = had_tick >= Some(Remarks::tick(self.edit.time));
        let is_free = had_tick.is_some()
            && edit.writer != self.edit.writer
            && edit.seq == layout.last_seq(edit.writer) + 1
            && !edit.names().any(|id| self.unshown.contains(&id.with_part(0)));
        self.is_blocked |= !has_seen && !is_free;
        !has_seen && !self.is_blocked
    }

    /// The same for a ruling.
    fn lets_ruling_pass(&mut self, ruling: Option<&Ruling>) -> bool {
        if let Some(Ruling { verdicts, corrections, belated, .. }) = ruling {
            let mut judged = verdicts.edits.iter().chain(verdicts.rejected.iter().map(|it| &it.id));
            self.is_judged |= judged.any(|id| self.unshown.contains(&id.with_part(0)));
            let only_judges =
                corrections.is_empty() && belated.is_empty() && ruling.is_some_and(|it| it.expiries() == 0);
            let is_placed = self.is_judged || only_judges && self.has_definitions;
            self.is_blocked |= !is_placed;
        }
        !self.is_judged && !self.is_blocked
    }
}

impl LocalCopy {
    /// What the layout holds of the feed, in compact form. It also has what has [passed](Self::passed).
    pub fn vector(&self) -> &Vector {
        self.slicing.as_ref().map_or(&self.vector, |it| &it.vector)
    }

    /// There is one while a large edit is being taken in slices. Each [`advance`](Self::advance) then takes the next.
    pub fn passed(&self) -> Option<&Passed> {
        self.slicing.as_ref().map(|it| &it.passed)
    }

    pub(crate) fn slicing_timer(&self) -> Option<u64> {
        self.slicing.as_ref()?.sliced_us
    }

    /// Shows an edit of the feed, now or later. `earlier` are those before it in its batch.
    #[inline]
    pub(crate) fn take_edit(&mut self, edit: Edit, bytes: &Bytes, earlier: &[Bytes]) {
        if self.slicing.is_none() && !edit.is_large() {
            return self.show_edit(edit);
        }
        let is_repeated = |copy: &Self| edit.seq <= copy.layout.last_seq(edit.writer);
        let is_own = self.own.writers().chain([self.writer]).any(|own| own == edit.writer)
            || self.connection.iter().any(|it| it.names(edit.writer));
        if !is_repeated(self) && (is_own || edit.is_large()) {
            self.finish_slicing();
        }
        let is_repeated = is_repeated(self);
        let is_live = self.connection.iter().any(|it| it.phase == Phase::Live);
        if let Some(slicing) = &mut self.slicing {
            if !is_repeated && !slicing.lets_pass(&self.layout, &edit, bytes) {
                slicing.unshown.insert(edit.priority());
                return slicing.held.push(Held::Edit(edit));
            }
            slicing.passed.edits.push(bytes.clone());
        } else if !is_repeated && !is_own && is_live && self.on_branch.is_none() {
            return self.begin_slicing(edit, earlier);
        }
        self.show_edit(edit);
    }

    /// The same for the next ruling, which is `None` if it changes no layout.
    pub(crate) fn take_ruling(&mut self, number: u64, ruling: Option<Ruling>) {
        if let Some(slicing) = &mut self.slicing {
            if !slicing.lets_ruling_pass(ruling.as_ref()) {
                return slicing.held.extend(ruling.map(Held::Ruling));
            }
            slicing.passed.rulings = number;
        }
        ruling.iter().for_each(|it| self.show_ruling(it));
    }

    fn begin_slicing(&mut self, edit: Edit, earlier: &[Bytes]) {
        let has_definitions = edit.definitions().next().is_some();
        self.slicing = Some(Box::new(Slicing {
            has_definitions,
            vector: self.vector.clone(),
            passed: Passed { edits: earlier.to_vec(), rulings: 0 },
            held: Vec::new(),
            unshown: [edit.priority()].into(),
            is_judged: false,
            is_blocked: false,
            sliced_us: None,
            edit: edit.into(),
        }));
    }

    /// Does the next slice, or else shows the edit. It does not solve.
    pub(crate) fn take_slice(&mut self, now_us: u64) {
        let Some(slicing) = &mut self.slicing else { return };
        if slicing.sliced_us.replace(now_us).is_some() && !self.layout.prepare(&slicing.edit) {
            self.finish_slicing();
        }
    }

    /// Call it before acting on any message.
    pub(crate) fn finish_slicing_before(&mut self, message: &ToCopy) {
        use ToCopy::{Digest, Feed, Heartbeat, Mark, Saved};
        if !matches!(message, Feed(_) | Heartbeat { .. } | Saved { .. } | Mark { .. } | Digest { .. }) {
            self.finish_slicing();
        }
    }

    /// Has the layout catch up with the feed. It does not solve.
    pub(crate) fn finish_slicing(&mut self) {
        let Some(slicing) = self.slicing.take() else { return };
        self.show_prepared(&slicing.edit);
        for held in slicing.held {
            match held {
                Held::Edit(edit) => self.show_edit(edit),
                Held::Ruling(ruling) => self.show_ruling(&ruling),
            }
        }
    }
}
