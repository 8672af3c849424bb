//! Heights and risers.
//!
//! No constraint ties heights, so none can close a loop. A gesture writes all the heights that must change together, and if
//! a colleague's leaves two joined ends apart, that is a problem.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Layout, Reading, Request, ShapeView, Value, attribute_name};
use loft_piping::spec::{SPEC, spec_of};
use loft_piping::{DECLARATIONS, ROUNDING, Run, ShapePiping};

use crate::figure::{Figure, SYSTEM, Symbol, end_field, term, text};
use crate::geometry::{AXES, Point};
use crate::gesture::{port_at, unwatching};
use crate::length::parse_length;
use crate::lift::{Heights, lifting, tied};
use crate::ties::Tie;
use crate::{Editor, Host};

const TURNED_OFF: &str = "heights are not turned on in this layout: see Specifications in the menu";

/// The height at which a run leaves a shape at a point, if that has one. A riser is left from an end that is free.
pub fn height_at(shape: ShapeView, at: Point) -> Option<i64> {
    if shape.kind() != PIPE_KIND {
        return shape.height();
    }
    let run = shape.run()?;
    run.height_at(at.0).or(Some(run.0[usize::from(free_end(shape) != Some(false))][2]))
}

/// Whether the end of a pipe that is joined to nothing is its last, if it has one.
pub fn free_end(pipe: ShapeView) -> Option<bool> {
    pipe.ends().filter(|end| !end.is_joined()).last()?.is_last()
}

/// The specification of a pipe, or of the first pipe of a fitting.
pub fn spec_at(shape: ShapeView) -> Option<(String, Value)> {
    let fitting = Symbol::of(shape.kind()).is_fitting().then_some(shape);
    let pipes =
        [shape].into_iter().chain(fitting.into_iter().flat_map(tied)).filter(|it| it.kind() == PIPE_KIND);
    pipes.filter_map(spec_of).next().map(|name| (SPEC.into(), Value::Text(name.into())))
}

/// The pipe that an end is tied to and is above or below, and its height there.
fn step_from(pipe: ShapeView, last: bool) -> Option<(ShapeView, i64)> {
    let [x, y, z] =
        pipe.run().filter(|it| pipe.layout().reads(Reading::Heights) && !it.is_riser())?.0[usize::from(last)];
    let (end, layout) = (pipe.ends().nth(last.into())?, pipe.layout());
    let is_here = |it: &ShapeView| {
        Figure { bore: 0, ..Figure::of(layout, *it) }.distance(Point([x, y])) <= ROUNDING
            && AXES.iter().any(|&axis| crate::gesture::is_tied(pipe, end_field(axis, last), &it.name()))
    };
    end.hosts().all(|it| it.kind() != PIPE_KIND).then_some(())?;
    let steps = tied(pipe)
        .filter(|it| it.kind() == PIPE_KIND)
        .filter(is_here)
        .filter_map(|it| Some((it, height_at(it, Point([x, y]))?)));
    steps.filter(|it| (it.1 - z).abs() > ROUNDING).min_by_key(|it| (it.1 - z).abs())
}

impl Editor {
    /// Gives the selected pipes a height: at their starts, at their ends, or with neither named, all along.
    pub(crate) fn set_height(&mut self, host: &mut impl Host, last: Option<bool>, typed: &str) -> bool {
        let request = parse_length(typed).and_then(|height| {
            let (layout, mut wanted, mut stay) = (host.layout(), Heights::new(), Heights::new());
            let pipes = self.selection.shapes(layout).into_iter().filter(|it| it.kind() == PIPE_KIND);
            for pipe in pipes.filter(|it| last.is_some() || !it.run().is_some_and(Run::is_riser)) {
                for end in 0..2 {
                    match last.is_none_or(|last| usize::from(last) == end) {
                        true => _ = wanted.insert((pipe.id(), end), height),
                        false => stay.extend(pipe.run().map(|run| ((pipe.id(), end), run.0[end][2]))),
                    }
                }
            }
            match wanted.is_empty() {
                _ if !layout.would_read(Reading::Heights) => Err(TURNED_OFF.into()),
                true => Err("select pipes that are not risers, or give a riser’s ends their heights".into()),
                false => lifting(host, &wanted, &stay),
            }
        });
        self.commit_parsed(host, "Change height", request)
    }

    /// Puts a riser on an end of the selected pipe, and selects it. It goes to the pipe that the end is above or below, or
    /// from a free end to the height that was typed.
    pub(crate) fn add_riser(&mut self, host: &mut impl Host, typed: &str) -> bool {
        let layout = host.layout();
        let Some(pipe) = self.selection.only(layout).filter(|it| it.kind() == PIPE_KIND) else {
            return false;
        };
        let step = [true, false].into_iter().find(|&last| step_from(pipe, last).is_some());
        let end = match (step, free_end(pipe)) {
            _ if !layout.would_read(Reading::Heights) => Err(TURNED_OFF.into()),
            (Some(last), _) => Ok((last, None)),
            (None, Some(last)) => parse_length(typed).map(|height| (last, Some(height))),
            (None, None) => {
                Err(format!("both ends of {} are joined, and a riser needs a free one", pipe.name()))
            }
        };
        let name = pipe.name().into_owned();
        self.end_drag();
        let riser = end.and_then(|(last, height)| self.raise(host, &name, last, height));
        self.history.close("Add riser");
        match riser {
            Ok(riser) => {
                riser.inspect(|it| self.select_named(host.layout(), std::slice::from_ref(it))).is_some()
            }
            Err(message) => self.commit_parsed(host, "", Err(message)),
        }
    }

    /// Joins a pipe's end to what it is above or below, if there is such a thing, in the open step.
    pub(crate) fn bridge(&mut self, host: &mut impl Host, pipe: &str, last: bool) {
        if host.layout().shape(pipe).is_some_and(|it| step_from(it, last).is_some()) {
            _ = self.raise(host, pipe, last, None);
        }
    }

    /// Makes a riser in the open step, and gives its id unless the layout has refused it.
    fn raise(
        &mut self,
        host: &mut impl Host,
        pipe: &str,
        last: bool,
        height: Option<i64>,
    ) -> Result<Option<String>, String> {
        let layout = host.layout();
        let (Some(shape), name) = (layout.shape(pipe), self.names.fresh(layout, "P")) else {
            return Ok(None);
        };
        let [x, y, z] = shape.run().ok_or("its place is an error")?.0[usize::from(last)];
        let step = step_from(shape, last);
        let to = height
            .or(step.map(|it| it.1))
            .filter(|&to| to != z)
            .ok_or("a riser must lead to another height")?;
        let numbers = ["x1", "y1", "z1", "x2", "y2", "z2", "bore"].into_iter();
        let numbers = numbers.zip([x, y, z, x, y, to, Figure::of(layout, shape).bore]);
        let mut values = Vec::from_iter(numbers.map(|(field, it)| (field.into(), Value::Number(it))));
        let reason = text(shape, DECLARATIONS[usize::from(last)]);
        let texts = [(SYSTEM, text(shape, SYSTEM)), ("part", text(shape, "part")), (DECLARATIONS[1], reason)];
        values.extend(
            texts
                .into_iter()
                .filter(|it| !it.1.is_empty())
                .map(|(field, it)| (field.into(), Value::Text(it.into()))),
        );
        values.extend(spec_at(shape));

        let own = |axis, last| attribute_name(&name, end_field(axis, last));
        let [across, down] =
            AXES.map(|axis| Tie::equal(own(axis, false), &term(shape, end_field(axis, last)), 0));
        let mut ties = vec![across.joining(&name, false, pipe), down.joining(pipe, last, &name)];
        let port = step.and_then(|(other, _)| port_onto(layout, other, Point([x, y])));
        ties.extend(port.iter().flat_map(|it| it.joints(&name, true)));
        let free =
            AXES.into_iter().filter(|&axis| port.as_ref().is_none_or(|it| it.terms[axis as usize].is_none()));
        ties.extend(free.map(|axis| Tie::equal(own(axis, true), &own(axis, false), 0)));
        let mut requests = vec![Request::Create { shape: name.clone(), kind: PIPE_KIND.into(), values }];
        if let Some(end) = shape.ends().nth(last.into()).filter(|_| step.is_none()) {
            requests.extend(
                end.declaring("").filter(|_| !reason.is_empty()).map(|it| Request::Set { values: vec![it] }),
            );
            requests.extend(unwatching(layout, end));
        }
        Ok(self.tie_up(host, &requests, ties).then_some(name))
    }
}

/// The place on a pipe that is at a point.
pub fn port_onto(layout: &Layout, pipe: ShapeView, at: Point) -> Option<crate::gesture::Port> {
    let mut port = port_at(layout, pipe, at)?;
    if pipe.run().is_some_and(Run::is_riser) {
        port.terms = AXES.map(|axis| Some(format!("A.{}", end_field(axis, free_end(pipe) != Some(false)))));
        port.heading = None;
    }
    Some(port)
}
