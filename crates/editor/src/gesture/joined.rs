//! What a pipe that exists already is joined to, and the checks that came with that.

use loft_layout::{CheckView, Field, Layout, ShapeView, Value, attributes_in};

use crate::figure::{Figure, Symbol, end_field};
use crate::geometry::{AXES, Axis};
use crate::rules::{Rule, watches_a_joint};

const MOST_PIPES: usize = 64;

/// The shapes that constraints hold the start or the end of a pipe on.
fn hosts<'a>(layout: &'a Layout, pipe: ShapeView<'a>, last: bool) -> Vec<ShapeView<'a>> {
    pipe.mountings(layout).into_iter().nth(usize::from(last)).map(|(_, hosts)| hosts).unwrap_or_default()
}

/// The other pipes of the run that has this end, the nearest first.
pub fn run_behind<'a>(layout: &'a Layout, pipe: ShapeView<'a>, mut last: bool) -> Vec<ShapeView<'a>> {
    let mut run = vec![pipe];
    while let Some(&pipe) = run.last().filter(|_| run.len() <= MOST_PIPES) {
        let line = Figure::of(layout, pipe);
        let far = if last { line.from } else { line.to };
        let goes_on = |host: ShapeView<'a>| {
            let other = Figure::of(layout, host);
            let is_new = other.symbol == Symbol::Pipe && run.iter().all(|it| it.id() != host.id());
            (is_new && [other.from, other.to].contains(&far)).then_some((host, other.to == far))
        };
        let Some((next, is_at_its_end)) = hosts(layout, pipe, !last).into_iter().find_map(goes_on) else {
            break;
        };
        run.push(next);
        last = is_at_its_end;
    }
    run.split_off(1)
}

/// The checks that watched an end where it was. They go when it is joined elsewhere, or is said to be open.
pub fn checks_on_end<'a>(layout: &'a Layout, pipe: ShapeView<'a>, last: bool) -> Vec<CheckView<'a>> {
    let (name, heading) = (pipe.name(), Figure::of(layout, pipe).heading());
    // At a corner, or at an open end, either direction is sound.
    let other_end_has_a_direction = hosts(layout, pipe, !last).into_iter().any(|host| {
        let figure = Figure::of(layout, host);
        figure.symbol != Symbol::Pipe || figure.heading() == heading
    });
    let is_about_it = |check: &CheckView| {
        let rule = check.rule();
        let first = attributes_in(&rule).ok().and_then(|named| named.into_iter().next());
        first.filter(|(shape, _)| *shape == name).is_some_and(|(_, field)| match Rule::of(&rule) {
            Some((Rule::Forwards | Rule::Backwards, _)) => !other_end_has_a_direction,
            Some((rule, _)) => rule == if last { Rule::EndReaches } else { Rule::StartReaches },
            None => watches_a_joint(&rule) && AXES.iter().any(|&axis| end_field(axis, last) == field),
        })
    };
    pipe.checks().filter(is_about_it).chain(clearances(layout, pipe, last)).collect()
}

/// The checks that keep the rest of a run out of what an end was mounted on, unless the run is mounted there too.
fn clearances<'a>(layout: &'a Layout, pipe: ShapeView<'a>, last: bool) -> Vec<CheckView<'a>> {
    let Some(host @ Value::Text(name)) = &pipe.value(Field::MOUNTS[usize::from(last)]) else {
        return Vec::new();
    };
    let run = run_behind(layout, pipe, last);
    if run.iter().any(|it| Field::MOUNTS.iter().any(|mount| it.value(mount).as_ref() == Some(host))) {
        return Vec::new();
    }
    let clearance = |pipe: ShapeView<'a>| {
        let rule = Rule::Clear.text(Axis::X, &[&pipe.name(), name]);
        pipe.checks().find(|check| check.rule() == rule)
    };
    run.into_iter().filter_map(clearance).collect()
}
