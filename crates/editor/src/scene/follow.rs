//! Keeping the index equal to the layout, at the cost of what has changed.
//!
//! | the layout's log lists | the index |
//! |---|---|
//! | a shape that was made, deleted or changed by itself | reads it |
//! | a mover that has no [track](super::tracks) | gives it one, and reads all that it moves |
//! | a mover that has one | moves the track |

use loft_layout::{Changes, Layout, Mover};

use super::Scene;
use super::cells::{CHUNK_SLOTS, Chunk, places};
use super::tracks::{Duty, Tracks};
use crate::figure::{FROZEN, Figure, SYSTEM, Symbol, figures};

impl Scene {
    /// Takes in all that has changed since the last call, in this layout or by its being another.
    pub fn follow(&mut self, layout: &Layout) {
        let calls = self.curtain_calls.replace(layout.curtain_calls());
        let changes = layout.take_changes().filter(|_| calls == self.curtain_calls);
        if changes.as_ref().is_some_and(|changes| changes.movers.is_empty() && changes.owners.is_empty()) {
            return;
        }
        self.epoch += 1;
        self.chunks.resize_with((layout.shape_slots() as usize).div_ceil(CHUNK_SLOTS), Chunk::default);
        // By chunk, the places to read.
        let mut unread = vec![0; self.chunks.len()];
        if let Some(changes) = changes {
            self.move_tracks(layout, changes, &mut unread);
        } else {
            self.tracks = Tracks::default();
            self.backdrop.forget();
            unread.fill(u64::MAX);
        }
        let (figure, movers) = (figures(layout), layout.outline_movers(SYSTEM));
        let is_frozen = |slot| layout.has_freezes() && layout.shape_at(slot).is_some_and(|it| it.is_frozen());
        let figure =
            |slot| figure(slot).map(|it| if is_frozen(slot) { Figure { colour: FROZEN, ..it } } else { it });
        for (index, places) in (0..).zip(unread).filter(|&(_, places)| places != 0) {
            self.read(layout, (index, places), &figure, &movers);
        }
    }

    /// Has it read all of the next layout that it follows.
    pub fn outdate(&mut self) {
        self.curtain_calls = None;
    }

    fn move_tracks(
        &mut self,
        layout: &Layout,
        Changes { movers, owners: mut slots }: Changes,
        unread: &mut [u64],
    ) {
        if self.tracks.is_full() {
            let Tracks { positions, .. } = &std::mem::take(&mut self.tracks);
            self.chunks.iter_mut().for_each(|chunk| chunk.cells.leave_tracks(positions));
        }
        for mover in movers {
            let Some((distance, duties)) = self.tracks.advance(layout, mover) else {
                layout.list_moved_by(mover, &mut slots);
                continue;
            };
            for &duty in duties {
                match duty {
                    Duty::Widen(index) if self.chunks[index as usize].note_moved(distance, self.epoch) => {}
                    Duty::Widen(index) => unread[index as usize] = u64::MAX,
                    Duty::Read(slot) => slots.push(slot),
                }
            }
        }
        slots
            .into_iter()
            .for_each(|slot| unread[slot as usize / CHUNK_SLOTS] |= 1 << (slot as usize % CHUNK_SLOTS));
    }

    /// It is a call of its own so that a browser, which optimises a function only between calls, soon runs it fast.
    #[inline(never)]
    fn read(
        &mut self,
        layout: &Layout,
        (index, unread): (u32, u64),
        figure: &impl Fn(u32) -> Option<Figure>,
        movers: &impl Fn(u32) -> [Option<Mover>; 6],
    ) {
        let chunk = &mut self.chunks[index as usize];
        for place in places(unread) {
            let slot = index * CHUNK_SLOTS as u32 + place as u32;
            let (figure, mut tracks) = (figure(slot), [0; 4]);
            if let Some(figure) = figure.filter(|_| !self.tracks.is_empty()) {
                let coordinates = if figure.symbol == Symbol::Pipe { 4 } else { 2 };
                for (at, mover) in movers(slot).into_iter().enumerate() {
                    if at < coordinates && !figure.broken {
                        tracks[at] = self.tracks.join(layout, mover, Duty::Widen(index)).unwrap_or(0);
                    } else {
                        self.tracks.join(layout, mover, Duty::Read(slot));
                    }
                }
            }
            chunk.cells.set(place, figure, tracks, &self.tracks.positions);
        }
        chunk.note_read(&self.tracks.positions, self.epoch);
    }
}
