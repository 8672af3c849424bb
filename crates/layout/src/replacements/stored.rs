//! The reserve in snapshots and patches. It follows the posts, and takes no bytes if it is empty.

use super::{Reserve, Reserved};
use crate::columns::{Column, Reader};
use crate::edit::{is_name, require};
use crate::{DecodeError, Id, Layout};

impl Layout {
    pub(super) fn reserved(&self) -> impl Iterator<Item = &Reserved> {
        self.reserve
            .0
            .values()
            .filter(|old| old.record.shapes.iter().all(|&it| self.shapes.find(it).is_some()))
    }

    pub(crate) fn has_reserve(&self) -> bool {
        self.reserved().next().is_some()
    }

    pub(crate) fn put_reserve(&self, column: &mut Column) {
        if self.has_reserve() {
            column.put(&Vec::from_iter(self.reserved()));
        }
    }

    pub(crate) fn take_reserve(&self, column: &mut Reader) -> Result<Reserve, DecodeError> {
        let all: Vec<Reserved> = if column.rest.is_empty() { Vec::new() } else { column.take()? };
        let is_valid = |Reserved { record, removals }: &Reserved| {
            (1..=self.latest_time).contains(&record.id.time())
                && is_name(&record.name)
                && loft_solver::in_range(record.gap)
                && !removals.is_empty()
        };
        require(all.iter().all(is_valid), "a replaced constraint is past a limit or in the future")?;
        Ok(Reserve(all.into_iter().map(|old| (old.record.id, old)).collect()))
    }

    /// Takes in another layout's reserve, after its verdicts and constraints. Each test says whether one of the two had
    /// seen a constraint that was not among its live ones.
    pub(crate) fn merge_reserve(
        &mut self,
        mut theirs: Reserve,
        was_gone_here: impl Fn(&Self, Id) -> bool,
        is_gone_there: impl Fn(Id) -> bool,
    ) {
        self.reserve.0.retain(|id, _| theirs.0.contains_key(id) || !is_gone_there(*id));
        theirs.0.retain(|id, _| self.reserve.0.contains_key(id) || !was_gone_here(self, *id));
        self.keep_in_reserve(theirs);
        self.recall_reserve();
    }
}
