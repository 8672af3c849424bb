//! Fingerprints of the latest edits, which tell an edit that was sent again from another under its number.

use std::collections::BTreeMap;

use loft_wire::Last;

use crate::item::Entry;

/// One generation is dropped when the next has this many. That is 4 s of edits at 30,000 a second, in 2 MiB.
const GENERATION_PRINTS: usize = 1 << 17;
/// A writer's entry takes the memory of about this many.
const WRITER_PRINTS: usize = 8;
/// Hashing a larger edit would hold up others.
const MAX_HASHED_BYTES: usize = 1 << 20;

/// Too long for an author to find two edits that share one. It begins with the edit's [`loft_wire::print`].
type Print = [u8; 16];

/// Consecutive edits of one writer.
#[derive(Default)]
struct Run {
    first_seq: u64,
    prints: Vec<Print>,
}

#[derive(Default)]
pub(crate) struct Prints {
    /// The newer first.
    generations: [BTreeMap<u64, Run>; 2],
    newer_prints: usize,
}

fn print(edit: &Entry) -> Option<Print> {
    let hash = (edit.bytes.len() <= MAX_HASHED_BYTES).then(|| loft_wire::long_print(&edit.bytes))?;
    hash.first_chunk().copied()
}

impl Prints {
    /// Takes the first edit to come under its writer and number.
    pub fn add(&mut self, edit: &Entry) {
        let Some(print) = print(edit) else { return };
        if self.newer_prints >= GENERATION_PRINTS {
            self.generations = [BTreeMap::new(), std::mem::take(&mut self.generations[0])];
            self.newer_prints = 0;
        }
        let run = self.generations[0].entry(edit.writer).or_default();
        if run.first_seq + run.prints.len() as u64 != edit.seq {
            *run = Run { first_seq: edit.seq, prints: Vec::new() };
            self.newer_prints += WRITER_PRINTS;
        }
        run.prints.push(print);
        self.newer_prints += 1;
    }

    /// Whether an edit is the same as the first under its writer and number, if that is known.
    pub fn is_same(&self, edit: &Entry) -> Option<bool> {
        self.first(edit.writer, edit.seq).map(|first| print(edit) == Some(*first))
    }

    /// Whether another server's last edit of a writer is known to be the first here under its number.
    pub fn has(&self, writer: u64, last: Last) -> bool {
        let both = self.first(writer, last.seq).zip(last.print);
        both.is_some_and(|(own, their)| own.starts_with(&their.get().to_le_bytes()))
    }

    fn first(&self, writer: u64, seq: u64) -> Option<&Print> {
        let mut runs = self.generations.iter().filter_map(|generation| generation.get(&writer));
        runs.find_map(|run| run.prints.get(usize::try_from(seq.checked_sub(run.first_seq)?).ok()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_edits_are_told_apart_and_old_ones_forgotten() {
        let edit = |seq: u64, text: &str| Entry { writer: 7, seq, bytes: format!("{seq}{text}").into() };
        let (mut prints, last) = (Prints::default(), 2 * GENERATION_PRINTS as u64 + 1);
        (1..=last).for_each(|seq| prints.add(&edit(seq, "a")));
        for seq in [last - GENERATION_PRINTS as u64 / 2, last] {
            assert_eq!(["a", "b"].map(|text| prints.is_same(&edit(seq, text))), [Some(true), Some(false)]);
        }
        assert_eq!([1, last + 1].map(|seq| prints.is_same(&edit(seq, "a"))), [None, None]);
    }
}
