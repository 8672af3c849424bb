//! Drawing a pipe run: level and upright pipes through some points, tied so that they stay joined and square, and
//! watched for all that ties cannot hold.

use loft_layout::{Layout, Reading, Request, Value, attribute_name};
use loft_piping::{HEIGHTS, Run, ShapePiping};
use serde::Serialize;

use super::Port;
use super::leg::{Leg, turn_at};
use crate::figure::{Figure, SYSTEM, Symbol, end_field, figures};
use crate::geometry::{AXES, MM, Point, Rect};
use crate::heights::{height_at, spec_at};
use crate::ties::Tie;
use crate::{Editor, Host};

const USUAL_BORE: i64 = 50 * MM;
/// A point this near to being in line with the last one is put in line.
const STRAIGHTEN_PX: f64 = 12.0;
/// How far a run keeps from equipment that it goes round.
const BERTH_PX: f64 = 24.0;
/// The most shapes around a leg that are looked at for pipes in its way.
const MOST_NEIGHBOURS: usize = 2000;

#[derive(Default, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Route {
    /// The ends of its pipes, in order.
    corners: Vec<Point>,
    /// Where it is attached.
    ports: Vec<Point>,
    /// Whether its last point is on a port, and so ends it.
    closed: bool,
    #[serde(skip)]
    ends: [Option<Port>; 2],
    /// Which of its own pipes it ends on, if it is a ring.
    #[serde(skip)]
    ring: Option<usize>,
}

impl Route {
    fn pipes(&self) -> impl DoubleEndedIterator<Item = Figure> + ExactSizeIterator {
        self.corners.windows(2).map(|pair| Figure::pipe(pair[0], pair[1]))
    }

    /// That of the first of its ports that has one.
    fn height(&self, layout: &Layout) -> i64 {
        self.ends
            .iter()
            .flatten()
            .find_map(|port| height_at(layout.shape(&port.owner)?, port.at))
            .unwrap_or(0)
    }

    /// All that holds and watches its pipes, given their ids.
    fn ties(&self, layout: &Layout, names: &[String]) -> Vec<Tie> {
        let runs: Vec<Point> = self.pipes().map(|pipe| pipe.to - pipe.from).collect();
        let ends = || self.ends.iter().zip([(0, false), (names.len() - 1, true)]);
        let ends = || ends().filter_map(|(port, (index, last))| Some((port.as_ref()?, index, last)));
        let coordinate = |index: usize, axis, last| attribute_name(&names[index], end_field(axis, last));

        let mut ties: Vec<Tie> =
            ends().flat_map(|(port, index, last)| port.joints(&names[index], last)).collect();
        for index in 1..names.len() {
            let joint =
                |axis| Tie::equal(coordinate(index, axis, false), &coordinate(index - 1, axis, true), 0);
            let ([x, y], [before, after]) = (AXES.map(joint), [&names[index - 1], &names[index]]);
            ties.extend([x.joining(before, true, after), y.joining(after, false, before)]);
        }
        for (index, run) in runs.iter().enumerate() {
            let across = run.major_axis().other();
            let square = Tie::equal(coordinate(index, across, true), &coordinate(index, across, false), 0);
            // Every other tie of a run has a new coordinate to compute. This one links the shapes at its two ends, so it
            // may clash with what ties those now, or with what a colleague is defining.
            let may_clash = names.len() == 1 && ends().count() == 2;
            ties.push(if may_clash { square.watched() } else { square });
        }
        for (port, index, last) in ends() {
            ties.extend(port.checks(layout, &names[index], runs[index], last));
        }
        let [start, end] =
            self.ends.each_ref().map(|it| it.as_ref().map(|port| port.stretch(layout)).unwrap_or_default());
        ties.extend(start.clearances(names, &end));
        ends().for_each(|(port, index, _)| port.close(layout, &names[index], &mut ties));
        ties
    }
}

impl Editor {
    /// The run through the points that have been clicked.
    pub(crate) fn route(&self, layout: &Layout, points: &[Point]) -> Route {
        let Some((&start, rest)) = points.split_first() else { return Route::default() };
        let round = |point: Point| Point::from_fn(|axis| self.camera.round(point[axis]));
        let first = self.port_for_run(layout, start, *rest.first().unwrap_or(&start), None);
        let origin = first.as_ref().map_or(round(start), |port| port.at);
        // A run can come back to where it began once it has turned.
        let last = points.last_chunk().and_then(|&[before, at]| match rest.len() {
            1 => self.port_for_run(layout, at, before, None).filter(|last| last.at != origin),
            _ => self.port_for_run(layout, at, before, Some(origin)),
        });
        let is_loop =
            rest.len() == 1 && first.as_ref().zip(last.as_ref()).is_some_and(|(a, b)| a.owner == b.owner);
        let next = [points.get(1), points.iter().nth_back(1)].map(|point| point.filter(|_| !is_loop));
        let ends = [(first, next[0]), (last, next[1])].map(|(port, next)| match next {
            Some(&next) => port.map(|port| port.reached_from(next)),
            None => port,
        });
        let mut route = Route { corners: vec![origin], ends, ..Route::default() };
        for (index, &point) in rest.iter().enumerate() {
            let is_last = index + 1 == rest.len();
            if is_last && route.ends[1].is_none() {
                let earlier =
                    route.pipes().enumerate().rev().skip(1).map(|(at, pipe)| (at.to_string(), pipe));
                route.ends[1] = self.port_among(earlier, point);
                route.ring = route.ends[1].as_ref().and_then(|port| port.owner.parse().ok());
            }
            let to = self.straighten(&mut route, round(point), is_last);
            self.extend(layout, &mut route, to, is_last);
        }
        route.ports = route.ends.iter().flatten().map(|port| port.at).collect();
        Route { closed: route.ends[1].is_some(), ..route }
    }

    /// Where the run goes next. What is nearly in line is put in line, by moving whichever point is free to.
    fn straighten(&self, route: &mut Route, point: Point, is_last: bool) -> Point {
        let heading = route.pipes().last().and_then(|pipe| pipe.heading());
        let port = route.ends[1].as_mut().filter(|_| is_last);
        let mut to = port.as_ref().map_or(point, |port| port.at);
        let Some((from, earlier)) = route.corners.split_last_mut() else { return to };
        for axis in AXES {
            let slides = |port: &&mut Port| {
                let in_line = to.with(axis, from[axis]);
                port.terms[axis as usize].is_none() && port.figure.bounds().nearest(in_line) == in_line
            };
            if (to[axis] - from[axis]).abs() > self.camera.length(STRAIGHTEN_PX) {
            } else if port.as_ref().is_none_or(slides) {
                to[axis] = from[axis];
            } else if heading == Some(axis) && earlier.last().is_some_and(|before| before[axis] != to[axis]) {
                from[axis] = to[axis];
            }
        }
        if let Some(port) = port {
            to = if port.figure.is_slanted() { port.figure.abreast_of(to) } else { to };
            port.at = to;
        }
        to
    }

    /// Adds the leg to a point.
    fn extend(&self, layout: &Layout, route: &mut Route, to: Point, is_last: bool) {
        let Some(&from) = route.corners.last() else { return };
        let [first, last] = route.ends.each_ref().map(Option::as_ref);
        let ends = [(from, first.filter(|_| route.corners.len() == 1)), (to, last.filter(|_| is_last))];
        let equipment = route.ends.iter().flatten().filter(|port| port.outwards != 0);
        let bodies: Vec<Rect> = equipment.map(|port| port.figure.bounds()).collect();
        let berth = self.camera.round(self.camera.length(BERTH_PX));
        let area = bodies.iter().copied().fold(Rect::between(from, to), Rect::union).grown(2 * berth);
        // Between two of its clicks, the user has chosen the way.
        let most = if ends.iter().any(|(_, port)| port.is_some()) { MOST_NEIGHBOURS } else { 0 };
        let height = route.height(layout);
        let is_in_the_way = |&slot: &u32| {
            let run =
                layout.shape_at(slot).filter(|_| layout.reads(Reading::Heights)).and_then(|it| it.run());
            run.is_none_or(|Run(ends)| {
                !ends.iter().all(|it| it[2] < height) && !ends.iter().all(|it| it[2] > height)
            })
        };
        let near = self.scene.near(area, 0).take(most).filter(is_in_the_way).filter_map(figures(layout));
        // Going straight back shortens the last pipe.
        let own = route.pipes().filter(|_| most > 0 || Figure::pipe(from, to).heading().is_none());
        let pipes: Vec<Figure> = near.filter(|figure| figure.symbol == Symbol::Pipe).chain(own).collect();
        for corner in (Leg { ends, bodies: &bodies, pipes: &pipes, berth }).corners() {
            turn_at(&mut route.corners, corner);
        }
    }

    /// Makes the run, in `system` unless it starts or ends on a shape that has one, and selects it.
    pub(crate) fn draw_pipe(&mut self, host: &mut impl Host, points: &[Point], system: &str) -> bool {
        let layout = host.layout();
        let mut route = self.route(layout, points);
        let names: Vec<String> = route.pipes().map(|_| self.names.fresh(layout, "P")).collect();
        if names.is_empty() {
            return false;
        }
        if let Some((port, index)) = route.ends[1].as_mut().zip(route.ring) {
            port.owner = names[index.min(names.len() - 1)].clone();
        }
        let ports = || route.ends.iter().flatten();
        let system = ports().map(|port| port.system(layout)).find(|it| !it.is_empty()).unwrap_or(system);
        let bore = ports().map(|port| port.figure.bore).find(|&bore| bore > 0).unwrap_or(USUAL_BORE);
        let height = Some(route.height(layout)).filter(|&it| it != 0);
        let heights =
            height.into_iter().flat_map(|it| [0, 1].map(|end| (HEIGHTS[end].into(), Value::Number(it))));
        let inherited =
            Vec::from_iter(heights.chain(ports().find_map(|port| spec_at(layout.shape(&port.owner)?))));
        let create = |(name, pipe): (&String, Figure)| {
            let numbers = ["x1", "y1", "x2", "y2", "bore"]
                .into_iter()
                .zip([&pipe.from.0[..], &pipe.to.0, &[bore]].concat());
            let mut values: Vec<_> =
                numbers.map(|(field, number)| (field.into(), Value::Number(number))).collect();
            values.extend((!system.is_empty()).then(|| (SYSTEM.into(), Value::Text(system.into()))));
            values.extend(inherited.iter().cloned());
            Request::Create { shape: name.clone(), kind: Symbol::Pipe.catalogue().0.into(), values }
        };
        let pipes: Vec<Request> = names.iter().zip(route.pipes()).map(create).collect();
        let ties = route.ties(layout, &names);
        self.end_drag();
        let drawn = self.tie_up(host, &pipes, ties);
        self.bridge(host, &names[names.len() - 1], true);
        self.history.close("Draw pipe");
        self.select_named(host.layout(), &names);
        drawn
    }
}
