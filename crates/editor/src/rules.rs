//! The rules that keep piping sound, as the text that the tools write and in words.
//!
//! Each is stated once, along `x`, between shapes called `A` and `B`. The same text both writes a rule and
//! recognises it, so a check reads the same on every copy and after an export.

use std::sync::LazyLock;

use loft_layout::{attributes_in, rename_shapes};

use crate::geometry::{AXES, Axis};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The ends of the pipe `A` agree on the axis.
    Square,
    /// The pipe `A` runs up the axis, or down it.
    Forwards,
    Backwards,
    /// The pipe `A` stays out of `B`.
    Clear,
    /// The start or the end of the branch `A` is within the length of the pipe `B`.
    StartReaches,
    EndReaches,
    /// All of the fitting `A`, or its centre, is within the length of the pipe `B`.
    BodyOn,
    CentreOn,
    /// Two fittings do not overlap.
    Apart,
    /// The formula that puts `A` at its [seat](crate::seat) on `B`.
    Seat,
    /// The same before level 8, which measures a slanted pipe along the axis that it mainly follows.
    PlainSeat,
    /// The formulas by which releases before 0.6.0 had `A` ride at an offset from the middle of `B`.
    BodyRides,
    CentreRides,
    /// The formulas that keep the centre of `A`, its start or its end on the slanted pipe `B`, which runs mainly along the axis.
    CentreFollows,
    StartFollows,
    EndFollows,
}

/// Each rule's text, what it says, and what is wrong when it is broken.
const RULES: [(Rule, &str, &str, &str); 16] = [
    (Rule::Square, "A.x2 = A.x1", "{A} stays {way}", "{A} is no longer {way}"),
    (Rule::Forwards, "A.x2 >= A.x1", "{A} keeps its direction", "{A} runs backwards"),
    (Rule::Backwards, "A.x2 <= A.x1", "{A} keeps its direction", "{A} runs backwards"),
    (
        Rule::Clear,
        "max(min(A.x1, A.x2) - B.right, B.x - max(A.x1, A.x2), min(A.y1, A.y2) - B.bottom, B.y - max(A.y1, A.y2)) >= 0",
        "{A} stays out of {B}",
        "{A} passes through {B}",
    ),
    (
        Rule::StartReaches,
        "abs(A.x1 - (B.x1 + B.x2) / 2) <= abs(B.x2 - B.x1) / 2",
        "{A} reaches {B}",
        "{A} no longer reaches {B}",
    ),
    (
        Rule::EndReaches,
        "abs(A.x2 - (B.x1 + B.x2) / 2) <= abs(B.x2 - B.x1) / 2",
        "{A} reaches {B}",
        "{A} no longer reaches {B}",
    ),
    (
        Rule::BodyOn,
        "abs(A.cx - (B.x1 + B.x2) / 2) + A.w / 2 <= abs(B.x2 - B.x1) / 2",
        "{A} stays on {B}",
        "{A} no longer fits on {B}",
    ),
    (
        Rule::CentreOn,
        "abs(A.cx - (B.x1 + B.x2) / 2) <= abs(B.x2 - B.x1) / 2",
        "{A} stays on {B}",
        "{A} is off {B}",
    ),
    (Rule::Apart, "abs(A.cx - B.cx) >= (A.w + B.w) / 2", "{A} stays clear of {B}", "{A} overlaps {B}"),
    (
        Rule::Seat,
        "A.cx := B.x1 + (B.x2 - B.x1) * ((A.sits_at + 0.0001) / max(hypot(B.x2 - B.x1, B.y2 - B.y1), 0.001) + max(0, min(1, -1000 * A.sits_at)))",
        "{A} rides on {B}",
        "{A} is off {B}",
    ),
    (
        Rule::PlainSeat,
        "A.cx := B.x1 + (B.x2 - B.x1) * ((A.sits_at + 0.0001) / max(abs(B.x2 - B.x1), abs(B.y2 - B.y1), 0.001) + max(0, min(1, -1000 * A.sits_at)))",
        "{A} rides on {B}",
        "{A} is off {B}",
    ),
    (
        Rule::BodyRides,
        "A.cx := max(min(B.x1, B.x2) + A.w / 2, min(max(B.x1, B.x2) - A.w / 2, (B.x1 + B.x2) / 2 + A.dx))",
        "{A} rides on {B}",
        "{A} is off {B}",
    ),
    (
        Rule::CentreRides,
        "A.cx := max(min(B.x1, B.x2), min(max(B.x1, B.x2), (B.x1 + B.x2) / 2 + A.dx))",
        "{A} rides on {B}",
        "{A} is off {B}",
    ),
    (
        Rule::CentreFollows,
        "A.cy := B.y1 + (B.y2 - B.y1) * abs(A.cx - B.x1) / max(abs(B.x2 - B.x1), 0.001)",
        "{A} follows the slope of {B}",
        "{A} is off {B}",
    ),
    (
        Rule::StartFollows,
        "A.y1 := B.y1 + (B.y2 - B.y1) * abs(A.x1 - B.x1) / max(abs(B.x2 - B.x1), 0.001)",
        "{A} follows the slope of {B}",
        "{A} is off {B}",
    ),
    (
        Rule::EndFollows,
        "A.y2 := B.y1 + (B.y2 - B.y1) * abs(A.x2 - B.x1) / max(abs(B.x2 - B.x1), 0.001)",
        "{A} follows the slope of {B}",
        "{A} is off {B}",
    ),
];

/// The texts along `x` and along `y`, in the order of [`RULES`].
static TEXTS: LazyLock<[[String; 2]; RULES.len()]> = LazyLock::new(|| {
    let turns = [(".x", ".y"), (".cx", ".cy"), (".dx", ".dy"), (".w", ".h")];
    let swap = |text: String, &(x, y): &(&str, &str)| {
        Vec::from_iter(text.split(x).map(|it| it.replace(y, x))).join(y)
    };
    RULES.map(|(_, text, ..)| [text.into(), turns.iter().fold(text.into(), swap)])
});

/// How a check on a joint ends. A port may lie between two micrometres, where a pipe's end cannot.
const JOINT_SLACK: &str = ")) <= 0.001";

/// Text about `A` and `B`, with these ids for them.
pub fn about(text: &str, shapes: &[&str]) -> String {
    let name = |shape: &str| Some((*shapes.get(usize::from(shape == "B"))?).into());
    // An id that is too long for a layout makes the text too long to read, and the edit is then refused.
    rename_shapes(text, name).unwrap_or_default()
}

/// The check that says what a square tie or a joint says.
pub fn watching(eq: &str) -> Option<String> {
    if matches!(Rule::of(eq), Some((Rule::Square, _))) {
        return Some(eq.into());
    }
    sides(eq).map(|(left, right)| format!("abs({left} - ({right}{JOINT_SLACK}"))
}

/// The two sides of a constraint's equation.
pub fn sides(eq: &str) -> Option<(&str, &str)> {
    // Every other piece between quotes is an id, which may hold any sign.
    let (sign, _) =
        eq.match_indices('=').find(|&(at, _)| eq[..at].matches('\'').count().is_multiple_of(2))?;
    Some((eq[..sign].trim_end_matches([':', ' ']), eq[sign + 1..].trim()))
}

/// Whether a rule is the check beside a joint.
pub fn watches_a_joint(rule: &str) -> bool {
    rule.starts_with("abs(") && rule.ends_with(JOINT_SLACK)
}

/// The ids in a text, in order of first appearance.
fn shapes_in(text: &str) -> Vec<String> {
    let mut shapes = Vec::new();
    for (shape, _) in attributes_in(text).unwrap_or_default() {
        if !shapes.contains(&shape) {
            shapes.push(shape);
        }
    }
    shapes
}

impl Rule {
    pub fn text(self, axis: Axis, shapes: &[&str]) -> String {
        about(&TEXTS[self as usize][axis as usize], shapes)
    }

    /// The rule that a text states, if it is one of these.
    pub fn of(text: &str) -> Option<(Self, Axis)> {
        let shapes = shapes_in(text);
        let letter = |shape: &str| Some((*["A", "B"].get(shapes.iter().position(|it| it == shape)?)?).into());
        let general = rename_shapes(text, letter)?;
        let mut all = RULES.iter().flat_map(|&(rule, ..)| AXES.map(|axis| (rule, axis)));
        all.find(|&(rule, axis)| TEXTS[rule as usize][axis as usize] == general)
    }
}

/// What a rule of piping says, or with `broken` what is wrong. Any other rule speaks for itself.
pub fn in_words(text: &str, broken: bool) -> Option<String> {
    let (words, axis) = match Rule::of(text) {
        Some((rule, axis)) => (if broken { RULES[rule as usize].3 } else { RULES[rule as usize].2 }, axis),
        None if watches_a_joint(text) => {
            (if broken { "{A} has come away from {B}" } else { "{A} stays joined to {B}" }, Axis::X)
        }
        None => return None,
    };
    let shapes = shapes_in(text);
    let piece = |piece| match piece {
        "A" => shapes.first().map(String::as_str),
        "B" => shapes.last().map(String::as_str),
        "way" => Some(axis.pick("vertical", "horizontal")),
        words => Some(words),
    };
    words.split(['{', '}']).map(piece).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rule_is_recognised_whatever_its_shapes_are_called() {
        for (index, (rule, ..)) in RULES.into_iter().enumerate() {
            assert_eq!(rule as usize, index);
            for shapes in [["B", "A"], ["P-1.x", "{A} it's"]] {
                for axis in AXES.into_iter().filter(|&axis| rule != Rule::Clear || axis == Axis::X) {
                    assert_eq!(Rule::of(&rule.text(axis, &shapes)), Some((rule, axis)));
                }
            }
        }
        let apart = Rule::Apart.text(Axis::Y, &["{B}", "V-2"]);
        assert_eq!(in_words(&apart, true).unwrap(), "{B} overlaps V-2");
        assert_eq!(in_words("B.x >= A.right + 600", true), None);
    }
}
