//! What a definition says, whether or not it fits.

use std::collections::BTreeSet;

use loft_layout::{Attr, Layout, Request, Value, Writer, attributes_in};

use crate::Authoring;

/// A layout of only a definition, and blanks of its shapes. There it fits, and shows which attributes it adjusts and
/// which it reads. `None` if it makes no sense.
pub(crate) fn among_blanks(layout: &Layout, definition: &Request) -> Option<Layout> {
    let Request::Define { eq, .. } = definition else { return None };
    let names: BTreeSet<String> = attributes_in(eq).ok()?.into_iter().map(|(shape, _)| shape).collect();
    let blank = |name: String| {
        let shape = layout.shape(&name)?;
        let values = shape.attributes().map(|it| (it.field().name().into(), Value::empty(it.field())));
        Some(Request::Create { kind: shape.kind().into(), values: values.collect(), shape: name })
    };
    let requests = names.into_iter().map(blank).chain([Some(definition.clone())]);
    let mut alone = Layout::new();
    alone.author(Writer::from_random(1), 1, &Request::Batch(requests.collect::<Option<_>>()?)).ok()?;
    Some(alone)
}

/// The attributes that a definition names, with the adjustable ones first, and how many those are.
pub(crate) fn terms_of(layout: &Layout, definition: &Request) -> Option<(Vec<Attr>, usize)> {
    let alone = among_blanks(layout, definition)?;
    let defined = alone.constraints().next()?;
    let attrs = defined.terms().map(|term| Some(layout.attribute(&term.name())?.attr()));
    Some((attrs.collect::<Option<_>>()?, defined.adjustable()))
}

/// If an equation is a slope, the positions of its rise, with the follower first.
pub fn rise_of(layout: &Layout, eq: &str) -> Option<Vec<String>> {
    let definition = Request::Define { constraint: "c".into(), eq: eq.into(), adjust: None, computes: None };
    let alone = among_blanks(layout, &definition)?;
    let slope = alone.constraints().next()?;
    // Only a slope is given a list that its author did not write.
    slope.adjust().map(|_| slope.terms().take(slope.adjustable()).map(|position| position.name()).collect())
}
