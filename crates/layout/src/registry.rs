//! Finding shapes or constraints by identity and by id, and telling apart those that share an id.
//!
//! Of the live ones with one id, the earliest shows it. Each of the others shows it with `~` and its identity.
//! One that is [hidden](crate::curtains) takes no part in that.
//! The registry does not store identities: its methods ask for them by slot.

use std::borrow::Cow;
use std::ops::Range;

use loft_solver::Arena;

use crate::curtains::{ABANDONED, CURTAIN, Hidden, RAISED, is_reserved};
use crate::edit::MAX_NAME_BYTES;
use crate::identities::{Guesses, Identities};
use crate::{Id, Writer, WrittenBy};

const IDENTITY_BYTES: usize = 8;
const NAMES_A_PAGE: usize = loft_solver::BLOCK_SLOTS;
const _: () = assert!(NAMES_A_PAGE * MAX_NAME_BYTES <= u16::MAX as usize);

/// A name with a suffix, cut short if need be so that an import will take it.
pub fn derived(name: &str, suffix: &str) -> String {
    format!("{}~{suffix}", &name[..name.floor_char_boundary(MAX_NAME_BYTES - 1 - suffix.len())])
}

/// The identity that an id's `~` suffix spells out.
pub fn identity_in(name: &str) -> Option<Id> {
    parse_identity(name.rsplit_once('~')?.1)
}

/// Reads an identity as `{:?}` writes it.
pub fn parse_identity(text: &str) -> Option<Id> {
    let mut fields = text.split('.').map(|it| u64::from_str_radix(it, 16).ok());
    Some(Id::new(fields.next()??, fields.next()??, fields.next()??.try_into().ok()?))
}

/// The ids that were given, by slot.
pub(crate) type Names = Arena<u16, NAMES_A_PAGE>;

/// See [`Identities`] for `HASH_ALL`.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Registry<const HASH_ALL: bool> {
    pub names: Names,
    by_id: Identities<HASH_ALL>,
    pub hidden: Hidden,
}

impl<const HASH_ALL: bool> Registry<HASH_ALL> {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    /// How many count towards the limits, which curtains and their locks do not.
    pub fn counted_len(&self) -> usize {
        if self.hidden.is_current && self.hidden.len() == 0 {
            return self.len();
        }
        self.len() - [CURTAIN, RAISED, ABANDONED].into_iter().flat_map(|name| self.given(name)).count()
    }

    pub fn shown_len(&self) -> usize {
        self.len() - self.hidden.len()
    }

    /// About what it takes to store every id and identity.
    pub fn size_bytes(&self) -> usize {
        self.names.size_bytes() + self.len() * IDENTITY_BYTES
    }

    /// Makes room for more identities.
    pub fn reserve(&mut self, more: usize, id_of: impl Fn(u32) -> Id) {
        self.by_id.reserve(more, id_of);
    }

    /// Fills in what an image leaves out.
    pub fn reindex(&mut self, id_of: impl Fn(u32) -> Id) {
        self.by_id.reindex(self.names.slots(), id_of);
    }

    /// A new slot needs both this and [`insert_name`](Self::insert_name), in either order.
    #[inline]
    pub fn insert_identity(&mut self, slot: u32, id_of: impl Fn(u32) -> Id) {
        self.hidden.insert(slot, &id_of);
        self.by_id.insert(slot, id_of);
    }

    #[inline]
    pub fn insert_name(&mut self, slot: u32, name: &str) {
        self.hidden.is_current &= !is_reserved(name);
        self.names.insert(slot, name);
    }

    pub fn remove(&mut self, slot: u32, id: Id) {
        self.hidden.is_current &= !is_reserved(self.given_name(slot));
        self.hidden.remove(slot);
        self.by_id.remove(slot, id);
        self.names.remove(slot);
    }

    #[inline]
    pub fn find(&self, id: Id, id_of: impl Fn(u32) -> Id) -> Option<u32> {
        self.by_id.find(id, id_of)
    }

    /// The slots that some identities are likeliest to have.
    #[inline]
    pub fn guess(&self, ids: impl Iterator<Item = Id>) -> Guesses {
        self.by_id.guess(ids)
    }

    /// The id that its author gave it.
    pub fn given_name(&self, slot: u32) -> &str {
        self.names.get(slot)
    }

    /// The id that it shows.
    pub fn name(&self, slot: u32, id_of: impl Fn(u32) -> Id) -> Cow<'_, str> {
        let (given, id) = (self.given_name(slot), id_of(slot));
        let earliest = self.hidden.contains(slot) || self.shown(given).all(|other| id <= id_of(other));
        if earliest { given.into() } else { derived(given, &format!("{id:?}")).into() }
    }

    /// Makes it quicker to find, add or remove some ids next.
    pub fn fetch<'a>(&self, names: impl Iterator<Item = &'a str>) {
        self.names.fetch(names);
    }

    /// All that were given an id.
    pub fn given<'a>(&'a self, name: &'a str) -> impl Iterator<Item = u32> {
        self.names.find(name)
    }

    /// Those of them that are not hidden.
    fn shown<'a>(&'a self, name: &'a str) -> impl Iterator<Item = u32> {
        self.given(name).filter(|&slot| !self.hidden.contains(slot))
    }

    /// The ids that a writer has given, and that another has too which is shown, claimed or that writer's. They are in order.
    pub fn contested(
        &self,
        writer: Writer,
        is_claimed: impl Fn(Id) -> bool,
        id_of: impl Fn(u32) -> Id,
    ) -> Vec<&str> {
        let is_own = |slot: u32| id_of(slot).writer() == writer;
        let has_rival = |slot| {
            self.given(self.given_name(slot))
                .any(|it| it != slot && (is_own(it) || !self.hidden.contains(it) || is_claimed(id_of(it))))
        };
        let contested = self.namesakes().filter(|&slot| is_own(slot) && has_rival(slot));
        let mut names = Vec::from_iter(contested.map(|slot| self.given_name(slot)));
        names.sort_unstable();
        names.dedup();
        names
    }

    /// All that share their id with another, and perhaps some that used to.
    pub fn namesakes(&self) -> impl Iterator<Item = u32> {
        self.names.repeated()
    }

    /// The one that shows `name`.
    pub fn named(&self, name: &str, id_of: impl Fn(u32) -> Id) -> Option<u32> {
        self.shown(name)
            .min_by(|&one, &other| id_of(one).cmp(&id_of(other)))
            .or_else(|| self.find(identity_in(name)?, &id_of).filter(|&slot| self.name(slot, &id_of) == name))
    }

    /// Every live slot, in no set order.
    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.by_id.slots()
    }

    /// Every live slot, in order of identity.
    pub fn in_order(&self, id_of: impl Fn(u32) -> Id) -> Vec<u32> {
        self.stretch(0..self.len(), id_of)
    }

    /// Those at some places in that order.
    pub fn stretch(&self, places: Range<usize>, id_of: impl Fn(u32) -> Id) -> Vec<u32> {
        self.by_id.stretch(places, id_of)
    }
}
