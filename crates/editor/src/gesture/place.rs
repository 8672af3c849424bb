//! Placing a symbol from the palette.

use loft_layout::{Layout, Request, ShapeView, Value, attribute_name};

use crate::figure::{Figure, SYSTEM, Symbol, end_field, term, text};
use crate::geometry::{Axis, Point, Rect, Side};
use crate::rules::Rule;
use crate::ties::{Tie, square_check};
use crate::{Editor, Host};

/// A fitting that is placed this near a pipe goes on it.
const ON_PIPE_PX: f64 = 8.0;

/// A fitting's place on a pipe.
pub struct Seat<'a> {
    pub pipe: ShapeView<'a>,
    along: Axis,
    /// The second pipe of the junction that a tee is put on.
    branch: Option<ShapeView<'a>>,
}

impl<'a> Seat<'a> {
    /// The fittings that ride on the pipe already.
    fn neighbours(&self) -> impl Iterator<Item = ShapeView<'a>> {
        let across = self.along.other().pick("x", "y");
        let held =
            self.pipe.constraints().filter(|it| it.adjustable() == 1).filter_map(|it| it.terms().next());
        held.filter(move |it| it.field().name() == across)
            .map(|position| position.shape())
            .filter(|shape| Symbol::of(shape.kind()).is_fitting())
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

    /// All that holds and watches a fitting there.
    fn ties(&self, layout: &Layout, name: &str, figure: &Figure) -> Vec<Tie> {
        let Self { pipe, along, branch } = *self;
        let (across, line, owner) = (along.other(), Figure::of(layout, pipe), pipe.name());
        let own = |axis, side| attribute_name(name, figure.field(axis, side));
        let (rides, stays) = match figure.symbol {
            Symbol::Tee => (Rule::CentreRides, Rule::CentreOn),
            _ => (Rule::BodyRides, Rule::BodyOn),
        };
        let distance = (figure.bounds().centre() - line.bounds().centre())[along];
        let offset = Some((attribute_name(name, along.pick("dx", "dy")), distance));
        let centred = Tie::equal(own(across, Side::Middle), &term(pipe, line.field(across, Side::Middle)), 0);
        let mut ties = vec![
            // A branch keeps its place while its pipe stretches, so a tee that rode would leave the junction.
            match branch {
                Some(branch) => {
                    Tie::equal(own(along, Side::Middle), &term(branch, end_field(along, false)), 0)
                }
                None => Tie { eq: rides.text(along, &[name, &owner]), offset, ..Tie::default() },
            },
            centred.one_way(own(across, Side::Low)).seating(name, &owner),
            Tie::check(stays.text(along, &[name, &owner])),
        ];
        ties.extend(square_check(pipe, across));
        ties.extend(branch.and_then(|branch| square_check(branch, along)));
        ties.extend(
            self.neighbours().map(|other| Tie::check(Rule::Apart.text(along, &[name, &other.name()]))),
        );
        ties
    }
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
        let seat = self.seat(layout, symbol, Rect::between(from, to).centre());
        let usual = symbol.catalogue().2;
        let size = match &seat {
            None if from != to => return (figure(drawn), None),
            Some(_) if from != to => drawn.size(),
            Some(Seat { along: Axis::Y, .. }) => Point([usual.0[1], usual.0[0]]),
            _ => usual,
        };
        let mut centre = drawn.centre();
        if let Some(seat @ &Seat { pipe, along, branch }) = seat.as_ref() {
            centre = Figure::of(layout, pipe).bounds().nearest(centre);
            centre[along] = match branch {
                Some(branch) => Figure::of(layout, branch).from[along],
                None => seat.vacancy(layout, centre[along], size[along], symbol == Symbol::Tee),
            };
        }
        let corner = centre - Point::from_fn(|axis| size[axis] / 2);
        (figure(Rect::between(corner, corner + size)), seat)
    }

    fn seat<'a>(&self, layout: &'a Layout, symbol: Symbol, point: Point) -> Option<Seat<'a>> {
        let mut near = self.shapes_near(layout, point, self.camera.length(ON_PIPE_PX));
        near.retain(|(_, figure)| {
            symbol.is_fitting() && figure.symbol == Symbol::Pipe && figure.from != figure.to
        });
        near.sort_by_key(|(_, figure)| figure.distance(point));
        let &(pipe, line) = near.first()?;
        let along = line.heading()?;
        let branch = near.iter().find(|(_, it)| symbol == Symbol::Tee && it.heading() == Some(along.other()));
        Some(Seat { pipe, along, branch: branch.map(|&(branch, _)| branch) })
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
        let name = self.names.fresh(layout, prefix);
        let system = seat.as_ref().map_or(system, |seat| text(seat.pipe, SYSTEM));
        let numbers =
            ["x", "y", "w", "h"].into_iter().zip([figure.from.0, figure.bounds().size().0].concat());
        let mut values: Vec<_> =
            numbers.map(|(field, number)| (field.into(), Value::Number(number))).collect();
        values.extend((!system.is_empty()).then(|| (SYSTEM.into(), Value::Text(system.into()))));
        values.extend((symbol == Symbol::Text).then(|| ("label".into(), Value::Text("Text".into()))));

        let ties = seat.map(|seat| seat.ties(layout, &name, &figure)).unwrap_or_default();
        let create = Request::Create { shape: name.clone(), kind: kind.into(), values };
        let request = Request::Batch([&[create], crate::items(&self.define_all(layout, ties))].concat());
        let placed = self.commit(host, &format!("Add {kind}"), &request);
        self.select_named(host.layout(), &[name]);
        placed
    }
}
