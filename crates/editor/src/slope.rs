//! Giving a slope to a pipe that was drawn level or upright.

use loft_authoring::rise_of;
use loft_layout::{ConstraintView, Layout, Request, ShapeView};
use loft_piping::{ROUNDING, ShapePiping};

use crate::figure::{Figure, Symbol, axis_of};
use crate::geometry::Axis;
use crate::gesture::is_tied;
use crate::rules::Rule;
use crate::ties::Tie;

/// An equation from the box. If it is a pipe's slope, what is on that pipe follows it, and the pipe need no longer be square.
pub fn typed_ties(layout: &Layout, eq: String) -> Vec<Tie> {
    let Some((pipe, across)) = sloped_by(layout, &eq) else { return vec![Tie::stating(eq)] };
    let squares = pipe.checks().filter(|check| Rule::of(&check.rule()) == Some((Rule::Square, across)));
    let slope = Tie { retires: squares.map(|check| check.name().into()).collect(), ..Tie::stating(eq) };
    std::iter::once(slope).chain(pipe.constraints().filter_map(|tie| following(pipe, across, tie))).collect()
}

/// Whether an edit gives a slope to the pipe that a rule keeps square.
pub fn tilts(layout: &Layout, edit: &Request, rule: &str) -> bool {
    let is_its = |(pipe, across): (ShapeView, Axis)| Rule::Square.text(across, &[&pipe.name()]) == rule;
    let mut items = crate::items(edit).iter();
    items.any(|item| matches!(item, Request::Define { eq, .. } if sloped_by(layout, eq).is_some_and(is_its)))
}

/// The pipe that an equation is the slope of, and the axis of its heights.
fn sloped_by<'a>(layout: &'a Layout, eq: &str) -> Option<(ShapeView<'a>, Axis)> {
    let rise = rise_of(layout, eq)?;
    let mut heights = rise.iter().filter_map(|name| layout.attribute(name));
    let height = heights.find(|it| Symbol::of(it.shape().kind()) == Symbol::Pipe)?;
    Some((height.shape(), axis_of(height.field().name())?))
}

/// What takes the place of a tie that keeps a fitting or a branch at the height of one end of a pipe, wherever along it that is.
fn following(pipe: ShapeView, across: Axis, tie: ConstraintView) -> Option<Tie> {
    let positions = tie.terms().filter(|it| axis_of(it.field().name()).is_some());
    let (own, others): (Vec<_>, Vec<_>) = positions.partition(|it| it.shape().slot() == pipe.slot());
    let (&[height], &[position]) = (&own[..], &others[..]) else { return None };
    let (guest, along) = (position.shape(), across.other());
    let [line, figure] = [pipe, guest].map(|it| Figure::of(pipe.layout(), it));
    let places = [
        (["x", "y"], figure.bounds().centre(), Rule::CentreFollows),
        (["x1", "y1"], figure.from, Rule::StartFollows),
        (["x2", "y2"], figure.to, Rule::EndFollows),
    ];
    let (fields, at, rule) =
        places.into_iter().find(|it| it.0[across as usize] == position.field().name())?;
    let is_at_joint = [line.from, line.to].iter().any(|end| end.distance(at) <= ROUNDING)
        && is_tied(guest, fields[along as usize], &pipe.name())
        && !guest.rides_on(pipe);
    let is_on_it =
        axis_of(height.field().name()) == Some(across) && line.abreast_of(at).distance(at) <= ROUNDING;
    let eq = rule.text(along, &[&guest.name(), &pipe.name()]);
    (guest.ends().next().is_some() && is_on_it && !is_at_joint)
        .then(|| Tie { replaces: Some(tie.name().into()), ..Tie::stating(eq) })
}
