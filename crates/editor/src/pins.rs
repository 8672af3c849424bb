//! A **pin** is the lock of a position that a relation computes: one more relation, such as `D.x = 900`.

use std::collections::BTreeMap;

use loft_authoring::{Levers, enforcer_of};
use loft_layout::{AttributeView, CheckView, Sense, ShapeView};
use loft_piping::ShapePiping;

use crate::figure::axis_of;
use crate::length::parse_length;

/// Whether a check keeps a pin of a position.
fn is_pin_of(check: &CheckView, position: AttributeView) -> bool {
    check.kept().map(|it| it.typed).is_some_and(|it| {
        it.sense == Sense::Equal && it.left == position.name() && parse_length(&it.right).is_ok()
    })
}

/// The checks that keep the pins of some shapes.
pub fn pins_of<'a>(shapes: impl Iterator<Item = ShapeView<'a>>) -> Vec<CheckView<'a>> {
    let pins = |shape: ShapeView<'a>| {
        let positions = move || shape.attributes().filter(|it| axis_of(it.field().name()).is_some());
        shape.checks().filter(move |check| positions().any(|it| is_pin_of(check, it)))
    };
    shapes.filter(|it| it.layout().has_relations()).flat_map(pins).collect()
}

/// Whether a position is computed, and a drag moves it all the same, through a relation.
pub fn lacks_a_pin(levers: &mut Levers, position: AttributeView) -> bool {
    levers.goes_through(position)
        && position.shape().pipe_ridden().is_none()
        && !position.shape().checks().any(|it| is_pin_of(&it, position))
}

/// The checks of the relations that may have been worked out from some pins, and so would break without those.
pub fn relying_on<'a>(pins: &[CheckView<'a>]) -> Vec<CheckView<'a>> {
    let near = pins.iter().filter_map(enforcer_of).flat_map(|it| Vec::from_iter(it.shapes()));
    let mut checks = BTreeMap::from_iter(near.flat_map(|it| it.checks()).map(|it| (it.id(), it)));
    pins.iter().for_each(|it| _ = checks.remove(&it.id()));
    let relies = |check: &CheckView| {
        let is_equation = check.kept().is_some_and(|it| it.typed.sense == Sense::Equal);
        // What its constraint no longer names has been substituted.
        enforcer_of(check).filter(|_| is_equation).is_some_and(|enforcer| {
            check.shapes().any(|shape| enforcer.shapes().all(|it| it.id() != shape.id()))
        })
    };
    checks.into_values().filter(relies).collect()
}
