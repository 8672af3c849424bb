//! Why a definition does not fit.

use loft_layout::{ConstraintView, Layout, Request};
use loft_solver::Naming;

use crate::blanks::terms_of;

/// All the active constraints that keep a definition out, of which a rejection names only some.
/// `None` if it fits now, or makes no sense here.
pub fn obstacles<'a>(layout: &'a Layout, definition: &Request) -> Option<Vec<ConstraintView<'a>>> {
    let (attrs, adjustable) = terms_of(layout, definition)?;
    let clash = layout.raw().solver().clash(&attrs, adjustable, Naming::ALL)?;
    let mut flow = layout.raw().solver().flow();
    Some(clash.with.into_iter().map(|con| layout.raw().view_of(con, &mut flow)).collect())
}
