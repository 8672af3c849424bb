//! A pipe's length in the inspector. Typing one moves an end along the pipe.

use loft_layout::{Request, ShapeView, Value, format_mm};

use crate::figure::term;
use crate::length::parse_length;
use crate::{Editor, Host};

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
    /// Moves the pipe's end, or else its start, if that gives the length and leaves the other where it is.
    pub(crate) fn set_length(&mut self, host: &mut impl Host, pipe: &str, typed: &str) -> bool {
        let request = parse_length(typed).and_then(|wanted| {
            if wanted <= 0 {
                return Err("a pipe’s length must be more than 0".into());
            }
            let cause = match host.layout().shape(pipe).and_then(|it| stretching(it, 1, wanted)) {
                Some(_) => "its ends are locked, frozen or tied to each other",
                None => "it has no direction yet, so place its ends",
            };
            let found = [1, 0].into_iter().find_map(|end| fitting_stretch(host, pipe, end, wanted));
            found.ok_or_else(|| format!("{pipe} cannot be made {} long: {cause}", format_mm(wanted)))
        });
        let sight = self.history.end_typing();
        self.history.enter(sight.filter(|_| request.is_ok()));
        self.commit_parsed(host, "Change length", request)
    }
}

fn fitting_stretch(host: &mut impl Host, pipe: &str, end: usize, wanted: i64) -> Option<Request> {
    let other_end = |pipe: ShapeView| Some(Vec::from_iter(ends(pipe)?.iter().map(|pair| pair[1 - end].1)));
    let shape = host.layout().shape(pipe)?;
    let (request, stays) = (stretching(shape, end, wanted)?, other_end(shape));
    let mut fits = false;
    _ = host.foresee(&request, &mut |layout| {
        fits = layout.shape(pipe).is_some_and(|it| {
            let is_right = matches!(length(it), Some(Value::Number(got)) if got.abs_diff(wanted) <= SLACK);
            is_right && other_end(it) == stays
        });
    });
    fits.then_some(request)
}
