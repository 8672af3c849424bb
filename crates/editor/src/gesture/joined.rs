//! What a pipe that exists already is joined to, and the checks that came with that.

use loft_layout::{CheckView, Layout, ShapeView, attributes_in};
use loft_piping::{MOUNTS, ShapePiping};
use rustc_hash::FxHashSet;

use crate::figure::{Figure, Symbol, end_field, text};
use crate::geometry::{AXES, Axis, Rect};
use crate::rules::{Rule, watches_a_joint};
use crate::ties::Tie;

const MOST_PIPES: usize = 64;
const MOST_CONNECTED: usize = 4 * MOST_PIPES;

/// The shapes that constraints hold the start or the end of a pipe on.
pub fn hosts(pipe: ShapeView, last: bool) -> Vec<ShapeView> {
    pipe.ends().filter(|end| end.is_last() == Some(last)).flat_map(|end| end.hosts()).collect()
}

/// The run that has this end, from this pipe on. With each pipe is whether its end, and not its start, comes first.
fn run_from<'a>(layout: &'a Layout, pipe: ShapeView<'a>, last: bool) -> Vec<(ShapeView<'a>, bool)> {
    let mut run = vec![(pipe, last)];
    while let Some(&(pipe, last)) = run.last().filter(|_| run.len() <= MOST_PIPES) {
        let line = Figure::of(layout, pipe);
        let far = if last { line.from } else { line.to };
        let goes_on = |host: ShapeView<'a>| {
            let other = Figure::of(layout, host);
            let is_new = other.symbol == Symbol::Pipe && run.iter().all(|(it, _)| it.id() != host.id());
            (is_new && [other.from, other.to].contains(&far)).then_some((host, other.to == far))
        };
        let Some(next) = hosts(pipe, !last).into_iter().find_map(goes_on) else { break };
        run.push(next);
    }
    run
}

/// What lies on one side of a place where piping is joined.
#[derive(Default)]
pub struct Stretch {
    /// The ids of its pipes, the nearest first.
    pub pipes: Vec<String>,
    /// The id of the equipment that they end on, from outside.
    pub body: Option<String>,
}

impl Stretch {
    /// All that is behind the start or the end of a pipe.
    pub fn behind(layout: &Layout, pipe: ShapeView, last: bool) -> Self {
        let run = run_from(layout, pipe, last);
        let (pipe, last) = run[run.len() - 1];
        let line = Figure::of(layout, pipe);
        let near = Rect::around(if last { line.to } else { line.from }, 0);
        let body = hosts(pipe, !last).into_iter().find(|&host| {
            let figure = Figure::of(layout, host);
            ![Symbol::Pipe, Symbol::Tee, Symbol::Flange].contains(&figure.symbol)
                && !figure.bounds().cuts(near)
        });
        Self {
            pipes: run.iter().map(|(it, _)| it.name().into()).collect(),
            body: body.map(|it| it.name().into()),
        }
    }

    /// The checks that keep a run out of the equipment at its ends, once some new pipes lead from here to `other`.
    pub fn clearances(&self, between: &[String], other: &Self) -> Vec<Tie> {
        let backwards = Vec::from_iter(between.iter().rev().cloned());
        let keep_out = |near: &Self, between: &[String], far: &Self| {
            // The two pipes nearest to a port stay outside for as long as the first keeps its direction.
            let pipes = near.pipes.iter().chain(between).chain(&far.pipes).skip(near.pipes.len().max(2));
            let check =
                |pipe: &String| Some(Tie::check(Rule::Clear.text(Axis::X, &[pipe, near.body.as_ref()?])));
            Vec::from_iter(pipes.filter_map(check))
        };
        [keep_out(self, between, other), keep_out(other, &backwards, self)].concat()
    }
}

/// The checks that watched an end where it was. They go when it is joined elsewhere, or is said to be open.
pub fn checks_on_end<'a>(layout: &'a Layout, pipe: ShapeView<'a>, last: bool) -> Vec<CheckView<'a>> {
    let (name, course) = (pipe.name(), Figure::of(layout, pipe).course());
    // At a corner, or at an open end, either direction is sound.
    let other_end_has_a_direction = hosts(pipe, !last).into_iter().any(|host| {
        let figure = Figure::of(layout, host);
        figure.symbol != Symbol::Pipe || figure.course() == course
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

/// The checks that keep the piping behind an end out of a shape that none of its other ends is on, or was put on.
fn clearances<'a>(layout: &'a Layout, pipe: ShapeView<'a>, last: bool) -> Vec<CheckView<'a>> {
    let (mut pipes, mut served) = (vec![pipe], FxHashSet::default());
    let mut ends = vec![(pipe, !last)];
    while let Some((pipe, last)) = ends.pop() {
        if pipes.len() > MOST_CONNECTED {
            return Vec::new();
        }
        let mount = layout.shape(text(pipe, MOUNTS[usize::from(last)]));
        for host in hosts(pipe, last).into_iter().chain(mount) {
            served.insert(host.id());
            if Symbol::of(host.kind()) == Symbol::Pipe && pipes.iter().all(|it| it.id() != host.id()) {
                pipes.push(host);
                ends.extend([(host, false), (host, true)]);
            }
        }
    }
    let is_stale = |check: &CheckView| {
        matches!(Rule::of(&check.rule()), Some((Rule::Clear, _)))
            && check.shapes().all(|it| Symbol::of(it.kind()) == Symbol::Pipe || !served.contains(&it.id()))
    };
    pipes.iter().flat_map(|it| it.checks()).filter(is_stale).collect()
}
