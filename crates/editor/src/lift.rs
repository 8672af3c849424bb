//! New heights, and all that must follow them to stay joined.
//!
//! A pipe that follows stays level if it was, so a change ends at risers, at falls and at equipment. Constraints may move
//! further heights, or hold some. So a lift is tried, and planned again with what the trial moved, until the two agree.

use std::collections::{BTreeMap, VecDeque};

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Id, Layout, Request, ShapeView, Value, format_mm};
use loft_piping::{HEIGHTS, ROUNDING, Run, ShapePiping};

use crate::Host;
use crate::bulk::MAX_HANDLED;
use crate::figure::{Figure, Symbol, term};
use crate::geometry::Point;

/// Each trial finds the far end of one more pipe in a row of falls.
const MOST_TRIALS: usize = 1_000;

/// Heights, by shape and place in [`HEIGHTS`].
pub type Heights = BTreeMap<(Id, usize), i64>;

/// The shapes that share a constraint with one.
pub fn tied(shape: ShapeView) -> impl Iterator<Item = ShapeView> {
    let all = BTreeMap::from_iter(shape.constraints().flat_map(|tie| tie.shapes()).map(|it| (it.id(), it)));
    all.into_values().filter(move |it| it.id() != shape.id())
}

fn is_joined(pipe: ShapeView, end: usize, host: ShapeView) -> bool {
    pipe.ends().nth(end).is_some_and(|end| end.hosts().any(|it| it.id() == host.id()))
}

fn plan([x, y, _]: [i64; 3]) -> [i64; 2] {
    [x, y]
}

fn height_of(layout: &Layout, (shape, place): (Id, usize)) -> Option<i64> {
    let shape = layout.shape_with(shape)?;
    if place < 2 { Some(shape.run()?.0[place][2]) } else { shape.height() }
}

#[derive(Default)]
struct Lift<'a> {
    heights: Heights,
    /// Those of them that are to be written.
    written: Heights,
    changed: VecDeque<ShapeView<'a>>,
}

/// The heights to write: some that are wanted, and those that follow. Constraints see to the `moved` ones, and nothing
/// carries those that `stay`.
pub fn following(layout: &Layout, wanted: &Heights, stay: &Heights, moved: &Heights) -> Heights {
    let heights = stay.iter().map(|(&end, &z)| (end, moved.get(&end).copied().unwrap_or(z))).collect();
    let mut lift = Lift { heights, ..Lift::default() };
    for (&(shape, place), &height) in wanted {
        layout.shape_with(shape).into_iter().for_each(|shape| lift.put(shape, place, height));
    }
    lift.spread(moved);
    for &(shape, place) in moved.keys() {
        let Some(pipe) = layout.shape_with(shape).filter(|_| !lift.heights.contains_key(&(shape, place)))
        else {
            continue;
        };
        for end in [(shape, 0), (shape, 1)] {
            let height = moved.get(&end).copied().or_else(|| height_of(layout, end));
            height.into_iter().for_each(|height| _ = lift.heights.entry(end).or_insert(height));
        }
        lift.changed.push_back(pipe);
        lift.spread(moved);
    }
    lift.written
}

/// The edit that gives the wanted heights and parts no joint, or why there is none. The ends that are to `stay` do,
/// unless a constraint ties them to those.
pub fn lifting(host: &mut impl Host, wanted: &Heights, stay: &Heights) -> Result<Request, String> {
    let (request, moved) = tried(host, wanted, stay)?;
    let (held, rest): (Heights, Heights) = stay.iter().partition(|(end, _)| moved.contains_key(end));
    if held.is_empty() {
        return Ok(request);
    }
    // A constraint may have something else that can give way.
    let both = wanted.clone().into_iter().chain(held).collect();
    Ok(tried(host, &both, &rest).map_or(request, |it| it.0))
}

/// The edit, and the heights that constraints move with it. One that the layout refuses is given as it is.
fn tried(host: &mut impl Host, wanted: &Heights, stay: &Heights) -> Result<(Request, Heights), String> {
    let mut moved = Heights::new();
    for _ in 0..MOST_TRIALS {
        let written = following(host.layout(), wanted, stay, &moved);
        let write = |(&(shape, place), &z): (&(Id, usize), &i64)| {
            Some((term(host.layout().shape_with(shape)?, HEIGHTS[place]), Value::Number(z)))
        };
        let request = Request::Set { values: written.iter().filter_map(write).collect() };
        let (mut reached, mut missed) = (Heights::new(), None);
        let refused = host.foresee(&request, &mut |layout| {
            let misses = |&(&end, &z): &(&(Id, usize), &i64)| {
                height_of(layout, end).is_none_or(|got| (got - z).abs() > ROUNDING)
            };
            missed = wanted.iter().chain(&written).find(misses).map(|(&end, &z)| (end, z));
            reached = ends_reached(layout, &written);
        });
        reached.retain(|&end, z| !written.contains_key(&end) && height_of(host.layout(), end) != Some(*z));
        if refused.is_err() || reached == moved {
            return missed
                .map_or(Ok((request, moved)), |(end, z)| Err(why_not(host.layout(), end, z, wanted)));
        }
        moved = reached;
    }
    Err("too many heights are tied to this one".into())
}

/// The heights of the pipes' ends that are tied to some.
fn ends_reached(layout: &Layout, written: &Heights) -> Heights {
    let written = written.keys().filter_map(|&(shape, at)| layout.shape_with(shape)?.attribute(HEIGHTS[at]));
    let behind = layout.all_before(written);
    let reached = layout.all_after(behind.iter().copied()).into_iter().chain(behind);
    let ends = reached.filter(|it| it.shape().kind() == PIPE_KIND).filter_map(|it| {
        let end = (it.shape().id(), HEIGHTS[..2].iter().position(|&name| name == it.field().name())?);
        Some((end, height_of(layout, end)?))
    });
    ends.collect()
}

fn why_not(layout: &Layout, end: (Id, usize), height: i64, wanted: &Heights) -> String {
    let shape = layout.shape_with(end.0).expect("a trial deletes nothing");
    let cause = match shape.attribute(HEIGHTS[end.1]) {
        _ if shape.is_frozen() => "it is frozen",
        Some(it) if it.is_locked() => "it is locked or computed",
        _ => "a constraint or a bound decides it",
    };
    let why = if wanted.contains_key(&end) { "" } else { " to stay joined" };
    format!("{} cannot be made {}{why}: {cause}", term(shape, HEIGHTS[end.1]), format_mm(height))
}

impl<'a> Lift<'a> {
    /// The first height that an end is given stands.
    fn put(&mut self, shape: ShapeView<'a>, place: usize, height: i64) {
        if self.heights.len() < 2 * MAX_HANDLED && !self.heights.contains_key(&(shape.id(), place)) {
            self.heights.insert((shape.id(), place), height);
            self.written.insert((shape.id(), place), height);
            self.changed.push_back(shape);
        }
    }

    fn after(&self, pipe: ShapeView, Run(mut ends): Run) -> Run {
        (0..2).for_each(|end| ends[end][2] = *self.heights.get(&(pipe.id(), end)).unwrap_or(&ends[end][2]));
        Run(ends)
    }

    /// Raises one end of a pipe that follows, or all of it if it is level or is met between its ends.
    fn carry(&mut self, pipe: ShapeView<'a>, end: Option<usize>, by: i64) {
        let Some(run) = pipe.run().filter(|_| by != 0) else { return };
        // What meets it between its ends has followed it, if it has been lifted already.
        if end.is_none() && (0..2).any(|it| self.heights.contains_key(&(pipe.id(), it))) {
            return;
        }
        let is_carried = |&it: &usize| end.map_or(!run.is_riser(), |end| end == it || run.rise() == 0);
        (0..2).filter(is_carried).for_each(|it| self.put(pipe, it, run.0[it][2] + by));
    }

    fn follow(&mut self, pipe: ShapeView<'a>, old: Run) {
        let new = self.after(pipe, old);
        let end_at =
            |run: Run, spot: [i64; 3]| (0..2).find(|&end| Run([run.0[end], spot]).length() <= 2 * ROUNDING);
        let lift_at = |spot: [i64; 3]| match end_at(old, spot) {
            Some(end) => new.0[end][2] - old.0[end][2],
            None => {
                new.height_at(plan(spot)).zip(old.height_at(plan(spot))).map_or(0, |(new, old)| new - old)
            }
        };
        for other in tied(pipe) {
            if let Some(run) = (other.kind() == PIPE_KIND).then(|| other.run()).flatten() {
                for end in 0..2 {
                    if is_joined(other, end, pipe) {
                        self.carry(other, Some(end), lift_at(run.0[end]));
                    } else if is_joined(pipe, end, other) {
                        self.carry(other, end_at(run, old.0[end]), lift_at(old.0[end]));
                    }
                }
            } else if Symbol::of(other.kind()).is_fitting() {
                let Point([x, y]) = Figure::of(other.layout(), other).bounds().centre();
                let Some(z) = other.height() else { continue };
                let nearer = usize::from((old.0[1][2] - z).abs() < (old.0[0][2] - z).abs());
                let is_at_an_end = old.is_riser() && is_joined(pipe, nearer, other) && !other.rides_on(pipe);
                self.carry_fitting(other, z, lift_at(if is_at_an_end { old.0[nearer] } else { [x, y, z] }));
            }
        }
    }

    /// Takes along the other pipes that end on it.
    fn carry_fitting(&mut self, fitting: ShapeView<'a>, height: i64, by: i64) {
        if by == 0 || self.heights.contains_key(&(fitting.id(), 2)) {
            return;
        }
        self.heights.insert((fitting.id(), 2), height + by);
        // A fitting with no height of its own has that of its pipes.
        self.written.extend(fitting.attribute(HEIGHTS[2]).map(|_| ((fitting.id(), 2), height + by)));
        for (pipe, run) in
            tied(fitting).filter(|it| it.kind() == PIPE_KIND).filter_map(|it| Some((it, it.run()?)))
        {
            let ends = (0..2).filter(|&end| is_joined(pipe, end, fitting));
            self.carry(pipe, ends.min_by_key(|&end| (run.0[end][2] - height).abs()), by);
        }
    }

    fn spread(&mut self, moved: &Heights) {
        while let Some(pipe) = self.changed.pop_front() {
            for (&end, &height) in moved.range((pipe.id(), 0)..(pipe.id(), 2)) {
                self.heights.entry(end).or_insert(height);
            }
            pipe.run().into_iter().for_each(|run| self.follow(pipe, run));
        }
    }
}
