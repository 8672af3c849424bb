//! A pipe's length is no linear sum, so a relation is enforced on the distance between its ends along the one axis that it runs on.

use loft_layout::raw::Statement;
use loft_layout::{Layout, Mention, ShapeView, Value, attribute_name, replacing_lengths};

/// The attributes of a pipe's two ends along one axis, the greater first.
type Run = [Mention; 2];

/// An equation with each pipe's length spelled out, as a check has it.
pub fn with_lengths(layout: &Layout, eq: &str) -> String {
    Statement::new(eq).ok().and_then(|it| layout.with_lengths(&it)).unwrap_or_else(|| eq.into())
}

/// The axes along which a pipe's ends are apart, the furthest last.
fn runs_of(pipe: ShapeView, is_in_space: bool) -> Vec<Run> {
    let at = |field| if let Some(Value::Number(number)) = pipe.value(field) { number } else { 0 };
    let mut axes = vec![["x2", "x1"], ["y2", "y1"], ["z2", "z1"]];
    axes.truncate(2 + usize::from(is_in_space));
    axes.retain(|[to, from]| at(to) != at(from));
    axes.sort_by_key(|[to, from]| at(to).abs_diff(at(from)));
    axes.iter_mut().for_each(|ends| ends.sort_by_key(|it| std::cmp::Reverse(at(it))));
    axes.into_iter().map(|ends| ends.map(|field| (pipe.name().into(), field.into()))).collect()
}

fn distance([to, from]: &[Mention; 2]) -> String {
    format!("(({} - {}))", attribute_name(&to.0, &to.1), attribute_name(&from.0, &from.1))
}

/// An equation with the length of each pipe that runs along one axis as the distance between its ends, and those ends.
pub fn straightened(layout: &Layout, eq: &str) -> (String, Vec<Mention>) {
    let mut ends = Vec::new();
    let eq = replacing_lengths(eq, |pipe, is_in_space| {
        let [run] = &runs_of(layout.shape(pipe)?, is_in_space)[..] else { return None };
        ends.extend_from_slice(run);
        Some(distance(run))
    });
    (eq, ends)
}

/// The same between the ends that were noted then, however the pipes run now. A bound from before level 9 has none noted, and
/// takes each pipe the way that it mostly runs.
pub fn straightened_between(layout: &Layout, eq: &str, ends: &[Mention]) -> String {
    replacing_lengths(eq, |pipe, is_in_space| match ends.as_chunks().0.iter().find(|it| it[0].0 == pipe) {
        Some(run) => Some(distance(run)),
        None => runs_of(layout.shape(pipe)?, is_in_space).last().map(distance),
    })
}
