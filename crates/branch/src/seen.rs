//! Which of a branch's steps somebody had, in a form whose size does not grow with the branch.

use serde::{Deserialize, Serialize};

/// Each step that is made through the API has a writer of its own, so they cannot all be listed.
const MOST_WRITERS: usize = 16;

/// A step's time and writer, as its name has them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub time_us: u64,
    pub writer: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// The last step of each of the latest writers, newest first.
    lasts: Vec<Stamp>,
    /// The [sum](sum_of) of all the steps.
    pub sum: u64,
}

/// It tells one set of steps from another.
pub(crate) fn sum_of(stamps: impl IntoIterator<Item = Stamp>) -> u64 {
    stamps.into_iter().fold(0, |sum, it| sum.wrapping_add(it.time_us.wrapping_mul(it.writer << 1 | 1)))
}

impl Seen {
    /// Of some steps, oldest first.
    pub fn of(stamps: &[Stamp]) -> Self {
        let mut lasts = Vec::<Stamp>::new();
        for &stamp in stamps.iter().rev() {
            if lasts.len() < MOST_WRITERS && lasts.iter().all(|it| it.writer != stamp.writer) {
                lasts.push(stamp);
            }
        }
        Self { lasts, sum: sum_of(stamps.iter().copied()) }
    }

    /// `None` for a step that is too old to be listed.
    pub fn has(&self, stamp: Stamp) -> Option<bool> {
        match (self.lasts.iter().find(|it| it.writer == stamp.writer), self.lasts.get(MOST_WRITERS - 1)) {
            (Some(last), _) => Some(stamp.time_us <= last.time_us),
            (None, Some(oldest)) if stamp.time_us <= oldest.time_us => None,
            (None, _) => Some(false),
        }
    }

    /// The places of those among some steps that it may lack. Old ones count as had only if the sum bears that out.
    pub fn lacking(&self, stamps: &[Stamp]) -> Vec<usize> {
        let has_old = sum_of(stamps.iter().copied().filter(|&it| self.has(it) != Some(false))) == self.sum;
        (0..stamps.len()).filter(|&at| !self.has(stamps[at]).unwrap_or(has_old)).collect()
    }

    /// Whether it has all that another has.
    pub fn covers(&self, other: &Self) -> bool {
        let is_whole = other.lasts.len() < MOST_WRITERS;
        self.sum == other.sum || is_whole && other.lasts.iter().all(|&it| self.has(it) == Some(true))
    }
}
