//! Why a value is what it is: the path to its source, and who set that.

use loft_layout::{AttributeView, Layout, Priority, Writer, WrittenBy};
use serde::Serialize;

use super::describe::{Described, describe};
use crate::gesture::offset_of;
use crate::panel::shown;

/// A long path is given by so many steps at each end.
const STEPS_AT_EACH_END: usize = 4;
const MOST_NAMES: usize = 300;

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Why {
    /// The constraints from the attribute towards its source. `skipped` more lie in the middle.
    steps: Vec<Described>,
    skipped: usize,
    source: Source,
    /// The offset at which it rides on that, if it does.
    offset: Option<Source>,
    /// The ids of the constraints on the path, as many as can be drawn.
    path: Vec<String>,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
struct Source {
    attribute: String,
    shape: String,
    value: String,
    how: How,
    /// The writer's number, in hexadecimal.
    writer: String,
    own: bool,
    time_ms: u64,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
enum How {
    Created,
    Set,
    /// It stayed where it was when a constraint was removed.
    Kept,
    Locked,
    Frozen,
    Thawed,
}

impl Source {
    /// `lock` is the constraint that holds it, if one does.
    fn of(source: AttributeView, lock: Option<Priority>, own: &[Writer]) -> Self {
        let (how, at) = match (lock, source.kept()) {
            (Some(lock), _) => (How::Locked, lock),
            _ if let Some(freeze) = source.held_by() => (How::Frozen, freeze.id()),
            (_, Some(removal)) => (How::Kept, removal),
            _ if loft_layout::is_thawed(source.written()) => (How::Thawed, source.written()),
            _ if source.written().with_part(0) == source.shape().id().with_part(0) => {
                (How::Created, source.written())
            }
            _ => (How::Set, source.written()),
        };
        Self {
            attribute: source.name(),
            shape: source.shape().name().into(),
            value: shown(&source.value()),
            how,
            writer: format!("{:x}", at.writer().get()),
            own: own.contains(&at.writer()),
            time_ms: at.time() / 1000,
        }
    }
}

pub fn why(layout: &Layout, name: &str, own: &[Writer]) -> Option<Why> {
    let attribute = layout.attribute(name)?;
    let path: Vec<_> = attribute.derivation().collect();
    let source: AttributeView = path.iter().rev().find_map(|(_, input)| *input).unwrap_or(attribute);
    let lock = path.last().filter(|(_, input)| input.is_none()).map(|(lock, _)| lock.id());
    let offset = offset_of(attribute).map(|it| it.attribute).filter(|it| it.is_source() && *it != source);
    // Saying that one step is left out takes as much room as the step.
    let skipped = Some(path.len().saturating_sub(2 * STEPS_AT_EACH_END)).filter(|&it| it > 1).unwrap_or(0);
    let is_listed = |index: usize| !(STEPS_AT_EACH_END..STEPS_AT_EACH_END + skipped).contains(&index);
    Some(Why {
        steps: path
            .iter()
            .enumerate()
            .filter(|step| is_listed(step.0))
            .map(|(_, step)| describe(&step.0))
            .collect(),
        skipped,
        path: path.iter().take(MOST_NAMES).map(|step| step.0.name().into()).collect(),
        source: Source::of(source, lock, own),
        offset: offset.map(|offset| Source::of(offset, None, own)),
    })
}
