//! Why a definition does not fit.

use std::collections::BTreeSet;

use loft_layout::{ConstraintView, Layout, Request, Value, Writer, attributes_in};
use loft_solver::Naming;

use crate::Authoring;

/// All the active constraints that keep a definition out, of which a rejection names only some.
/// `None` if it fits now, or makes no sense here.
pub fn obstacles<'a>(layout: &'a Layout, definition: &Request) -> Option<Vec<ConstraintView<'a>>> {
    let Request::Define { constraint, eq, .. } = definition else { return None };
    let names: BTreeSet<String> = attributes_in(eq).ok()?.into_iter().map(|(shape, _)| shape).collect();
    let blank = |name: String| {
        let shape = layout.shape(&name)?;
        let values = shape.attributes().map(|it| (it.field().name().into(), Value::empty(it.field())));
        Some(Request::Create { kind: shape.kind().into(), values: values.collect(), shape: name })
    };
    // Among blank shapes it fits, and shows which attributes it adjusts and which it reads.
    let requests = names.into_iter().map(blank).chain([Some(definition.clone())]);
    let mut alone = Layout::new();
    alone.author(Writer::from_random(1), 1, &Request::Batch(requests.collect::<Option<_>>()?)).ok()?;
    let defined = alone.constraint(constraint)?;
    let attrs = defined.terms().map(|term| Some(layout.attribute(&term.name())?.attr()));
    let clash = layout.raw().solver().clash(
        &attrs.collect::<Option<Vec<_>>>()?,
        defined.adjustable(),
        Naming::ALL,
    )?;
    let mut flow = layout.raw().solver().flow();
    Some(clash.with.into_iter().map(|con| layout.raw().view_of(con, &mut flow)).collect())
}
