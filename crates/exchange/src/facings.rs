//! Making a part of a layout draw the same by itself.

use loft_authoring::Authoring;
use loft_editor::pose::{FACING, Pose};
use loft_layout::{Layout, Request, Value, Writer, attribute_name};
use loft_query::{Matcher, Query};

/// Gives a `facing` to each of a part's fittings that has its own from pipes, and is tied to a shape outside the part.
/// It is for a copy of the layout that is only exported.
pub fn state_facings(layout: &mut Layout, part: &Query) {
    let mut matcher = Matcher::new(part, layout);
    let facings = part.shapes(layout).filter_map(|shape| {
        let facing = Pose::facing_by_pipes(shape)?;
        let is_free =
            shape.attribute(FACING).is_none_or(|it| it.field().is_text() && it.ties().next().is_none());
        let is_cut_off = shape.constraints().flat_map(|it| it.shapes()).any(|it| !matcher.matches(it.slot()));
        (is_free && is_cut_off).then(|| (attribute_name(&shape.name(), FACING), Value::Text(facing.into())))
    });
    let request = Request::Set { values: facings.collect() };
    // A layout with no room for them is exported as it is.
    _ = layout.author(Writer::from_random(1), 0, &request);
}
