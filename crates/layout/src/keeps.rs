//! Keeps: what a removal leaves behind so that nothing moves.
//!
//! Each attribute has one keep slot, and the higher *version* wins it. A removal's version is its edit's priority
//! with the count of removals so far as the part. A correction's is just above every edit of its cut.

use loft_solver::{Attr, Con, Keep, Rank};
use serde::{Deserialize, Serialize};

use crate::unwritten::FIRST_WRITTEN;
use crate::{CarriedKeep, Correction, Layout, Priority, Ref, Value, WrittenBy, takes_back};

/// The contents of a keep slot, apart from any one copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// The removal or correction that set it last.
    pub version: Priority,
    /// The kept value, with its rank.
    pub keep: Option<(Rank, Value)>,
}

/// Whether a keep stands for the write that is its `lift`, just above an undo. A removal is never older than its keep's wish.
pub fn stands_for_write(rank: Rank) -> bool {
    takes_back(rank.wish) && rank.lift < rank.wish.with_part(0) && !rank.lift.writer().is_reserved()
}

/// Keeps that a layout has [for a moment](Layout::borrow_keeps), each with the slot that it displaced.
#[must_use]
pub struct Loan(Vec<(Correction, Option<Slot>)>);

impl Layout {
    /// Takes and solves some corrections that no ruling has given yet, so that an edit can start from them. Unlike
    /// [`foreseeing`](Self::foreseeing), its cost does not grow with the layout.
    pub fn borrow_keeps(&mut self, corrections: &[Correction]) -> Loan {
        let mut loan = Vec::new();
        for correction in corrections {
            if self.would_take(correction)
                && let Some(attr) = self.attr_for_slot(correction.shape, &correction.field)
            {
                loan.push((correction.clone(), self.slot(attr)));
                self.merge_slot(attr, &correction.slot);
            }
        }
        self.solve();
        Loan(loan)
    }

    /// Leaves it solved, and as it would be if it had only applied the edits that were made meanwhile.
    pub fn return_keeps(&mut self, loan: Loan) {
        for (Correction { shape, field, slot }, displaced) in loan.0.into_iter().rev() {
            if let Some(attr) = self.raw().attr_of(shape, &field)
                && self.slot_version(attr) == Some(slot.version)
            {
                self.set_slot(attr, displaced.as_ref());
                self.drop_unheld(&[attr]);
            }
        }
        self.solve();
    }

    #[inline]
    pub(crate) fn slot_version(&self, attr: Attr) -> Option<Priority> {
        self.slot_versions.get(self.solver.cell(attr)?).copied()
    }

    #[inline]
    pub(crate) fn slot(&self, attr: Attr) -> Option<Slot> {
        let version = self.slot_version(attr)?;
        Some(Slot {
            version,
            keep: self.solver.keep(attr).map(|keep| (keep.rank, self.typed(attr, keep.value))),
        })
    }

    /// Replaces a slot, whatever its version.
    pub(crate) fn set_slot(&mut self, attr: Attr, slot: Option<&Slot>) {
        let Some(attr) = slot.map_or(self.solver.cell(attr), |_| Some(self.solver.give_cell(attr))) else {
            return;
        };
        match slot {
            Some(slot) => self.slot_versions.insert(attr, slot.version),
            None => self.slot_versions.remove(attr),
        };
        let keep = slot.and_then(|slot| slot.keep.as_ref()).filter(|(rank, _)| *rank < Rank::LOCKED);
        let keep = keep.map(|(rank, value)| self.raw_keep(attr, *rank, value));
        self.solver.set_keep(attr, keep);
    }

    pub(crate) fn merge_slot(&mut self, attr: Attr, slot: &Slot) {
        if self.wins_slot(attr, slot.version) {
            self.set_slot(attr, Some(slot));
            // Later edits must be able to win the slot in their turn.
            self.latest_time = self.latest_time.max(slot.version.time());
        }
    }

    pub(crate) fn restamp_keeps(&mut self) {
        self.latest_time = self.last_edits().map(|(.., time_us)| time_us).max().unwrap_or(0);
        let version = Priority::new(self.latest_time, Priority::MAX_WRITER, Priority::MAX_PART);
        let (empty, kept): (Vec<_>, Vec<_>) =
            self.slot_versions.cells().partition(|&it| self.solver.keep(it).is_none());
        kept.into_iter().for_each(|attr| self.slot_versions.insert(attr, version));
        empty.iter().for_each(|&attr| self.set_slot(attr, None));
        self.drop_unheld(&empty);
    }

    pub(crate) fn wins_slot(&self, attr: Attr, version: Priority) -> bool {
        self.slot_version(attr).is_none_or(|held| version > held)
    }

    /// An attribute's write, if that makes it a source. Solve first.
    pub(crate) fn write_in_force(&self, attr: Attr) -> Option<Priority> {
        let view = self.attribute_view(attr);
        (view.is_source()
            && view.kept().is_none()
            && self.solver.pin(attr).is_none()
            && !self.is_unwritten(attr)
            && self.outranking(attr).is_none())
        .then(|| view.written())
    }

    fn raw_keep(&mut self, attr: Attr, rank: Rank, value: &Value) -> Keep {
        Keep { rank, value: value.to_raw(self.solver.is_text(attr), &mut self.solver.texts) }
    }

    /// The keep that removing a constraint at `priority` must carry, if it is active. Solve first.
    pub(crate) fn keep_for(&mut self, con: Con, priority: Priority) -> Option<CarriedKeep> {
        let taken = self.solver.is_active(con).then(|| self.solver.taken_by(con))?;
        Some(self.keep_on(taken, priority))
    }

    /// The same, given what the constraint has [taken](loft_solver::Solver::taken_by).
    pub(crate) fn keep_on(
        &self,
        (attr, taken_at): (Attr, Option<Priority>),
        priority: Priority,
    ) -> CarriedKeep {
        let (shape, field) = self.place(attr);
        let edit = priority.with_part(0);
        CarriedKeep {
            shape: Ref::new(self.shapes.id(shape), edit),
            field: field.clone(),
            value: self.typed(attr, self.solver.value(attr)),
            above: Ref::new(taken_at.unwrap_or(priority).max(FIRST_WRITTEN), edit),
        }
    }

    /// The attribute that a carried keep is for, if it still exists.
    pub(crate) fn kept_attr(&mut self, keep: &CarriedKeep, edit: Priority) -> Option<Attr> {
        self.attr_for_slot(keep.shape.resolve(edit), &keep.field)
    }

    /// Gives a slot to the removal `version`, and returns the keep for the solver to take.
    pub(crate) fn claim_slot(
        &mut self,
        attr: Attr,
        keep: &CarriedKeep,
        edit: Priority,
        version: Priority,
    ) -> (Attr, Keep) {
        let attr = self.solver.give_cell(attr);
        self.slot_versions.insert(attr, version);
        (attr, self.raw_keep(attr, Rank { wish: keep.above.resolve(edit), lift: version }, &keep.value))
    }
}
