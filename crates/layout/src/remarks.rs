//! What a copy says of an edit in the spare bits above its encoded writer. That is no part of the edit, and no layout reads it.
//!
//! ```text
//! marked = large:6 slot:2 writer:48
//! slot   = 0 for none | 1 + the slot
//! large  = 0 for no word | 1 + the large edit's tick modulo 62 | 63 if that is long ago
//! ```
//!
//! So a writer's mark seldom changes, which feeds and lines between sites rely on.

use crate::{Edit, Priority, Writer};

const SLOT_SHIFT: u32 = Priority::MAX_WRITER.count_ones();
const LARGE_SHIFT: u32 = SLOT_SHIFT + 2;

/// What an edit's bytes say beside the edit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Remarks {
    /// Its writer's journal may end with the edit before it. Nodes then keep that one's print in this slot, 0 or 1, for a later
    /// run to prove it saved by. It needs level 8.
    pub journal_slot: Option<usize>,
    /// The latest [large](Edit::is_large) edit that its author had is so many [ticks](Self::tick) before it. That is exact
    /// below [`MOST_CALM_TICKS`](Self::MOST_CALM_TICKS), which stands for any more too. It needs level 9.
    pub calm_ticks: Option<u64>,
}

impl Remarks {
    /// About a second.
    pub const MOST_CALM_TICKS: u64 = 62;

    /// The number of the stretch of 16 ms that a time is in.
    pub fn tick(time_us: u64) -> u64 {
        time_us >> 14
    }

    /// Those of an encoded edit.
    pub fn of(bytes: &[u8]) -> Self {
        let heading = postcard::from_bytes::<(Writer, u64, u64)>(bytes).ok();
        let Some((Writer(marked), _, time_us)) = heading.filter(|it| it.0.unmarked() != it.0) else {
            return Self::default();
        };
        let ticks_since = |large: u64| match large {
            Self::MOST_CALM_TICKS => large,
            _ => (Self::tick(time_us) + Self::MOST_CALM_TICKS - large) % Self::MOST_CALM_TICKS,
        };
        Self {
            journal_slot: ((marked >> SLOT_SHIFT & 3) as usize).checked_sub(1),
            calm_ticks: (marked >> LARGE_SHIFT).checked_sub(1).map(ticks_since),
        }
    }
}

impl Writer {
    /// The writer of an edit whose bytes begin with this. It is out of range if the mark means nothing.
    #[inline]
    pub fn unmarked(self) -> Self {
        let is_sound = self.0 >> SLOT_SHIFT & 3 < 3 && self.0 >> LARGE_SHIFT <= Remarks::MOST_CALM_TICKS + 1;
        if is_sound { Self(self.0 & Priority::MAX_WRITER) } else { self }
    }

    /// Has the usual mark change places with that of slot 0 alone, which takes a byte less. It is its own inverse.
    pub fn abridged(self) -> Self {
        let (usual, short) = ((1 + Remarks::MOST_CALM_TICKS) << LARGE_SHIFT, 1 << SLOT_SHIFT);
        let is_either = [usual, short].contains(&(self.0 & !Priority::MAX_WRITER));
        if is_either { Self(self.0 ^ usual ^ short) } else { self }
    }
}

impl Edit {
    /// Its bytes, with some remarks.
    pub fn encode_with(&self, Remarks { journal_slot, calm_ticks }: Remarks) -> Vec<u8> {
        let slot = journal_slot.map_or(0, |it| it as u64 + 1);
        let large = calm_ticks.map_or(0, |ticks| match ticks {
            Remarks::MOST_CALM_TICKS.. => 1 + Remarks::MOST_CALM_TICKS,
            _ => 1 + (Remarks::tick(self.time) + Remarks::MOST_CALM_TICKS - ticks) % Remarks::MOST_CALM_TICKS,
        });
        let (mut bytes, mut room) = (self.encode(), [0; 10]);
        let (writer, rest): (u64, _) =
            postcard::take_from_bytes(&bytes).expect("an edit starts with its writer");
        let marked = postcard::to_slice(&(writer | slot << SLOT_SHIFT | large << LARGE_SHIFT), &mut room);
        bytes.splice(..bytes.len() - rest.len(), marked.expect("any number fits").iter().copied());
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_remarks_come_back_and_leave_the_edit_as_it_is() {
        for time in (1..3_000_000).step_by(9_973) {
            let edit = Edit { writer: Writer::from_random(time << 26), seq: 1, time, ops: Vec::new() };
            for calm_ticks in (0..=Remarks::MOST_CALM_TICKS).map(Some).chain([None]) {
                let remarks = Remarks { journal_slot: (time as usize % 3).checked_sub(1), calm_ticks };
                let bytes = edit.encode_with(remarks);
                assert_eq!((Remarks::of(&bytes), Edit::decode_new(&bytes)), (remarks, Ok(edit.clone())));
            }
            assert_eq!(edit.encode_with(Remarks::default()), edit.encode());
        }
    }
}
