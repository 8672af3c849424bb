//! The layout by slot and handle, for the crates that build on it. Any other program should use the views.
//!
//! A shape's or a check's *slot*, an [`Attr`] and a [`Con`] belong to one copy, and last until what they stand for is
//! removed. One that has lapsed may cause a panic. A further attribute gets [another handle](loft_solver::Columns) when a
//! constraint or a keep first names it. Values are raw, and are up to date only after a solve.
//!
//! [`Raw`] reads. [`RawMut`] changes a layout by less than a whole edit or ruling.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use loft_solver::{Attr, Con, Flow, RelationId, Solver};

pub use self::write::RawMut;
pub use crate::apply::{Context, FETCHED_OPS};
pub use crate::bounds::{MAX_ATTRIBUTES, MAX_DECODED_BYTES, TOO_HEAVY, TOO_MANY_PARTS, decoded_bytes};
pub use crate::checks::{CheckRecord, Compiled};
pub use crate::curtains::{ABANDONED, CURTAIN, RAISED, withdrawal_of};
pub use crate::edit::{LATEST_TIME, does_one_thing, is_name, op_priority, require, start_of};
pub use crate::equation::{Filling, Form, Outcome, Slotted, Statement, check_term_count, strip_equation};
pub use crate::field::{HIDDEN, PIPE_KIND, RECORDED_RANKS, shorthand};
pub use crate::finger::Finger;
pub use crate::freezes::{Missing, Original, OriginalTie};
pub use crate::keeps::{Slot, stands_for_write};
pub use crate::names::ops_naming;
pub use crate::records::{AttrRecord, Bulk, ConstraintRecord, ShapeRecord};
pub use crate::registry::derived;
pub use crate::twins::{Lineage, MOST_MOVES, STARTS, overlap};
pub use crate::unwritten::UNWRITTEN;
pub use crate::writers::Progress;
use crate::{
    AttributeView, CheckView, ConstraintView, Edit, Field, Freeze, Id, Layout, Priority, Refusal, Rejection,
    Sign, Template, Thaw, Trace, Value, Writer, WrittenBy,
};

/// Declares methods, each of which passes its arguments to the layout's method after the `=`.
macro_rules! forward {
    ($($(#[$doc:meta])+ fn $name:ident($($arg:ident: $type:ty),*) $(-> $out:ty)? = $($path:ident).+;)*) => {$(
        $(#[$doc])+
        #[inline]
        pub fn $name(self, $($arg: $type),*) $(-> $out)? {
            self.0.$($path).+($($arg),*)
        }
    )*};
}

mod write;

/// What can be read.
#[derive(Clone, Copy)]
pub struct Raw<'a>(&'a Layout);

impl Layout {
    /// Its [raw](self) side, to read.
    #[inline]
    pub fn raw(&self) -> Raw<'_> {
        Raw(self)
    }
}

impl<'a> Raw<'a> {
    /// The solver, which holds every attribute and constraint. An attribute's owner is its shape's slot.
    #[inline]
    pub fn solver(self) -> &'a Solver {
        &self.0.solver
    }

    // Shapes.
    forward! {
        /// The shape with an identity.
        fn find_shape(id: Id) -> Option<u32> = shapes.find;
        /// The same, for one of many.
        fn find_shape_near(finger: &mut Finger, id: Id) -> Option<u32> = shapes.find_near;
        /// The shape that shows an id.
        fn shape_named(name: &str) -> Option<u32> = shapes.named;
        /// Makes it quicker to look for some ids next.
        fn fetch_shapes(names: impl Iterator<Item = &'a str>) = shapes.registry.fetch;
        /// For each of an edit's ops, the shape that it writes, if it does and that is here. Its attribute is then quick to read.
        fn written_shapes(edit: &'a crate::Edit) -> impl Iterator<Item = Option<u32>> = written_shapes;
        /// Makes it quicker to find or write a few dozen shapes' further attributes next.
        fn fetch_named(places: impl Iterator<Item = (u32, &'a str)>) = fetch_named;
        /// The shapes that were given an id, whichever they show.
        fn shapes_given(name: &'a str) -> impl Iterator<Item = u32> = shapes.registry.given;
        /// Every shape, in no set order.
        fn shapes() -> impl Iterator<Item = u32> = shapes.slots;
        /// Those that are hidden.
        fn hidden_shapes() -> impl Iterator<Item = u32> = hidden_shapes;
        /// A shape's identity.
        fn shape_id(shape: u32) -> Id = shapes.id;
        /// The id that a shape shows.
        fn shape_name(shape: u32) -> Cow<'a, str> = shapes.name;
        /// The id that it was given.
        fn shape_given_name(shape: u32) -> &'a str = shapes.given_name;
        /// The shape that stands for a line.
        fn shape_of_origin(origin: Id) -> Option<u32> = shapes.of_origin;
        /// The origin of the shape with an identity.
        fn origin_of(shape: Id) -> Id = shapes.lines.origin_of;
        /// A shape's kind.
        fn kind(shape: u32) -> &'a str = shapes.kind;
        /// A shape as plain data.
        fn shape_record(shape: u32) -> ShapeRecord = shape_record;
        /// The [size](ShapeRecord::size_bytes) of that.
        fn shape_bytes(shape: u32) -> usize = shape_bytes;
    }

    // Attributes.
    forward! {
        /// Whether a shape could be near [`MAX_ATTRIBUTES`].
        fn has_many_fields() -> bool = shapes.has_many_fields;
        /// One of a shape's attributes.
        fn attr(shape: u32, field: &Field) -> Option<Attr> = attr;
        /// The same, if it has that by its kind.
        fn standard_attr(shape: u32, field: &Field) -> Option<Attr> = shapes.standard_attr;
        /// One of the attributes of the shape with an identity.
        fn attr_of(shape: Id, field: &Field) -> Option<Attr> = attr_of;
        /// The one that shows a name.
        fn attr_named(shape: u32, name: &str) -> Option<(&'a Field, Attr)> = attr_named;
        /// All of them, hidden or not: the standard ones in their order, and then the rest in order of field.
        fn attrs(shape: u32) -> impl Iterator<Item = (&'a Field, Attr)> = attrs;
        /// Those that users see.
        fn shown_attrs(shape: u32) -> impl Iterator<Item = (&'a Field, Attr)> = shown_attrs;
        /// Those that are not standard.
        fn further_attrs(shape: u32) -> impl Iterator<Item = (&'a Field, Attr)> = further_attrs;
        /// Those that have cells, in no set order. No constraint or keep names any other.
        fn cells(shape: u32) -> impl Iterator<Item = Attr> = cells;
        /// An attribute's shape and field.
        fn place(attr: Attr) -> (u32, &'a Field) = place;
        /// Its full name.
        fn attr_name(attr: Attr) -> String = attr_name;
        /// Its solved value, as users see it.
        fn shown(attr: Attr) -> Value = shown;
        /// What a raw value of its type stands for.
        fn typed(attr: Attr, raw: i64) -> Value = typed;
        /// Whether it exists only because a constraint, a check or a keep names it.
        fn is_unwritten(attr: Attr) -> bool = is_unwritten;
        /// Whether it shows an empty value that nobody gave it.
        fn is_unset(attr: Attr) -> bool = is_unset;
        /// Whether it has been taken away or outranked, and does not show.
        fn is_absent(attr: Attr) -> bool = is_absent;
        /// The attribute of its shape that has its name and the other type.
        fn rival(attr: Attr) -> Option<Attr> = rival;
        /// The same for a field, which the shape need not have.
        fn rival_of(shape: u32, field: &Field) -> Option<(&'a Field, Attr)> = rival_of;
        /// That, if it has taken the name from this one.
        fn outranking(attr: Attr) -> Option<Attr> = outranking;
        /// Whether its pin, or else its write, takes it away.
        fn is_emptied(attr: Attr) -> bool = is_emptied;
        /// The time from which a name has [one value](crate::Op::OneValue).
        fn one_value_us() -> Option<u64> = one_value_us;
        /// Whether an edit that is made here may change an attribute's type.
        fn may_change_types() -> bool = may_change_types;
        /// Whether an edit that is made here may write [`RECORDED_RANKS`].
        fn may_record_ranks() -> bool = may_record_ranks;
        /// Whether a constraint or a check names it.
        fn is_named(attr: Attr) -> bool = is_named;
        /// Its write, if that makes it a source.
        fn write_in_force(attr: Attr) -> Option<Priority> = write_in_force;
        /// Whether it rests where a removal left it, and a belated edit might have changed that.
        fn rests_in_doubt(attr: Attr) -> bool = rests_in_doubt;
        /// If not, none does.
        fn has_belated() -> bool = has_belated;
        /// Its keep slot, if that was ever set.
        fn slot(attr: Attr) -> Option<Slot> = slot;
        /// Its write and keep slot as plain data.
        fn attr_record(field: &Field, attr: Attr) -> AttrRecord = attr_record;
        /// Its view.
        fn attribute_view(attr: Attr) -> AttributeView<'a> = attribute_view;
    }

    // Constraints.
    forward! {
        /// The constraint with an identity.
        fn find_constraint(id: Id) -> Option<Con> = find_constraint;
        /// The constraint that shows an id.
        fn constraint_named(name: &str) -> Option<Con> = constraint_named;
        /// Makes it quicker to look for some ids next.
        fn fetch_constraints(names: impl Iterator<Item = &'a str>) = constraints.fetch;
        /// The constraints that name a shape, active or not, in order of identity.
        fn constraints_on(shape: u32) -> Vec<Con> = constraints_on;
        /// The part that ends some pins of a freeze, for an edit to carry. Solve first.
        fn loosening(freeze: Id, pins: &[Attr], edit: Priority) -> crate::Freeze = loosening;
        /// The part that gives an older freeze its cuts, for an edit to carry.
        fn keeping_cuts(freeze: Id, cuts: &crate::Cuts) -> crate::Freeze = keeping_cuts;
        /// What an edit that is about to be applied replaces.
        fn replaced_by(edit: &Edit) -> crate::Reserve = replaced_by;
        /// The replacements among the ops of an edit that is being made, given what they have removed.
        fn pair_replacements(
            edit: (Priority, &[crate::Op]),
            constraints: impl Iterator<Item = &'a ConstraintRecord>,
            checks: impl Iterator<Item = &'a CheckRecord>
        ) -> crate::Replacements = pair_replacements;
        /// The same in the order that a deletion removes them: the waiting ones first, so that none is let in.
        fn constraints_to_remove(shape: u32) -> Vec<Con> = constraints_to_remove;
        /// A constraint's identity.
        fn constraint_id(con: Con) -> Id = solver.priority;
        /// The id that a constraint shows.
        fn constraint_name(con: Con) -> Cow<'a, str> = constraint_name;
        /// The shapes that it names, in its template's order.
        fn shapes_of(con: Con) -> impl Iterator<Item = u32> = shapes_of;
        /// Those of relations that may compute what has been written since its shape was made. [List](RawMut::list_overwritten) them first.
        fn overwritten() -> impl ExactSizeIterator<Item = Con> = overwritten;
        /// The constraints that do not fit, in no set order.
        fn waiting() -> impl Iterator<Item = &'a Con> = waiting.keys;
        /// Those of them that name a shape, some perhaps twice.
        fn waiting_on(shape: u32) -> impl Iterator<Item = Con> = waiting_on;
        /// Whether one of them is a mending's, holds, and waits only for its verdict. Solve first.
        fn awaits_mending(con: Con) -> bool = awaits_mending;
        /// The rejection that a constraint would get, if it is waiting.
        fn clash(con: Con) -> Option<Rejection> = clash;
        /// The compiled template that a relation stands for.
        fn form(relation: RelationId) -> &'a Form = forms.form;
        /// What that was compiled from.
        fn template(relation: RelationId) -> &'a Template = forms.template;
        /// A constraint as plain data.
        fn constraint_record(con: Con) -> ConstraintRecord = constraint_record;
        /// How large that is.
        fn constraint_bulk(con: Con) -> Bulk = constraint_bulk;
        /// Its view. One [flow](Solver::flow) serves any number.
        fn view_of(con: Con, flow: &mut Flow) -> ConstraintView<'a> = view_of;
    }

    /// If not, no two shapes, constraints or checks have been given one id.
    pub fn may_have_namesakes(self) -> bool {
        let Layout { shapes, constraints, checks, .. } = self.0;
        shapes.registry.has_namesakes() || constraints.has_namesakes() || checks.registry.has_namesakes()
    }

    /// Whether some shape has or had a further number with a name.
    pub fn has_number_named(self, name: &str) -> bool {
        self.0.shapes.further_slot(name, false).is_some()
    }

    /// The constraints that name relations.
    pub fn enforcers(self) -> impl Iterator<Item = Con> + 'a {
        self.0.enforcers.iter().map(|it| Con(it.1))
    }

    /// The relation that a constraint names.
    pub fn relation_key(self, con: Con) -> Option<crate::RelationKey> {
        self.0.relation_key(con)
    }

    /// The constraints that are [gears](Form::is_gear), by identity.
    #[inline]
    pub fn gears(self) -> &'a BTreeMap<Id, Con> {
        &self.0.gears
    }

    /// Every constraint, in no set order.
    pub fn constraints(self) -> impl Iterator<Item = Con> {
        self.0.constraints.slots().map(Con)
    }

    /// The constraints that were given an id, whichever they show.
    pub fn constraints_given(self, name: &'a str) -> impl Iterator<Item = Con> {
        self.0.constraints.given(name).map(Con)
    }

    /// The id that a constraint was given.
    pub fn constraint_given_name(self, con: Con) -> &'a str {
        self.0.constraints.given_name(con.0)
    }

    // Checks.
    forward! {
        /// The check with an identity.
        fn find_check(id: Id) -> Option<u32> = checks.find;
        /// The check that shows an id.
        fn check_named(name: &str) -> Option<u32> = checks.named;
        /// The checks that were given an id, whichever they show.
        fn checks_given(name: &'a str) -> impl Iterator<Item = u32> = checks.given;
        /// The checks that name a shape, in order of identity.
        fn checks_on(shape: u32) -> Vec<u32> = checks.on;
        /// The checks that are hidden.
        fn hidden_checks() -> impl Iterator<Item = u32> = hidden_checks;
        /// The id that a check shows.
        fn check_name(check: u32) -> Cow<'a, str> = checks.name;
        /// The id that it was given.
        fn check_given_name(check: u32) -> &'a str = checks.given_name;
        /// A check as plain data.
        fn check_record(check: u32) -> CheckRecord = check_record;
        /// Compiles a rule, unless a check here has it already.
        fn compile_rule(rule: &Template) -> Result<Arc<Compiled>, Refusal> = checks.compile;
    }

    /// A check's identity.
    #[inline]
    pub fn check_id(self, check: u32) -> Id {
        self.0.checks.get(check).id
    }

    /// The checks whose first shape is in some slots.
    pub fn checks_first_in(self, shapes: Range<u32>) -> impl Iterator<Item = CheckView<'a>> {
        self.0.checks.first_in(shapes).map(move |check| self.0.check_at(check))
    }

    // Freezes.
    forward! {
        /// Every freeze and part of one, oldest first.
        fn freezes() -> impl Iterator<Item = (Id, &'a Arc<Freeze>)> = freezes.iter;
        /// The freeze of some shapes as they are now, for an edit to carry, and the attributes that it pins. Solve first.
        fn survey(shapes: &[u32], edit: Priority, sign: Sign, mends: Option<Id>, cuts: Option<&crate::Cuts>) -> Result<(Freeze, Vec<Attr>), Refusal> = survey;
        /// What a thaw would write, the weakest first.
        fn thawed_values(thaw: &Thaw) -> Vec<(Id, Field, Value)> = thawed_values;
        /// If all of some attributes are held and a freeze has a part in that: its sign, and the constraints that have.
        fn bar_on(attrs: &[Attr]) -> Option<(&'a Sign, Vec<Con>)> = bar_on;
    }

    // Writers and their edits.
    forward! {
        /// How far a writer has got.
        fn progress(writer: Writer) -> Progress = progress;
        /// The ids that it has given to shapes, to constraints and to checks, and that others which are not hidden have too.
        fn contested_ids(writer: Writer) -> [Vec<&'a str>; 3] = contested_ids;
        /// Whether an edit is later than its writer's last, by both number and time.
        fn is_next(edit: &Edit) -> bool = is_next;
        /// What shapes, constraints and checks say of an edit, whatever the table of writers does.
        fn trace_in_contents(edit: &Edit) -> Trace = trace_in_contents;
        /// The identities that an edit would give, and that something here has.
        fn taken_identities(edit: &'a Edit) -> impl Iterator<Item = Id> = taken_identities;
        /// Whether there are any.
        fn has_identity_of(edit: &Edit) -> bool = has_identity_of;
        /// What has its identity in a claim, each with the id or name that it shows.
        fn standing_in(claim: &Range<Priority>) -> Vec<(Id, String)> = standing_in;
        /// An edit of a rival's writer and time that ends all that stands in its claim, but for freezes.
        fn ousting(rival: &Edit) -> Edit = ousting;
    }

    /// The rejected definitions that a writer is not known to have heard of, oldest first.
    #[inline]
    pub fn unheard(self, writer: Writer) -> impl Iterator<Item = Id> {
        let from_own = self.0.rejections.range((writer, Priority::default())..).map(|(&key, _)| key);
        from_own.take_while(move |key| key.0 == writer).map(|key| key.1)
    }

    /// Whether a definition was rejected, and its author is not known to have heard.
    pub fn is_unheard(self, id: Id) -> bool {
        self.0.rejections.contains_key(&(id.writer(), id))
    }
}
