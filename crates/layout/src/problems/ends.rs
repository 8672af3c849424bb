//! A pipe's end is joined, or is declared open, or is a problem. A fitting is treated alike.
//!
//! That depends on the present state alone, so no order of edits, undo or export changes it. A mount only names the
//! other shape in a message.

use super::joints::Part;
use super::piping::Astray;
use super::{Problem, ProblemKind, Remedy};
use crate::author::MAX_ATTRIBUTES;
use crate::{Field, Layout, ShapeView, Value, attribute_name, format_mm, split_attribute};

impl Field {
    /// The texts that say why a pipe's start, a pipe's end or a fitting is meant to be joined to nothing.
    pub const DECLARATIONS: [&'static str; 3] = ["start_open", "end_open", "sits_open"];
}

/// A pipe's start or end, or a fitting.
#[derive(Clone, Copy)]
pub struct EndView<'a> {
    pub(super) layout: &'a Layout,
    pub(super) part: Part,
}

impl<'a> EndView<'a> {
    /// The pipe or the fitting.
    pub fn shape(&self) -> ShapeView<'a> {
        self.layout.shape_at(self.part.shape).expect("a view is of a live shape")
    }

    /// Whether it is a pipe's end and not its start. `None` for a fitting.
    pub fn is_last(&self) -> Option<bool> {
        self.part.is_end().then_some(self.part.index == 1)
    }

    /// Its [declaration](Field::DECLARATIONS).
    pub fn declaration(&self) -> &'static str {
        Field::DECLARATIONS[self.part.index]
    }

    /// The shapes that it is joined to. One may come more than once.
    pub fn hosts(&self) -> impl Iterator<Item = ShapeView<'a>> + use<'a> {
        let layout = self.layout;
        layout.hosts(self.part).filter_map(|host| layout.shape_at(host))
    }

    /// Whether a constraint ties it to a shape that it touches.
    pub fn is_joined(&self) -> bool {
        self.layout.hosts(self.part).next().is_some()
    }

    /// Whether it touches a shape, tied or not.
    pub fn touches(&self, other: ShapeView) -> bool {
        self.layout.touches(self.part, other.slot())
    }

    /// Whether its declaration holds a reason.
    pub fn is_declared(&self) -> bool {
        self.layout.text_named(self.part.shape, self.declaration()).is_some_and(|it| !it.trim().is_empty())
    }

    /// Whether it is neither joined nor declared.
    pub fn is_free(&self) -> bool {
        !self.is_declared() && !self.is_joined()
    }

    /// The write of a reason, or of none. `None` if the shape uses that name for a number or a formula, or has no room for it.
    pub fn declaring(&self, reason: &str) -> Option<(String, Value)> {
        let (shape, field) = (self.shape(), self.declaration());
        let has_room = shape.attributes().count() + shape.ends().count() <= MAX_ATTRIBUTES;
        let is_writable =
            shape.attribute(field).map_or(has_room, |it| it.field().is_text() && !it.is_locked());
        is_writable.then(|| (attribute_name(&shape.name(), field), Value::Text(reason.into())))
    }
}

impl<'a> ShapeView<'a> {
    /// A pipe's start and end, or a fitting itself.
    pub fn ends(&self) -> impl Iterator<Item = EndView<'a>> + use<'a> {
        let layout = self.layout();
        layout.parts_of(self.slot()).map(move |part| EndView { layout, part })
    }

    /// Whether it is placed by both ends of a pipe, and so holds neither.
    pub fn rides_on(&self, pipe: ShapeView) -> bool {
        self.layout().rides(self.slot(), pipe.slot())
    }
}

impl Layout {
    /// The end that a declaration's full name belongs to.
    pub fn end_declared_by(&self, attribute: &str) -> Option<EndView<'_>> {
        let (shape, field) = split_attribute(attribute).ok()?;
        self.shape(&shape)?.ends().find(|end| end.declaration() == field)
    }

    pub(super) fn text_named(&self, shape: u32, name: &str) -> Option<&str> {
        let (_, attr) = self.shapes.attr_named(shape, name).filter(|(field, _)| field.is_text())?;
        self.solver.texts.get(self.solver.value(attr))
    }

    fn mount_of(&self, part: Part) -> Option<&str> {
        self.text_named(part.shape, Field::MOUNTS[part.index]).filter(|name| !name.is_empty())
    }

    /// It is left out if a broken check names it and the shape that it has come off.
    pub(super) fn problem_at(&self, part: Part) -> Option<Problem> {
        let host = self.hosts(part).next();
        let is_declared = EndView { layout: self, part }.is_declared();
        let attr = |names: [&str; 3]| attribute_name(&self.shapes.name(part.shape), names[part.index]);
        let (at, astray) = match (host, is_declared) {
            (None, true) => return None,
            (Some(_), true) => (self.spot(part)?, None),
            (Some(_), false) => return self.report(self.astray(part)?, None),
            (None, false) => (self.spot(part)?, self.astray(part).or_else(|| self.off_its_mount(part))),
        };
        let remedy = if is_declared { Remedy::Undeclare } else { Remedy::Declare }(attr(Field::DECLARATIONS));
        if let Some(astray) = astray {
            return self.report(astray, Some(remedy));
        }
        let own = self.shapes.name(part.shape).into_owned();
        let place = || at.map(format_mm).join(", ");
        let free = if part.is_end() { "has an open end" } else { "is on no pipe" };
        let message = match (host.map(|host| self.shapes.name(host)), self.mount_of(part)) {
            (Some(host), _) => format!("{own} is declared open at {}, and is joined to {host}", place()),
            (None, Some(name)) => match self.shapes.named(name) {
                None => format!("{own} {free}, since {name:.80} is gone"),
                Some(_) => format!("{own} is not tied to {name}"),
            },
            (None, None) if part.is_end() => format!("{own} {free} at {}", place()),
            (None, None) => format!("{own} {free}"),
        };
        let (kind, id, subject) = (ProblemKind::Loose, self.shapes.id(part.shape), attr(Field::MOUNTS));
        let (gap, remedy) = (Some([at, at]), Some(remedy));
        Some(Problem { kind, subject, id, by: None, shapes: vec![own], gap, remedy, message })
    }

    /// If its mount names a shape that it does not touch.
    pub(super) fn off_its_mount(&self, part: Part) -> Option<Astray> {
        let host = self.shapes.named(self.mount_of(part)?).filter(|&host| !self.is_on(part, host))?;
        let (at, own) = (self.spot(part)?, self.shapes.name(part.shape));
        Some(Astray {
            kind: ProblemKind::Loose,
            subject: attribute_name(&own, Field::MOUNTS[part.index]),
            shapes: [part.shape, host],
            gap: [at, self.nearest_on(host, at).filter(|_| host != part.shape)?],
        })
    }
}
