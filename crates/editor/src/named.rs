//! Keeping a request on its shapes until it is made. Their ids may pass to namesakes meanwhile.

use std::collections::BTreeMap;

use loft_layout::{Id, Layout, Loss, Request, WrittenBy, attributes_in, identity_in};

use crate::{Editor, items};

/// The shapes that some ids stood for.
#[derive(Default)]
pub struct Named(BTreeMap<String, Id>);

impl Named {
    /// Those in a request's definitions and checks.
    pub fn in_ties(layout: &Layout, request: &Request) -> Self {
        let texts = items(request).iter().filter_map(|item| match item {
            Request::Define { eq: text, .. } | Request::Check { rule: text, .. } => Some(text),
            _ => None,
        });
        let names = texts.flat_map(|text| attributes_in(text).unwrap_or_default());
        Self(
            names
                .filter_map(|(name, _)| Some((layout.shape(&name)?.id(), name)))
                .map(|(id, it)| (it, id))
                .collect(),
        )
    }

    /// Those of a loss's [neighbours](Editor::neighbours) that are still there. Any other may have been brought back.
    pub fn living(layout: &Layout, neighbours: BTreeMap<String, String>) -> Self {
        let identity = |text| identity_in(&format!("~{text}")).filter(|&id| layout.shape_with(id).is_some());
        Self(neighbours.into_iter().filter_map(|(name, text)| Some((name, identity(text)?))).collect())
    }

    /// A request with the ids that they show now. One that is gone gets an id that no other shape shows, unless whoever
    /// deleted it has made it again.
    pub fn follow(&self, layout: &Layout, request: &Request) -> Request {
        if let Request::Batch(items) = request {
            return Request::Batch(items.iter().map(|item| self.follow(layout, item)).collect());
        }
        request.with_shapes(|name| match self.0.get(name).map(|&id| (id, layout.shape_with(id))) {
            Some((_, Some(shape))) => shape.name().into(),
            Some((id, None)) if layout.shape(name).is_some_and(|it| !is_remade_as(layout, id, it.id())) => {
                format!("{name}~{id:?}")
            }
            _ => name.into(),
        })
    }
}

/// Whether the shape that has a deleted one's id was made by the deleter afterwards, as their undo does.
fn is_remade_as(layout: &Layout, gone: Id, other: Id) -> bool {
    layout.deletion_of(gone).is_some_and(|deletion| deletion.writer() == other.writer() && deletion < other)
}

impl Editor {
    /// The identities of the other shapes that a loss's edit names, by their ids, to be given when it is taken back.
    pub fn neighbours(layout: &Layout, loss: &Loss) -> BTreeMap<String, String> {
        let Named(mut all) = Named::in_ties(layout, &Request::Batch(loss.remake.clone()));
        all.retain(|name, _| Some(name) != loss.shape.as_ref());
        all.into_iter().map(|(name, id)| (name, format!("{id:?}"))).collect()
    }
}
