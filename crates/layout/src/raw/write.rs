//! Changing a layout by less than a whole edit or ruling.

use loft_solver::{Attr, Con, Keep, RelationId};

use super::{CheckRecord, ConstraintRecord, Context, ShapeRecord, Slot};
use crate::{
    CarriedKeep, Edit, Field, Id, Layout, Op, Priority, Refusal, Template, Value, Verdict, Verdicts,
};

/// What can be changed. Each call leaves a sound layout, but it is for the caller to see that copies still converge.
pub struct RawMut<'a>(&'a mut Layout);

impl Layout {
    /// Its [raw](super) side, to change.
    #[inline]
    pub fn raw_mut(&mut self) -> RawMut<'_> {
        RawMut(self)
    }
}

impl RawMut<'_> {
    // An edit, op by op.
    forward! {
        /// Applies one op.
        fn apply_op(context: &mut Context, priority: Priority, op: &Op) = apply_op;
        /// The constraint that one op removes, if the next only gives it another id and gap, and can take its place.
        fn redefined_by(context: &Context, ops: [&Op; 2]) -> Option<Con> = redefined_by;
        /// Removes such a constraint with a keep, and applies the definition.
        fn redefine(context: &Context, con: Con, keep: Option<(Attr, Keep)>, definition: (Id, &Op)) = redefine;
        /// Ends an edit's ops, whether it is kept or not.
        fn release_templates(context: Context) = release_templates;
        /// Lets the rest of an edit name what is behind a curtain.
        fn look_behind(context: &mut Context, curtain: Id) = look_behind;
        /// Notes that an edit has been applied.
        fn count_edit(edit: &Edit) = count_edit;
        /// Forgets that an edit's definitions await verdicts, and drops its freezes.
        fn withdraw_unjudged(edit: &Edit) = withdraw_unjudged;
        /// Applies a ruling's verdicts alone. `is_due` picks from the rejections of definitions that await no verdict here.
        fn apply_verdicts(verdicts: &Verdicts, is_due: impl Fn(&Layout, Id) -> bool) -> Vec<Verdict> = apply_verdicts;
        /// Solves, but leaves texts uncomputed once the solver holds more than so many bytes.
        fn solve_within(ceiling_bytes: usize) -> usize = solver.solve_within;
    }

    /// Applies some ops, which are numbered from `first`.
    pub fn apply_all(self, context: &mut Context, first: usize, ops: &[Op]) {
        self.0.apply_runs(context, first, ops, |_, _| {});
    }

    /// Compiles a template unless it is in use, and holds it until it is [released](Self::release_template).
    pub fn acquire_template(self, template: &Template) -> Result<RelationId, Refusal> {
        self.0.forms.acquire(&mut self.0.solver, template)
    }

    /// Gives up one hold on a template.
    pub fn release_template(self, relation: RelationId) {
        self.0.forms.release(&mut self.0.solver, relation);
    }

    /// Forgets an edit whose ops have all been taken back.
    pub fn abandon(self, edit: Priority) {
        self.0.unjudged.remove(&edit);
    }

    /// Takes back the first [`Op::OneValue`].
    pub fn forget_one_value(self) {
        self.0.one_value_us = None;
        self.0.review_exemptions();
    }

    /// Takes back the first [`Op::TurnOn`] of a reading, or does what one would that was in the latest edit.
    pub fn set_reading(self, reading: crate::Reading, is_on: bool) {
        self.0.readings_us[reading as usize] = is_on.then_some(self.0.latest_time);
    }

    /// Puts the latest time back to what it was before some records were merged.
    pub fn restore_latest_time(self, time_us: u64) {
        self.0.latest_time = time_us;
    }

    // Writes and keeps.
    forward! {
        /// Replaces an attribute's write, whatever its priority, which may be [`UNWRITTEN`](super::UNWRITTEN).
        fn set_write(attr: Attr, raw: i64, priority: Priority) = set_write;
        /// Takes each of an edit's writes that outranks its attribute's. They must be in order of priority.
        fn merge_writes(edit: Priority, writes: &[loft_solver::CellWrite]) = merge_writes;
        /// Draws up the [list](super::Raw::overwritten) of overwritten relations, unless it has.
        fn list_overwritten() = list_overwritten;
        /// The write, definition or freeze that decides an attribute, unless it is locked.
        fn taken_at(attr: Attr) -> Option<Priority> = taken_at;
        /// The hold on an attribute, whether or not the layout is solved.
        fn hold_on(attr: Attr) -> crate::Hold = solver.hold_on;
        /// Whether a mending's constraint over some attributes fits, holds, and leaves every pin as safe as it is. Solve first.
        fn may_tie_again(edit: Id, relation: RelationId, attrs: &[Attr], gap: i64) -> bool = may_tie_again;
        /// States the edit whose ties are being chosen for a mending, or that they have been.
        fn set_mending_in_hand(edit: Option<Id>) = set_mending_in_hand;
        /// Those of a mending's ties that other freezes would bar if the mended one were thawed.
        fn barred_by_other_freezes(edit: Id, ties: &[Con]) -> Vec<Con> = barred_by_other_freezes;
        /// The keep that removing a constraint at `priority` must carry, if it is active. Solve first.
        fn keep_for(con: Con, priority: Priority) -> Option<CarriedKeep> = keep_for;
        /// What an active constraint computes, and the wish at which that was taken. Solve first.
        fn taken_by(con: Con) -> (Attr, Option<Priority>) = solver.taken_by;
        /// The keep for its removal, given what the constraint has [taken](loft_solver::Solver::taken_by).
        fn keep_on(taken: (Attr, Option<Priority>), priority: Priority) -> CarriedKeep = keep_on;
        /// The attribute that a carried keep is for, if it still exists.
        fn kept_attr(keep: &CarriedKeep, edit: Priority) -> Option<Attr> = kept_attr;
        /// An attribute, which is added unwritten if its shape lacks it and may have it. Name it or give it a slot next.
        fn attr_or_unwritten(shape: u32, field: &Field) -> Option<Attr> = attr_or_unwritten;
        /// The same, of the shape with an identity.
        fn attr_for_slot(shape: Id, field: &Field) -> Option<Attr> = attr_for_slot;
        /// Gives a slot to the removal `version`, and returns the keep to [remove](Self::remove) with.
        fn claim_slot(attr: Attr, keep: &CarriedKeep, edit: Priority, version: Priority) -> (Attr, Keep) = claim_slot;
        /// Replaces a slot if this one's version is higher.
        fn merge_slot(attr: Attr, slot: &Slot) = merge_slot;
        /// Replaces a slot, whatever its version.
        fn set_slot(attr: Attr, slot: Option<&Slot>) = set_slot;
        /// Gives every keep one version, just above the last edit, and forgets the empty slots. All must be settled.
        fn restamp_keeps() = restamp_keeps;
        /// Removes those of some attributes that are unwritten, and that nothing holds any more.
        fn drop_unheld(attrs: &[Attr]) = drop_unheld;
    }

    /// The raw form of a value for a field.
    #[inline]
    pub fn raw_value(self, field: &Field, value: &Value) -> i64 {
        value.to_raw(field.is_text(), &mut self.0.solver.texts)
    }

    // Taking things away, and putting them back.
    forward! {
        /// Removes a constraint if it is here, and sets a keep.
        fn remove(id: Id, keep: Option<(Attr, Keep)>) = remove;
        /// Removes a further attribute that no constraint names.
        fn drop_further(shape: u32, field: &Field) = drop_further;
        /// Adds a freeze, unless it is here already.
        fn add_freeze(id: Id, freeze: std::sync::Arc<crate::Freeze>) = add_freeze;
        /// Takes away a freeze or a pending thaw, as if it had never been made.
        fn drop_freeze(id: Id) = drop_freeze;
        /// Adds a post unless it is here.
        fn add_post(id: Id, post: crate::Post) = add_post;
        /// Removes a post if it is here, with that name.
        fn remove_post(id: Id, name: &str) = remove_post;
        /// Notes what some belated edits leave in doubt, as their ruling will.
        fn doubt_keeps(belated: &[crate::Belated]) = doubt_keeps;
        /// Removes a check if it is here.
        fn remove_check(id: Id) = remove_check;
        /// Deletes a shape if it is here, with its constraints and checks. That leaves no keep.
        fn delete(id: Id) = delete;
        /// Adds a shape if it is absent, and takes each write and keep slot that outranks the one held.
        fn merge_shape(record: &ShapeRecord) = merge_shape;
        /// Adds an absent constraint. `None` if a shape that it names is absent too.
        fn insert_constraint(record: &ConstraintRecord) -> Option<Con> = insert_constraint;
        /// Adds a check, unless it is here already, a shape that it names is gone, or its rule needs other shapes.
        fn add_check(record: CheckRecord) -> bool = add_check;
        /// Whether a layout of the same edits and rulings differs. If so and it may, that takes this one's place, but for
        /// retirements and unheard rejections.
        fn mend(rebuilt: Layout, may_replace: bool) -> bool = mend;
    }

    /// [Inserts](Self::insert_constraint) a constraint as if it had never been removed, so that it may still be judged.
    pub fn revive_constraint(self, record: &ConstraintRecord) -> Option<Con> {
        self.0.unjudged_definition(record.id).into_iter().for_each(|definition| definition.ended = None);
        self.0.insert_constraint(record)
    }
}
