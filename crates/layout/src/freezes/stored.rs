//! Freezes in snapshots and patches. They and the posts end a column, and take no bytes in a layout that has neither.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Freeze, Thaw};
use crate::columns::{Column, Reader};
use crate::edit::require;
use crate::{DecodeError, Id, Layout};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredFreezes {
    /// A patch leaves out the contents of one that its base has.
    all: BTreeMap<Id, Option<Arc<Freeze>>>,
    thaws: BTreeMap<Id, Arc<Thaw>>,
}

impl Layout {
    pub(crate) fn put_freezes(&self, column: &mut Column, is_new: impl Fn(Id) -> bool) {
        if !self.freezes.is_empty() || !self.posts.is_empty() || self.has_sequel_to_posts() {
            let all =
                self.freezes.iter().map(|(id, freeze)| (id, is_new(id).then(|| freeze.clone()))).collect();
            column.put(&StoredFreezes { all, thaws: self.freezes.thaws.clone() });
        }
    }

    /// Takes in the freezes of another layout, and drops those that it has seen and lacks. `is_new` picks what this one
    /// has yet to see. The pins are left to the next update.
    pub(crate) fn merge_freezes(
        &mut self,
        column: &mut Reader,
        has_seen: impl Fn(Id) -> bool,
        mut is_new: impl FnMut(&Self, Id) -> bool,
    ) -> Result<(), DecodeError> {
        let StoredFreezes { all, thaws } =
            if column.rest.is_empty() { Default::default() } else { column.take()? };
        let is_valid = all.keys().chain(thaws.keys()).all(|id| id.time() <= self.latest_time)
            && all.iter().all(|(id, freeze)| freeze.as_ref().is_none_or(|it| it.is_valid(id.time())))
            && thaws.iter().all(|(id, thaw)| thaw.is_valid(id.time()) && !all.contains_key(id));
        require(is_valid, "a freeze is past a limit or names the future")?;
        self.freezes.is_stale |= !self.freezes.is_empty();
        let held = self.freezes.all.keys().chain(self.freezes.thaws.keys()).copied();
        let ended = held.filter(|id| has_seen(*id) && !all.contains_key(id) && !thaws.contains_key(id));
        Vec::from_iter(ended).into_iter().for_each(|id| self.drop_freeze(id));
        for (id, freeze) in all {
            freeze.filter(|_| is_new(self, id)).into_iter().for_each(|freeze| self.insert_freeze(id, freeze));
        }
        for (id, thaw) in thaws {
            if is_new(self, id) {
                self.freezes.thaws.insert(id, thaw);
            }
        }
        Ok(())
    }

    /// The thaws that have written nothing yet, though their edits are applied.
    pub(crate) fn pending_thaws(&self) -> impl Iterator<Item = Id> {
        self.freezes.thaws.keys().copied()
    }
}
