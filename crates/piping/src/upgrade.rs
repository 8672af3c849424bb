//! The free ends that releases before 0.4.0 did not list. An upgrade declares them, so that it adds no problem.

use loft_layout::raw::HIDDEN;
use loft_layout::{Layout, Priority, identity_in};

use crate::{EndView, LayoutPiping, MOUNTS, Plant, Problem, ProblemKind, Remedy};

/// The reason that the upgrade gives.
pub const UPGRADE_REASON: &str = "open before the upgrade";

impl ProblemKind {
    /// Whether no release since 0.4.0 has listed more of this kind.
    pub fn is_as_in_0_4_0(self) -> bool {
        !self.is_contact()
            && self < Self::System
            && !matches!(self, Self::Unset | Self::Twin | Self::Double | Self::Slope | Self::Order)
    }
}

impl Problem {
    /// Whether those releases listed it too.
    pub fn was_listed(&self, layout: &Layout) -> bool {
        match &self.remedy {
            Some(Remedy::Declare(name)) => {
                !layout.end_declared_by(name).is_some_and(|end| end.was_taken_as_open())
            }
            Some(Remedy::Undeclare(_) | Remedy::Mend(_) | Remedy::Rank) => false,
            None => self.kind != ProblemKind::Flat,
        }
    }
}

impl EndView<'_> {
    /// Whether it is free, and those releases took it to be meant so.
    pub fn was_taken_as_open(&self) -> bool {
        let Self { plant, part } = *self;
        let has_lost_its_shape = || self.has_left_its_mount().unwrap_or_else(|| self.has_lost_anchor());
        self.is_free() && plant.astray(part).is_none() && !has_lost_its_shape()
    }

    /// Whether a reason no longer counts. The upgrade's holds only while a part is on its mount, which those releases watched.
    pub(crate) fn has_outlived(&self, reason: &str) -> bool {
        reason == UPGRADE_REASON && self.has_left_its_mount() == Some(true)
    }

    /// `None` if it has no mount.
    fn has_left_its_mount(&self) -> Option<bool> {
        let Self { plant, part } = *self;
        Some(plant.raw().shape_named(plant.mount_of(part)?).is_none_or(|host| !plant.is_on(part, host)))
    }

    /// Whether a hidden text names a shape that is gone, and is newer than any mount.
    fn has_lost_anchor(&self) -> bool {
        let Self { plant, part } = *self;
        let written = |name| text_and_priority(plant, part.shape, name);
        written(HIDDEN[part.index]).is_some_and(|(anchor, priority)| {
            identity_in(anchor).is_some_and(|host| plant.raw().find_shape(host).is_none())
                && written(MOUNTS[part.index]).is_none_or(|mount| mount.1 < priority)
        })
    }
}

fn text_and_priority<'a>(plant: Plant<'a>, shape: u32, name: &str) -> Option<(&'a str, Priority)> {
    let mut further = plant.raw().further_attrs(shape);
    let (_, attr) = further.find(|(field, _)| field.is_text() && field.name() == name)?;
    Some((plant.solver().texts.get(plant.solver().value(attr))?, plant.solver().written(attr).1))
}
