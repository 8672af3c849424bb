//! A constraint in plain words.

use loft_layout::{ConstraintView, Field, attributes_in, format_mm};
use serde::Serialize;

use crate::figure::axis_of;
use crate::geometry::Axis;

/// The family that a constraint belongs to, which decides its icon.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Family {
    Lock,
    Gap,
    Align,
    Joint,
    Square,
    Size,
    Text,
    Ride,
    Formula,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Described {
    pub name: String,
    pub eq: String,
    pub title: String,
    pub family: Family,
    /// The attribute that it computes now, and the one that it mainly computes it from.
    pub computes: Option<String>,
    pub from: Option<String>,
    /// The shape of the attribute that it computes.
    pub follower: Option<String>,
    pub one_way: bool,
    pub pending: bool,
    pub broken: bool,
    /// Its last constant, in millimetres, if that can be edited.
    pub gap: Option<String>,
    #[serde(skip)]
    pub named: Vec<(String, String)>,
}

pub fn describe(constraint: &ConstraintView) -> Described {
    let eq = constraint.eq();
    let named = attributes_in(&eq).unwrap_or_default();
    let (family, title) = title(constraint, &eq, &named);
    let output = constraint.output();
    let inputs = || constraint.terms().filter(|term| Some(*term) != output);
    let elsewhere = inputs().find(|term| output.is_some_and(|it| it.shape().slot() != term.shape().slot()));
    let has_gap = constraint.gap() != 0 || family == Family::Gap;
    Described {
        name: constraint.name().into(),
        title,
        family,
        computes: output.map(|output| output.name()),
        from: inputs()
            .take(constraint.adjustable() - 1)
            .next()
            .or(elsewhere)
            .or(inputs().next())
            .map(|it| it.name()),
        follower: output.map(|output| output.shape().name().into()),
        one_way: constraint.adjustable() == 1,
        pending: constraint.is_pending(),
        broken: output.is_some() && !constraint.holds(),
        gap: has_gap.then(|| format_mm(constraint.gap() * gap_sign(constraint, family, &named))),
        eq,
        named,
    }
}

/// A gap to the left or above is stored as a negative constant, and shown as a distance.
pub fn gap_sign(constraint: &ConstraintView, family: Family, named: &[(String, String)]) -> i64 {
    let backwards = match named {
        [(_, first), _] if constraint.gap() == 0 => matches!(&**first, "right" | "bottom"),
        _ => constraint.gap() < 0,
    };
    if family == Family::Gap && backwards { -1 } else { 1 }
}

fn title(constraint: &ConstraintView, eq: &str, named: &[(String, String)]) -> (Family, String) {
    let has_offset = constraint.terms().any(|term| matches!(term.field(), Field::Number(_)));
    let others = || {
        let mut others: Vec<&str> = named.iter().map(|it| &*it.0).filter(|it| *it != named[0].0).collect();
        others.dedup();
        if others.is_empty() {
            "its own attributes".into()
        } else {
            others[..others.len().min(3)].join(" and ")
        }
    };
    // Every other piece between quotes is an id, which may hold any sign.
    let is_plain = !eq.split('\'').step_by(2).any(|piece| piece.contains(['*', '/', '(', '&']));
    match named {
        [(shape, field)] => (Family::Lock, format!("{shape}’s {} is locked", noun(field))),
        [(shape, field), ..] if constraint.adjustable() == 1 && axis_of(field).is_some() && has_offset => {
            let axis = if axis_of(field) == Some(Axis::X) { "x" } else { "y" };
            (Family::Ride, format!("{shape} rides on {} in {axis}", others()))
        }
        [(a, first), (b, second)] if is_plain => pair_title([a, b], [first, second], constraint.gap()),
        [(shape, field), ..] if axis_of(field).is_some() && named.len() > 2 && !eq.contains(":=") => {
            (Family::Formula, format!("{shape} stays between {}", others()))
        }
        [(shape, field), ..] => {
            (Family::Formula, format!("{shape}’s {} comes from {}", noun(field), others()))
        }
        [] => (Family::Formula, eq.into()),
    }
}

fn pair_title([a, b]: [&str; 2], [first, second]: [&str; 2], gap: i64) -> (Family, String) {
    let is_end = |field: &str| matches!(field, "x1" | "y1" | "x2" | "y2");
    let same = noun(first) == noun(second);
    let Some(axis) = axis_of(first).filter(|&axis| axis_of(second) == Some(axis)) else {
        let family = if matches!(first, "label" | "part") { Family::Text } else { Family::Size };
        let verb = if gap == 0 { "matches" } else { "follows" };
        let other = if same { b.into() } else { format!("{b}’s {}", noun(second)) };
        return (family, format!("{a}’s {} {verb} {other}", noun(first)));
    };
    let facing = [noun(first), noun(second)];
    let backwards = gap < 0 || (gap == 0 && matches!(first, "right" | "bottom"));
    match axis {
        _ if a == b && gap != 0 => (Family::Gap, format!("{a} keeps its length")),
        Axis::X if a == b => (Family::Square, format!("{a} stays vertical")),
        Axis::Y if a == b => (Family::Square, format!("{a} stays horizontal")),
        _ if gap == 0 && (is_end(first) || is_end(second)) => {
            (Family::Joint, format!("{a} is joined to {b} in {}", axis.pick("x", "y")))
        }
        _ if gap == 0 && same => (Family::Align, format!("{a} and {b} line up at the {}", facing[0])),
        _ => {
            let place = axis.pick(["right of", "left of"], ["below", "above"])[usize::from(backwards)];
            (Family::Gap, format!("{a} is {place} {b}"))
        }
    }
}

/// What a field is called in a sentence.
pub fn noun(field: &str) -> &str {
    match field {
        "x" | "left" => "left edge",
        "y" | "top" => "top edge",
        "right" => "right edge",
        "bottom" => "bottom edge",
        "cx" => "centre",
        "cy" => "middle",
        "w" => "width",
        "h" => "height",
        "x1" => "start x",
        "y1" => "start y",
        "x2" => "end x",
        "y2" => "end y",
        "part" => "part number",
        other => other,
    }
}
