//! The places where a pipe can attach, and what holds it there.

use loft_layout::{CheckView, Layout, ShapeView, attribute_name, format_mm};
use loft_piping::{MOUNTS, ROUNDING, Run, ShapePiping};

use super::joined::{Stretch, checks_on_end, hosts};
use crate::Editor;
use crate::figure::{Figure, SYSTEM, Symbol, end_field, text};
use crate::geometry::{AXES, Axis, Point, Rect, Side};
use crate::heights::{free_end, port_onto};
use crate::rules::{Rule, about};
use crate::ties::{Tie, square_check};

/// How far from a shape a pointer may be, and still mean one of its ports.
const PORT_PX: f64 = 10.0;
/// How far from a port it may be within a box, and within any other shape.
const ROOM_PORT_PX: f64 = 120.0;
const EQUIPMENT_PORT_PX: f64 = 320.0;
/// A side is halved, and its halves are halved, this many times at most to find a pipe a place of its own.
const MOST_HALVINGS: u32 = 6;

#[derive(Clone, Debug)]
pub struct Port {
    pub at: Point,
    /// The id and the figure of its shape.
    pub owner: String,
    pub figure: Figure,
    /// What a pipe's end is tied to on each axis, with the owner called `A`. Along a pipe it is free to slide.
    pub terms: [Option<String>; 2],
    /// The axis on which a pipe should leave.
    pub heading: Option<Axis>,
    /// Which way along that axis, or 0 if either will do.
    pub outwards: i64,
}

impl Port {
    /// The same port, for a pipe that comes from a point. A wall can be reached from inside its room.
    pub(super) fn reached_from(self, point: Point) -> Self {
        let is_inside = self.figure.bounds().cuts(Rect::around(point, 0));
        Self { outwards: if is_inside { 0 } else { self.outwards }, ..self }
    }

    /// What a run goes on into from here.
    pub(super) fn stretch(&self, layout: &Layout) -> Stretch {
        let last = self.at == self.figure.to;
        let is_pipe_end = self.figure.symbol == Symbol::Pipe && self.heading.is_none();
        match layout.shape(&self.owner) {
            // From an end that is joined already, it is a branch.
            Some(pipe) if is_pipe_end && hosts(pipe, last).is_empty() => Stretch::behind(layout, pipe, last),
            _ => Stretch { pipes: Vec::new(), body: (self.outwards != 0).then(|| self.owner.clone()) },
        }
    }

    /// The system that a pipe from here should have, if its shape has one.
    pub fn system<'a>(&self, layout: &'a Layout) -> &'a str {
        layout.shape(&self.owner).map_or("", |shape| text(shape, SYSTEM))
    }

    /// The constraints that hold the start or the end of a pipe here.
    pub fn joints(&self, pipe: &str, last: bool) -> Vec<Tie> {
        let joint = |axis: Axis| {
            let term = about(self.terms[axis as usize].as_ref()?, &[&self.owner]);
            if self.figure.is_slanted() && self.heading.is_some() {
                let rule = if last { Rule::EndFollows } else { Rule::StartFollows };
                return Some(Tie::stating(rule.text(axis.other(), &[pipe, &self.owner])));
            }
            Some(Tie::equal(attribute_name(pipe, end_field(axis, last)), &term, 0))
        };
        let mut joints = AXES.into_iter().filter_map(joint);
        joints.next().map(|first| first.joining(pipe, last, &self.owner)).into_iter().chain(joints).collect()
    }

    /// The checks on all that the joints leave open: that the pipe, which runs by `run`, does not turn back, and that
    /// a branch stays within the length of its pipe.
    pub fn checks(&self, layout: &Layout, pipe: &str, run: Point, last: bool) -> Vec<Tie> {
        let direction = |pipe, axis: Axis, sign: i64| {
            Tie::check(if sign > 0 { Rule::Forwards } else { Rule::Backwards }.text(axis, &[pipe]))
        };
        let (axis, owner) = (run.major_axis(), &*self.owner);
        match (self.figure.symbol, self.heading) {
            (Symbol::Pipe, Some(across)) => {
                let rule = if last { Rule::EndReaches } else { Rule::StartReaches };
                let square = layout.shape(owner).and_then(|owner| square_check(owner, across));
                [Tie::check(rule.text(across.other(), &[pipe, owner]))].into_iter().chain(square).collect()
            }
            // Two pipes in line could fold back over each other. At a corner either way is sound.
            (Symbol::Pipe, None) if self.figure.course() == axis && self.figure.from != self.figure.to => {
                let own_run = self.figure.to - self.figure.from;
                vec![direction(pipe, axis, run[axis]), direction(owner, axis, own_run[axis])]
            }
            (Symbol::Pipe, None) => Vec::new(),
            (_, Some(axis)) if self.outwards != 0 => {
                vec![direction(pipe, axis, if last { -self.outwards } else { self.outwards })]
            }
            _ => vec![direction(pipe, axis, run[axis])],
        }
    }

    /// The places on the same side that its `halving` adds to those of the earlier ones. The first is the middle.
    fn along_side(&self, halving: u32) -> Vec<Self> {
        let Some(axis) = self.heading.filter(|_| halving > 1) else { return vec![self.clone()] };
        let (across, size, parts) = (axis.other(), self.figure.to - self.figure.from, 1 << halving);
        let shifted = |port: &mut Self, axis: Axis, share: f64| {
            port.at[axis] += (size[axis] as f64 * share).round() as i64;
            let (sign, size) = (if share < 0.0 { '-' } else { '+' }, axis.pick("w", "h"));
            if let Some(term) = port.terms[axis as usize].as_mut().filter(|_| share != 0.0) {
                *term += &format!(" {sign} A.{size} * {}", share.abs());
            }
        };
        let place = |part: i32| {
            let (mut port, share) = (self.clone(), f64::from(part) / f64::from(parts) - 0.5);
            shifted(&mut port, across, share);
            if matches!(self.figure.symbol, Symbol::Pump | Symbol::Ellipse) {
                let depth = ((0.5 - (0.25 - share * share).sqrt()) * 1000.0).round() / 1000.0;
                shifted(
                    &mut port,
                    axis,
                    if self.at[axis] == self.figure.from[axis] { depth } else { -depth },
                );
            }
            port
        };
        (1..parts).step_by(2).map(place).collect()
    }

    /// The best place on its side where no pipe is, and its rank, from 1 for the middle. One that is a whole bore from
    /// the others comes first, since pipes that touch look like one.
    fn vacant(&self, pipes: &[Figure], towards: Point) -> Option<(u32, Self)> {
        let tries =
            [1, 0].into_iter().flat_map(|bores| (1..=MOST_HALVINGS).map(move |halving| (bores, halving)));
        tries.zip(1..).find_map(|((bores, halving), rank)| {
            let is_clear = |pipe: &Figure, at| {
                Figure::pipe(pipe.from, pipe.to).distance(at) > ROUNDING + bores * pipe.bore
            };
            let free = self
                .along_side(halving)
                .into_iter()
                .filter(|port| pipes.iter().all(|it| is_clear(it, port.at)));
            Some((rank, free.min_by_key(|port| port.at.distance(towards))?))
        })
    }

    /// The pipes that are tied to its shape, but for one.
    fn pipes(&self, layout: &Layout, except: &str) -> Vec<Figure> {
        let ties = layout.shape(&self.owner).into_iter().flat_map(|shape| shape.constraints());
        let shapes = ties.flat_map(|tie| tie.terms()).map(|term| term.shape());
        let pipes = shapes.filter(|shape| Symbol::of(shape.kind()) == Symbol::Pipe && shape.name() != except);
        pipes.map(|pipe| Figure::of(layout, pipe)).collect()
    }

    /// This port for a pipe that comes from `towards`, or if another has taken it, a place beside it that is `near`.
    pub fn own_for(self, layout: &Layout, pipe: &str, near: Point, towards: Point) -> Self {
        let beside = self.is_side().then(|| self.vacant(&self.pipes(layout, pipe), near)).flatten();
        beside.map_or(self, |(_, port)| port).reached_from(towards)
    }

    /// Whether it is on the side of a piece of equipment, which takes one pipe at each place.
    fn is_side(&self) -> bool {
        self.heading.is_some() && self.figure.symbol != Symbol::Pipe
    }
}

/// A shape's ports. That along a pipe is at the place nearest to `near`.
fn ports_of(owner: &str, figure: &Figure, near: Point) -> Vec<Port> {
    let port = |at, fields: [Option<&str>; 2], heading| Port {
        at,
        owner: owner.into(),
        figure: *figure,
        terms: fields.map(|field| Some(format!("A.{}", field?))),
        heading,
        outwards: 0,
    };
    let (middle, centre) =
        (AXES.map(|axis| Some(figure.field(axis, Side::Middle))), figure.bounds().centre());
    match figure.symbol {
        Symbol::Text | Symbol::Frame => Vec::new(),
        Symbol::Tee | Symbol::Flange => vec![port(centre, middle, None)],
        Symbol::Pipe => {
            let ends = [(figure.from, false), (figure.to, true)]
                .map(|(at, end)| port(at, AXES.map(|axis| Some(end_field(axis, end))), None));
            let (along, mut fields) = (figure.course(), middle);
            fields[along as usize] = None;
            ends.into_iter().chain([port(figure.abreast_of(near), fields, Some(along.other()))]).collect()
        }
        _ => {
            let side = |(axis, side): (Axis, Side)| {
                let (mut fields, at) = (middle, figure.spot(figure.field(axis, side)));
                fields[axis as usize] = Some(figure.field(axis, side));
                let is_reversed = figure.to[axis] < figure.from[axis];
                Port {
                    outwards: if (side == Side::High) != is_reversed { 1 } else { -1 },
                    ..port(at, fields, Some(axis))
                }
            };
            AXES.into_iter().flat_map(|axis| [(axis, Side::Low), (axis, Side::High)]).map(side).collect()
        }
    }
}

/// The place on a shape that is exactly at a point of it. One that is no port keeps its distance from the nearest.
pub fn port_at(layout: &Layout, shape: ShapeView, at: Point) -> Option<Port> {
    let ports = ports_of(&shape.name(), &Figure::of(layout, shape), at).into_iter();
    let ports = ports.filter(|port| port.heading.is_none() || !port.figure.is_slanted());
    let off_its_side = |port: &Port| port.heading.map_or(0, |axis| port.at[axis].abs_diff(at[axis]));
    let mut port = ports.min_by_key(|port| (off_its_side(port), port.at.distance(at)))?;
    for axis in AXES {
        let gap = at[axis] - port.at[axis];
        if let Some(term) = port.terms[axis as usize].as_mut().filter(|_| gap.abs() > ROUNDING) {
            *term += &format!(" {} {}", if gap < 0 { '-' } else { '+' }, format_mm(gap.abs()));
        }
    }
    Some(Port { at, outwards: if off_its_side(&port) > 0 { 0 } else { port.outwards }, ..port })
}

/// Whether a constraint names both a field of one shape, and another shape.
pub fn is_tied(shape: ShapeView, field: &str, other: &str) -> bool {
    let own = shape.attribute(field);
    shape.constraints().any(|tie| {
        tie.terms().any(|term| Some(term) == own) && tie.terms().any(|term| term.shape().name() == other)
    })
}

/// The ties that attach a pipe to a shape: what a joint with it lacks, or else those of the nearest end that is not joined.
pub fn attachment(layout: &Layout, pipe: ShapeView, shape: ShapeView) -> Vec<Tie> {
    let ([line, figure], name) = ([pipe, shape].map(|it| Figure::of(layout, it)), pipe.name());
    let (owner, mut choices) = (shape.name(), Vec::new());
    for (at, other, last) in [(line.from, line.to, false), (line.to, line.from, true)] {
        let (hosts, is_held) = (hosts(pipe, last), |axis| is_tied(pipe, end_field(axis, last), &owner));
        let is_here = hosts.iter().any(|host| host.id() == shape.id());
        if !is_here && !hosts.is_empty() {
            continue;
        }
        let was_here = is_here || text(pipe, MOUNTS[usize::from(last)]) == owner;
        let ports = ports_of(&owner, &figure, at).into_iter().filter(|port| port.suits(&line));
        let strain = |port: &Port| {
            AXES.iter().any(|&axis| is_held(axis) && (port.at[axis] - at[axis]).abs() > ROUNDING)
        };
        let port = match is_here {
            true => port_at(layout, shape, at),
            false => ports.min_by_key(|port| (strain(port), port.at.distance(at))),
        };
        let lacks =
            |port: &Port| AXES.iter().any(|&axis| port.terms[axis as usize].is_some() && !is_held(axis));
        choices.extend(port.filter(lacks).map(|port| {
            let rank = (!(was_here && AXES.into_iter().any(is_held)), port.at.distance(at));
            (rank, if is_here { port } else { port.own_for(layout, &name, at, other) }, last)
        }));
    }
    let best = choices.into_iter().min_by_key(|(rank, ..)| *rank);
    best.map(|(_, port, last)| port.hold(layout, pipe, last)).unwrap_or_default()
}

impl Port {
    /// All that attaches an end of a pipe that exists already, but for the joints that it has. A colleague may be tying
    /// that pipe at the same time, so its joints may be rejected, and are watched too.
    pub fn hold(&self, layout: &Layout, pipe: ShapeView, last: bool) -> Vec<Tie> {
        let (name, line) = (pipe.name(), Figure::of(layout, pipe));
        let mut lacking = self.clone();
        for axis in AXES.into_iter().filter(|&axis| is_tied(pipe, end_field(axis, last), &self.owner)) {
            lacking.terms[axis as usize] = None;
        }
        let mut ties = Vec::from_iter(lacking.joints(&name, last).into_iter().map(Tie::watched));
        if ties.is_empty() {
            return ties;
        }
        ties.extend(self.checks(layout, &name, line.to - line.from, last));
        ties.extend(self.stretch(layout).clearances(&[], &Stretch::behind(layout, pipe, last)));
        if is_loose(pipe, AXES.map(|axis| end_field(axis, last))) {
            retire(&mut ties, checks_on_end(layout, pipe, last));
        }
        self.close(layout, &name, &mut ties);
        ties
    }

    /// If it is a pipe's end that has lost what it was on, makes some ties that join `pipe` here mend that end too.
    pub(super) fn close(&self, layout: &Layout, pipe: &str, ties: &mut [Tie]) {
        let last = self.at == self.figure.to;
        let is_open = |owner: &ShapeView| {
            (self.figure.symbol == Symbol::Pipe && self.heading.is_none())
                && !text(*owner, MOUNTS[usize::from(last)]).is_empty()
                && hosts(*owner, last).is_empty()
                && is_loose(*owner, AXES.map(|axis| end_field(axis, last)))
        };
        if let Some(owner) = layout.shape(&self.owner).filter(is_open) {
            ties[0] = std::mem::take(&mut ties[0]).joining(&self.owner, last, pipe);
            retire(ties, checks_on_end(layout, owner, last));
        }
    }

    /// Whether a pipe could leave it. A level pipe cannot leave the top of a tank.
    pub fn suits(&self, line: &Figure) -> bool {
        !self.is_side() || line.heading().is_none_or(|axis| self.heading == Some(axis))
    }
}

/// Has the first of some ties, which is a joint, remove the checks that none of them makes again.
fn retire(ties: &mut [Tie], checks: Vec<CheckView>) {
    for check in checks {
        let (name, rule) = (check.name().into_owned(), check.rule());
        if ties.iter().all(|tie| *tie.watch.as_ref().unwrap_or(&tie.eq) != rule)
            && !ties[0].retires.contains(&name)
        {
            ties[0].retires.push(name);
        }
    }
}

/// Whether no constraint ties either of these fields of a pipe to another shape that may move it.
pub fn is_loose(pipe: ShapeView, fields: [&str; 2]) -> bool {
    !pipe.constraints().any(|constraint| {
        let (own, others): (Vec<_>, Vec<_>) =
            constraint.terms().partition(|term| term.shape().slot() == pipe.slot());
        let adjusts = |term| constraint.terms().take(constraint.adjustable()).any(|other| other == term);
        !others.is_empty()
            && own.into_iter().any(|term| fields.contains(&term.field().name()) && adjusts(term))
    })
}

impl Editor {
    /// The port where a run ends, when its next point is `towards` and its other end is at `taken`. The middle of a
    /// piece of equipment means a side that faces that way, so that the run does not cross the symbol. Where there is a
    /// pipe already, the run gets another side that faces it, or a place of its own on the same one.
    pub(super) fn port_for_run(
        &self,
        layout: &Layout,
        point: Point,
        towards: Point,
        taken: Option<Point>,
    ) -> Option<Port> {
        let nearest = self.port_near(layout, point, |_| true)?;
        if !nearest.is_side() {
            return Some(nearest);
        }
        let (figure, mut pipes) = (nearest.figure, nearest.pipes(layout, ""));
        pipes.extend(taken.map(|at| Figure::pipe(at, at)));
        let (centre, size) = (figure.bounds().centre(), figure.bounds().size());
        let faces = |port: &Port| port.heading.is_some_and(|it| port.outwards * (towards - port.at)[it] > 0);
        let mut sides = ports_of(&nearest.owner, &figure, point);
        let means_the_whole = AXES.iter().all(|&axis| (point - centre)[axis].abs() * 4 <= size[axis]);
        if !means_the_whole || !sides.iter().any(faces) {
            sides = vec![nearest.clone()];
        }
        // A valve is too small for two pipes on one side.
        let cost = |(rank, port): &(u32, Port)| {
            (figure.symbol == Symbol::Valve && *rank > 1, !faces(port), *rank, port.at.distance(towards))
        };
        let best = sides.iter().filter_map(|side| side.vacant(&pipes, towards)).min_by_key(cost);
        Some(best.map_or(nearest, |(_, port)| port))
    }

    /// The port that a point means, among the shapes that `allowed` accepts.
    pub(super) fn port_near(
        &self,
        layout: &Layout,
        point: Point,
        allowed: impl Fn(ShapeView) -> bool,
    ) -> Option<Port> {
        let near = self.shapes_near(layout, point, self.camera.length(PORT_PX)).into_iter();
        let near = Vec::from_iter(near.filter(|&(shape, _)| allowed(shape)));
        let port = self.port_among(near.iter().map(|&(it, figure)| (it.name().into(), figure)), point)?;
        // Where a pipe ends on a riser that leads nowhere yet, a run goes on from the riser.
        let is_open_riser = |(shape, figure): &&(ShapeView, Figure)| {
            figure.from == port.at
                && figure.symbol == Symbol::Pipe
                && shape.run().is_some_and(Run::is_riser)
                && free_end(*shape).is_some()
        };
        near.iter().find(is_open_riser).and_then(|it| port_onto(layout, it.0, port.at)).or(Some(port))
    }

    /// The port that a point means, among some shapes that need not exist yet.
    pub(super) fn port_among(
        &self,
        shapes: impl Iterator<Item = (String, Figure)>,
        point: Point,
    ) -> Option<Port> {
        let margin = self.camera.length(PORT_PX);
        let rounded = Point::from_fn(|axis| self.camera.round(point[axis]));
        let shapes: Vec<_> = shapes.filter(|(_, figure)| figure.distance(point) <= margin).collect();
        // A point on a fitting means the fitting, and not the pipe under it.
        let is_on_fitting = shapes.iter().any(|(_, it)| it.symbol.is_fitting() && it.distance(point) == 0);
        let ports = shapes.iter().flat_map(|(name, figure)| {
            // A shape that piping may be drawn inside, such as a room or a tank that fills the view, only counts near a port.
            let pixels = if figure.symbol == Symbol::Box { ROOM_PORT_PX } else { EQUIPMENT_PORT_PX };
            let range = margin.max(self.camera.length(pixels).min(figure.bounds().size().0.iter().sum()));
            let counts = move |port: &Port| {
                port.at.distance(point) <= range && !(is_on_fitting && port.terms.contains(&None))
            };
            ports_of(name, figure, rounded).into_iter().filter(counts)
        });
        ports.min_by_key(|port| {
            let is_pipe = port.figure.symbol == Symbol::Pipe;
            port.at.distance(point) + if port.terms.contains(&None) { margin } else { i64::from(is_pipe) }
        })
    }
}
