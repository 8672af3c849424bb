//! The constraints and checks of a copy that read shapes outside it, such as a standard's bore.
//!
//! A clip names those shapes by their origins. So a paste finds them under any id, and takes no stranger for one.

use loft_layout::{
    AttributeView, CheckView, ConstraintView, Field, Layout, Request, Sense, ShapeView, rename_shapes,
};
use loft_piping::ROUNDING;

use crate::clipboard::is_attachment;
use crate::figure::Figure;
use crate::geometry::Rect;
use crate::rules::in_words;

/// Whether it can adjust only what is copied, and is not what puts a label, a fitting or a pipe's end on something, nor
/// the other form of an equation that pulls both ways.
pub(crate) fn only_reads_outside(constraint: &ConstraintView, is_copied: impl Fn(ShapeView) -> bool) -> bool {
    constraint.terms().take(constraint.adjustable()).all(|term| is_copied(term.shape()))
        && constraint.output().is_some_and(|output| {
            let mut outside = constraint.terms().map(|it| it.shape()).filter(|&it| !is_copied(it));
            !is_attachment(constraint, output) && !outside.any(|shape| is_end_on(output, shape))
        })
        && in_words(&constraint.eq(), false).is_none()
        && loft_authoring::keeper_of(constraint).is_none()
}

fn is_end_on(attribute: AttributeView, shape: ShapeView) -> bool {
    let figure = |shape: ShapeView| Figure::of(shape.layout(), shape);
    let end = match attribute.field() {
        Field::X1 | Field::Y1 => figure(attribute.shape()).from,
        Field::X2 | Field::Y2 => figure(attribute.shape()).to,
        _ => return false,
    };
    figure(shape).bounds().grown(ROUNDING).meets(Rect::between(end, end))
}

/// Whether it starts with what is copied, or is a bound that pushes that, and is not one by which the editor watches a joint.
pub(crate) fn is_about_a_copy(check: &CheckView, is_copied: impl Fn(ShapeView) -> bool) -> bool {
    let subject = match check.kept() {
        Some(kept) if kept.typed.sense == Sense::Equal => None,
        Some(kept) => check.shapes().find(|it| kept.marks.iter().any(|mark| mark.0 == it.name())),
        None => check.shapes().next(),
    };
    subject.is_some_and(is_copied) && in_words(&check.rule(), false).is_none()
}

/// A definition or a check, with lasting ids for the shapes that are not copied.
pub(crate) fn lasting(
    layout: &Layout,
    mut request: Request,
    is_copied: impl Fn(ShapeView) -> bool,
) -> Request {
    if let Request::Define { eq: text, .. }
    | Request::Restate { eq: text, .. }
    | Request::Check { rule: text, .. } = &mut request
    {
        let id = |name: &str| {
            layout
                .shape(name)
                .map(|it| if is_copied(it) { name.into() } else { it.handle().lasting_id(name) })
        };
        *text = rename_shapes(text, id).unwrap_or_default();
    }
    request
}

/// The id that a shape shows, if a clip has its lasting id and it is in this layout.
pub(crate) fn found(layout: &Layout, id: &str) -> Option<String> {
    layout.shape(id).map(|it| it.name().into_owned()).filter(|name| name != id)
}
