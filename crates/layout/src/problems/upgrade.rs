//! The free ends that releases before 0.4.0 did not list. An upgrade declares them, so that it adds no problem.

use super::{EndView, Problem, ProblemKind, Remedy};
use crate::field::HIDDEN;
use crate::{Field, Layout, identity_in};

impl Layout {
    /// Whether those releases listed a problem too.
    pub fn was_listed(&self, problem: &Problem) -> bool {
        match &problem.remedy {
            Some(Remedy::Declare(name)) => {
                !self.end_declared_by(name).is_some_and(|end| end.was_taken_as_open())
            }
            Some(Remedy::Undeclare(_)) => false,
            None => problem.kind != ProblemKind::Flat,
        }
    }
}

impl EndView<'_> {
    /// Whether it is free, and those releases took it to be meant so.
    pub fn was_taken_as_open(&self) -> bool {
        let Self { layout, part } = *self;
        let has_lost_its_shape = || match layout.text_named(part.shape, Field::MOUNTS[part.index]) {
            None | Some("") => self.has_lost_anchor(),
            Some(name) => layout.shapes.named(name).is_none_or(|host| !layout.is_on(part, host)),
        };
        self.is_free() && layout.astray(part).is_none() && !has_lost_its_shape()
    }

    /// Whether a hidden text names a shape that is gone, and is newer than any mount.
    fn has_lost_anchor(&self) -> bool {
        let Self { layout, part } = *self;
        let written = |name| text_and_priority(layout, part.shape, name);
        written(HIDDEN[part.index]).is_some_and(|(anchor, priority)| {
            identity_in(anchor).is_some_and(|host| layout.shapes.find(host).is_none())
                && written(Field::MOUNTS[part.index]).is_none_or(|mount| mount.1 < priority)
        })
    }
}

fn text_and_priority<'a>(layout: &'a Layout, shape: u32, name: &str) -> Option<(&'a str, crate::Priority)> {
    let mut further = layout.shapes.further_attrs(shape);
    let (_, attr) = further.find(|(field, _)| field.is_text() && field.name() == name)?;
    Some((layout.solver.texts.get(layout.solver.value(attr))?, layout.solver.written(attr).1))
}
