//! Finding many identities in turn. Those that one edit made mostly lie in slots that are as far apart as their ops, so a
//! guess from the last one spares a wait for the hash table.

use crate::{Id, Priority};

/// A guess over more ops would itself wait for memory.
const MOST_OPS: u32 = 16;

/// Whether a finger at one identity is likely to find another.
#[inline]
pub(crate) fn are_near(one: Id, other: Id) -> bool {
    one.with_part(0) == other.with_part(0)
        && one.part().abs_diff(other.part()) <= MOST_OPS * Priority::PARTS_PER_OP
}

/// The last identity that was found, and its slot.
#[derive(Clone, Copy, Default)]
pub struct Finger(Option<(Id, u32)>);

impl Finger {
    /// `holds` is asked of any number whether that is a slot with the identity.
    #[inline]
    pub(crate) fn find(
        &mut self,
        id: Id,
        holds: impl Fn(u32) -> bool,
        search: impl FnOnce() -> Option<u32>,
    ) -> Option<u32> {
        let guess = |(last, slot): (Id, u32)| {
            let ops = (id.part() as i32 - last.part() as i32) / Priority::PARTS_PER_OP as i32;
            // Freed slots are taken again from the top, and other ops may lie between two makings.
            [ops, -ops, ops.signum()].into_iter().map(|it| slot.wrapping_add_signed(it)).find(|&it| holds(it))
        };
        let slot = self.0.filter(|it| are_near(it.0, id)).and_then(guess).or_else(search)?;
        self.0 = Some((id, slot));
        Some(slot)
    }
}

/// For each of a few edits, the last of its identities that was found, and its slot. Guesses from these may be far off, so many are
/// tried at once.
#[derive(Default)]
pub(crate) struct Landmarks([(Id, u32); 16]);

impl Landmarks {
    #[inline]
    fn place(&self, id: Id) -> usize {
        id.time() as usize % self.0.len()
    }

    /// The slot that an identity would have if its edit had made nothing else between, and all of that were still there.
    #[inline]
    pub fn guess(&self, id: Id) -> Option<u32> {
        let (known, slot) = self.0[self.place(id)];
        let ops = (id.part() as i32 - known.part() as i32) / Priority::PARTS_PER_OP as i32;
        (known.with_part(0) == id.with_part(0)).then(|| slot.wrapping_add_signed(ops))
    }

    #[inline]
    pub fn note(&mut self, id: Id, slot: u32) {
        self.0[self.place(id)] = (id, slot);
    }
}
