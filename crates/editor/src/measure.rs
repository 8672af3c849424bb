//! A pipe's length in the inspector. Typing one moves an end along the pipe.

use loft_layout::{Id, Request, ShapeView, Value, format_mm};
use loft_piping::{HEIGHTS, ShapePiping};

use crate::figure::term;
use crate::length::parse_length;
use crate::lift::{Heights, lifting};
use crate::{Editor, Host, count};

/// Each pipe that is given a length takes a trial and an edit.
const MOST_AT_ONCE: usize = 1_000;
/// Each coordinate of a slanting pipe's end is rounded, so its length can miss by this many micrometres.
const SLACK: u64 = 1;

/// A pipe's start and end along each axis, with their fields. `None` if any is an error.
fn ends(pipe: ShapeView) -> Option<Vec<[(&'static str, i64); 2]>> {
    let read = |field| match pipe.value(field) {
        Some(Value::Number(at)) => Some((field, at)),
        // A height that is left out is 0.
        None => Some((field, 0)),
        _ => None,
    };
    pipe.measured_between()?.into_iter().map(|[from, to]| Some([read(from)?, read(to)?])).collect()
}

/// In half micrometres, rounded down.
fn halves(ends: &[[(&str, i64); 2]]) -> i128 {
    ends.iter().map(|[from, to]| i128::from(2 * (to.1 - from.1)).pow(2)).sum::<i128>().isqrt()
}

/// What `P.length` gives, if the shape has one.
pub(crate) fn length(pipe: ShapeView) -> Option<Value> {
    pipe.measured_between()?;
    Some(ends(pipe).map_or(Value::Error, |ends| Value::Number(((halves(&ends) + 1) / 2) as i64)))
}

/// The edit that moves one end, 0 or 1, to a distance from the other.
fn stretching(pipe: ShapeView, end: usize, wanted: i64) -> Option<Request> {
    let ends = ends(pipe)?;
    let now = ends.iter().map(|[from, to]| ((to.1 - from.1) as f64).powi(2)).sum::<f64>().sqrt();
    let write = |pair: &[(&str, i64); 2]| {
        let ((field, at), (_, fixed)) = (pair[end], pair[1 - end]);
        let place = fixed + ((at - fixed) as f64 / now * wanted as f64).round() as i64;
        (at != fixed).then(|| (term(pipe, field), Value::Number(place)))
    };
    Some(Request::Set { values: ends.iter().filter_map(write).collect() }).filter(|_| now > 0.0)
}

impl Editor {
    pub(crate) fn set_length(&mut self, host: &mut impl Host, pipe: &str, typed: &str) -> bool {
        let request = parse_length(typed).and_then(|wanted| lengthening(host, pipe, wanted));
        self.commit_parsed(host, "Change length", request)
    }

    /// The same for several in turn, as one step. It says how many have that length then, unless none could be given it.
    pub(crate) fn set_lengths(&mut self, host: &mut impl Host, pipes: &[Id], typed: &str) -> Option<usize> {
        let too_many = || format!("at most {} can be given a length at once", count(MOST_AT_ONCE, "pipe"));
        let wanted = if pipes.len() > MOST_AT_ONCE { Err(too_many()) } else { parse_length(typed) };
        let (mut is_done, mut cause) = (false, wanted.clone().err());
        for (&pipe, &wanted) in pipes.iter().zip(wanted.iter().cycle()) {
            let name = host.layout().shape_with(pipe).map(|it| it.name().into_owned()).unwrap_or_default();
            match lengthening(host, &name, wanted) {
                Ok(request) => is_done |= self.attempt_in_order(host, &request, None),
                Err(message) => _ = cause.get_or_insert(message),
            }
        }
        self.history.close("Change length");
        if let Some(cause) = cause.filter(|_| !is_done) {
            self.commit_parsed(host, "", Err(cause));
        }
        let wanted = wanted.ok().filter(|_| is_done)?;
        Some(
            pipes
                .iter()
                .filter(|&&it| host.layout().shape_with(it).is_some_and(|it| is_as_long(it, wanted)))
                .count(),
        )
    }
}

fn is_as_long(pipe: ShapeView, wanted: i64) -> bool {
    matches!(length(pipe), Some(Value::Number(got)) if got.abs_diff(wanted) <= SLACK)
}

/// The edit that moves the pipe's end, or else its start, if that gives the length and leaves the other where it is.
fn lengthening(host: &mut impl Host, pipe: &str, wanted: i64) -> Result<Request, String> {
    if wanted <= 0 {
        return Err("a pipe’s length must be more than 0".into());
    }
    let cause = match host.layout().shape(pipe).and_then(|it| stretching(it, 1, wanted)) {
        Some(_) => "its ends are locked, frozen or tied to each other",
        None => "it has no direction yet, so place its ends",
    };
    let found = [1, 0].into_iter().find_map(|end| fitting_stretch(host, pipe, end, wanted));
    found.ok_or_else(|| format!("{pipe} cannot be made {} long: {cause}", format_mm(wanted)))
}

fn fitting_stretch(host: &mut impl Host, pipe: &str, end: usize, wanted: i64) -> Option<Request> {
    let other_end = |pipe: ShapeView| Some(Vec::from_iter(ends(pipe)?.iter().map(|pair| pair[1 - end].1)));
    let shape = host.layout().shape(pipe)?;
    let (request, stays) = (stretching(shape, end, wanted)?, other_end(shape));
    let request = taking_joints_along(host, pipe, end, request)?;
    let mut fits = false;
    _ = host.foresee(&request, &mut |layout| {
        fits = layout.shape(pipe).is_some_and(|it| is_as_long(it, wanted) && other_end(it) == stays);
    });
    fits.then_some(request)
}

/// The same stretch, with the heights that must follow the end if it rises or falls.
fn taking_joints_along(host: &mut impl Host, pipe: &str, end: usize, stretch: Request) -> Option<Request> {
    let Request::Set { mut values } = stretch else { return Some(stretch) };
    let shape = host.layout().shape(pipe)?;
    let own = term(shape, HEIGHTS[end]);
    if let Some((_, Value::Number(height))) = values.pop_if(|(name, _)| *name == own) {
        let stay = Heights::from([((shape.id(), 1 - end), shape.run()?.0[1 - end][2])]);
        let wanted = Heights::from([((shape.id(), end), height)]);
        let Request::Set { values: heights } = lifting(host, &wanted, &stay).ok()? else { return None };
        values.extend(heights);
    }
    Some(Request::Set { values })
}
