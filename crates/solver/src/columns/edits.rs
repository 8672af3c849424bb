//! The edits that the writes in columns come from, so that a write's priority is two small numbers.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use crate::{Index, Priority, Slab};

/// Nearly every part is the first of its op. Turned by so many bits, those of neighbouring ops are close together.
const TURN: u32 = Priority::PARTS_PER_OP.ilog2();

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
#[serde(remote = "Self")]
pub(super) struct Edits {
    /// Each with the number of its writes.
    slab: Slab<(Priority, u32)>,
    #[serde(skip)]
    index: Index,
    /// The last one to be acquired, while that is in use.
    last: Option<u32>,
}

crate::reindexed!([] Edits);

impl Edits {
    /// Holds a priority, and returns its edit and its part.
    #[inline]
    pub fn acquire(&mut self, priority: Priority) -> [i64; 2] {
        let edit = priority.with_part(0);
        let slot = self.last.filter(|&last| self.slab[last].0 == edit).unwrap_or_else(|| self.slot_of(edit));
        self.slab[slot].1 += 1;
        self.last = Some(slot);
        [slot.into(), priority.part().rotate_right(TURN).into()]
    }

    fn reindex(&mut self) {
        let hash = |&slot: &u32| FxBuildHasher.hash_one(self.slab[slot].0);
        let held = (0..self.slab.slots()).filter(|&slot| self.slab[slot].1 > 0);
        held.for_each(|slot| self.index.insert(hash(&slot), slot, hash));
    }

    fn slot_of(&mut self, edit: Priority) -> u32 {
        let (hash, slab) = (|edit| FxBuildHasher.hash_one(edit), &mut self.slab);
        let entry = self.index.entry(hash(edit), |&slot| slab[slot].0 == edit, |&slot| hash(slab[slot].0));
        *entry.or_insert_with(|| slab.insert((edit, 0))).get()
    }

    /// Takes in others, none of which has been released, and returns the first one's slot. An edit may then have several.
    pub fn append(&mut self, other: Self) -> i64 {
        let first = self.slab.slots();
        for (slot, &entry) in (first..).zip(other.slab.iter()) {
            assert_eq!(self.slab.insert(entry), slot, "none of its own has been released");
            let hash = |&slot: &u32| FxBuildHasher.hash_one(self.slab[slot].0);
            self.index.insert(hash(&slot), slot, hash);
        }
        first.into()
    }

    pub fn release(&mut self, edit: i64) {
        let slot = edit as u32;
        self.slab[slot].1 -= 1;
        if self.slab[slot].1 == 0 {
            assert!(self.index.remove(FxBuildHasher.hash_one(self.slab[slot].0), slot), "it is held");
            self.slab.remove(slot);
            self.last.take_if(|last| *last == slot);
        }
    }

    #[inline]
    pub fn priority(&self, edit: i64, part: i64) -> Priority {
        self.slab[edit as u32].0.with_part((part as u32).rotate_left(TURN))
    }

    pub fn heap_bytes(&self) -> usize {
        self.slab.slots() as usize * size_of::<(Priority, u32)>() + self.index.allocation_size()
    }
}
