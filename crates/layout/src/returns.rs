//! How an undo says when the values that it brings back were chosen, so that settlement can have it give way to later ones.

use rustc_hash::FxHashMap;

use crate::{AttributeView, Edit, Id, Op, Priority, ShapeView, WrittenBy};

/// For some attributes, by shape and name: the edit that chose the value which an undo is to bring back.
pub type Choices = FxHashMap<(Id, Box<str>), Priority>;

/// An undo lists no more colleagues than this, and so may give way to others.
pub(crate) const MAX_HEARD: usize = 64;

/// All that an undo says of itself.
#[derive(Clone, Debug, Default)]
pub struct Undoing {
    /// When its values were chosen.
    pub choices: Choices,
    /// It takes back its writer's edits after this time.
    pub since_us: u64,
    /// The last edit of each colleague who has been heard from since, the newest first. It gives way to nothing up to those.
    pub heard: Vec<Priority>,
}

impl Undoing {
    /// The ops that say so. A write that is not listed counts as chosen with the newest that is.
    pub(crate) fn ops(&self, edit: &Edit) -> Vec<Op> {
        let Some(&newest) = self.choices.values().max() else { return Vec::new() };
        let all = Vec::from_iter(edit.ops.iter().filter_map(|op| {
            let Op::Write { shape, field, .. } = op else { return None };
            Some(*self.choices.get(&(shape.resolve(edit.priority()), field.name().into())).unwrap_or(&newest))
        }));
        let heard = self.heard.iter().copied().filter(|it| it.writer() != edit.writer).take(MAX_HEARD);
        let step = all.first().map(|_| Op::Undoes { since_us: self.since_us, heard: heard.collect() });
        let run = |run: &[Priority]| Op::Returns { writes: run.len() as u32, chosen: run[0] };
        step.into_iter().chain(all.chunk_by(PartialEq::eq).map(run)).collect()
    }
}

impl Edit {
    /// What it says that it [undoes](Op::Undoes).
    pub fn undoes(&self) -> Option<(u64, &[Priority])> {
        self.ops.iter().rev().find_map(|op| {
            let Op::Undoes { since_us, heard } = op else { return None };
            Some((*since_us, &**heard))
        })
    }

    /// If it is an undo that says so, each of its writes with the edit that had chosen that value.
    pub fn returns(&self) -> impl Iterator<Item = (Priority, Priority)> {
        let chosen = self.ops.iter().take_while(|_| crate::takes_back(self.span().start)).filter_map(|op| {
            let &Op::Returns { writes, chosen } = op else { return None };
            Some(std::iter::repeat_n(chosen, writes as usize))
        });
        let writes = self.parts().filter(|(_, op)| matches!(op, Op::Write { .. }));
        chosen.flatten().zip(writes).map(|(chosen, (write, _))| (write, chosen))
    }
}

/// An op's edit. An undo's op stands for itself, since each of its values has an age of its own.
fn choice(op: Priority) -> Priority {
    if crate::takes_back(op) { op } else { op.with_part(0) }
}

impl AttributeView<'_> {
    /// The edit at which its write or its keep ranks. A shape's first value is nobody's choice, and ranks below all.
    pub fn chosen(&self) -> Priority {
        match self.kept().and_then(|_| self.shape().layout().solver.keep(self.attr())) {
            Some(keep) => choice(keep.rank.wish),
            None if self.has_first_value() => Priority::default(),
            None => choice(self.written()),
        }
    }
}

impl ShapeView<'_> {
    /// The edit that took away an attribute which it lacks, if one did.
    pub fn emptied(&self, name: &str) -> Option<Priority> {
        let named = self.layout().further_attrs(self.slot()).filter(|(field, _)| field.name() == name);
        named.map(|(_, attr)| self.layout().attribute_view(attr).chosen()).max()
    }
}
