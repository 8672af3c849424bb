//! What one edit wrote to one shape.

use std::collections::BTreeMap;

use loft_layout::{Field, Priority, Value};
use serde::{Deserialize, Serialize};

use crate::rows::{Fact, Row};

/// Where edits do not say which gesture they belong to, one writer's numbers for a shape, at most this far apart, are
/// taken for a drag. That goes for thinning, and for listing the edits of releases that had no gestures.
const FRAME_GAP_US: u64 = 600_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Frame {
    /// The number of its gesture, if it names one.
    pub gesture: Option<u32>,
    /// In order of field.
    pub writes: Vec<Written>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Written {
    pub field: Field,
    pub value: Value,
    /// How much earlier than its row it was made, which is 0 unless that is thinned, and its part of that edit.
    pub age_us: u64,
    pub part: u32,
    /// Its own edit named it, since it was never a source.
    pub is_named: bool,
    /// It is [incidental](loft_layout::Op::Incidental).
    pub is_incidental: bool,
}

impl Written {
    pub fn priority(&self, row: Priority) -> Priority {
        Priority::new(row.time().saturating_sub(self.age_us), row.writer_number(), self.part)
    }
}

impl Row {
    /// The values that it wrote.
    pub fn values(&self) -> Vec<(&Field, &Value)> {
        match &self.fact {
            Fact::Wrote(values) => values.iter().map(|(field, value)| (field, value)).collect(),
            Fact::Frame(frame) => frame.writes.iter().map(|it| (&it.field, &it.value)).collect(),
            _ => Vec::new(),
        }
    }

    pub fn frame(&self) -> Option<&Frame> {
        if let Fact::Frame(frame) = &self.fact { Some(frame) } else { None }
    }

    pub fn gesture(&self) -> Option<u32> {
        self.frame()?.gesture
    }

    /// Whether `next` is the same drag's next frame.
    pub fn leads_to(&self, next: &Row) -> bool {
        let is_alike = matches!(
            (&self.fact, &next.fact),
            (Fact::Wrote(_), Fact::Wrote(_)) | (Fact::Frame(_), Fact::Frame(_))
        );
        let is_quick = || {
            next.at.time().abs_diff(self.at.time()) <= FRAME_GAP_US
                && self.values().into_iter().chain(next.values()).all(|it| matches!(it.1, Value::Number(_)))
        };
        is_alike
            && (self.key, self.at.writer_number(), self.gesture())
                == (next.key, next.at.writer_number(), next.gesture())
            && (self.gesture().is_some() || is_quick())
    }

    /// Adds the values that only an earlier frame wrote.
    pub fn take_in(&mut self, earlier: Row) {
        let age_us = self.at.time().saturating_sub(earlier.at.time());
        match (&mut self.fact, earlier.fact) {
            (Fact::Wrote(last), Fact::Wrote(earlier)) => take_in(last, earlier),
            (Fact::Frame(last), Fact::Frame(earlier)) => {
                let aged = earlier.writes.into_iter().map(|it| Written { age_us: it.age_us + age_us, ..it });
                let all =
                    BTreeMap::from_iter(aged.chain(last.writes.drain(..)).map(|it| (it.field.clone(), it)));
                last.writes.extend(all.into_values());
            }
            _ => {}
        }
    }
}

/// Adds to a drag's last values those that only an earlier frame wrote.
pub(crate) fn take_in(last: &mut Vec<(Field, Value)>, earlier: Vec<(Field, Value)>) {
    let all: BTreeMap<_, _> = earlier.into_iter().chain(last.drain(..)).collect();
    last.extend(all);
}
