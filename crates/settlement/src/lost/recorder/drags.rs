//! A wide drag's frames write the same attributes, so each replaces all that the last left open. While no other edit meets
//! those writes, only the newest frame need be taken in, and that can wait for the end of the step.

use std::sync::Arc;

use loft_layout::{Edit, Id, Layout, Op, WrittenBy};
use rustc_hash::FxHashSet;

use super::Recorder;
use crate::lost::open::{Rules, writes_in};

/// Every edit is held against each, so beyond this many the oldest ends.
const MOST_DRAGS: usize = 8;

#[derive(Clone)]
pub(super) struct Drag {
    shapes: FxHashSet<Id>,
    /// Its newest frame, and whether the open writes still lack that.
    last: Arc<Edit>,
    is_waiting: bool,
}

impl Drag {
    /// Whether an edit may read or change what is watched of its attributes.
    fn is_met_by(&self, layout: &Layout, edit: &Edit) -> bool {
        let (here, writer) = (edit.priority(), self.last.writer);
        let is_dragged = |shape: Id| self.shapes.contains(&shape);
        let meets = |(id, op): (Id, &Op)| match op {
            Op::Write { shape, field, .. } => is_dragged(shape.resolve(here)) || field.is_origin(),
            Op::Create { .. } => is_dragged(id),
            Op::Delete { shape } => {
                is_dragged(shape.resolve(here)) || is_dragged(layout.raw().origin_of(shape.resolve(here)))
            }
            Op::Names(runs) => runs.iter().any(|run| run.resolve(here).start().writer() == writer),
            Op::Template(_)
            | Op::Define { .. }
            | Op::Remove { .. }
            | Op::Check { .. }
            | Op::Uncheck { .. }
            | Op::Heard { .. }
            | Op::Start { .. }
            | Op::Gesture(_)
            | Op::Intent(_)
            | Op::Incidental
            | Op::Provisos(_)
            | Op::HadRulings(_) => false,
            _ => true,
        };
        edit.writer == writer || edit.parts().any(meets)
    }
}

impl Recorder {
    /// Call it for a frame that has just been taken in, in order, if nothing but its person's open writes bears on its attributes.
    pub(super) fn begin_drag(&mut self, frame: &Arc<Edit>) {
        if self.drags.len() == MOST_DRAGS {
            let oldest = self.drags.remove(0);
            self.end_drag(oldest);
        }
        let mut last = None;
        let shapes = writes_in(frame).map(|it| it.1).filter(|&it| last.replace(it) != Some(it)).collect();
        self.drags.push(Drag { shapes, last: frame.clone(), is_waiting: false });
    }

    /// Takes a frame that writes what its writer's last one did, if that is a drag's and this names only itself. Returns whether it did.
    pub(super) fn continue_drag(&mut self, frame: &Arc<Edit>) -> bool {
        let Some(drag) = self.drags.iter_mut().find(|it| it.last.writer == frame.writer) else {
            return false;
        };
        let here = frame.priority();
        let goes_on = frame.named().all(|run| run.start().with_part(0) == here)
            && self.early.range(here..).next().is_none_or(|(first, _)| first.with_part(0) != here);
        if goes_on {
            (drag.last, drag.is_waiting) = (frame.clone(), true);
        }
        goes_on
    }

    /// Call it before any other edit is taken in.
    pub(super) fn end_drags_met_by(&mut self, layout: &Layout, edit: &Edit) {
        let met = Vec::from_iter(self.drags.extract_if(.., |it| it.is_met_by(layout, edit)));
        met.into_iter().for_each(|it| self.end_drag(it));
    }

    /// Call it before anything else in a step reads or changes the open writes.
    pub(super) fn end_drags(&mut self) {
        std::mem::take(&mut self.drags).into_iter().for_each(|it| self.end_drag(it));
    }

    fn end_drag(&mut self, drag: Drag) {
        if drag.is_waiting {
            self.open.take_writes(&drag.last, Rules::Level8, true);
        }
    }
}
