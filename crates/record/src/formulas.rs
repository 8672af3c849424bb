//! Two people who change the bounds on one shape at once each give it a formula. One is rejected, and a server's repair makes up for that.

use loft_authoring::enforcer_of;
use loft_layout::{Layout, Sense, limits_in};
use loft_settlement::lost::{Entry, Work};

/// Whether an entry is only for such a formula: each bound that came with it pushes by now, or has been removed.
pub(crate) fn is_made_up_for(entry: &Entry, layout: &Layout) -> bool {
    let Work::Rejected { piece, .. } = &entry.work else { return false };
    let shapes = piece.shapes().iter().filter_map(|it| layout.shape_by(it.1));
    let own = shapes.flat_map(|it| it.checks()).filter(|it| it.id().with_part(0) == entry.id.with_part(0));
    let mut bounds = own.filter(|it| it.kept().is_some_and(|it| it.typed.sense != Sense::Equal));
    piece.request().stated().is_some_and(|(_, eq)| limits_in(eq).is_some())
        && bounds.all(|it| enforcer_of(&it).is_some())
}
