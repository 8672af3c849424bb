//! What an edit is about to displace or delete, and how much of that its author had seen.

use std::sync::Arc;

use loft_solver::Attr;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::{Field, Id, Layout, Op, Priority, Request, ShapeView, Value, Writer, WrittenBy};

/// The edits that a layout had applied at some moment.
#[derive(Clone, Debug, Default)]
pub struct Sight {
    times: Arc<FxHashMap<Writer, u64>>,
}

impl Sight {
    /// Whether it had an edit that `layout` has now. One whose writer is retired and forgotten is long past.
    pub fn includes(&self, layout: &Layout, priority: Priority) -> bool {
        match self.times.get(&priority.writer()) {
            Some(&time) => priority.time() <= time,
            None => !layout.writers.contains_key(&priority.writer()),
        }
    }
}

/// A write, and the value that it showed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stake {
    pub shape: Id,
    pub field: Field,
    pub priority: Priority,
    pub value: Value,
}

/// What has become of a write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Source,
    /// Its attribute follows a constraint, to the same value.
    Follows,
    Fallen,
}

/// A shape as it was just before it was deleted.
#[derive(Clone)]
pub(crate) struct Remains {
    pub name: String,
    /// Its creation, and then its constraints and checks.
    pub remake: Vec<Request>,
}

#[derive(Default)]
pub(crate) struct Stakes {
    /// What the author has seen, if that is less than the layout holds.
    pub sight: Option<Sight>,
    /// The shapes deleted, if they are wanted.
    pub remains: Option<Vec<(Id, Remains)>>,
    pub writes: Vec<Stake>,
    /// The checks that go with deleted shapes, and the writes that are replaced but had ceased to show.
    pub others: Vec<Priority>,
    visited: FxHashSet<Attr>,
}

impl Stakes {
    pub fn with_remains(sight: Option<Sight>) -> Self {
        Self { sight, remains: Some(Vec::new()), ..Self::default() }
    }

    /// Notes the writes that may give way if an attribute is written or computed. Solve first.
    pub fn add(&mut self, layout: &Layout, edit: Priority, attr: Attr) {
        if !layout.solver.is_source(attr) {
            self.add_write(layout, edit, attr);
        }
        for source in layout.solver.sources_behind(attr, &mut self.visited) {
            self.add_write(layout, edit, source);
        }
    }

    /// The same for all the attributes of a shape.
    pub fn add_shape(&mut self, layout: &Layout, edit: Priority, shape: u32) {
        layout.shapes.attrs(shape).for_each(|(_, attr)| self.add(layout, edit, attr));
    }

    /// Notes a shape that is about to be deleted. Solve first.
    pub fn add_deleted(&mut self, layout: &Layout, edit: Priority, shape: u32) {
        layout.shapes.attrs(shape).for_each(|(_, attr)| self.add_write(layout, edit, attr));
        self.others.extend(layout.checks.on(shape).into_iter().map(|check| layout.checks.get(check).id));
        if let Some(remains) = &mut self.remains {
            remains.push((layout.shapes.id(shape), layout.remains(shape)));
        }
    }

    /// Whoever can name a shape has seen the edit that made it, so its first values are never at stake.
    pub fn add_write(&mut self, layout: &Layout, edit: Priority, attr: Attr) {
        let (written, priority) = layout.solver.written(attr);
        let shape = layout.shapes.id(layout.solver.owner(attr));
        if ![edit, shape.with_part(0)].contains(&priority.with_part(0)) && !layout.is_unwritten(attr) {
            if layout.solver.is_source(attr) || layout.solver.value(attr) == written {
                let field = layout.place(attr).1.clone();
                self.writes.push(Stake { shape, field, priority, value: layout.shown(attr) });
            } else {
                self.others.push(priority);
            }
        }
    }

    /// Leaves only the writes that have been displaced. Solve first.
    pub fn settle(&mut self, layout: &Layout) {
        self.writes.retain(|stake| layout.fate(stake) != Fate::Source);
    }

    /// The ops by which an edit names those that it knowingly displaced.
    pub fn names(&self, layout: &Layout, edit: Priority) -> Vec<Op> {
        let writes = self.writes.iter().map(|stake| (stake.priority, layout.fate(stake) == Fate::Follows));
        let seen = writes.chain(self.others.iter().map(|&other| (other, false)));
        let seen = seen.map(|(other, only_tied)| (other.with_part(0), only_tied)).filter(|&(other, _)| {
            other.writer() != edit.writer()
                && self.sight.as_ref().is_none_or(|sight| sight.includes(layout, other))
        });
        let mut seen: Vec<_> = seen.collect();
        seen.sort_unstable();
        seen.dedup_by_key(|&mut (other, _)| other);
        seen.into_iter().map(|(other, only_tied)| saw(edit, other, only_tied)).collect()
    }
}

/// The op by which an edit names an earlier one. `only_tied` if it left that one's values as they were, but as followers.
pub(super) fn saw(edit: Priority, other: Priority, only_tied: bool) -> Op {
    let tag = (other.writer_number() as u8) << 1 | u8::from(only_tied);
    Op::Saw { age_us: edit.time().saturating_sub(other.time()), tag }
}

impl Layout {
    /// The edits that it has applied by now.
    pub fn sight(&self) -> Sight {
        let times = self.writers.iter().map(|(&writer, progress)| (writer, progress.time)).collect();
        Sight { times: Arc::new(times) }
    }

    /// Solve first.
    pub(super) fn fate(&self, write: &Stake) -> Fate {
        let shows =
            |&attr: &Attr| self.solver.written(attr).1 == write.priority && self.shown(attr) == write.value;
        match self.attr_of(write.shape, &write.field).filter(shows) {
            Some(attr) if self.solver.is_source(attr) => Fate::Source,
            Some(_) => Fate::Follows,
            None => Fate::Fallen,
        }
    }

    pub(super) fn remains(&self, shape: u32) -> Remains {
        let shape = self.shape_at(shape).expect("the shape is live");
        Remains { name: shape.name().into(), remake: shape.remake() }
    }
}

impl ShapeView<'_> {
    /// The requests that would make it again with its constraints and checks. Where a constraint may move it, it is
    /// the follower, so that its return moves little else.
    pub fn remake(&self) -> Vec<Request> {
        let ties = self.constraints().map(|constraint| {
            let mut adjustable = constraint.terms().take(constraint.adjustable());
            constraint.request_for(adjustable.find(|term| term.shape().slot() == self.slot()))
        });
        [self.request()].into_iter().chain(ties).chain(self.checks().map(|check| check.request())).collect()
    }
}
