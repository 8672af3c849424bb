//! Tracks: the solver's movers that the index has seen move.
//!
//! A coordinate whose mover has a track is stored as its distance from that track's position. So the next move
//! changes one number here, as it does in the solver, and widens the chunks that the track lists.

use loft_layout::{Layout, MAX_LENGTH, Mover, Tuning};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// The number of a track. Track 0 never moves.
pub type Track = u16;
/// By track, how far it has gone in all, shifted up by the bits of a track's number. It wraps.
pub type Positions = [i64];

/// What must be done when a track moves. An item stays in the list when it no longer needs to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    /// The chunk has coordinates on the track.
    Widen(u32),
    /// The mover changes the shape in this slot in another way: its size, its bore, its colour, or an error.
    Read(u32),
}

#[derive(Default)]
struct Entry {
    /// The mover's origin, as the index has it.
    origin: i64,
    /// In order.
    duties: SmallVec<[Duty; 1]>,
}

pub struct Tracks {
    by_mover: FxHashMap<Mover, Track>,
    entries: Vec<Entry>,
    pub positions: Vec<i64>,
    listed: usize,
}

impl Default for Tracks {
    fn default() -> Self {
        Self {
            by_mover: FxHashMap::default(),
            entries: vec![Entry::default()],
            positions: vec![0],
            listed: 0,
        }
    }
}

impl Tracks {
    pub fn is_empty(&self) -> bool {
        self.by_mover.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() > Track::MAX.into() || self.listed > Tuning::current().most_listed
    }

    /// Moves a mover's track, and returns by what length. `None` if it had none: then all that it moves must be read.
    #[inline]
    pub fn advance(&mut self, layout: &Layout, mover: Mover) -> Option<(i64, &[Duty])> {
        let origin = layout.origin(mover);
        let Some(&track) = self.by_mover.get(&mover) else {
            if let Ok(track) = Track::try_from(self.entries.len()) {
                self.by_mover.insert(mover, track);
                self.entries.push(Entry { origin, duties: SmallVec::new() });
                self.positions.push(0);
            }
            return None;
        };
        let (entry, position) =
            (&mut self.entries[usize::from(track)], &mut self.positions[usize::from(track)]);
        let distance = origin.wrapping_sub(std::mem::replace(&mut entry.origin, origin));
        // Either limit takes any coordinate out of range, as a longer distance would.
        let distance = distance.clamp(-3 * MAX_LENGTH, 3 * MAX_LENGTH);
        *position = position.wrapping_add(distance << Track::BITS);
        Some((distance.abs(), if distance == 0 && mover != Mover::TEXTS { &[] } else { &entry.duties }))
    }

    /// The track, if any, of a number that has just been read. It takes on a duty.
    #[inline]
    pub fn join(&mut self, layout: &Layout, mover: Option<Mover>, duty: Duty) -> Option<Track> {
        let (&mover, &track) = self.by_mover.get_key_value(&mover?)?;
        let entry = &mut self.entries[usize::from(track)];
        entry.origin = layout.origin(mover);
        if let Err(place) = entry.duties.binary_search(&duty) {
            entry.duties.insert(place, duty);
            self.listed += 1;
        }
        Some(track)
    }
}
