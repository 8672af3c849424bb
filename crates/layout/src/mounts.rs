//! Writing [mounts](crate::Field::MOUNTS) for piping that has none, before it loses what it is on.

use rustc_hash::FxHashSet;

use crate::{Layout, Refusal, Request, ShapeView, Value, attribute_name};

/// The write that notes what some shapes' ends and seats are on, before they lose their hold on the shapes that are
/// `going`. Imported piping has no mounts until then, and would be left open in silence.
pub fn mounts_on<'a>(
    layout: &'a Layout,
    shapes: impl Iterator<Item = ShapeView<'a>>,
    going: impl Fn(ShapeView) -> bool,
) -> Option<Request> {
    let mut seen = FxHashSet::default();
    let shapes = shapes.filter(|shape| seen.insert(shape.slot()));
    let values = Vec::from_iter(shapes.flat_map(|shape| unwritten_mounts(layout, shape, &going)));
    (!values.is_empty()).then_some(Request::Set { values })
}

/// The same for one shape, as values.
pub fn unwritten_mounts<'a>(
    layout: &'a Layout,
    shape: ShapeView<'a>,
    going: impl Fn(ShapeView) -> bool,
) -> Vec<(String, Value)> {
    let write = |(mount, hosts): (&str, Vec<ShapeView>)| {
        let is_writable = shape.attribute(mount).is_none_or(|it| it.text() == Some("") && !it.is_locked());
        let host = hosts.iter().min_by_key(|host| host.id())?;
        (is_writable && hosts.iter().all(|&host| going(host)))
            .then(|| (attribute_name(&shape.name(), mount), Value::Text(host.name().into())))
    };
    shape.mountings(layout).into_iter().filter_map(write).collect()
}

/// The same, for all that is tied to some shapes that are being deleted.
pub fn mounts_around<'a>(layout: &'a Layout, deleted: &[ShapeView<'a>]) -> Option<Request> {
    let slots = FxHashSet::from_iter(deleted.iter().map(|shape| shape.slot()));
    let going = |shape: ShapeView| slots.contains(&shape.slot());
    let tied = deleted.iter().flat_map(|shape| shape.constraints()).flat_map(|tie| tie.terms());
    mounts_on(layout, tied.map(|term| term.shape()).filter(|&it| !going(it)), going)
}

impl Layout {
    /// What to write before a script's request, so that the ends which its deletions open are listed.
    pub fn mounts_before(&self, request: &Request) -> Option<Request> {
        let (mut unread, mut deleted) = (vec![request], Vec::new());
        while let Some(request) = unread.pop() {
            match request {
                Request::Delete { shape } => deleted.extend(self.shape(shape)),
                Request::Batch(items) => unread.extend(items),
                _ => {}
            }
        }
        mounts_around(self, &deleted)
    }
}

/// Has `author` make a request as one edit with its [mounts](Layout::mounts_before). A refusal is that of the request alone.
pub fn with_mounts<T>(
    mounts: Option<Request>,
    request: &Request,
    mut author: impl FnMut(&Request) -> Result<T, Refusal>,
) -> Result<T, Refusal> {
    let mounted = mounts.and_then(|mounts| author(&Request::Batch(vec![mounts, request.clone()])).ok());
    mounted.map_or_else(|| author(request), Ok)
}
