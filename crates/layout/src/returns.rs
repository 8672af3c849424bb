//! How an undo says when the values that it brings back were chosen, so that settlement can have it give way to later ones.

use rustc_hash::FxHashMap;

use crate::{AttributeView, Edit, Id, Op, Priority, ShapeView};

/// For some attributes, by shape and name: the edit that chose the value which an undo is to bring back.
pub type Choices = FxHashMap<(Id, Box<str>), Priority>;

/// The ops that say so for each of an edit's writes. One that is not listed counts as chosen with the newest that is.
pub(crate) fn ops_returning(edit: &Edit, choices: &Choices) -> Vec<Op> {
    let Some(&newest) = choices.values().max() else { return Vec::new() };
    let all = Vec::from_iter(edit.ops.iter().filter_map(|op| {
        let Op::Write { shape, field, .. } = op else { return None };
        Some(*choices.get(&(shape.resolve(edit.priority()), field.name().into())).unwrap_or(&newest))
    }));
    all.chunk_by(PartialEq::eq).map(|run| Op::Returns { writes: run.len() as u32, chosen: run[0] }).collect()
}

impl Edit {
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
