//! Keeping a request on its shapes until it is made. Their ids may pass to namesakes meanwhile.

use std::collections::BTreeMap;

use loft_layout::{Handle, Layout, Request, attributes_in};

use crate::items;

/// The shapes that some ids stood for.
#[derive(Default)]
pub struct Named(BTreeMap<String, Handle>);

impl Named {
    /// Those in a request's definitions and checks.
    pub fn in_ties(layout: &Layout, request: &Request) -> Self {
        Self(
            tied_in(items(request))
                .filter_map(|name| Some((name.clone(), layout.shape(&name)?.handle())))
                .collect(),
        )
    }

    /// A request with the ids that they show now. One that is gone gets an id that no other shape shows, unless it has
    /// been brought back.
    pub fn follow(&self, layout: &Layout, request: &Request) -> Request {
        let name_now = |name: &str| match self.0.get(name).map(|&it| (it, layout.shape_by(it))) {
            Some((_, Some(shape))) => shape.name().into(),
            Some((gone, None)) if layout.shape(name).is_some() => gone.lasting_id(name),
            _ => name.to_owned(),
        };
        let mut followed = Vec::from_iter(items(request).iter().map(|it| it.with_shapes(name_now)));
        if let Request::Batch(_) = request { Request::Batch(followed) } else { followed.remove(0) }
    }
}

/// The ids of the shapes in some requests' definitions and checks.
fn tied_in(requests: &[Request]) -> impl Iterator<Item = String> {
    let texts = requests.iter().filter_map(|item| match item {
        Request::Define { eq: text, .. }
        | Request::Restate { eq: text, .. }
        | Request::Check { rule: text, .. } => Some(text),
        _ => None,
    });
    texts.flat_map(|text| attributes_in(text).unwrap_or_default()).map(|(name, _)| name)
}
