//! Finding shapes or constraints by identity and by id, and telling apart those that share an id.
//!
//! Of the live ones with one id, the earliest shows it. Each of the others shows it with `~` and its identity.
//! The registry does not store identities: its methods ask for them by slot.

use std::borrow::Cow;

use hashbrown::HashTable;
use loft_solver::{Arena, neighbourly_hash};

use crate::Id;
use crate::edit::{MAX_NAME_BYTES, PARTS_PER_OP};

const NAMES_A_PAGE: usize = 64;
const _: () = assert!(NAMES_A_PAGE * MAX_NAME_BYTES <= u16::MAX as usize);

/// A name with a suffix, cut short if need be so that an import will take it.
pub(crate) fn derived(name: &str, suffix: &str) -> String {
    format!("{}~{suffix}", &name[..name.floor_char_boundary(MAX_NAME_BYTES - 1 - suffix.len())])
}

#[inline]
fn hash_of(id: Id) -> u64 {
    let op = id.part() / PARTS_PER_OP;
    neighbourly_hash(id.with_part(op / 8), (op % 8) as u8)
}

#[derive(Clone, Default)]
pub(crate) struct Registry {
    names: Arena<NAMES_A_PAGE>,
    by_id: HashTable<u32>,
}

impl Registry {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn reserve(&mut self, more: usize, id_of: impl Fn(u32) -> Id) {
        self.names.reserve(more);
        self.by_id.reserve(more, |&slot| hash_of(id_of(slot)));
    }

    pub fn insert(&mut self, slot: u32, name: &str, id_of: impl Fn(u32) -> Id) {
        let hash = |&slot: &u32| hash_of(id_of(slot));
        self.by_id.insert_unique(hash(&slot), slot, hash);
        self.names.insert(slot, name);
    }

    pub fn remove(&mut self, slot: u32, id: Id) {
        self.by_id.find_entry(hash_of(id), |&other| other == slot).expect("a live slot").remove();
        self.names.remove(slot);
    }

    #[inline]
    pub fn find(&self, id: Id, id_of: impl Fn(u32) -> Id) -> Option<u32> {
        self.by_id.find(hash_of(id), |&slot| id_of(slot) == id).copied()
    }

    /// The id that its author gave it.
    pub fn given_name(&self, slot: u32) -> &str {
        self.names.get(slot)
    }

    /// The id that it shows.
    pub fn name(&self, slot: u32, id_of: impl Fn(u32) -> Id) -> Cow<'_, str> {
        let (given, id) = (self.given_name(slot), id_of(slot));
        let earliest = self.names.find(given).all(|other| id <= id_of(other));
        if earliest { given.into() } else { derived(given, &format!("{id:?}")).into() }
    }

    /// The one that shows `name`.
    pub fn named(&self, name: &str, id_of: impl Fn(u32) -> Id) -> Option<u32> {
        self.names.find(name).min_by_key(|&slot| id_of(slot)).or_else(|| {
            let mut fields = name.rsplit_once('~')?.1.split('.').map(|it| u64::from_str_radix(it, 16).ok());
            let id = Id::new(fields.next()??, fields.next()??, fields.next()??.try_into().ok()?);
            self.find(id, &id_of).filter(|&slot| self.name(slot, &id_of) == name)
        })
    }

    /// Every live slot, in no set order.
    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.by_id.iter().copied()
    }

    /// Every live slot, in order of identity.
    pub fn in_order(&self, id_of: impl Fn(u32) -> Id) -> Vec<u32> {
        let mut slots: Vec<u32> = self.slots().collect();
        // Slots are mostly handed out in order of identity, which makes the second sort nearly a scan.
        slots.sort_unstable();
        slots.sort_by_key(|&slot| id_of(slot));
        slots
    }
}
