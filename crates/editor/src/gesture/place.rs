//! Placing a symbol from the palette.

use loft_layout::{Layout, Request, ShapeView, Value, attribute_name};

use crate::figure::{Figure, SYSTEM, Symbol, end_field, term, text};
use crate::geometry::{Axis, Point, Rect, Side};
use crate::ties::{Tie, ride};
use crate::{Editor, Host};

/// A fitting that is placed this near a pipe goes on it.
const ON_PIPE_PX: f64 = 8.0;

impl Editor {
    /// Where a symbol would go for a drag between two points, or a click, and the pipe that it would ride on.
    pub(crate) fn placement<'a>(
        &self,
        layout: &'a Layout,
        symbol: Symbol,
        [from, to]: [Point; 2],
    ) -> (Figure, Option<(ShapeView<'a>, Axis)>) {
        let round = |point: Point| Point::from_fn(|axis| self.camera.round(point[axis]));
        let figure =
            |Rect { min, max }| Figure { symbol, colour: 0, from: min, to: max, bore: 0, broken: false };
        if from != to {
            let across = (to - from).major_axis().other();
            let to = if symbol == Symbol::Frame { to.with(across, from[across]) } else { to };
            return (figure(Rect::between(round(from), round(to))), None);
        }
        let (mut centre, mut size) = (round(from), symbol.catalogue().2);
        let is_fitting = matches!(symbol, Symbol::Valve | Symbol::Flange | Symbol::Tee);
        let near = self.shapes_near(layout, from, self.camera.length(ON_PIPE_PX)).into_iter();
        let pipes = near.filter(|(_, figure)| is_fitting && figure.symbol == Symbol::Pipe);
        let pipe = pipes.min_by_key(|(_, figure)| figure.distance(from)).and_then(|(pipe, figure)| {
            let along = figure.heading()?;
            centre = figure.bounds().nearest(centre);
            if let Some(branch) = self.branch_at(layout, symbol, from, along) {
                centre = centre.with(along, Figure::of(layout, branch).from[along]);
            }
            size = along.pick(size, Point([size.0[1], size.0[0]]));
            Some((pipe, along))
        });
        let corner = centre - Point::from_fn(|axis| size[axis] / 2);
        (figure(Rect::between(corner, corner + size)), pipe)
    }

    /// The second pipe of the junction that a tee is put on, when the first runs `along`.
    fn branch_at<'a>(
        &self,
        layout: &'a Layout,
        symbol: Symbol,
        point: Point,
        along: Axis,
    ) -> Option<ShapeView<'a>> {
        let near = self.shapes_near(layout, point, self.camera.length(ON_PIPE_PX)).into_iter();
        let branches = near.filter(|(_, figure)| {
            symbol == Symbol::Tee && figure.symbol == Symbol::Pipe && figure.heading() == Some(along.other())
        });
        branches.min_by_key(|(_, figure)| figure.distance(point)).map(|(pipe, _)| pipe)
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
        let (figure, pipe) = self.placement(layout, symbol, points);
        let (kind, prefix, _) = symbol.catalogue();
        let name = self.names.fresh(layout, prefix);
        let system = pipe.map_or(system, |(pipe, _)| text(pipe, SYSTEM));
        let numbers =
            ["x", "y", "w", "h"].into_iter().zip([figure.from.0, figure.bounds().size().0].concat());
        let mut values: Vec<_> =
            numbers.map(|(field, number)| (field.into(), Value::Number(number))).collect();
        values.extend((!system.is_empty()).then(|| (SYSTEM.into(), Value::Text(system.into()))));
        values.extend((symbol == Symbol::Text).then(|| ("label".into(), Value::Text("Text".into()))));

        let mut ties = Vec::new();
        if let Some((pipe, along)) = pipe {
            let across = along.other();
            let line = Figure::of(layout, pipe);
            // A branch keeps its place while its pipe stretches, so a tee that rode would leave the junction.
            ties.push(match self.branch_at(layout, symbol, points[0], along) {
                Some(branch) => {
                    let own = attribute_name(&name, figure.field(along, Side::Middle));
                    Tie::equal(own, &term(branch, end_field(along, false)), 0)
                }
                None => ride(&name, &figure, pipe, &line, along),
            });
            let own = |side| attribute_name(&name, figure.field(across, side));
            let centred = Tie::equal(own(Side::Middle), &term(pipe, line.field(across, Side::Middle)), 0);
            ties.push(centred.one_way(own(Side::Low)));
        }
        let create = Request::Create { shape: name.clone(), kind: kind.into(), values };
        let request = Request::Batch([&[create], crate::items(&self.define_all(layout, ties))].concat());
        let placed = self.commit(host, &format!("Add {kind}"), &request);
        self.select_named(host.layout(), &[name]);
        placed
    }
}
