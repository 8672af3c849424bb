//! The layout by slot and handle, for the crates that build on it. Any other program should use the views.
//!
//! A shape's or a check's *slot*, an [`Attr`] and a [`Con`] belong to one copy, and last until what they stand for is
//! removed. One that has lapsed may cause a panic. Values are raw, and are up to date only after a solve.

use std::borrow::Cow;
use std::ops::Range;

use loft_solver::{Attr, Con, Solver};

pub use crate::bounds::MAX_ATTRIBUTES;
pub use crate::equation::Outcome;
pub use crate::field::{HIDDEN, PIPE_KIND};
use crate::{CheckView, Field, Id, Layout, Value};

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
        /// The shape that shows an id.
        fn shape_named(name: &str) -> Option<u32> = shapes.named;
        /// A shape's identity.
        fn shape_id(shape: u32) -> Id = shapes.id;
        /// The id that a shape shows.
        fn shape_name(shape: u32) -> Cow<'a, str> = shapes.name;
        /// A shape's kind.
        fn kind(shape: u32) -> &'a str = shapes.kind;
    }

    // Attributes.
    forward! {
        /// One of a shape's attributes.
        fn attr(shape: u32, field: &Field) -> Option<Attr> = shapes.attr;
        /// The one that shows a name.
        fn attr_named(shape: u32, name: &str) -> Option<(&'a Field, Attr)> = shapes.attr_named;
        /// All of them, hidden or not: the standard ones in their order, and then the rest in order of field.
        fn attrs(shape: u32) -> impl Iterator<Item = (&'a Field, Attr)> = shapes.attrs;
        /// Those that are not standard.
        fn further_attrs(shape: u32) -> impl Iterator<Item = (&'a Field, Attr)> = shapes.further_attrs;
        /// An attribute's shape and field.
        fn place(attr: Attr) -> (u32, &'a Field) = place;
        /// Its full name.
        fn attr_name(attr: Attr) -> String = attr_name;
        /// Its solved value, as users see it.
        fn shown(attr: Attr) -> Value = shown;
    }

    // Constraints and checks.
    forward! {
        /// The id that a constraint shows.
        fn constraint_name(con: Con) -> Cow<'a, str> = constraint_name;
        /// The shapes that it names, in its template's order.
        fn shapes_of(con: Con) -> impl Iterator<Item = u32> = shapes_of;
        /// The constraints that do not fit, in no set order.
        fn waiting() -> impl Iterator<Item = &'a Con> = waiting.keys;
    }

    /// The checks whose first shape is in some slots.
    pub fn checks_first_in(self, shapes: Range<u32>) -> impl Iterator<Item = CheckView<'a>> {
        self.0.checks.first_in(shapes).map(move |check| self.0.check_at(check))
    }
}
