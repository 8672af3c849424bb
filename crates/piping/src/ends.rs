//! A pipe's end is joined, or is declared open, or is a problem. A fitting is treated alike.
//!
//! That depends on the present state alone, so no order of edits, undo or export changes it. A mount only names the
//! other shape in a message.

use loft_layout::raw::MAX_ATTRIBUTES;
use loft_layout::{ShapeView, Value, attribute_name, format_mm};

use crate::astray::Astray;
use crate::joints::Part;
use crate::{DECLARATIONS, MOUNTS, Plant, Problem, ProblemKind, Remedy, ShapePiping};

/// A pipe's start or end, or a fitting.
#[derive(Clone, Copy)]
pub struct EndView<'a> {
    pub(crate) plant: Plant<'a>,
    pub(crate) part: Part,
}

impl<'a> EndView<'a> {
    /// The pipe or the fitting.
    pub fn shape(&self) -> ShapeView<'a> {
        let layout = self.plant.layout;
        layout.shape_with(layout.raw().shape_id(self.part.shape)).expect("a view is of a live shape")
    }

    /// Whether it is a pipe's end and not its start. `None` for a fitting.
    pub fn is_last(&self) -> Option<bool> {
        self.part.is_end().then_some(self.part.index == 1)
    }

    /// Its [declaration](crate::DECLARATIONS).
    pub fn declaration(&self) -> &'static str {
        DECLARATIONS[self.part.index]
    }

    /// Its [rank](crate::RANKS).
    pub fn rank_field(&self) -> &'static str {
        crate::RANKS[self.part.index]
    }

    /// The shapes that it is joined to. One may come more than once.
    pub fn hosts(&self) -> impl Iterator<Item = ShapeView<'a>> + use<'a> {
        let Self { plant, part } = *self;
        plant.hosts(part).filter_map(move |host| plant.layout.shape_at(host))
    }

    /// Whether a constraint ties it to a shape that it touches. A tee, or a fitting that was put on a pipe, must also
    /// lead to more than one end of one pipe.
    pub fn is_joined(&self) -> bool {
        self.plant.host_of(self.part).is_some()
    }

    /// Whether it touches a shape, tied or not.
    pub fn touches(&self, other: ShapeView) -> bool {
        self.plant.touches(self.part, other.slot())
    }

    /// Whether its declaration holds a reason.
    pub fn is_declared(&self) -> bool {
        let reason = self.plant.text_named(self.part.shape, self.declaration());
        reason.is_some_and(|it| !it.trim().is_empty() && !self.has_outlived(it))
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

impl<'a> Plant<'a> {
    pub(crate) fn text_named(self, shape: u32, name: &str) -> Option<&'a str> {
        let (_, attr) = self.raw().attr_named(shape, name).filter(|(field, _)| field.is_text())?;
        self.solver().texts.get(self.solver().value(attr))
    }

    pub(crate) fn mount_of(self, part: Part) -> Option<&'a str> {
        self.text_named(part.shape, MOUNTS[part.index]).filter(|name| !name.is_empty())
    }

    /// It is left out if a broken check names it and the shape that it has come off.
    pub(crate) fn problem_at(self, part: Part) -> Option<Problem> {
        let host = self.host_of(part);
        let is_declared = EndView { plant: self, part }.is_declared();
        let attr = |names: [&str; 3]| attribute_name(&self.raw().shape_name(part.shape), names[part.index]);
        let (at, astray) = match (host, is_declared) {
            (None, true) => return None,
            (Some(_), true) => (self.spot(part)?, None),
            (Some(_), false) => return self.report(self.astray(part)?, None),
            (None, false) if let Some(step) = self.step_at(part) => return Some(step),
            (None, false) => (self.spot(part)?, self.astray(part).or_else(|| self.off_its_mount(part))),
        };
        let remedy = if is_declared { Remedy::Undeclare } else { Remedy::Declare }(attr(DECLARATIONS));
        if let Some(astray) = astray {
            return self.report(astray, Some(remedy));
        }
        let own = self.raw().shape_name(part.shape).into_owned();
        let place = || at.map(format_mm).join(", ");
        let free = match self.hosts(part).next() {
            _ if part.is_end() => "has an open end",
            Some(_) => "leads nowhere",
            None => "is on no pipe",
        };
        let message = match (host.map(|host| self.raw().shape_name(host)), self.mount_of(part)) {
            (Some(host), _) => format!("{own} is declared open at {}, and is joined to {host}", place()),
            (None, Some(name)) => match self.raw().shape_named(name) {
                None => format!("{own} {free}, since {name:.80} is gone"),
                Some(host) if self.is_joined_to(part, host) => format!("{own} {free}"),
                Some(_) => format!("{own} is not tied to {name}"),
            },
            (None, None) if part.is_end() => format!("{own} {free} at {}", place()),
            (None, None) => format!("{own} {free}"),
        };
        let (kind, id, subject) = (ProblemKind::Loose, self.raw().shape_id(part.shape), attr(MOUNTS));
        let (gap, remedy) = (Some([at, at]), Some(remedy));
        Some(Problem { kind, subject, id, by: None, shapes: vec![own], gap, remedy, message })
    }

    /// If its mount names a shape that it does not touch.
    pub(crate) fn off_its_mount(self, part: Part) -> Option<Astray> {
        let host = self.raw().shape_named(self.mount_of(part)?).filter(|&host| !self.is_on(part, host))?;
        let (at, own) = (self.spot(part)?, self.raw().shape_name(part.shape));
        Some(Astray {
            kind: ProblemKind::Loose,
            subject: attribute_name(&own, MOUNTS[part.index]),
            shapes: [part.shape, host],
            gap: [at, self.nearest_on(host, at).filter(|_| host != part.shape)?],
        })
    }
}
