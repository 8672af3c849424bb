//! The reserve in snapshots and patches. It follows the posts, and takes no bytes if it is empty and nothing follows.

use super::{Reserve, Reserved};
use crate::columns::{Column, Reader};
use crate::edit::{is_name, require};
use crate::{DecodeError, Id, Layout};

impl Layout {
    pub(super) fn reserved(&self) -> impl Iterator<Item = &Reserved> {
        self.reserve
            .replaced
            .values()
            .filter(|old| old.record.shapes.iter().all(|&it| self.shapes.find(it).is_some()))
    }

    pub(crate) fn shapes_of_replaced_constraints(&self) -> impl Iterator<Item = Id> {
        self.reserved().filter(|old| !old.is_check).flat_map(|old| old.record.shapes.iter().copied())
    }

    pub(crate) fn has_reserve(&self) -> bool {
        self.reserved().next().is_some() || !self.reserve.premises.is_empty()
    }

    /// Whether anything is stored after the posts.
    pub(crate) fn has_sequel_to_posts(&self) -> bool {
        self.has_reserve() || self.one_value_us.is_some() || self.readings_us != [None; 2]
    }

    pub(crate) fn put_reserve(&self, column: &mut Column) {
        if self.has_sequel_to_posts() {
            column.put(&(Vec::from_iter(self.reserved()), &self.reserve.premises));
        }
    }

    pub(crate) fn take_reserve(&self, column: &mut Reader) -> Result<Reserve, DecodeError> {
        let (all, premises): (Vec<Reserved>, _) =
            if column.rest.is_empty() { Default::default() } else { column.take()? };
        let is_valid = |Reserved { record, removals, .. }: &Reserved| {
            (1..=self.latest_time).contains(&record.id.time())
                && is_name(&record.name)
                && loft_solver::in_range(record.gap)
                && !removals.is_empty()
        };
        require(all.iter().all(is_valid), "a replaced constraint is past a limit or in the future")?;
        Ok(Reserve { replaced: all.into_iter().map(|old| (old.record.id, old)).collect(), premises })
    }

    /// Takes in another layout's reserve, after its verdicts, constraints and checks. Each test says whether one of the two had
    /// seen a constraint or check that was not among its live ones.
    pub(crate) fn merge_reserve(
        &mut self,
        mut theirs: Reserve,
        was_gone_here: impl Fn(&Self, Id) -> bool,
        is_gone_there: impl Fn(Id) -> bool,
    ) {
        self.reserve.replaced.retain(|id, _| theirs.replaced.contains_key(id) || !is_gone_there(*id));
        theirs.replaced.retain(|id, _| self.reserve.replaced.contains_key(id) || !was_gone_here(self, *id));
        theirs.premises.retain(|&id, _| self.is_unjudged(id));
        self.keep_in_reserve(theirs);
        self.recall_reserve();
    }
}
