//! Giving a slope to a pipe that was drawn level or upright.

use loft_authoring::rise_of;
use loft_layout::{AttributeView, ConstraintView, Layout, NormalForm, Request, ShapeView, attributes_in};
use loft_piping::{ROUNDING, ShapePiping};

use crate::Host;
use crate::figure::{Figure, Symbol, axis_of, end_field};
use crate::geometry::Axis;
use crate::gesture::is_tied;
use crate::rules::Rule;
use crate::seat::renewals;
use crate::ties::Tie;

/// An equation from the box. If it is a pipe's slope, what is on that pipe follows it, and the pipe need no longer be square.
pub fn typed_ties(host: &mut impl Host, eq: String) -> Vec<Tie> {
    let layout = host.layout();
    let Some((pipe, across)) = sloped_by(layout, &eq) else { return vec![Tie::relating(eq)] };
    let (pipe, guests) = (pipe.id(), Vec::from_iter(pipe.guests().iter().map(|it| it.end.shape().id())));
    let seats = Vec::from_iter(renewals(host, &guests).into_iter().flat_map(|it| it.1));
    let Some(pipe) = host.layout().shape_with(pipe) else { return vec![Tie::stating(eq)] };
    let squares = pipe.checks().filter(|check| Rule::of(&check.rule()) == Some((Rule::Square, across)));
    let slope = Tie { retires: squares.map(|check| check.name().into()).collect(), ..Tie::stating(eq) };
    let others = pipe.constraints().filter_map(|tie| following(pipe, across, tie));
    let others = Vec::from_iter(others.filter(|tie| seats.iter().all(|it| it.replaces != tie.replaces)));
    [vec![slope], others, seats].concat()
}

/// Whether an edit gives a slope to the pipe that a rule keeps square.
pub fn tilts(layout: &Layout, edit: &Request, rule: &str) -> bool {
    let is_its = |(pipe, across): (ShapeView, Axis)| Rule::Square.text(across, &[&pipe.name()]) == rule;
    let mut items = crate::items(edit).iter();
    items.any(|item| matches!(item, Request::Define { eq, .. } if sloped_by(layout, eq).is_some_and(is_its)))
}

/// The pipe that an equation is the slope of, and the axis of its heights. It may give the fall as a share of the run, or in
/// any other way that sets one of the pipe's heights off from the other.
fn sloped_by<'a>(layout: &'a Layout, eq: &str) -> Option<(ShapeView<'a>, Axis)> {
    let is_pipes = |it: &AttributeView| Symbol::of(it.shape().kind()) == Symbol::Pipe;
    if let Some(rise) = rise_of(layout, eq) {
        let height = rise.iter().filter_map(|name| layout.attribute(name)).find(is_pipes)?;
        return Some((height.shape(), axis_of(height.field().name())?));
    }
    let named = attributes_in(eq).ok()?;
    let pipe = layout.shape(&named.first()?.0)?.attribute(&named[0].1).filter(is_pipes)?.shape();
    let across = Figure::of(layout, pipe).course().other();
    let names = |last| named.iter().any(|it| it.0 == named[0].0 && it.1 == end_field(across, last));
    let is_level = |form: NormalForm| form.constant == 0 && form.weights == [(1, 1)];
    let is_fall = axis_of(&named[0].1) == Some(across) && names(false) && names(true);
    (is_fall && !eq.contains(['<', '>', '≤', '≥']) && !NormalForm::of(eq).is_some_and(is_level))
        .then_some((pipe, across))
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
