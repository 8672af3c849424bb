//! Putting each cell of a page in its place, after its parent and the cells that it connects.
//!
//! A cell that is damaged, is inside one that is, or depends on itself has no place, and is reported.
//! So is one that is hidden, though an edge that shows is still routed to it.

use rustc_hash::FxHashMap;

use super::body::{Body, Rect, distance, minus, nearest_on, plus, turned};
use super::cell::{Cell, Geometry, Point, Role};
use super::document::Page;
use super::route::{End, route, tidied};
use crate::Report;
use crate::export::drawio::DATA;

pub enum Place {
    Holder,
    Body(Body),
    /// At least two points.
    Run(Vec<Point>),
}

pub struct Placed {
    /// Its index in the page.
    pub cell: usize,
    /// Like `terminals`, an index in the list of those placed, and less than its own.
    pub parent: Option<usize>,
    pub terminals: [Option<usize>; 2],
    pub place: Place,
    /// What the coordinates of its children are relative to.
    origin: Point,
}

/// How a report names a cell.
pub fn name<'a>(page: &'a Page, cell: &'a Cell) -> impl std::fmt::Display {
    std::fmt::from_fn(move |formatter| write!(formatter, "{:.40} in {:.20}", cell.id, page.name))
}

/// `reach` is the greatest coordinate that a layout could hold.
pub fn place(page: &Page, reach: f64, report: &mut Report) -> Vec<Placed> {
    let cells = &page.cells;
    let ids: FxHashMap<&str, usize> =
        cells.iter().enumerate().rev().map(|(at, cell)| (&*cell.id, at)).collect();
    let needs = |cell: &Cell| {
        let [source, target] =
            if cell.role == Role::Edge { cell.terminals.each_ref().map(|id| &**id) } else { [""; 2] };
        [&*cell.parent, source, target].map(|id| ids.get(id).copied().filter(|_| !id.is_empty()))
    };
    let (mut placed, mut found) = (Vec::new(), vec![None; cells.len()]);
    let mut seen = vec![false; cells.len()];
    let mut stack: Vec<(usize, bool)> = (0..cells.len()).rev().map(|at| (at, false)).collect();
    while let Some((at, is_ready)) = stack.pop() {
        let cell = &cells[at];
        if !is_ready {
            if !std::mem::replace(&mut seen[at], true) {
                stack.push((at, true));
                stack.extend(needs(cell).into_iter().flatten().map(|need| (need, false)));
            }
            continue;
        }
        let needed = needs(cell);
        let [parent, source, target] = needed.map(|need| need.and_then(|need| found[need]));
        let outcome = match &cell.damage {
            Some(damage) if cell.role != Role::Holder => Err(&**damage),
            _ if parent.is_none() && needed[0].is_some() => Err("its group is damaged"),
            _ => settle(cell, parent, [source, target], &placed).and_then(|it| within(it, reach, cell)),
        };
        match outcome {
            Ok((place, origin)) => {
                found[at] = Some(placed.len());
                placed.push(Placed { cell: at, parent, terminals: [source, target], place, origin });
            }
            Err(cause) => {
                report.note("damaged elements left out", format_args!("{} ({cause})", name(page, cell)))
            }
        }
    }
    without_hidden(placed, page, report)
}

/// A layout shows everything to everybody.
fn without_hidden(all: Vec<Placed>, page: &Page, report: &mut Report) -> Vec<Placed> {
    let (mut shown, mut moved_to) = (Vec::new(), Vec::<Option<usize>>::new());
    for it in all {
        let (cell, parent) = (&page.cells[it.cell], it.parent.map(|at| moved_to[at]));
        if cell.hidden {
            report.note("hidden layers and elements, which are left out", name(page, cell));
        }
        let shows = !cell.hidden && parent != Some(None);
        let terminals = it.terminals.map(|end| moved_to[end?]);
        moved_to.push(shows.then_some(shown.len()));
        shown.extend(shows.then_some(Placed { parent: parent.flatten(), terminals, ..it }));
    }
    shown
}

fn within((place, origin): (Place, Point), reach: f64, cell: &Cell) -> Result<(Place, Point), &'static str> {
    let fits = |points: &[Point]| points.as_flattened().iter().all(|at| at.abs() <= reach);
    let sound = match &place {
        Place::Holder => true,
        // A layout bounds a shape's place and its size, and not their sum.
        Place::Body(body) if cell.datum(DATA).is_some() => {
            let Rect { min, max } = body.bounds();
            fits(&[body.rect.size(), [0, 1].map(|axis| min[axis].abs().min(max[axis].abs()))])
        }
        Place::Body(body) => fits(&[body.bounds().min, body.bounds().max, body.rect.size()]),
        Place::Run(points) => fits(points),
    };
    if sound { Ok((place, origin)) } else { Err("it is out of range") }
}

fn settle(
    cell: &Cell,
    parent: Option<usize>,
    terminals: [Option<usize>; 2],
    placed: &[Placed],
) -> Result<(Place, Point), &'static str> {
    let parent = parent.map(|parent| &placed[parent]);
    let origin = parent.map_or([0.0; 2], |parent| parent.origin);
    match (cell.role, cell.geometry.as_deref()) {
        (Role::Holder, _) => Ok((Place::Holder, origin)),
        (Role::Vertex, None) => Err("it has no geometry"),
        (Role::Vertex, Some(geometry)) => {
            let corner = corner(geometry, origin, parent.map(|parent| &parent.place));
            let exact = |point: Point| point.map(|at| (at * 1e3).round() / 1e3);
            let (corner, size) = (exact(corner), exact(geometry.size));
            let rect = Rect::around(plus(corner, size.map(|side| side / 2.0)), size);
            Ok((Place::Body(Body::new(rect, &cell.style)), corner))
        }
        (Role::Edge, geometry) => {
            let (points, waypoints) = geometry.map_or(([None; 2], &[][..]), |it| (it.ends, &it.waypoints));
            let end = |index: usize| {
                let terminal = terminals[index].map(|terminal| &placed[terminal].place);
                let point = points[index].map(|point| End::Fixed(plus(origin, point), None));
                terminal
                    .and_then(|place| attached(cell, index, place))
                    .or(point)
                    .ok_or("an end of it is nowhere")
            };
            let waypoints: Vec<Point> = waypoints.iter().map(|&point| plus(origin, point)).collect();
            let is_loop = terminals[0].is_some() && terminals[0] == terminals[1];
            let points = route(&cell.style, [end(0)?, end(1)?], &waypoints, is_loop);
            let points =
                if cell.datum(DATA).is_some() && points.len() == 2 { points } else { tidied(points) };
            match points[..] {
                // It still joins two shapes that touch.
                [point] if !is_loop && terminals.iter().all(Option::is_some) => {
                    Ok((Place::Run(vec![point; 2]), origin))
                }
                [] | [_] => Err("it has no length"),
                _ => Ok((Place::Run(points), origin)),
            }
        }
    }
}

fn corner(geometry: &Geometry, origin: Point, parent: Option<&Place>) -> Point {
    match parent.filter(|_| geometry.relative) {
        Some(Place::Run(points)) => plus(along(points, geometry.at).1, geometry.offset),
        Some(Place::Body(Body { rect, rotation, .. })) => {
            let half = geometry.size.map(|side| side / 2.0);
            let corner =
                [0, 1].map(|axis| (geometry.at[axis] - 0.5) * rect.size()[axis] + geometry.offset[axis]);
            minus(plus(rect.centre(), turned(plus(corner, half), *rotation)), half)
        }
        _ => plus(origin, geometry.at),
    }
}

/// The segment and the point at a place on a run: from -1 to 1 along it, and so far to its left.
pub fn along(points: &[Point], [fraction, aside]: Point) -> (usize, Point) {
    let lengths = || points.windows(2).map(|pair| distance(pair[0], pair[1]));
    let (mut left, mut segment) = (lengths().sum::<f64>() * (fraction.clamp(-1.0, 1.0) + 1.0) / 2.0, 0);
    for length in lengths().take(points.len() - 2) {
        if left <= length {
            break;
        }
        (left, segment) = (left - length, segment + 1);
    }
    let (from, to) = (points[segment], points[segment + 1]);
    let [dx, dy] = minus(to, from).map(|part| part / distance(from, to).max(f64::MIN_POSITIVE));
    (segment, plus(from, [dx * left + dy * aside, dy * left - dx * aside]))
}

/// The segment of a run, and the point on it, that is nearest to a point.
pub fn nearest(points: &[Point], to: Point) -> (usize, Point) {
    let choices = points.windows(2).map(|pair| nearest_on(pair[0], pair[1], to)).enumerate();
    choices.min_by(|a, b| distance(a.1, to).total_cmp(&distance(b.1, to))).expect("a run has a segment")
}

fn attached(edge: &Cell, index: usize, terminal: &Place) -> Option<End> {
    let keys = [
        ["exitX", "exitY", "exitDx", "exitDy", "exitPerimeter"],
        ["entryX", "entryY", "entryDx", "entryDy", "entryPerimeter"],
    ];
    let [x, y, dx, dy, perimeter] = keys[index].map(|key| edge.style.number(key));
    let fractions = x.zip(y).map(Point::from);
    match (terminal, fractions) {
        (Place::Holder, _) => None,
        (Place::Body(body), None) if body.is_met_at_centre => Some(End::Fixed(body.rect.centre(), None)),
        (Place::Body(body), None) => Some(End::Floating(*body)),
        (Place::Body(body), Some(fractions)) => {
            let port = body.port(fractions, [dx, dy].map(|it| it.unwrap_or(0.0)), perimeter != Some(0.0));
            Some(End::Fixed(port, Some(body.bounds())))
        }
        (Place::Run(points), _) => {
            let wanted = [0, 1].map(|axis| {
                let [low, high] = [f64::min, f64::max]
                    .map(|pick| points.iter().map(|at| at[axis]).fold(points[0][axis], pick));
                low + (high - low) * fractions.map_or(0.5, |it| it[axis])
            });
            Some(End::Fixed(nearest(points, wanted).1, None))
        }
    }
}
