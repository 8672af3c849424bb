//! The constraints among a freeze's shapes that somebody who had not heard of it has removed.
//!
//! A turn or a new gap removes a constraint and defines another. The freeze rejects the definition, but a removal is final.

use loft_solver::Con;
use rustc_hash::FxHashSet;

use super::{FreezeView, OriginalTie};
use crate::{Layout, ShapeView};

impl<'a> FreezeView<'a> {
    /// Each such constraint whose shapes are all here and frozen, with the first of those.
    pub(super) fn untied(&self) -> impl Iterator<Item = (&'a OriginalTie, ShapeView<'a>)> + use<'a> {
        let layout = self.layout;
        let suspects = layout.freezes.all[&self.id()].untied.get_or_init(|| self.lacking_ties());
        suspects.iter().filter_map(move |tie| {
            let shapes = layout.shapes_of_original(tie)?;
            let is_lost = shapes.iter().all(ShapeView::is_frozen) && !layout.has_original(tie, &shapes);
            is_lost.then_some((tie, *shapes.first()?))
        })
    }

    fn lacking_ties(&self) -> Vec<OriginalTie> {
        let (layout, blueprint) = (self.layout, &self.freeze.blueprint);
        let originals = blueprint.originals(&Vec::from_iter(0..self.freeze.frozen)).unwrap_or_default();
        let origins = FxHashSet::from_iter(originals.iter().map(|it| it.origin));
        let mut ties = blueprint.ties(&origins).unwrap_or_default();
        ties.retain(|tie| {
            !tie.is_check
                && tie.shapes.iter().all(|it| origins.contains(it))
                && layout.shapes_of_original(tie).is_none_or(|shapes| !layout.has_original(tie, &shapes))
        });
        ties
    }
}

impl Layout {
    fn shapes_of_original(&self, tie: &OriginalTie) -> Option<Vec<ShapeView<'_>>> {
        tie.shapes.iter().map(|&it| self.shape_of_origin(it)).collect()
    }

    fn has_original(&self, tie: &OriginalTie, shapes: &[ShapeView]) -> bool {
        shapes.iter().take(1).flat_map(|it| self.constraints_on(it.slot())).any(|con| {
            let (relation, gap) = self.solver.equation(con);
            (&self.forms.template(relation).text, gap) == (&tie.template.text, tie.gap)
                && self.shapes_of(con).eq(shapes.iter().map(ShapeView::slot))
        })
    }

    /// Call it before a constraint is dropped.
    #[inline]
    pub(crate) fn note_untying(&mut self, con: Con) {
        let may_be_frozen = |shape| {
            let id = self.shapes.id(shape);
            self.freezes.of_shape(shape).is_some() || self.shapes.lines.origin_of(id) != id
        };
        if !self.freezes.all.is_empty() && (self.freezes.is_stale || self.shapes_of(con).all(may_be_frozen)) {
            self.freezes.forget_untied();
        }
    }
}

impl super::Freezes {
    pub(super) fn forget_untied(&mut self) {
        self.all.values_mut().for_each(|held| _ = held.untied.take());
    }
}
