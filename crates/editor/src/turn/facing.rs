//! Turning a symbol with its shape.

use loft_layout::{ShapeView, Value};
use loft_piping::{ShapePiping, flows_upwards};
use rustc_hash::FxHashSet;

use super::Turn;
use crate::facing::{Writes, catching_up, pipes_of, turning_round, writing};
use crate::figure::{Figure, Symbol, number, term, text};
use crate::pose::{FACING, MIRRORED, Pose};
use crate::seat::Seat;

/// The writes that turn a shape's symbol, given its new size. A fitting always says which way it faces. What any other
/// symbol would do unasked is left unsaid.
pub fn facing_writes(
    shape: ShapeView,
    turn: Turn,
    size: [i64; 2],
    is_turned: impl Fn(ShapeView) -> bool,
) -> Writes {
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
        Some(quarters) => {
            let turned = turn.pose(Pose { quarters, ..before }).quarters;
            // A turn of a riser leaves its flow going up, or down.
            let mut pipes = pipes_of(shape).peekable();
            let stands = pipes.peek().is_some()
                && pipes.all(|it| is_turned(it) && it.run().is_some_and(|it| it.is_riser()));
            let is_reversed =
                stands && shape.is_one_way() && flows_upwards(turned) != flows_upwards(quarters);
            writing(shape, if is_reversed { turned ^ 2 } else { turned })
        }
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

/// The write that says that a pipe is turned round, or a fitting with its pipe. One that is mirrored alone faces as it is meant to.
pub fn round_write(
    shape: ShapeView,
    turn: Turn,
    is_turned: impl Fn(ShapeView) -> bool,
) -> Option<(String, Value)> {
    let pipe = if Symbol::of(shape.kind()) == Symbol::Pipe { shape } else { shape.pipe_ridden()? };
    let (_, is_reversed) = turn.axis(Figure::of(pipe.layout(), pipe).course());
    is_reversed.then_some(())?;
    match is_turned(pipe) {
        true => turning_round(shape, !shape.is_turned_round()),
        false => catching_up(shape, pipe).filter(|_| Seat::of(shape).is_some_and(|it| it.formula.is_some())),
    }
}

/// What to say if a fitting would be turned across a pipe that is not among the turned shapes.
pub fn left_across(shapes: &[ShapeView], turn: Turn) -> Option<String> {
    let turned = FxHashSet::from_iter(shapes.iter().map(ShapeView::slot));
    shapes.iter().filter(|_| turn.swaps_axes()).find_map(|&fitting| {
        let has_a_length = fitting.is_straight() || number(fitting, "w") != number(fitting, "h");
        let axis = fitting.facing().filter(|_| has_a_length)? % 2;
        let is_in_line = |pipe: &ShapeView| Figure::of(pipe.layout(), *pipe).course() as usize == axis;
        let pipe = pipes_of(fitting).filter(is_in_line).find(|it| !turned.contains(&it.slot()))?.name();
        Some(format!(
            "{} would lie across {pipe}. Select {pipe} as well, or mirror it to reverse its flow",
            fitting.name()
        ))
    })
}
