//! Why a definition does not fit.

use loft_layout::{ConstraintView, Layout, Request};
use loft_solver::Naming;

use crate::blanks::among_blanks;

/// All the active constraints that keep a definition out, of which a rejection names only some.
/// `None` if it fits now, or makes no sense here.
pub fn obstacles<'a>(layout: &'a Layout, definition: &Request) -> Option<Vec<ConstraintView<'a>>> {
    let alone = among_blanks(layout, definition)?;
    let defined = alone.constraints().next()?;
    let attrs = defined.terms().map(|term| Some(layout.attribute(&term.name())?.attr()));
    let clash = layout.raw().solver().clash(
        &attrs.collect::<Option<Vec<_>>>()?,
        defined.adjustable(),
        Naming::ALL,
    )?;
    let mut flow = layout.raw().solver().flow();
    Some(clash.with.into_iter().map(|con| layout.raw().view_of(con, &mut flow)).collect())
}
