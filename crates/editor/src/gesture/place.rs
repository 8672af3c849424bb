//! Placing a symbol from the palette, and seating a fitting on a pipe.

use loft_layout::{AttributeView, Id, Layout, Request, ShapeView, Value, attribute_name};
use loft_piping::{ROUNDING, ShapePiping};

use super::ports::is_tied;
use crate::explain::Problem;
use crate::facing::in_line;
use crate::figure::{Figure, SYSTEM, Symbol, axis_of, end_field, number, term, text};
use crate::geometry::{AXES, Axis, Point, Rect, Side};
use crate::pose::{FACING, FACINGS, Pose};
use crate::rules::Rule;
use crate::ties::{Tie, square_check};
use crate::{Editor, Host};

/// A fitting that is placed this near a pipe goes on it.
const ON_PIPE_PX: f64 = 8.0;
/// The largest selection whose fittings are seated where it is put.
const MOST_SEATED: usize = 100;

/// A fitting's place on a pipe.
pub struct Seat<'a> {
    pub pipe: ShapeView<'a>,
    along: Axis,
    /// The second pipe of the junction that a tee is put on, and whether its end, and not its start, places the tee.
    branch: Option<(ShapeView<'a>, bool)>,
    /// The fitting that is to go there, if it exists already.
    guest: Option<Id>,
}

impl<'a> Seat<'a> {
    /// The fittings that ride on the pipe already.
    fn neighbours(&self) -> impl Iterator<Item = ShapeView<'a>> {
        let guest = self.guest;
        let across = self.along.other().pick("x", "y");
        let held =
            self.pipe.constraints().filter(|it| it.adjustable() == 1).filter_map(|it| it.terms().next());
        held.filter(move |it| it.field().name() == across)
            .map(|position| position.shape())
            .filter(move |shape| Symbol::of(shape.kind()).is_fitting() && Some(shape.id()) != guest)
    }

    /// The centre nearest to `wanted` at which a fitting so long is on the pipe, and clear of the others there.
    fn vacancy(&self, layout: &Layout, wanted: i64, length: i64, overhangs: bool) -> i64 {
        let (along, line, half) = (self.along, Figure::of(layout, self.pipe).bounds(), (length + 1) / 2);
        let margin = if overhangs { 0 } else { half };
        let (low, high) = (line.min[along] + margin, line.max[along] - margin);
        let taken = self.neighbours().map(|other| Figure::of(layout, other).bounds().grown(half));
        let taken: Vec<[i64; 2]> = taken.map(|it| [it.min[along], it.max[along]]).collect();
        let is_free =
            |at: &i64| (low..=high).contains(at) && taken.iter().all(|[from, to]| at <= from || at >= to);
        let on_pipe = wanted.min(high).max(low);
        let places = taken.iter().flatten().copied().chain([on_pipe]);
        places.filter(is_free).min_by_key(|at| at.abs_diff(wanted)).unwrap_or(on_pipe)
    }

    /// Where the centre of a fitting goes, that is wanted at a point.
    fn centre_for(&self, layout: &Layout, symbol: Symbol, wanted: Point, size: Point) -> Point {
        let (along, line) = (self.along, Figure::of(layout, self.pipe));
        let place = match self.branch {
            Some((branch, last)) => number(branch, end_field(along, last)),
            None => self.vacancy(layout, line.abreast_of(wanted)[along], size[along], symbol == Symbol::Tee),
        };
        line.abreast_of(wanted.with(along, place)).with(along, place)
    }

    /// All that seats a fitting that exists already, but for the ties that it has to the pipe. One that lies across is turned.
    pub fn taking(&self, layout: &Layout, fitting: ShapeView) -> Vec<Tie> {
        let (name, figure) = (fitting.name(), Figure::of(layout, fitting));
        let (size, values) = in_line(fitting, self.along);
        let Rect { min, max } =
            centred(self.centre_for(layout, figure.symbol, figure.bounds().centre(), size), size);
        let mut ties = self.ties(layout, &name, &Figure { from: min, to: max, ..figure });
        let mut axes = [self.along, self.along.other()].into_iter();
        let owners = [self.branch.map_or(self.pipe, |it| it.0), self.pipe].map(|pipe| pipe.name());
        let has =
            |axis: Axis| is_tied(fitting, axis.pick("x", "y"), &owners[usize::from(axis != self.along)]);
        ties.retain(|_| !axes.next().is_some_and(has));
        ties[0] = Tie { values, ..std::mem::take(&mut ties[0]) }.seating(&name, &self.pipe.name());
        ties
    }

    /// All that holds and watches a fitting there, starting with the tie along the pipe and the one across it.
    fn ties(&self, layout: &Layout, name: &str, figure: &Figure) -> Vec<Tie> {
        let Self { pipe, along, branch, .. } = *self;
        let (across, line, owner) = (along.other(), Figure::of(layout, pipe), pipe.name());
        let own = |axis, side| attribute_name(name, figure.field(axis, side));
        let (rides, stays) = match figure.symbol {
            Symbol::Tee => (Rule::CentreRides, Rule::CentreOn),
            _ => (Rule::BodyRides, Rule::BodyOn),
        };
        let distance = (figure.bounds().centre() - line.bounds().centre())[along];
        let offset = Some((attribute_name(name, along.pick("dx", "dy")), distance));
        let centred = Tie::equal(own(across, Side::Middle), &term(pipe, line.field(across, Side::Middle)), 0);
        let centred = match line.is_slanted() {
            true => Tie::stating(Rule::CentreFollows.text(along, &[name, &owner])),
            false => centred.one_way(own(across, Side::Low)),
        };
        let mut ties = vec![
            // A branch keeps its place while its pipe stretches, so a tee that rode would leave the junction.
            match branch {
                Some((branch, last)) => {
                    Tie::equal(own(along, Side::Middle), &term(branch, end_field(along, last)), 0)
                }
                None => Tie { eq: rides.text(along, &[name, &owner]), offset, ..Tie::default() },
            },
            centred.seating(name, &owner),
            Tie::check(stays.text(along, &[name, &owner])),
        ];
        ties.extend(square_check(pipe, across));
        ties.extend(branch.and_then(|(branch, _)| square_check(branch, along)));
        ties.extend(
            self.neighbours().map(|other| Tie::check(Rule::Apart.text(along, &[name, &other.name()]))),
        );
        ties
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
    ) -> (Figure, Option<Seat<'a>>) {
        let round = |point: Point| Point::from_fn(|axis| self.camera.round(point[axis]));
        let figure = |Rect { min, max }| Figure { symbol, ..Figure::pipe(min, max) };
        let across = (to - from).major_axis().other();
        let end = if symbol == Symbol::Frame { to.with(across, from[across]) } else { to };
        let drawn = Rect::between(round(from), round(end));
        let seat = self.seat(layout, symbol, Rect::between(from, to).centre(), |_| true);
        let usual = symbol.catalogue().2;
        let size = match &seat {
            None if from != to => return (figure(drawn), None),
            Some(_) if from != to => drawn.size(),
            Some(Seat { along: Axis::Y, .. }) => Point([usual.0[1], usual.0[0]]),
            _ => usual,
        };
        let centre = drawn.centre();
        let centre = seat.as_ref().map_or(centre, |seat| seat.centre_for(layout, symbol, centre, size));
        (figure(centred(centre, size)), seat)
    }

    fn seat<'a>(
        &self,
        layout: &'a Layout,
        symbol: Symbol,
        point: Point,
        allowed: impl Fn(ShapeView) -> bool,
    ) -> Option<Seat<'a>> {
        let mut near = self.shapes_near(layout, point, self.camera.length(ON_PIPE_PX));
        near.retain(|&(shape, figure)| {
            symbol.is_fitting() && figure.symbol == Symbol::Pipe && figure.from != figure.to && allowed(shape)
        });
        near.sort_by_key(|(_, figure)| figure.distance(point));
        let &first = near.first()?;
        let seat =
            |(pipe, line): (_, Figure), branch| Seat { pipe, along: line.course(), branch, guest: None };
        // Only an end of a slanted branch says where the junction is.
        let junction = |main: (_, Figure), (branch, line): (_, Figure)| {
            let is_there = |&(_, end): &(bool, Point)| !line.is_slanted() || main.1.distance(end) <= ROUNDING;
            let ends = [(false, line.from), (true, line.to)].into_iter().filter(is_there);
            let (last, _) = ends.min_by_key(|&(_, end)| end.distance(point))?;
            Some(seat(main, Some((branch, last))))
        };
        let second = near.iter().find(|(_, it)| symbol == Symbol::Tee && it.course() != first.1.course());
        second.and_then(|&it| junction(first, it).or_else(|| junction(it, first))).or(Some(seat(first, None)))
    }

    /// The seat that a fitting is at, if it could ride there. A pipe that ends on it, follows it, or is on another deck,
    /// gives it none.
    pub(super) fn seat_under<'a>(
        &self,
        layout: &'a Layout,
        fitting: ShapeView,
        is_offered: impl Fn(ShapeView) -> bool,
    ) -> Option<Seat<'a>> {
        let figure = Figure::of(layout, fitting);
        figure.symbol.is_fitting().then_some(())?;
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
                && !fitting.is_off_deck_of(pipe)
                && locked.all(holds)
                && !is_seated
                && !own.any(|it| followers.contains(it))
        };
        let seat = self.seat(layout, figure.symbol, figure.bounds().centre(), allowed)?;
        Some(Seat { guest: Some(fitting.id()), ..seat })
    }

    /// Seats the selected fittings that have come to lie on pipes, in the open step. Of several shapes, those that are
    /// joined to something or declared open stay as they are. None has come to lie on a pipe that came with it.
    pub(crate) fn seat_selection(&mut self, host: &mut impl Host) {
        let selected = Some(self.selection.len()).filter(|&count| count <= MOST_SEATED);
        let shapes = selected.map(|_| self.selection.shapes(host.layout())).unwrap_or_default();
        let is_free = |shape: &ShapeView| selected == Some(1) || shape.ends().all(|end| end.is_free());
        for id in Vec::from_iter(shapes.into_iter().filter(is_free).map(|shape| shape.id())) {
            let layout = host.layout();
            let Some(fitting) = layout.shape_with(id) else { continue };
            if let Some(seat) = self.seat_under(layout, fitting, |pipe| !self.selection.contains(pipe.slot()))
            {
                self.tie_up(host, &[], seat.taking(layout, fitting));
            }
        }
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
        let (kind, prefix, _) = symbol.catalogue();
        if let Some((pipe, freeze)) = seat.as_ref().and_then(|it| Some((it.pipe.name(), it.pipe.freeze()?))) {
            let refusal = freeze.refusal(&format!("A {kind} would change how {pipe} is cut, which is in"));
            self.trouble.problem = Some(Problem::refused(layout, &Request::Batch(Vec::new()), &refusal));
            return false;
        }
        let name = self.names.fresh(layout, prefix);
        let system = seat.as_ref().map_or(system, |seat| text(seat.pipe, SYSTEM));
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

        let ties = seat.map(|seat| seat.ties(layout, &name, &figure)).unwrap_or_default();
        let create = Request::Create { shape: name.clone(), kind: kind.into(), values };
        let request = Request::Batch([&[create], crate::items(&self.define_all(layout, ties))].concat());
        let placed = self.commit(host, &format!("Add {kind}"), &request);
        self.select_named(host.layout(), &[name]);
        placed
    }
}
