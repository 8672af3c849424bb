//! One simulated file: its cache, what is synced, and what a power cut makes of the writes in between.

use crate::dice::Dice;

#[derive(Clone, Default)]
pub struct File {
    pub born: u64,
    pub cache: Vec<u8>,
    pub synced: Vec<u8>,
    pub unsynced: Vec<Change>,
}

#[derive(Clone)]
pub enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Truncate(usize),
}

impl Change {
    pub fn apply(&self, contents: &mut Vec<u8>) {
        match self {
            Change::Truncate(size) => contents.resize(*size, 0),
            Change::Write { offset, bytes } => {
                contents.resize(contents.len().max(offset + bytes.len()), 0);
                contents[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
        }
    }

    /// What reaches the disk of a change that was never synced.
    fn mangled(mut self, dice: &mut Dice) -> Option<Change> {
        if let Change::Write { bytes, .. } = &mut self {
            let cut = dice.index(bytes.len() + 1);
            match dice.index(4) {
                0 => bytes.truncate(cut),
                1 => bytes[..cut].fill(0),
                2 => bytes[cut..].fill_with(|| dice.bits() as u8),
                _ => {}
            }
        }
        dice.percent(50).then_some(self)
    }
}

impl File {
    pub fn sync(&mut self) {
        self.unsynced.drain(..).for_each(|change| change.apply(&mut self.synced));
    }

    /// Writes out what luck allows of the unsynced changes, and returns how many there were.
    pub fn flush_badly(&mut self, dice: &mut Dice) -> u64 {
        let count = self.unsynced.len() as u64;
        self.unsynced
            .drain(..)
            .filter_map(|change| change.mangled(dice))
            .for_each(|c| c.apply(&mut self.synced));
        count
    }
}
