//! Lines: the constraints between moving bodies, as one flat program with a dirty bit for each instruction.
//!
//! - A *slot* holds how far a body has moved. A *line* computes one slot from others, and has a *place* in the program.
//! - Each slot knows the places that read it, so a change marks exactly the lines that it can upset.
//! - A link that has turned keeps its former line as a dead *twin*, so turning it back only changes two bits.
//! - The order of the places affects what a solve costs, and never its result.

mod arrange;
mod code;
mod compile;
mod line;
mod pool;
mod program;
mod run;
mod slots;
mod whole;

use crate::graph::Constraint;
use crate::slab::NONE;
use line::Line;
pub(crate) use line::is_within_reach;
pub(crate) use slots::STILL;
use slots::Slots;

const WORD_LINES: u32 = u64::BITS;

/// A bit for each of 64 places, several times over.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
struct Word {
    /// The plan runs this way.
    live: u64,
    /// Those of them that must run.
    dirty: u64,
    /// Those that have run in the solve with the number `ran_in`.
    ran: u64,
    ran_in: u64,
    /// No line here has more in its sum. Longer kinds of line count as any number.
    most_slots: usize,
}

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
struct Marks {
    words: Vec<Word>,
    /// A bit for each word that has a dirty line.
    busy: Vec<u64>,
}

/// What the line at a place was compiled from.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
struct Origin {
    /// `NONE` at a place that has been left.
    constraint: u32,
    /// The place of the constraint's other line, or `NONE`.
    twin: u32,
    output: u8,
    /// The search in progress has reached it.
    is_reached: bool,
}

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Lines {
    pub slots: Slots,
    pub programs: program::Programs,
    /// By place: the line, the slot that it computes, and where it came from. The first two fill whole words.
    lines: Vec<Line>,
    targets: Vec<u32>,
    origins: Vec<Origin>,
    marks: Marks,
    pools: pool::Pools,
    summaries: Vec<whole::Summary>,
    sweep: run::Sweep,
    holes: arrange::Holes,
}

/// The word of a place, and its bit there.
#[inline]
fn locate(place: u32) -> (usize, u64) {
    ((place / WORD_LINES) as usize, 1 << (place % WORD_LINES))
}

/// The places of some bits of a word.
#[inline]
fn places(word: usize, mut bits: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let bit = (bits != 0).then(|| bits.trailing_zeros())?;
        bits &= bits - 1;
        Some(word as u32 * WORD_LINES + bit)
    })
}

impl Marks {
    /// Makes some lines of a word dirty, if they are live.
    #[inline(always)]
    fn mark(&mut self, index: usize, bits: u64) {
        let word = &mut self.words[index];
        let before = word.dirty;
        word.dirty |= bits & word.live;
        if before == 0 {
            let (above, bit) = locate(index as u32);
            self.busy[above] |= if word.dirty == 0 { 0 } else { bit };
        }
    }

    /// Makes a line live and dirty, or else neither.
    #[inline]
    fn set_live(&mut self, place: u32, is_live: bool) {
        let (index, bit) = locate(place);
        let word = &mut self.words[index];
        if is_live {
            word.live |= bit;
            self.mark(index, bit);
        } else {
            (word.live, word.dirty) = (word.live & !bit, word.dirty & !bit);
        }
    }
}

impl Lines {
    /// Moves a slot, and returns whether that has changed it.
    #[inline]
    pub fn set(&mut self, slot: u32, distance: i64) -> bool {
        let has_moved = std::mem::replace(&mut self.slots.distances[slot as usize], distance) != distance;
        if has_moved {
            self.mark_readers(slot);
        }
        has_moved
    }

    /// Has every line that reads a slot run.
    pub fn mark_readers(&mut self, slot: u32) {
        self.slots.mark_readers(slot, &mut self.marks);
    }

    /// Follows up a constraint's new output, and returns whether it had the line for that already.
    #[inline]
    pub fn turn(&mut self, stored: &mut Constraint) -> bool {
        let Some(&Origin { twin, output, .. }) = self.origins.get(stored.line as usize) else { return false };
        if self.origins.get(twin as usize).is_none_or(|twin| twin.output != stored.output) {
            return output == stored.output;
        }
        self.marks.set_live(std::mem::replace(&mut stored.line, twin), false);
        self.marks.set_live(twin, true);
        true
    }

    /// Removes the lines of a constraint, if it has any.
    #[inline]
    pub fn remove(&mut self, stored: &mut Constraint) {
        let place = std::mem::replace(&mut stored.line, NONE);
        if place != NONE {
            self.remove_twin(place);
            self.leave(place);
        }
    }

    /// Makes a new place that of a constraint's line. The line that it had becomes the twin.
    fn put_first(&mut self, stored: &mut Constraint, place: u32) {
        let twin = std::mem::replace(&mut stored.line, place);
        if twin != NONE {
            self.remove_twin(twin);
            (self.origins[twin as usize].twin, self.origins[place as usize].twin) = (place, twin);
            self.marks.set_live(twin, false);
        }
    }

    fn remove_twin(&mut self, place: u32) {
        let twin = std::mem::replace(&mut self.origins[place as usize].twin, NONE);
        if twin != NONE {
            self.leave(twin);
        }
    }

    /// A new place at the end, whose line is dead and reads nothing.
    #[inline]
    fn append(&mut self, origin: Origin) -> u32 {
        let place = self.origins.len() as u32;
        self.origins.push(origin);
        if locate(place).0 == self.marks.words.len() {
            self.lines.resize_with((place + WORD_LINES) as usize, Line::default);
            self.targets.resize(self.lines.len(), STILL);
            self.summaries.push(Default::default());
            self.marks.words.push(Word::default());
            self.marks.busy.resize(self.marks.words.len().div_ceil(WORD_LINES as usize), 0);
        }
        place
    }

    /// Replaces the line at a place, and returns the old one.
    #[inline]
    fn put(&mut self, place: u32, line: Line, target: u32) -> Line {
        let (old, inputs) = (&self.lines[place as usize], line.short_inputs());
        if inputs.is_none() || inputs != old.short_inputs() {
            old.visit_inputs(&self.pools, |slot| self.slots.unwire(slot, place));
            line.visit_inputs(&self.pools, |slot| self.slots.wire(slot, place, &mut self.summaries));
        }
        let slots = inputs.map_or(usize::MAX, |all| all.iter().filter(|&&slot| slot != STILL).count());
        let word = &mut self.marks.words[locate(place).0];
        word.most_slots = word.most_slots.max(slots);
        if std::mem::replace(&mut self.targets[place as usize], target) != target {
            self.summaries[locate(place).0] = Default::default();
        }
        std::mem::replace(&mut self.lines[place as usize], line)
    }

    fn leave(&mut self, place: u32) -> Line {
        self.marks.set_live(place, false);
        self.origins[place as usize].constraint = NONE;
        self.holes.count += 1;
        *self.slots.left_place(self.targets[place as usize]) = place;
        self.put(place, Line::default(), STILL)
    }
}
