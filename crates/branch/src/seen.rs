//! Which of a branch's steps somebody had, in a form whose size does not grow with the branch.
//!
//! Whoever had a step had all that its author had. So besides the latest writers, it lists only what that author lacked.

use std::collections::BTreeMap;
use std::sync::Arc;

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
    /// For any other writer, the last of its steps that the author of the newest had lacked.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    late: Vec<Stamp>,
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
        Self { lasts, late: Vec::new(), sum: sum_of(stamps.iter().copied()) }
    }

    /// The same, given those of its steps that the author of the newest had lacked, oldest first.
    pub fn with_late(self, late: impl Iterator<Item = Stamp>) -> Self {
        let late = BTreeMap::from_iter(late.filter(|&it| self.has(it).is_none()).map(|it| (it.writer, it)));
        Self { late: late.into_values().collect(), ..self }
    }

    /// `None` for a step that is too old to be listed.
    pub fn has(&self, stamp: Stamp) -> Option<bool> {
        if self.late.iter().any(|it| it.writer == stamp.writer && stamp.time_us <= it.time_us) {
            return Some(true);
        }
        match (self.lasts.iter().find(|it| it.writer == stamp.writer), self.lasts.get(MOST_WRITERS - 1)) {
            (Some(last), _) => Some(stamp.time_us <= last.time_us),
            (None, Some(oldest)) if stamp.time_us <= oldest.time_us => None,
            (None, _) => Some(false),
        }
    }

    /// Has it [list](Self::has) another's steps too.
    pub fn widen(&mut self, other: &Self) {
        self.lasts.extend(&other.lasts);
        self.lasts.sort_by_key(|it| it.time_us);
        self.lasts = Self::of(&self.lasts).lasts;
    }

    /// The places of those among some steps that it may lack, given the same for the author of each.
    pub fn lacking(&self, stamps: &[Stamp], unseen: &[Arc<[usize]>]) -> Vec<usize> {
        // The newest may have been undone since, or this may be from release 0.4.0. The sum tells.
        let inherited = self.lasts.iter().find_map(|last| {
            let unseen = &unseen[stamps.iter().rposition(|it| it == last)?];
            let has = |at: &usize| self.has(stamps[*at]).unwrap_or_else(|| unseen.binary_search(at).is_err());
            let (had, lacking): (Vec<_>, _) = (0..stamps.len()).partition(has);
            (sum_of(had.into_iter().map(|at| stamps[at])) == self.sum).then_some(lacking)
        });
        inherited.unwrap_or_else(|| self.lacking_by_sum(stamps))
    }

    fn lacking_by_sum(&self, stamps: &[Stamp]) -> Vec<usize> {
        let firsts = self.first_old_ones_lacking(stamps);
        let lacks_old = |stamp: Stamp| {
            firsts.is_none_or(|all| {
                all.iter().any(|it| it.writer == stamp.writer && it.time_us <= stamp.time_us)
            })
        };
        (0..stamps.len())
            .filter(|&at| self.has(stamps[at]).map_or_else(|| lacks_old(stamps[at]), |has| !has))
            .collect()
    }

    /// A writer's steps arrive in order. So this looks for the tails of up to two writers that the sum falls short by.
    fn first_old_ones_lacking(&self, stamps: &[Stamp]) -> Option<[Stamp; 2]> {
        let excess =
            sum_of(stamps.iter().copied().filter(|&it| self.has(it) != Some(false))).wrapping_sub(self.sum);
        let (mut sums, mut tails) = (BTreeMap::<u64, u64>::new(), BTreeMap::from([(0, Stamp::default())]));
        for &stamp in stamps.iter().rev().filter(|&&it| excess != 0 && self.has(it).is_none()) {
            let sum = sums.entry(stamp.writer).or_default();
            *sum = sum.wrapping_add(sum_of([stamp]));
            tails.insert(*sum, stamp);
        }
        tails.iter().find_map(|(&sum, &one)| Some([one, *tails.get(&excess.wrapping_sub(sum))?]))
    }

    /// Whether it has all that another has.
    pub fn covers(&self, other: &Self) -> bool {
        let is_whole = other.lasts.len() < MOST_WRITERS;
        self.sum == other.sum || is_whole && other.lasts.iter().all(|&it| self.has(it) == Some(true))
    }
}
