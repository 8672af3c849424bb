//! Turning a symbol with its shape.

use loft_layout::{ShapeView, Value};

use super::Turn;
use crate::figure::{Symbol, term, text};
use crate::pose::{FACING, MIRRORED, Pose, VALVE_TYPES};

/// The writes that turn a shape's symbol, given its new size. What the symbol would do unasked is left unsaid.
pub fn facing_writes(shape: ShapeView, turn: Turn, size: [i64; 2]) -> Vec<(String, Value)> {
    let symbol = Symbol::of(shape.kind());
    if !matches!(symbol, Symbol::Valve | Symbol::Flange | Symbol::Pump | Symbol::Exchanger) {
        return Vec::new();
    }
    let before = Pose::of_shape(shape);
    let has_two_ways = before.is_straight(symbol) && VALVE_TYPES[before.variant] != "check";
    if has_two_ways && Pose::facing_by_pipes(shape, || None).is_some() {
        return Vec::new();
    }
    let (pose, unasked) = (turn.pose(before), Pose::of(shape.kind(), size.map(i64::abs), |_| ""));
    let facing = if has_two_ways || pose.quarters != unasked.quarters { pose.facing(symbol) } else { "" };
    let mirrored = if pose.mirrored && symbol != Symbol::Flange { "yes" } else { "" };
    let is_due = |&(field, word): &(&str, &str)| {
        text(shape, field) != word && shape.attribute(field).is_none_or(|it| it.field().is_text())
    };
    let value = |word: &str| if word.is_empty() { Value::Absent } else { Value::Text(word.into()) };
    let changes = [
        (pose.quarters != before.quarters).then_some((FACING, facing)),
        (pose.mirrored != before.mirrored).then_some((MIRRORED, mirrored)),
    ];
    changes
        .into_iter()
        .flatten()
        .filter(is_due)
        .map(|(field, word)| (term(shape, field), value(word)))
        .collect()
}
