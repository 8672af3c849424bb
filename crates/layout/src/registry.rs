//! Finding shapes or constraints by identity and by id, and telling apart those that share an id.
//!
//! Of the live ones with one id, the earliest shows it. Each of the others shows it with `~` and its identity.
//! One that is [hidden](crate::curtains) takes no part in that, and one that is [concealed](crate::preparation) is not found at all.
//! The registry does not store identities: its methods ask for them by slot.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use loft_solver::Arena;

use crate::curtains::{ABANDONED, CURTAIN, Hidden, RAISED, is_reserved};
use crate::edit::MAX_NAME_BYTES;
use crate::identities::{Guesses, Identities};
use crate::preparation::Concealed;
use crate::{Id, Writer, WrittenBy};

const IDENTITY_BYTES: usize = 8;
/// With more that share an id, the earliest is remembered once it has been looked for.
const FEW_NAMESAKES: usize = 4;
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

/// One more than the slot that is the earliest of many with its id, hidden or not; or else 0.
#[derive(Default)]
struct Earliest(AtomicU32);

impl Clone for Earliest {
    fn clone(&self) -> Self {
        Self(self.0.load(Relaxed).into())
    }
}

/// See [`Identities`] for `HASH_ALL`.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Registry<const HASH_ALL: bool> {
    pub names: Names,
    by_id: Identities<HASH_ALL>,
    pub hidden: Hidden,
    #[serde(skip)]
    pub concealed: Concealed,
    #[serde(skip)]
    earliest: Earliest,
}

impl<const HASH_ALL: bool> Registry<HASH_ALL> {
    pub fn len(&self) -> usize {
        self.by_id.len() - self.concealed.len()
    }

    /// Lets the concealed ones be found from now on, and returns them.
    pub fn reveal(&mut self) -> Concealed {
        self.earliest = Earliest::default();
        std::mem::take(&mut self.concealed)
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
        self.concealed.note_new(slot);
        self.by_id.insert(slot, id_of);
    }

    #[inline]
    pub fn insert_name(&mut self, slot: u32, name: &str) {
        self.hidden.is_current &= !is_reserved(name);
        if self.known_earliest(name).is_some() {
            self.earliest = Earliest::default();
        }
        self.names.insert(slot, name);
    }

    pub fn remove(&mut self, slot: u32, id: Id) {
        self.hidden.is_current &= !is_reserved(self.given_name(slot));
        self.hidden.remove(slot);
        self.by_id.remove(slot, id);
        if *self.earliest.0.get_mut() == slot + 1 {
            self.earliest = Earliest::default();
        }
        self.names.remove(slot);
    }

    #[inline]
    pub fn find(&self, id: Id, id_of: impl Fn(u32) -> Id) -> Option<u32> {
        self.by_id.find(id, id_of).filter(|&slot| !self.concealed.contains(slot))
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
        if !self.has_namesakes() {
            return self.given_name(slot).into();
        }
        let (given, id) = (self.given_name(slot), id_of(slot));
        let is_ahead =
            |other| !self.hidden.contains(other) && !self.concealed.contains(other) && id_of(other) < id;
        let earliest = self.hidden.contains(slot) || !self.names.find_near(slot).any(is_ahead);
        if earliest { given.into() } else { derived(given, &format!("{id:?}")).into() }
    }

    /// Makes it quicker to find, add or remove some ids next.
    pub fn fetch<'a>(&self, names: impl Iterator<Item = &'a str>) {
        self.names.fetch(names);
    }

    /// All that were given an id.
    pub fn given<'a>(&'a self, name: &'a str) -> impl Iterator<Item = u32> {
        self.names.find(name).filter(|&slot| !self.concealed.contains(slot))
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
        self.names.repeated().filter(|&slot| !self.concealed.contains(slot))
    }

    /// Whether there are any such.
    #[inline]
    pub fn has_namesakes(&self) -> bool {
        self.namesakes().next().is_some()
    }

    /// The one that shows `name`.
    pub fn named(&self, name: &str, id_of: impl Fn(u32) -> Id) -> Option<u32> {
        self.earliest_given(name, &id_of)
            .and_then(|slot| match self.hidden.contains(slot) {
                true => self.shown(name).min_by_key(|&other| id_of(other)),
                false => Some(slot),
            })
            .or_else(|| self.find(identity_in(name)?, &id_of).filter(|&slot| self.name(slot, &id_of) == name))
    }

    fn earliest_given(&self, name: &str, id_of: impl Fn(u32) -> Id) -> Option<u32> {
        self.known_earliest(name).or_else(|| {
            let mut count = 0;
            let slot = self
                .given(name)
                .inspect(|_| count += 1)
                .min_by(|&one, &other| id_of(one).cmp(&id_of(other)))?;
            if count > FEW_NAMESAKES {
                self.earliest.0.store(slot + 1, Relaxed);
            }
            Some(slot)
        })
    }

    #[inline]
    fn known_earliest(&self, name: &str) -> Option<u32> {
        self.earliest.0.load(Relaxed).checked_sub(1).filter(|&slot| self.given_name(slot) == name)
    }

    /// Every live slot, in no set order.
    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.by_id.slots().filter(|&slot| !self.concealed.contains(slot))
    }

    /// Every live slot, in order of identity.
    pub fn in_order(&self, id_of: impl Fn(u32) -> Id) -> Vec<u32> {
        self.stretch(0..self.len(), id_of)
    }

    /// Those at some places in that order.
    pub fn stretch(&self, places: Range<usize>, id_of: impl Fn(u32) -> Id) -> Vec<u32> {
        if self.concealed.len() == 0 {
            return self.by_id.stretch(places, id_of);
        }
        let all = self.by_id.stretch(0..self.by_id.len(), id_of).into_iter();
        all.filter(|&slot| !self.concealed.contains(slot)).take(places.end).skip(places.start).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn naming_many_namesakes_takes_a_few_steps_for_each_in_any_order() {
        const COUNT: u32 = 2_000;
        let orders: [fn(u32) -> u32; 4] = [
            |at| at,
            |at| COUNT - at,
            |at| (2 * at).abs_diff(COUNT) + u32::from(2 * at > COUNT),
            |at| at * 777 % COUNT,
        ];
        for time_of in orders {
            let steps = Cell::new(0);
            let id_of = |slot| {
                steps.set(steps.get() + 1);
                Id::new(time_of(slot).into(), 1, 0)
            };
            let mut registry = Registry::<true>::default();
            (0..COUNT).for_each(|slot| registry.insert_name(slot, "same"));
            let plain = Vec::from_iter((0..COUNT).filter(|&slot| registry.name(slot, id_of) == "same"));
            (0..COUNT).for_each(|_| assert_eq!(plain, Vec::from_iter(registry.named("same", id_of))));
            assert!(steps.get() < 30 * COUNT, "{}", steps.get());
        }
    }

    #[test]
    fn an_id_goes_to_whichever_is_the_earliest_now() {
        let (mut registry, id_of) =
            (Registry::<true>::default(), |slot| Id::new(100 - u64::from(slot), 1, 0));
        for slot in 0..20 {
            registry.insert_name(slot, "same");
            registry.insert_identity(slot, id_of);
            assert_eq!(registry.named("same", id_of), Some(slot));
        }
        for slot in (0..20).rev() {
            registry.remove(slot, id_of(slot));
            assert_eq!(registry.named("same", id_of), slot.checked_sub(1));
        }
    }
}
