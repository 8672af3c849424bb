//! A desk's stored copy: what befalls it between runs, and what a run that opens from it must show.

use bytes::Bytes;
use loft_copy::{Keep, Owner, StoredCopy};
use loft_layout::{Edit, Trace};

use crate::checks::{Check, Checked, ensure};
use crate::dice::Topic;
use crate::history::{Edits, lacking};
use crate::world::World;

/// All desks have the same, so that any two can stand for tabs of one browser.
pub fn owner() -> Owner {
    Owner::new("simulated", "main", "secret")
}

#[derive(Clone, Default)]
pub struct Shelf {
    pieces: Vec<Bytes>,
    /// How many of them are durable.
    flushed: usize,
    /// What it had before it was last replaced or folded.
    older: Vec<Bytes>,
    /// The own saved edits that a run which opens apart must show.
    pub owed: Edits,
    /// Those that are owed once the copy has given them out.
    pub soon_owed: Edits,
    /// Those that it had beyond the feed when this run began.
    pub acknowledged: Edits,
}

impl Shelf {
    pub fn read(&self) -> Option<StoredCopy> {
        StoredCopy::read(owner(), &self.pieces)
    }
}

impl World<'_> {
    pub fn keep(&mut self, copy: usize, keep: Keep) {
        let shelf = self.desks[copy].shelf.as_mut().expect("the copy keeps one");
        let pieces = match keep {
            Keep::Append(entries) => return shelf.pieces.push(entries),
            Keep::Flush => return shelf.flushed = shelf.pieces.len(),
            Keep::Replace(entries) => {
                vec![[entries, shelf.read().map(StoredCopy::remnant).unwrap_or_default()].concat().into()]
            }
            Keep::Fold => {
                self.tally.path("a stored copy was folded");
                vec![shelf.read().and_then(StoredCopy::fold).expect("a running copy's store loads").entries]
            }
            Keep::Erase => Vec::new(),
            Keep::Hold(_) => unreachable!("no desk asks its copy to hold"),
        };
        shelf.flushed = pieces.len();
        shelf.older = std::mem::replace(&mut shelf.pieces, pieces);
    }

    /// What the next run finds of a desk's stored copy.
    pub fn shelf_left_by(&mut self, copy: usize) -> Option<Shelf> {
        let mut shelf = Shelf { soon_owed: Edits::new(), ..self.desks[copy].shelf.clone()? };
        if shelf.pieces.is_empty() {
            return Some(shelf);
        }
        let place = self.dice.of(Topic::Faults).index(shelf.pieces.len());
        let path = match self.dice.of(Topic::Faults).index(12) {
            0 => {
                shelf.pieces.truncate(shelf.flushed.max(place));
                "a stored copy lost its power"
            }
            1 => {
                let mut bytes = shelf.pieces[place].to_vec();
                let at = self.dice.of(Topic::Faults).index(bytes.len());
                bytes[at] ^= 1 << self.dice.of(Topic::Faults).index(8);
                shelf.pieces[place] = bytes.into();
                "a stored copy was damaged"
            }
            2 => {
                shelf.pieces = std::mem::take(&mut shelf.older);
                "a stored copy was older than its journal"
            }
            3 | 4 => {
                let other = &self.desks[self.dice.of(Topic::Faults).index(self.desks.len())].shelf;
                let stretches = other.iter().flat_map(|it| it.pieces.iter().cloned());
                // A snapshot is never added: it replaces all.
                let stretches = stretches.filter(|piece| StoredCopy::read(owner(), [piece]).is_none());
                shelf.pieces.splice(place..place, stretches);
                self.tally.path("two copies had added to one stored copy");
                return Some(Shelf { flushed: shelf.pieces.len(), ..shelf });
            }
            _ => return Some(shelf),
        };
        self.tally.path(path);
        Some(Shelf { flushed: shelf.pieces.len(), owed: Edits::new(), ..shelf })
    }

    /// Call it when a copy has become ready.
    pub fn check_opening(&mut self, copy: usize) -> Checked {
        let desk = &mut self.desks[copy];
        let Some(shelf) = &mut desk.shelf else { return Ok(()) };
        if !desk.has_opened_apart {
            // It has what its server has.
            shelf.owed.intersect_with(&desk.holds.edits);
            return Ok(());
        }
        self.tally.path(match desk.own.is_empty() {
            true => "a copy opened apart",
            false => "a copy opened apart, with edits in its journal",
        });
        let mut lost = lacking(&desk.holds.edits, &shelf.owed);
        // What a clone should be showing leaves out its journal's edits, so the layout is asked about those.
        let layout = desk.copy.as_ref().expect("the copy is running").layout();
        let is_shown =
            |edit: &Edit| layout.last_seq(edit.writer) >= edit.seq && layout.trace(edit) <= Trace::Found;
        lost.retain(|&it| !(desk.own.contains(&it) && is_shown(&self.history.edits[it].edit)));
        ensure!(lost.is_empty(), Check::Order, "c{copy} opened apart without its own saved edits {lost:?}");
        Ok(())
    }
}
