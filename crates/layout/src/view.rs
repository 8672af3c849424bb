//! Reading a solved layout.

mod check;
mod inspect;
mod length;
mod relation;
mod restate;
mod trace;

use std::borrow::Cow;

use loft_solver::{ABSENT, Attr, Con, ERROR};

pub use self::check::CheckView;
pub use self::inspect::{AttributeView, attributes_in, rename_shapes};
pub use self::length::{LENGTH, as_typed};
pub use self::trace::Reach;
use crate::equation::{Slotted, split_attribute};
use crate::field::shorthand;
use crate::{Field, Id, Layout, Template, Value, attribute_name};
pub use restate::shown_values;

/// One shape.
#[derive(Clone, Copy)]
pub struct ShapeView<'a> {
    layout: &'a Layout,
    shape: u32,
}

impl<'a> ShapeView<'a> {
    /// The layout that it is in.
    pub fn layout(&self) -> &'a Layout {
        self.layout
    }

    /// Its identity.
    pub fn id(&self) -> Id {
        self.layout.shapes.id(self.shape)
    }

    /// The id that it shows.
    pub fn name(&self) -> Cow<'a, str> {
        self.layout.shapes.name(self.shape)
    }

    /// Its kind.
    pub fn kind(&self) -> &'a str {
        self.layout.shapes.kind(self.shape)
    }

    /// Its attributes' names and solved values: the standard ones first.
    pub fn values(&self) -> Vec<(Cow<'a, str>, Value)> {
        let layout = self.layout;
        let value = |(field, attr)| (layout.field_name(self.shape, field), self.layout.shown(attr));
        layout.shown_attrs(self.shape).map(value).collect()
    }

    /// The same as a file has them: without a pipe's heights that are 0 only since an equation names them.
    pub fn given_values(&self) -> Vec<(Cow<'a, str>, Value)> {
        let (layout, mut values) = (self.layout, self.values());
        if layout.reads(crate::Reading::Heights) && self.kind() == crate::raw::PIPE_KIND {
            let is_unset = |attr| match layout.solver.cell(attr) {
                Some(cell) => layout.is_unset(cell),
                None => layout.is_unwritten(attr) || layout.attribute_view(attr).written_value() == ABSENT,
            };
            let is_unset = |name| layout.attr_named(self.shape, name).is_some_and(|it| is_unset(it.1));
            for name in ["z1", "z2"].into_iter().filter(|it| is_unset(*it)) {
                values.retain(|it| it.0 != name);
            }
        }
        values
    }

    /// The further attributes that hold text and are in error, whose type their value does not show.
    pub fn failed_texts(&self) -> Vec<Cow<'a, str>> {
        let layout @ Layout { solver, .. } = self.layout;
        let failed =
            |&(field, attr): &(&Field, Attr)| matches!(field, Field::Text(_)) && solver.value(attr) == ERROR;
        layout
            .shown_attrs(self.shape)
            .filter(failed)
            .map(|(field, _)| layout.field_name(self.shape, field))
            .collect()
    }

    /// The solved value of one attribute, or of a shorthand such as `right`.
    pub fn value(&self, name: &str) -> Option<Value> {
        let Some((position, halves, size)) = shorthand(name) else {
            return self.layout.attr_named(self.shape, name).map(|(_, attr)| self.layout.shown(attr));
        };
        Some(match (self.value(position.name())?, self.value(size.name())?) {
            (position, _) if halves == 0 => position,
            (Value::Number(position), Value::Number(size)) => {
                Value::Number(position + ((size * halves + 1) >> 1)).shown()
            }
            _ => Value::Error,
        })
    }
}

/// One constraint, active or waiting.
#[derive(Clone, Copy)]
pub struct ConstraintView<'a> {
    layout: &'a Layout,
    con: Con,
    output: Option<Attr>,
}

impl<'a> ConstraintView<'a> {
    /// Its identity.
    pub fn id(&self) -> Id {
        self.layout.solver.priority(self.con)
    }

    /// Whether it is among frozen values and holds, and waits only for the verdict on its mending.
    pub fn awaits_mending(&self) -> bool {
        self.layout.awaits_mending(self.con)
    }

    /// The id that it shows.
    pub fn name(&self) -> Cow<'a, str> {
        self.layout.constraint_name(self.con)
    }

    fn names(&self) -> impl Fn(usize, &str) -> (Cow<'a, str>, Option<String>) + use<'a> {
        let layout = self.layout;
        let template = layout.forms.template(layout.solver.equation(self.con).0);
        layout.names_in(template, layout.shapes_of(self.con).collect())
    }

    /// The shapes that it names, in the order of its equation.
    pub fn shapes(&self) -> impl Iterator<Item = ShapeView<'a>> + use<'a> {
        let layout = self.layout;
        layout.shapes_of(self.con).map(move |shape| ShapeView { layout, shape })
    }

    /// Its equation as its author wrote it, with the ids that its shapes show now.
    pub fn eq(&self) -> String {
        let (relation, gap) = self.layout.solver.equation(self.con);
        self.layout.forms.template(relation).fill(self.names(), gap)
    }

    /// The adjustable attributes, if its author listed them.
    pub fn adjust(&self) -> Option<Vec<String>> {
        let list = self.layout.forms.template(self.layout.solver.equation(self.con).0).adjust.as_ref()?;
        let names = self.names();
        let name = |Slotted(slot, field): &Slotted| {
            let (shape, derived) = names(*slot, field);
            attribute_name(&shape, derived.as_ref().unwrap_or(field))
        };
        Some(list.iter().map(name).collect())
    }

    /// The attribute that it computes now, or `None` if it is pending and does not fit.
    pub fn computes(&self) -> Option<String> {
        self.output.map(|attr| self.layout.attr_name(attr))
    }

    /// Whether it has no verdict yet.
    pub fn is_pending(&self) -> bool {
        self.layout.is_unjudged(self.id())
    }

    /// Whether it is active, and satisfied by values none of which is an error.
    pub fn holds(&self) -> bool {
        let solver = &self.layout.solver;
        let sound = |attr| loft_solver::in_range(solver.value(attr));
        self.output.is_some_and(|output| solver.holds(self.con, output)) && solver.terms(self.con).all(sound)
    }
}

impl Layout {
    /// A function that gives the id of a template's shape, and the name that its field shows if that is derived.
    fn names_in<'a>(
        &'a self,
        template: &'a Template,
        shapes: Vec<u32>,
    ) -> impl Fn(usize, &str) -> (Cow<'a, str>, Option<String>) + use<'a> {
        move |slot, field| {
            let (_, typed) = template.term(slot, field);
            let shown = self.field_name(shapes[slot], &typed);
            (self.shapes.name(shapes[slot]), (shown != field).then(|| shown.into_owned()))
        }
    }

    pub(crate) fn shown(&self, attr: Attr) -> Value {
        self.typed(attr, self.solver.value(attr)).shown()
    }

    pub(crate) fn attr_name(&self, attr: Attr) -> String {
        let (shape, field) = self.place(attr);
        attribute_name(&self.shapes.name(shape), &self.field_name(shape, field))
    }

    /// The solved value of an attribute named like `V1.x`, or `None` if there is no such attribute.
    pub fn get(&self, attribute: &str) -> Option<Value> {
        let (shape, field) = split_attribute(attribute).ok()?;
        self.shape(&shape)?.value(&field)
    }

    /// The shape that shows an id.
    pub fn shape(&self, name: &str) -> Option<ShapeView<'_>> {
        self.shapes.named(name).map(|shape| ShapeView { layout: self, shape })
    }

    /// The constraint that shows an id.
    pub fn constraint(&self, name: &str) -> Option<ConstraintView<'_>> {
        self.constraint_named(name).map(|con| self.constraint_view(con))
    }

    fn constraint_view(&self, con: Con) -> ConstraintView<'_> {
        ConstraintView {
            layout: self,
            con,
            output: self.solver.is_active(con).then(|| self.solver.output(con)),
        }
    }

    /// Whether the constraint with an identity is here.
    pub fn has_constraint(&self, id: crate::Id) -> bool {
        self.find_constraint(id).is_some()
    }

    /// The constraint with an identity.
    pub fn constraint_with(&self, id: crate::Id) -> Option<ConstraintView<'_>> {
        self.find_constraint(id).map(|con| self.constraint_view(con))
    }

    /// Every shape, oldest first.
    pub fn shapes(&self) -> impl Iterator<Item = ShapeView<'_>> {
        self.shapes
            .in_order()
            .into_iter()
            .filter(|&shape| !self.shapes.registry.hidden.contains(shape))
            .map(|shape| ShapeView { layout: self, shape })
    }

    /// Every constraint, oldest first.
    pub fn constraints(&self) -> impl Iterator<Item = ConstraintView<'_>> {
        let output = self.solver.outputs();
        let view = move |con| ConstraintView {
            layout: self,
            con,
            output: self.solver.is_active(con).then(|| output(con)),
        };
        self.constraints_in_order()
            .into_iter()
            .filter(|con| !self.constraints.hidden.contains(con.0))
            .map(view)
    }

    /// How many shapes there are.
    pub fn shape_count(&self) -> usize {
        self.shapes.registry.shown_len()
    }

    /// How many constraints there are, active or waiting.
    pub fn constraint_count(&self) -> usize {
        self.constraints.shown_len()
    }

    /// How many active constraints do not hold.
    pub fn violated(&self) -> usize {
        self.constraints().filter(|constraint| constraint.output.is_some() && !constraint.holds()).count()
    }

    pub(crate) fn attribute_view(&self, attr: Attr) -> AttributeView<'_> {
        AttributeView { layout: self, attr }
    }
}
