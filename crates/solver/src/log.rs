//! A log of what has changed, for one reader that keeps a copy of many values.
//!
//! A drag changes 40,000 values by changing a few numbers, and listing them all would give that back. So each
//! attribute may have a *mover*, and its value is that mover's origin plus something fixed. The log lists the movers
//! whose origins have changed, and only those attributes for which the mover, or the fixed part, has.
//!
//! It is off until it is first read, and then costs one branch for each note. It is no part of the state, and is
//! off again in a clone.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};

use crate::graph::PASSIVE;
use crate::lines::STILL;
use crate::strings::as_caption;
use crate::{Attr, Solver};

/// Past this many notes the log turns itself off, since reading everything again is about as quick.
const MOST_NOTES: usize = 1 << 18;

/// Something that many values move with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Mover(u32);

impl Mover {
    /// That of every computed text whose string can change while its raw value stays. Its origin stays too.
    pub const TEXTS: Self = Self(STILL);
}

/// What may have changed since the log was last read. Either list may repeat itself.
#[derive(Debug, Default)]
pub struct Changes {
    /// Movers with a new origin. It has moved each attribute that had this mover then, and whose owner is not listed.
    pub movers: Vec<Mover>,
    /// The owners of attributes that have been added or removed, or have changed in any other way. A mover that
    /// has only such attributes may have a new origin without being listed.
    pub owners: Vec<u32>,
}

enum Note {
    Moved(u32),
    Reshaped(u32),
    Changed(Attr),
    Owner(u32),
}

#[derive(Default)]
pub(crate) struct Log {
    is_on: AtomicBool,
    notes: Mutex<Vec<Note>>,
}

impl Clone for Log {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Log {
    /// Notes that a slot has moved.
    #[inline]
    pub fn moved(&mut self, slot: u32) {
        self.note(Note::Moved(slot));
    }

    /// Notes that a shared text has been replaced.
    pub fn typed(&mut self) {
        self.moved(Mover::TEXTS.0);
    }

    /// Notes that all of a body's nodes have a new mover, or lie differently from it.
    #[inline]
    pub fn reshaped(&mut self, body: u32) {
        self.note(Note::Reshaped(body));
    }

    /// The same for one attribute.
    #[inline]
    pub fn changed(&mut self, attr: Attr) {
        self.note(Note::Changed(attr));
    }

    /// Notes that an owner has gained or lost attributes.
    #[inline]
    pub fn owner(&mut self, owner: u32) {
        self.note(Note::Owner(owner));
    }

    #[inline]
    pub fn is_on(&mut self) -> bool {
        *self.is_on.get_mut()
    }

    #[inline]
    fn note(&mut self, note: Note) {
        if self.is_on() {
            self.push(note);
        }
    }

    #[inline(never)]
    fn push(&mut self, note: Note) {
        let notes = self.notes.get_mut().unwrap_or_else(PoisonError::into_inner);
        if notes.len() < MOST_NOTES { notes.push(note) } else { *self = Self::default() }
    }
}

impl Solver {
    /// What has changed since this was last called, or `None` if anything may have. The solver must be solved.
    pub fn take_changes(&self) -> Option<Changes> {
        let log = &self.bodies.log;
        log.is_on.swap(true, Ordering::Relaxed).then_some(())?;
        let notes = std::mem::take(&mut *log.notes.lock().unwrap_or_else(PoisonError::into_inner));
        let (mut changes, mut reshaped) = (Changes::default(), Vec::new());
        for note in notes {
            match note {
                Note::Moved(slot) => changes.movers.push(Mover(slot)),
                Note::Reshaped(body) => reshaped.push(body),
                Note::Changed(attr) => changes.owners.push(self.owner(attr)),
                Note::Owner(owner) => changes.owners.push(owner),
            }
        }
        reshaped.sort_unstable();
        reshaped.dedup();
        self.list_owners(reshaped.into_iter(), &mut changes.owners);
        Some(changes)
    }

    /// Has the next [changes](Self::take_changes) list an owner.
    pub fn note_owner(&mut self, owner: u32) {
        self.bodies.log.owner(owner);
    }

    /// What an attribute moves with, if anything.
    #[inline]
    pub fn mover(&self, attr: Attr) -> Option<Mover> {
        let slot = self.bodies.slab[self.graph.nodes[self.node_of(attr)?].body].slot;
        if self.shows_caption(attr) { Some(Mover::TEXTS) } else { (slot != STILL).then_some(Mover(slot)) }
    }

    #[inline]
    fn shows_caption(&self, attr: Attr) -> bool {
        self.is_text(attr) && as_caption(self.value(attr)).is_some()
    }

    /// The number that a mover's values count from, in wrapping arithmetic.
    #[inline]
    pub fn origin(&self, Mover(slot): Mover) -> i64 {
        self.bodies.lines.slots.distance(slot)
    }

    /// Adds the owner of each attribute that has a mover to a list.
    pub fn list_moved_by(&self, Mover(slot): Mover, owners: &mut Vec<u32>) {
        if Mover(slot) == Mover::TEXTS {
            let attrs = self
                .graph
                .nodes
                .iter()
                .filter(|node| node.part != PASSIVE && as_caption(node.offset).is_some())
                .map(|node| node.attr());
            return owners
                .extend(attrs.filter(|&attr| self.shows_caption(attr)).map(|attr| self.owner(attr)));
        }
        self.list_owners(self.bodies_on(slot).into_iter(), owners);
    }

    /// Some of the bodies may have been freed.
    fn list_owners(&self, bodies: impl Iterator<Item = u32>, owners: &mut Vec<u32>) {
        let (mut members, owner) = (Vec::new(), |node: u32| self.owner(self.graph.nodes[node].attr()));
        for body in bodies {
            match self.bodies.slab[body].size {
                0 => {}
                1 => owners.push(owner(self.bodies.slab[body].entry)),
                _ => {
                    self.list_members(body, &mut members);
                    owners.extend(members.iter().map(|&(node, _)| owner(node)));
                }
            }
        }
    }
}
