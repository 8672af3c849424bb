//! Placing a symbol from the palette, and seating a fitting on a pipe.

use loft_layout::{AttributeView, Id, Layout, Request, ShapeView, Value, attribute_name};
use loft_piping::{HEIGHTS, ROUNDING, ShapePiping, TURNED_ROUND};

use super::ports::is_tied;
use super::stack::{Originals, Unsure, falling, is_in, pick, unseated};
use crate::explain::Problem;
use crate::facing::{catching_up, in_line};
use crate::figure::{Figure, SYSTEM, Symbol, axis_of, end_field, number, term, text};
use crate::geometry::{AXES, Axis, MM, Point, Rect, Side};
use crate::pose::{FACING, FACINGS, Pose};
use crate::rules::Rule;
use crate::seat::{self, length_on};
use crate::ties::{Tie, square_check};
use crate::{Editor, Host};

/// A fitting that is placed this near a pipe goes on it.
pub(super) const ON_PIPE_PX: f64 = 8.0;
/// The largest selection whose fittings are seated where it is put.
const MOST_SEATED: usize = 100;

/// A pipe that a fitting is to go on.
pub struct Berth<'a> {
    pub pipe: ShapeView<'a>,
    along: Axis,
    /// The second pipe of the junction that a tee is put on, and whether its end, and not its start, places the tee.
    branch: Option<(ShapeView<'a>, bool)>,
    /// The fitting that is to go there, if it exists already.
    guest: Option<Id>,
}

impl Berth<'_> {
    /// The distance from the pipe's start, nearest to `wanted`, at which the middle of a fitting is on the pipe and the whole
    /// of it is clear of the others there.
    fn vacancy(&self, layout: &Layout, wanted: i64, fitting: &Figure) -> i64 {
        let (line, length) = (Figure::of(layout, self.pipe).line(), fitting.bounds().size()[self.along]);
        let on_pipe = length_on(fitting, self.along);
        let (low, high) = (on_pipe / 2, line.length() - (on_pipe - on_pipe / 2));
        let others =
            self.pipe.guests().into_iter().filter(|it| it.end.is_last().is_none()).map(|it| it.end.shape());
        let taken = others.filter(|it| Some(it.id()) != self.guest).map(|other| {
            let bounds = Figure::of(layout, other).bounds();
            let size = bounds.size()[self.along];
            let start = line.along_to_middle([bounds.min.0, bounds.max.0]) - size / 2;
            [start - (length - length / 2), start + size + length / 2]
        });
        let taken = Vec::from_iter(taken);
        let is_free =
            |at: &i64| (low..=high).contains(at) && taken.iter().all(|[from, to]| at <= from || at >= to);
        let nearest = if low <= high { wanted.clamp(low, high) } else { line.length() / 2 };
        let places = taken.iter().flatten().copied().chain([nearest]);
        places.filter(is_free).min_by_key(|at| at.abs_diff(wanted)).unwrap_or(nearest)
    }

    /// Where a fitting goes, that is wanted at a point.
    fn figure_for(&self, layout: &Layout, symbol: Symbol, wanted: Point, size: Point) -> Figure {
        let (along, pipe) = (self.along, Figure::of(layout, self.pipe));
        let figure = |Rect { min, max }| Figure { symbol, ..Figure::pipe(min, max) };
        if let Some((branch, last)) = self.branch {
            let place = number(branch, end_field(along, last));
            return figure(centred(pipe.abreast_of(wanted.with(along, place)).with(along, place), size));
        }
        let (line, wanted) = (pipe.line(), pipe.abreast_of(wanted));
        let centre =
            Point(line.at(self.vacancy(layout, line.along(wanted.0), &figure(centred(wanted, size)))));
        // Half a micrometre rounds towards the pipe's end.
        let back = i64::from(pipe.to[along] < pipe.from[along]) * (size[along] % 2);
        figure(centred(centre.with(along, centre[along] - back), size))
    }

    /// All that seats a fitting that exists already. One that lies across is turned.
    pub fn taking(&self, layout: &Layout, fitting: ShapeView, formula: Rule) -> Vec<Tie> {
        let (name, figure) = (fitting.name(), Figure::of(layout, fitting));
        let (size, values) = in_line(fitting, self.along);
        let figure = self.figure_for(layout, figure.symbol, figure.bounds().centre(), size);
        let mut ties = match self.branch {
            None => seat::ties_replacing(fitting, self.pipe, figure.bounds(), formula),
            Some((branch, _)) => {
                let mut ties = self.ties(layout, &name, &figure, formula);
                let mut owners = [(self.along, branch), (self.along.other(), self.pipe)].into_iter();
                let has =
                    |(axis, pipe): (Axis, ShapeView)| is_tied(fitting, axis.pick("x", "y"), &pipe.name());
                ties.retain(|_| !owners.next().is_some_and(has));
                ties[0] = std::mem::take(&mut ties[0]).seating(&name, &self.pipe.name());
                ties
            }
        };
        ties[0].values.extend(values.into_iter().chain(catching_up(fitting, self.pipe)));
        ties
    }

    /// All that holds a fitting there. At a junction, that starts with the tie along the pipe and the one across it.
    fn ties(&self, layout: &Layout, name: &str, figure: &Figure, formula: Rule) -> Vec<Tie> {
        let Self { pipe, along, branch, .. } = *self;
        // A branch keeps its place while its pipe stretches, so a tee with a seat would leave the junction.
        let Some((branch, last)) = branch else { return seat::ties(name, pipe, figure.bounds(), formula) };
        let (across, line, owner) = (along.other(), Figure::of(layout, pipe), pipe.name());
        let own = |axis, side| attribute_name(name, figure.field(axis, side));
        let centred = Tie::equal(own(across, Side::Middle), &term(pipe, line.field(across, Side::Middle)), 0);
        let centred = match line.is_slanted() {
            true => Tie::stating(Rule::CentreFollows.text(along, &[name, &owner])),
            false => centred.one_way(own(across, Side::Low)),
        };
        let ties = [
            Tie::equal(own(along, Side::Middle), &term(branch, end_field(along, last)), 0),
            centred.seating(name, &owner),
            Tie::check(Rule::CentreOn.text(along, &[name, &owner])),
        ];
        ties.into_iter().chain(square_check(pipe, across)).chain(square_check(branch, along)).collect()
    }
}

fn centred(centre: Point, size: Point) -> Rect {
    let corner = centre - Point::from_fn(|axis| size[axis] / 2);
    Rect::between(corner, corner + size)
}

impl Editor {
    /// Where a symbol would go for a drag between two points, or a click, and its seat if that is on a pipe.
    pub(crate) fn placement<'a>(
        &self,
        layout: &'a Layout,
        symbol: Symbol,
        [from, to]: [Point; 2],
    ) -> (Figure, Result<Option<Berth<'a>>, Unsure>) {
        let round = |point: Point| Point::from_fn(|axis| self.camera.round(point[axis]));
        let figure = |Rect { min, max }| Figure { symbol, ..Figure::pipe(min, max) };
        let across = (to - from).major_axis().other();
        let end = if symbol == Symbol::Frame { to.with(across, from[across]) } else { to };
        let drawn = Rect::between(round(from), round(end));
        let seat = self.seat(layout, symbol, Rect::between(from, to).centre(), None, |_| true);
        let (usual, berth) = (symbol.catalogue().2, seat.as_ref().ok().and_then(Option::as_ref));
        let size = match berth {
            None if from != to => return (figure(drawn), seat),
            Some(_) if from != to => drawn.size(),
            Some(Berth { along: Axis::Y, .. }) => Point([usual.0[1], usual.0[0]]),
            _ => usual,
        };
        let seated = berth.map(|seat| seat.figure_for(layout, symbol, drawn.centre(), size));
        (seated.unwrap_or_else(|| figure(centred(drawn.centre(), size))), seat)
    }

    fn seat<'a>(
        &self,
        layout: &'a Layout,
        symbol: Symbol,
        point: Point,
        model: Option<ShapeView>,
        allowed: impl Fn(ShapeView) -> bool,
    ) -> Result<Option<Berth<'a>>, Unsure> {
        let mut near = self.shapes_near(layout, point, self.camera.length(ON_PIPE_PX));
        near.retain(|&(shape, figure)| {
            symbol.is_fitting() && figure.symbol == Symbol::Pipe && figure.from != figure.to && allowed(shape)
        });
        near.sort_by_key(|(_, figure)| figure.distance(point));
        let Some(first) = pick(&near, point, model)? else { return Ok(None) };
        let seat =
            |(pipe, line): (_, Figure), branch| Berth { pipe, along: line.course(), branch, guest: None };
        // Only an end of a slanted branch says where the junction is.
        let junction = |main: (_, Figure), (branch, line): (_, Figure)| {
            let is_there = |&(_, end): &(bool, Point)| !line.is_slanted() || main.1.distance(end) <= ROUNDING;
            let ends = [(false, line.from), (true, line.to)].into_iter().filter(is_there);
            let (last, _) = ends.min_by_key(|&(_, end)| end.distance(point))?;
            Some(seat(main, Some((branch, last))))
        };
        let second = near.iter().find(|(pipe, it)| {
            symbol == Symbol::Tee && it.course() != first.1.course() && !first.0.is_clear_of(*pipe, point.0)
        });
        let junction = second.and_then(|&it| junction(first, it).or_else(|| junction(it, first)));
        Ok(junction.or(Some(seat(first, None))))
    }

    /// The seat that a fitting is at, if it could ride there. A pipe that ends on it, follows it, or passes over or under
    /// it, gives it none. `model` is the fitting itself, or what it is a copy of.
    pub(super) fn seat_under<'a>(
        &self,
        layout: &'a Layout,
        [fitting, model]: [ShapeView; 2],
        is_offered: impl Fn(ShapeView) -> bool,
    ) -> Result<Option<Berth<'a>>, Unsure> {
        let figure = Figure::of(layout, fitting);
        if !figure.symbol.is_fitting() {
            return Ok(None);
        }
        let centre = figure.bounds().centre();
        let positions = AXES.map(|axis| fitting.attribute(axis.pick("x", "y")));
        let mut followers = layout.reach();
        positions.iter().flatten().for_each(|&position| _ = followers.add(position));
        let allowed = |pipe: ShapeView| {
            let holds = |position: &AttributeView| is_tied(fitting, position.field().name(), &pipe.name());
            let mut locked = positions.iter().flatten().filter(|position| position.is_locked());
            let mut own = pipe.attributes().filter(|it| axis_of(it.field().name()).is_some());
            let is_seated = positions.iter().flatten().any(holds)
                && positions.iter().flatten().all(|position| position.ties().next().is_some());
            is_offered(pipe)
                && (!fitting.is_clear_of(pipe, centre.0) || model.id() != fitting.id() && is_in(model, pipe))
                && locked.all(holds)
                && !is_seated
                && !own.any(|it| followers.contains(it))
        };
        let seat = self.seat(layout, figure.symbol, centre, Some(model), allowed)?;
        Ok(seat.map(|seat| Berth { guest: Some(fitting.id()), ..seat }))
    }

    /// Seats the selected fittings that have come to lie on pipes, in the open step. Of several shapes, those that are
    /// joined to something or declared open stay as they are. None has come to lie on a pipe that came with it.
    ///
    /// Gives a remark on those whose pipe cannot be told.
    pub(crate) fn seat_selection(&mut self, host: &mut impl Host, originals: &Originals) -> Option<String> {
        let mut unsure = Vec::new();
        let selected = Some(self.selection.len()).filter(|&count| count <= MOST_SEATED);
        let shapes = selected.map(|_| self.selection.shapes(host.layout())).unwrap_or_default();
        let is_free = |shape: &ShapeView| selected == Some(1) || shape.ends().all(|end| end.is_free());
        for id in Vec::from_iter(shapes.into_iter().filter(is_free).map(|shape| shape.id())) {
            let layout = host.layout();
            let Some(fitting) = layout.shape_with(id) else { continue };
            if let Some(riser) = self.riser_under(layout, fitting) {
                let ties = riser.ties(&fitting.name());
                self.tie_up(host, &[], ties);
                continue;
            }
            let model = originals.of(fitting).unwrap_or(fitting);
            let centre = Figure::of(layout, fitting).bounds().centre();
            match self.seat_under(layout, [fitting, model], |pipe| !self.selection.contains(pipe.slot())) {
                Ok(None) => {}
                Ok(Some(seat)) if originals.are_aimed || !model.is_clear_of(seat.pipe, centre.0) => {
                    let mut ties = seat.taking(layout, fitting, seat::formula(host));
                    ties[0].values.extend(falling([fitting, model], seat.pipe));
                    self.tie_up(host, &[], ties);
                }
                _ => unsure.push(fitting.name().into_owned()),
            }
        }
        unseated(&unsure)
    }

    /// Makes the shape and selects it. A fitting on a pipe rides on that pipe, and takes its system.
    pub(crate) fn place(
        &mut self,
        host: &mut impl Host,
        symbol: Symbol,
        points: [Point; 2],
        system: &str,
    ) -> bool {
        let layout = host.layout();
        let (figure, seat) = self.placement(layout, symbol, points);
        // Level pipes end at most risers, so there it takes a selected one.
        let mut risers =
            self.risers_at(layout, symbol, Rect::between(points[0], points[1]).centre()).into_iter();
        let riser = risers.find(|it| matches!(seat, Ok(None)) || self.selection.contains(it.pipe.slot()));
        let (is_unsure, seat) =
            if riser.is_some() { (false, None) } else { (seat.is_err(), seat.ok().flatten()) };
        let figure = riser.map_or(figure, |it| {
            let Rect { min, max } = centred(
                it.ring(),
                if points[0] == points[1] { symbol.catalogue().2 } else { figure.bounds().size() },
            );
            Figure { symbol, ..Figure::pipe(min, max) }
        });
        let pipe = seat.as_ref().map(|it| it.pipe).or(riser.map(|it| it.pipe));
        let (kind, prefix, _) = symbol.catalogue();
        if let Some((pipe, freeze)) = pipe.and_then(|it| Some((it.name(), it.freeze()?))) {
            let refusal = freeze.refusal(&format!("A {kind} would change how {pipe} is cut, which is in"));
            self.trouble.problem = Some(Problem::refused(layout, &Request::Batch(Vec::new()), &refusal));
            return false;
        }
        let name = self.names.fresh(layout, prefix);
        let system = pipe.map_or(system, |pipe| text(pipe, SYSTEM));
        let numbers =
            ["x", "y", "w", "h"].into_iter().zip([figure.from.0, figure.bounds().size().0].concat());
        let mut values: Vec<_> =
            numbers.map(|(field, number)| (field.into(), Value::Number(number))).collect();
        values.extend((!system.is_empty()).then(|| (SYSTEM.into(), Value::Text(system.into()))));
        values.extend(
            (symbol == Symbol::Text).then(|| ("label".into(), Value::Text(crate::figure::NEW_TEXT.into()))),
        );
        let facing = match &seat {
            Some(seat) => Some(FACINGS[seat.along as usize]),
            None => matches!(symbol, Symbol::Valve | Symbol::Flange)
                .then(|| Pose::of(kind, figure.bounds().size().0, |_| "").facing(symbol)),
        };
        values.extend(facing.map(|facing| (FACING.into(), Value::Text(facing.into()))));
        values.extend(riser.map(|it| (HEIGHTS[2].into(), Value::Number(it.vacancy()))));
        let turn = seat.as_ref().filter(|it| it.pipe.is_turned_round() && it.branch.is_none());
        values.extend(turn.map(|_| (TURNED_ROUND.into(), Value::Number(MM))));

        let ties = seat.map(|seat| seat.ties(layout, &name, &figure, seat::formula(host)));
        let ties = ties.or(riser.map(|it| it.ties(&name))).unwrap_or_default();
        let create = Request::Create { shape: name.clone(), kind: kind.into(), values };
        let request = Request::Batch([&[create], crate::items(&self.define_all(layout, ties))].concat());
        let placed = self.commit(host, &format!("Add {kind}"), &request);
        let names = [name];
        self.select_named(host.layout(), &names);
        if placed && is_unsure {
            self.trouble.remark = unseated(&names);
        }
        placed
    }
}
