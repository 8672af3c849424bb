//! Turning a symbol with its shape.

use loft_layout::{ShapeView, Value};
use loft_piping::ShapePiping;

use super::Turn;
use crate::facing::{Writes, writing};
use crate::figure::{Symbol, term, text};
use crate::pose::{FACING, MIRRORED, Pose};

/// The writes that turn a shape's symbol, given its new size. A fitting always says which way it faces. What any other
/// symbol would do unasked is left unsaid.
pub fn facing_writes(shape: ShapeView, turn: Turn, size: [i64; 2]) -> Writes {
    let (symbol, before) = (Symbol::of(shape.kind()), Pose::of_shape(shape));
    let pose = turn.pose(before);
    let saying = |field, word: &str| {
        let is_due =
            text(shape, field) != word && shape.attribute(field).is_none_or(|it| it.field().is_text());
        let value = if word.is_empty() { Value::Absent } else { Value::Text(word.into()) };
        is_due.then(|| (term(shape, field), value))
    };
    let is_machine = matches!(symbol, Symbol::Pump | Symbol::Exchanger);
    let facing = match shape.facing() {
        Some(quarters) => writing(shape, turn.pose(Pose { quarters, ..before }).quarters),
        None if is_machine && pose.quarters != before.quarters => {
            let unasked = Pose::of(shape.kind(), size.map(i64::abs), |_| "");
            saying(FACING, if pose.quarters == unasked.quarters { "" } else { pose.facing(symbol) })
        }
        None => None,
    };
    let is_reflected = (is_machine || symbol == Symbol::Valve) && pose.mirrored != before.mirrored;
    let mirrored = saying(MIRRORED, if pose.mirrored { "yes" } else { "" }).filter(|_| is_reflected);
    facing.into_iter().chain(mirrored).collect()
}
