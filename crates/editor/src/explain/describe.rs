//! A constraint in plain words, and its one editable length. Both come from its normal form, never its spelling.

use std::cmp::Ordering;

use loft_authoring::{bounds_of, enforcer_of, keeper_of, margin_of};
use loft_layout::{
    CheckView, ConstraintView, Field, Kept, NormalForm, Sense, adds_constant, as_typed, attributes_in,
    format_mm,
};
use loft_piping::CheckPiping;
use serde::Serialize;

use crate::figure::{axis_of, noun};
use crate::geometry::Axis;
use crate::relations::last_length;

/// The family that a constraint belongs to, which decides its icon.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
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
    Bound,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS), ts(rename = "Constraint"))]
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
    /// Its gap, locked value, mirror line or constant, in millimetres, if that can be edited.
    pub gap: Option<String>,
    /// If it is enforced in another form than it was typed in, the id of the check that keeps it.
    pub check: Option<String>,
    #[serde(skip)]
    pub named: Vec<(String, String)>,
}

/// A constraint that enforces a relation is described as that. The formula of several bounds is the nearest of them.
pub fn describe(constraint: &ConstraintView) -> Described {
    let nearest = || {
        let margin = |(check, kept): &(CheckView, Kept)| {
            check.shapes().next().and_then(|it| margin_of(it.layout(), kept)).unwrap_or(i64::MAX).abs()
        };
        bounds_of(constraint).into_iter().min_by_key(margin)
    };
    match keeper_of(constraint).or_else(nearest) {
        Some((check, kept)) => {
            Described { name: constraint.name().into(), ..describe_relation(&check, &kept) }
        }
        None => describe_as_it_is(constraint),
    }
}

/// A relation as it was typed.
pub fn describe_relation(check: &CheckView, Kept { typed, .. }: &Kept) -> Described {
    let (eq, enforcer) = (check.wording(), enforcer_of(check));
    let named = attributes_in(&typed.to_string()).unwrap_or_default();
    let mut shapes = Vec::<&str>::new();
    for (shape, _) in &named {
        shapes.extend(Some(&**shape).filter(|it| !shapes.contains(it)));
    }
    let pair =
        NormalForm::of(&format!("{} = {}", typed.left, typed.right)).filter(|it| it.weights == [(1, 1)]);
    let (family, title) = match (typed.sense, &shapes[..], &named[..]) {
        (Sense::Equal, ..) if let Some(pair) = &pair => pair_title(pair),
        (Sense::Equal, [one], _) => (Family::Formula, format!("{one} keeps to an equation")),
        (Sense::Equal, [first, rest @ ..], _) => (
            Family::Formula,
            format!("{first} keeps in step with {}", rest[..rest.len().min(3)].join(" and ")),
        ),
        (_, [first, other, ..], [(_, field), ..]) if axis_of(field).is_some() => {
            (Family::Bound, format!("{first} is kept clear of {other}"))
        }
        (_, _, [(first, field), ..]) => (Family::Bound, format!("{first}’s {} has a bound", noun(field))),
        _ => (Family::Formula, eq.clone()),
    };
    let output = enforcer.and_then(|it| it.output());
    Described {
        name: enforcer.map_or(check.name(), |it| it.name()).into(),
        title,
        family,
        computes: output.map(|it| it.name()),
        from: None,
        follower: output.map(|it| it.shape().name().into()),
        one_way: false,
        pending: enforcer.is_some_and(|it| it.is_pending()),
        broken: check.problem().is_some(),
        gap: last_length(typed).map(|(_, length)| format_mm(length)),
        check: Some(check.name().into()),
        eq,
        named,
    }
}

fn describe_as_it_is(constraint: &ConstraintView) -> Described {
    let eq = constraint.eq();
    let form = NormalForm::of(&eq);
    let named = form.as_ref().map_or_else(|| attributes_in(&eq).unwrap_or_default(), |it| it.named.clone());
    let (family, title) = title(constraint, form.as_ref(), &named);
    let output = constraint.output();
    let gap = match &form {
        _ if constraint.terms().any(|term| term.field().is_text()) => None,
        Some(form) => {
            let is_shown =
                form.constant != 0 || matches!(family, Family::Gap | Family::Lock) || is_mirror(form);
            is_shown.then(|| form.constant / scale(form))
        }
        None => Some(constraint.gap()).filter(|&gap| gap != 0 && !adds_constant(&constraint.eq_with_gap(0))),
    };
    Described {
        name: constraint.name().into(),
        title,
        family,
        computes: output.map(|output| output.name()),
        from: constraint.main_input().map(|it| it.name()),
        follower: output.map(|output| output.shape().name().into()),
        one_way: constraint.adjustable() == 1,
        pending: constraint.is_pending(),
        broken: output.is_some() && !constraint.holds(),
        gap: gap.map(format_mm),
        check: None,
        eq: as_typed(eq, constraint.shapes()),
        named,
    }
}

/// The equation that would show `gap` as its length. It keeps its author's spelling if it ends with its constant.
pub fn eq_showing(constraint: &ConstraintView, gap: i64) -> String {
    let Some(mut form) = NormalForm::of(&constraint.eq()) else { return constraint.eq_with_gap(gap) };
    form.constant = gap * scale(&form);
    let spelled = constraint.eq_with_gap(form.constant);
    if NormalForm::of(&spelled).as_ref() == Some(&form) { spelled } else { form.to_string() }
}

/// The axis of a form that relates two positions along it, the second with this weight.
fn pair_axis(form: &NormalForm, weight: i128) -> Option<Axis> {
    let [(_, first), (_, second)] = &form.named[..] else { return None };
    axis_of(first).filter(|&axis| axis_of(second) == Some(axis) && form.weights == [(weight, 1)])
}

fn is_mirror(form: &NormalForm) -> bool {
    pair_axis(form, -1).is_some() && form.named[0].0 != form.named[1].0
}

/// Whether a gap runs left or up from the second position to the first. Edges that face each other decide that, so an
/// overlap is a negative gap. Between like edges a gap is a distance, on whichever side it lies.
fn is_backwards(form: &NormalForm) -> bool {
    let side = |at: usize| match &*form.named[at].1 {
        "x" | "y" => -1,
        "right" | "bottom" => 1,
        _ => 0,
    };
    side(0).cmp(&side(1)).then(0.cmp(&form.constant)) == Ordering::Greater
}

/// A form's constant, as a multiple of the length that is shown.
fn scale(form: &NormalForm) -> i64 {
    match pair_axis(form, 1) {
        Some(_) if is_backwards(form) => -1,
        None if is_mirror(form) => 2,
        _ => 1,
    }
}

fn is_end(field: &str) -> bool {
    matches!(field, "x1" | "y1" | "x2" | "y2")
}

/// Whether it puts a pipe's end at some fraction of the way along another shape's side.
fn is_on_side(form: &NormalForm) -> bool {
    let [(_, end), one, other] = &form.named[..] else { return false };
    let Some(axis) = axis_of(end).filter(|_| is_end(end) && form.constant == 0) else { return false };
    let weight = |field| [one, other].iter().position(|it| it.1 == field).map(|at| form.weights[at]);
    one.0 == other.0
        && weight(axis.pick("x", "y")) == Some((1, 1))
        && weight(axis.pick("w", "h")).is_some_and(|(part, whole)| (0..whole).contains(&part))
}

/// Whether the lead is a weighted mean of other positions along its axis.
fn is_between(form: &NormalForm) -> bool {
    let axis = axis_of(&form.named[0].1);
    let add = |(a, b): (i128, i128), &(c, d): &(i128, i128)| {
        (c > 0).then_some((a.checked_mul(d)?.checked_add(c.checked_mul(b)?)?, b.checked_mul(d)?))
    };
    form.constant == 0
        && form.named.iter().all(|(_, field)| axis.is_some() && axis_of(field) == axis)
        && form.weights.iter().try_fold((0, 1), add).is_some_and(|(sum, whole)| sum == whole)
}

fn title(
    constraint: &ConstraintView,
    form: Option<&NormalForm>,
    named: &[(String, String)],
) -> (Family, String) {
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
    let Some((shape, field)) = named.first() else { return (Family::Formula, constraint.eq()) };
    let axis = if axis_of(field) == Some(Axis::X) { "x" } else { "y" };
    match form {
        _ if named.len() == 1 => (Family::Lock, format!("{shape}’s {} is locked", noun(field))),
        _ if constraint.adjustable() == 1 && axis_of(field).is_some() && has_offset => {
            (Family::Ride, format!("{shape} rides on {} in {axis}", others()))
        }
        Some(form) if form.weights == [(1, 1)] => pair_title(form),
        Some(form) if is_on_side(form) => {
            (Family::Joint, format!("{shape} is joined to {} in {axis}", others()))
        }
        Some(form) if is_mirror(form) => {
            let line = format_mm(form.constant / scale(form));
            (Family::Formula, format!("{shape} mirrors {} about {axis} = {line}", others()))
        }
        Some(form) if is_between(form) => (Family::Formula, format!("{shape} stays between {}", others())),
        _ => (Family::Formula, format!("{shape}’s {} comes from {}", noun(field), others())),
    }
}

fn pair_title(form: &NormalForm) -> (Family, String) {
    let ((a, first), (b, second), gap) = (&form.named[0], &form.named[1], form.constant);
    let same = noun(first) == noun(second);
    let Some(axis) = pair_axis(form, 1) else {
        let family = if matches!(&**first, "label" | "part") { Family::Text } else { Family::Size };
        let verb = if gap == 0 { "matches" } else { "follows" };
        let other = if same { b.into() } else { format!("{b}’s {}", noun(second)) };
        return (family, format!("{a}’s {} {verb} {other}", noun(first)));
    };
    match axis {
        _ if a == b && gap != 0 => (Family::Gap, format!("{a} keeps its length")),
        Axis::X if a == b => (Family::Square, format!("{a} stays vertical")),
        Axis::Y if a == b => (Family::Square, format!("{a} stays horizontal")),
        _ if gap == 0 && (is_end(first) || is_end(second)) => {
            (Family::Joint, format!("{a} is joined to {b} in {}", axis.pick("x", "y")))
        }
        _ if gap == 0 && same => (Family::Align, format!("{a} and {b} line up at the {}", noun(first))),
        _ => {
            let place =
                axis.pick(["right of", "left of"], ["below", "above"])[usize::from(is_backwards(form))];
            (Family::Gap, format!("{a} is {place} {b}"))
        }
    }
}
