//! Which way a symbol faces, and which of its kind's symbols it is.

use loft_layout::ShapeView;
use loft_piping::{BENT_VALVES, ShapePiping};
pub use loft_piping::{FACING, FACINGS, MIRRORED, VALVE_TYPE};

use crate::figure::{Symbol, number, text};

/// The types that have a symbol, in the order of `symbols.json`. Any other is drawn as the first.
pub const VALVE_TYPES: [&str; 9] =
    ["gate", "check", "ball", "globe", "butterfly", "needle", "plug", "angle", "three-way"];

/// How a symbol stands in its bounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pose {
    /// Its place in [`FACINGS`].
    pub quarters: usize,
    /// Whether it is reflected before it is turned.
    pub mirrored: bool,
    /// Its place in [`VALVE_TYPES`], or 0 for any other kind.
    pub variant: usize,
}

impl Pose {
    /// The pose of a shape whose text attributes `text` gives. With no facing, a pump points right, and the rest lie
    /// along their longer side.
    pub fn of<'a>(kind: &str, [width, height]: [i64; 2], text: impl Fn(&str) -> &'a str) -> Pose {
        let place = |name, words: &[&str]| {
            let given = text(name).trim();
            words.iter().position(|word| word.eq_ignore_ascii_case(given))
        };
        let (symbol, is_upright) = (Symbol::of(kind), usize::from(height > width));
        match symbol {
            Symbol::Valve | Symbol::Pump | Symbol::Exchanger => Pose {
                quarters: place(FACING, &FACINGS).unwrap_or(if symbol == Symbol::Pump {
                    0
                } else {
                    is_upright
                }),
                mirrored: place(MIRRORED, &["yes"]).is_some(),
                variant: if symbol == Symbol::Valve {
                    place(VALVE_TYPE, &VALVE_TYPES).unwrap_or(0)
                } else {
                    0
                },
            },
            Symbol::Flange => Pose {
                quarters: place(FACING, &FACINGS).map_or(is_upright, |flow| 1 - flow % 2),
                ..Pose::default()
            },
            _ => Pose::default(),
        }
    }

    /// The pose of a shape of a layout. With no facing, a straight valve or a flange is in line with its pipes.
    pub fn of_shape(shape: ShapeView) -> Pose {
        Self::in_flow(shape, || shape.is_flow_upright())
    }

    fn in_flow(shape: ShapeView, is_flow_upright: impl FnOnce() -> Option<bool>) -> Pose {
        let (kind, symbol) = (shape.kind(), Symbol::of(shape.kind()));
        let pose = |size| Pose::of(kind, size, |name| text(shape, name));
        let sized = pose(["w", "h"].map(|field| number(shape, field).saturating_abs()));
        match sized.is_straight(symbol).then(is_flow_upright).flatten() {
            Some(is_upright) if is_upright == (symbol == Symbol::Valve) => pose([0, 1]),
            Some(_) => pose([1, 0]),
            None => sized,
        }
    }

    /// Whether it is a fitting that a pipe goes straight through.
    pub fn is_straight(self, symbol: Symbol) -> bool {
        matches!(symbol, Symbol::Valve | Symbol::Flange) && !BENT_VALVES.contains(&VALVE_TYPES[self.variant])
    }

    /// For a fitting that pipes can turn, the facing with which it would stand as it does without them.
    pub fn facing_by_pipes(
        shape: ShapeView,
        is_flow_upright: impl FnOnce() -> Option<bool>,
    ) -> Option<&'static str> {
        let (symbol, given) = (Symbol::of(shape.kind()), text(shape, FACING).trim());
        let pose = Self::in_flow(shape, is_flow_upright);
        (pose.is_straight(symbol) && !FACINGS.iter().any(|it| it.eq_ignore_ascii_case(given)))
            .then(|| pose.facing(symbol))
    }

    /// The way of the flow, which is across a flange.
    pub fn facing(self, symbol: Symbol) -> &'static str {
        FACINGS[self.quarters ^ usize::from(symbol == Symbol::Flange)]
    }

    /// Whether it faces up or down.
    pub fn is_upright(self) -> bool {
        self.quarters % 2 == 1
    }

    /// From fractions along and across the symbol to fractions of its width and height.
    pub fn place(self, [along, across]: [f64; 2]) -> [f64; 2] {
        let across = if self.mirrored { 1.0 - across } else { across };
        [[along, across], [1.0 - across, along], [1.0 - along, 1.0 - across], [across, 1.0 - along]]
            [self.quarters]
    }

    /// As one number, for the canvas: two bits of quarters, one for the mirror, and then the variant.
    pub fn code(self) -> f64 {
        (self.quarters + 4 * usize::from(self.mirrored) + 8 * self.variant) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::VALVE_TYPES;

    /// The canvas numbers the valves by their order in the table.
    #[test]
    fn the_table_has_each_type_of_valve_in_order() {
        let lines = crate::look::SYMBOLS.lines();
        let types = lines.filter_map(|line| line.trim().strip_prefix("\"valve ")?.split('"').next());
        assert_eq!(Vec::from_iter(types), VALVE_TYPES[1..]);
    }
}
