//! Where each value that a change altered is to go from where it is now.

use loft_difference::{Aim, Kept, attribute_of, value_of};
use loft_layout::{Field, Id, Layout, Priority, ShapeView, Value};
use loft_piping::{HEIGHTS, OFFSETS, SEAT};
use rustc_hash::FxHashMap;

use super::rounding::even_out;
use super::since::{Aftermath, Placing};

/// What is to become of the values. Each text goes on from an attribute's name.
#[derive(Default)]
pub(super) struct Courses {
    pub aims: Vec<Aim>,
    pub kept: Vec<Kept>,
    /// The later work on some of the aims.
    pub work: FxHashMap<(Id, Field), String>,
}

enum Course {
    /// To a value, perhaps in spite of some work.
    To(Value, Option<String>),
    Kept(String),
    /// Wherever the values that it is computed from take it.
    Follows,
}

pub(super) fn courses(
    aims: impl Iterator<Item = (Aim, Aftermath)>,
    now: &Layout,
    reversal: Option<Priority>,
    user_of: &dyn Fn(Priority) -> String,
) -> Courses {
    let (mut courses, mut shifted) = (Courses::default(), Vec::new());
    for (aim, aftermath) in aims {
        let Some(shape) = now.shape_by(aim.shape.1) else { continue };
        match course(&aim, aftermath, shape, reversal, user_of) {
            Course::To(to, work) => {
                courses.work.extend(work.map(|it| ((shape.id(), aim.field.clone()), it)));
                let is_shifted = to != aim.to || value_of(shape, &aim.field) != aim.from;
                shifted.extend(attribute_of(shape, &aim.field).filter(|_| is_shifted).map(|it| it.attr()));
                courses.aims.push(Aim { to, ..aim });
            }
            Course::Kept(why) => courses.kept.push(Kept { shape: shape.handle(), field: aim.field, why }),
            Course::Follows => {}
        }
    }
    even_out(&mut courses.aims, shifted, now);
    courses
}

/// Only a position or a size is a sum of distances. A height is a position, and so is a place on another shape. Any other value is
/// one that somebody chose.
pub(crate) fn goes_by_distance(field: &Field) -> bool {
    match field {
        Field::Number(name) => [&HEIGHTS[..], &OFFSETS, &[SEAT]].iter().any(|it| it.contains(&&**name)),
        _ => crate::effect::is_length(field) && *field != Field::Bore,
    }
}

fn course(
    aim: &Aim,
    Aftermath { settled, distance, overridden_by, placed_by }: Aftermath,
    shape: ShapeView,
    reversal: Option<Priority>,
    user_of: &dyn Fn(Priority) -> String,
) -> Course {
    let (value, placer) = (value_of(shape, &aim.field), placed_by.map(|(by, _)| user_of(by.0)));
    match (&value, settled, [&aim.from, &aim.to]) {
        (&Value::Number(live), Some(Value::Number(settled)), [Value::Number(_), Value::Number(_)])
            if goes_by_distance(&aim.field) =>
        {
            let placed = placer.zip(placed_by).map(|(user, (_, how))| match how {
                Placing::Set => format!("has since been set or tied by {user}"),
                Placing::Unaware => format!("has since been moved by {user}, from where it no longer was"),
                Placing::ThroughSum => format!("has a part in a sum that {user} has since moved"),
                Placing::Shared => {
                    "may also have been moved by other offline edits that arrived with this".into()
                }
                Placing::Returned => {
                    format!("has since been deleted, and brought back at another value by {user}")
                }
            });
            if let Some(user) = overridden_by.map(|by| user_of(by.0)) {
                return Course::Kept(format!("has since been moved by {user}, from where it no longer was"));
            }
            if distance == 0 || live == settled.saturating_sub(distance) {
                return Course::To(value, placed);
            }
            if let Some(user) = reversal.filter(|_| live != settled).map(user_of) {
                return Course::Kept(format!(
                    "may have been moved back by {user}'s take-back or undo, which is not settled yet"
                ));
            }
            let unsettled =
                (live != settled).then(|| "has just changed, by an edit that is not settled yet".into());
            Course::To(Value::Number(live.saturating_sub(distance)), placed.or(unsettled))
        }
        _ if value == aim.to || value == aim.from && placer.is_none() => Course::To(aim.to.clone(), None),
        // It goes wherever the shape's own aim needs it.
        _ if attribute_of(shape, &aim.field).is_some_and(loft_authoring::is_wanted) => Course::Follows,
        _ => match placer {
            Some(user) => Course::Kept(format!("has since been set by {user}")),
            None if attribute_of(shape, &aim.field).is_some_and(|it| !it.is_source()) => Course::Follows,
            None => Course::Kept("has since been set".into()),
        },
    }
}
