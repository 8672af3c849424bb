//! Views for an editor: single attributes, and the parts of constraints.

use loft_solver::{Attr, Con, ERROR, Flow, Texts, in_range};

use super::{ConstraintView, ShapeView};
use crate::equation::{Statement, split_attribute};
use crate::field::shorthand;
use crate::{Field, Id, Layout, Priority, Refusal, Value};

/// One attribute of one shape.
#[derive(Clone, Copy)]
pub struct AttributeView<'a> {
    pub(super) layout: &'a Layout,
    pub(super) attr: Attr,
}

impl PartialEq for AttributeView<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.attr == other.attr
    }
}

impl<'a> AttributeView<'a> {
    /// Its shape.
    pub fn shape(&self) -> ShapeView<'a> {
        ShapeView { layout: self.layout, shape: self.layout.solver.owner(self.attr) }
    }

    /// Which of its shape's attributes it is.
    pub fn field(&self) -> &'a Field {
        self.layout.place(self.attr).1
    }

    /// The name that its field shows.
    pub fn field_name(&self) -> std::borrow::Cow<'a, str> {
        let (shape, field) = self.layout.place(self.attr);
        self.layout.field_name(shape, field)
    }

    /// Whether a constraint or a check names it.
    pub fn is_named(&self) -> bool {
        self.layout.is_named(self.attr)
    }

    /// Whether it can be taken away: it is a further one, and no constraint or check names it.
    pub fn can_be_removed(&self) -> bool {
        matches!(self.field(), Field::Number(_) | Field::Text(_))
            && self.field_name() == self.field().name()
            && !self.layout.is_named(self.attr)
    }

    /// Whether it has not been written since its shape was made. What was written after the origin is no first value.
    pub fn has_first_value(&self) -> bool {
        let solver = &self.layout.solver;
        let (shape, written) = (self.shape(), self.written());
        let origin = || self.layout.further_attrs(shape.slot()).find(|(field, _)| field.is_origin());
        written.with_part(0) == shape.id().with_part(0)
            && origin().is_none_or(|(_, origin)| written < solver.written(origin).1)
    }

    /// Its full name, like `V1.x`.
    pub fn name(&self) -> String {
        self.layout.attr_name(self.attr)
    }

    /// Its solved value.
    pub fn value(&self) -> Value {
        self.layout.shown(self.attr)
    }

    /// The number that it holds, if that shows as an error only for being out of range.
    pub fn out_of_range(&self) -> Option<i64> {
        let raw = self.layout.solver.value(self.attr);
        (raw != ERROR && !in_range(raw) && !self.layout.solver.is_text(self.attr)).then_some(raw)
    }

    /// Its solved value, if that is a text.
    pub fn text(&self) -> Option<&'a str> {
        let solver = &self.layout.solver;
        solver.is_text(self.attr).then(|| solver.texts.get(solver.value(self.attr)))?
    }

    /// Whether no write can change it, for a lock or for a freeze.
    pub fn is_locked(&self) -> bool {
        self.is_locked_by(&mut self.layout.holds())
    }

    /// The same, for one of many: the [reader](crate::Layout::holds) follows no chain of constraints twice.
    pub fn is_locked_by(&self, holds: &mut crate::Holds) -> bool {
        holds.on(self.attr) != crate::Hold::Free
    }

    /// Whether it shows its own write or keep.
    pub fn is_source(&self) -> bool {
        self.layout.solver.is_source(self.attr)
    }

    /// Whether a constraint names it and nothing else.
    pub fn has_lock(&self) -> bool {
        let solver = &self.layout.solver;
        solver.is_locked(self.attr)
            && solver.constraints_at(self.attr).any(|con| solver.terms(con).count() == 1)
    }

    /// The priority of its latest write, or of a [reinstated](Self::reinstated) one. One that only a formula has given its shape counts as made with the shape.
    pub fn written(&self) -> Priority {
        let Layout { shapes, solver, .. } = self.layout;
        if self.layout.is_unwritten(self.attr) {
            shapes.id(solver.owner(self.attr))
        } else {
            self.reinstated().map_or(solver.written(self.attr).1, |keep| keep.rank.lift)
        }
    }

    /// The keep that stands for a write to which an undo has given way, if that outranks the undo's or any later one.
    pub fn reinstated(&self) -> Option<loft_solver::Keep> {
        self.stronger_keep().filter(|keep| crate::keeps::stands_for_write(keep.rank))
    }

    /// The removal whose keep outranks that write, if one does.
    pub fn kept(&self) -> Option<Priority> {
        self.stronger_keep().filter(|keep| !crate::keeps::stands_for_write(keep.rank)).map(|it| it.rank.lift)
    }

    fn stronger_keep(&self) -> Option<loft_solver::Keep> {
        let solver = &self.layout.solver;
        solver.keep(self.attr).filter(|keep| keep.rank > solver.written(self.attr).1.into())
    }
}

impl<'a> ShapeView<'a> {
    /// Its slot: see [`Layout::outlines`].
    pub fn slot(&self) -> u32 {
        self.shape
    }

    /// The id that its author gave it, which is quicker to read than [`name`](Self::name).
    pub fn given_name(&self) -> &'a str {
        self.layout.shapes.given_name(self.shape)
    }

    /// Its attributes, the standard ones first.
    pub fn attributes(&self) -> impl Iterator<Item = AttributeView<'a>> + use<'a> {
        let layout = self.layout;
        layout.shown_attrs(self.shape).map(move |(_, attr)| AttributeView { layout, attr })
    }

    /// One attribute. A shorthand such as `right` gives its position.
    pub fn attribute(&self, name: &str) -> Option<AttributeView<'a>> {
        let position = shorthand(name).map(|(position, ..)| position);
        let (_, attr) = self.layout.attr_named(self.shape, position.as_ref().map_or(name, Field::name))?;
        Some(AttributeView { layout: self.layout, attr })
    }

    /// The constraints that name it, oldest first.
    pub fn constraints(&self) -> impl ExactSizeIterator<Item = ConstraintView<'a>> + use<'a> {
        let (layout, mut flow) = (self.layout, self.layout.solver.flow());
        let mut shown = layout.constraints_on(self.shape);
        shown.retain(|con| !layout.constraints.hidden.contains(con.0));
        shown.into_iter().map(move |con| layout.view_of(con, &mut flow))
    }
}

impl<'a> ConstraintView<'a> {
    /// Its attributes: the follower, the other adjustable ones, and then those that it only reads.
    pub fn terms(&self) -> impl Iterator<Item = AttributeView<'a>> + use<'a> {
        let layout = self.layout;
        layout.solver.terms(self.con).map(move |attr| AttributeView { layout, attr })
    }

    /// How many of its terms are adjustable.
    pub fn adjustable(&self) -> usize {
        self.layout.solver.adjustable(self.con)
    }

    /// If it is a slope that may adjust positions along its run, the others that it may adjust.
    pub fn rise(&self) -> Option<Vec<AttributeView<'a>>> {
        let form = self.layout.forms.form(self.layout.solver.equation(self.con).0);
        let rise = form.rise()?;
        let terms = Vec::from_iter(self.terms());
        Some(rise.map(|term| terms[term]).collect())
    }

    /// Whether it is a slope in force that a release before 0.5.0 stored with no `adjust`, and that has a free height. Two
    /// people's heights then change the length of its pipe.
    pub fn may_stretch(&self) -> bool {
        let is_free = |height: &AttributeView| !height.is_locked_by(&mut self.layout.holds());
        self.rise()
            .is_some_and(|it| self.adjust().is_none() && self.output.is_some() && it.iter().any(is_free))
    }

    /// The attribute that it computes now.
    pub fn output(&self) -> Option<AttributeView<'a>> {
        self.output.map(|attr| AttributeView { layout: self.layout, attr })
    }

    /// The constant that its equation ends with, or 0.
    pub fn gap(&self) -> i64 {
        self.layout.solver.equation(self.con).1
    }

    /// Its equation with another last constant.
    pub fn eq_with_gap(&self, gap: i64) -> String {
        self.layout.forms.template(self.layout.solver.equation(self.con).0).fill(self.names(), gap)
    }

    /// The input that it mainly computes its output from: an adjustable one, or else one that matters now, as the larger
    /// in a `max` does, and then one on another shape.
    pub fn main_input(&self) -> Option<AttributeView<'a>> {
        const NUDGE: i64 = 1_000;
        let (output, adjustable) = (self.output(), self.adjustable());
        let has_choice = adjustable == 1 && self.terms().nth(2).is_some();
        let is_idle = |input: AttributeView| {
            !input.field().is_text()
                && [NUDGE, -NUDGE].into_iter().all(|by| self.response(input, by) == Some(0))
        };
        let remoteness = |&(index, input): &(usize, AttributeView)| {
            let is_beside = output.is_some_and(|it| it.shape().slot() == input.shape().slot());
            (index >= adjustable, has_choice && is_idle(input), is_beside)
        };
        let inputs = self.terms().enumerate().filter(|&(_, input)| Some(input) != output);
        inputs.min_by_key(remoteness).map(|(_, input)| input)
    }

    /// How far its numeric output would move if one of its other terms alone moved by `distance`.
    pub fn response(&self, term: AttributeView, distance: i64) -> Option<i64> {
        let solver = &self.layout.solver;
        let output = self.output.filter(|&output| !solver.is_text(output))?;
        let (relation, gap) = solver.equation(self.con);
        let value = |index| {
            let attr = solver.term(self.con, index);
            solver.value(attr).saturating_add(if attr == term.attr { distance } else { 0 })
        };
        let index = solver.terms(self.con).position(|attr| attr == output)?;
        let moved =
            self.layout.forms.form(relation).relation.compute(index, gap, value, &mut Texts::default());
        moved.checked_sub(solver.value(output))
    }
}

impl Layout {
    /// The shape in a slot.
    pub fn shape_at(&self, slot: u32) -> Option<ShapeView<'_>> {
        self.is_occupied(slot).then_some(ShapeView { layout: self, shape: slot })
    }

    /// The shape with an identity.
    pub fn shape_with(&self, id: Id) -> Option<ShapeView<'_>> {
        self.shapes.find(id).map(|shape| ShapeView { layout: self, shape })
    }

    /// The attribute named like `V1.x`. A shorthand gives its position.
    pub fn attribute(&self, name: &str) -> Option<AttributeView<'_>> {
        let (shape, field) = split_attribute(name).ok()?;
        self.shape(&shape)?.attribute(&field)
    }

    /// Those of some constraints that exist.
    pub fn constraints_named(
        &self,
        names: impl Iterator<Item = impl AsRef<str>>,
    ) -> impl Iterator<Item = ConstraintView<'_>> {
        let mut flow = self.solver.flow();
        names.filter_map(move |name| Some(self.view_of(self.constraint_named(name.as_ref())?, &mut flow)))
    }

    pub(crate) fn view_of(&self, con: Con, flow: &mut Flow) -> ConstraintView<'_> {
        ConstraintView { layout: self, con, output: self.solver.is_active(con).then(|| flow.output(con)) }
    }
}

/// The attributes that an equation names, as (shape, field), in order and as typed.
pub fn attributes_in(eq: &str) -> Result<Vec<(String, String)>, Refusal> {
    Ok(Statement::new(eq)?.attributes().map(|(shape, field)| (shape.into(), field.into())).collect())
}

/// An equation, or an attribute's name, with other ids for its shapes. `None` if `rename` lacks one, or
/// the text cannot be read.
pub fn rename_shapes(text: &str, rename: impl Fn(&str) -> Option<String>) -> Option<String> {
    Statement::new(text).ok()?.renamed(rename)
}
