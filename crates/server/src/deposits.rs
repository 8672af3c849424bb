//! Edits that are saved before they can be shown.
//!
//! A **deposit** is a batch that holds edits in custody, with what they rest on. It is replicated like any batch, and the
//! ledger keeps it, through checkpoints and patches, until a later batch **releases** it: that one has the edits as its own.
//! Any server may make that. See journal/bugs/saving-unseen.md.

use std::collections::BTreeMap;
use std::sync::Arc;

use loft_layout::Edit;
use loft_wire::{Last, Position, StreamId, Vector};
use serde::{Deserialize, Serialize};

use crate::CopyId;
use crate::item::{ENTRY_BYTES, Entry};
use crate::sequels::Sequels;

/// One connection: its server's run, and its id there.
pub(crate) type Account = (u64, CopyId);
/// Names a deposit.
pub(crate) type Slip = (Account, Position);

/// What a batch does about deposits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Custody {
    /// It makes one.
    Deposit(Arc<Deposit>),
    /// It has edits from some.
    Release {
        /// It ends these, and the earlier ones of the same account and stream.
        slips: Vec<Slip>,
        /// Whether one of the edits follows or names one that its server lacks.
        has_orphans: bool,
        /// What those leave to be done if that comes.
        sequels: Sequels,
    },
}

/// Edits that are not to be shown yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    pub(crate) account: Account,
    /// What must be visible first (compact).
    pub(crate) after: Vector,
    /// The deposits that must be released first.
    pub(crate) follows: Vec<Slip>,
    /// The edits, in causal order.
    pub edits: Vec<Entry>,
}

impl Custody {
    pub(crate) fn size_bytes(&self) -> usize {
        match self {
            Self::Deposit(deposit) => deposit.size_bytes(),
            Self::Release { slips, sequels, .. } => size_of_val(&slips[..]) + sequels.size_bytes(),
        }
    }
}

impl Deposit {
    pub(crate) fn size_bytes(&self) -> usize {
        let entries = 1 + self.after.iter().len() / 2 + self.follows.len() + self.edits.len();
        ENTRY_BYTES * entries + self.edits.iter().map(|edit| edit.bytes.len()).sum::<usize>()
    }

    /// Each of its writers' last edit.
    pub(crate) fn lasts(&self) -> impl Iterator<Item = (u64, Last)> {
        let lasts = BTreeMap::from_iter(self.edits.iter().map(|edit| (edit.writer, edit)));
        lasts.into_iter().map(|(writer, edit)| (writer, Last::of(edit.seq, time_of(edit), &edit.bytes)))
    }
}

/// The edits of some deposits, each once, and after all of them that its author had seen.
pub fn edits_in_order<'a>(deposits: impl IntoIterator<Item = &'a Arc<Deposit>>) -> Vec<Entry> {
    let mut edits = Vec::from_iter(deposits.into_iter().flat_map(|it| &it.edits).cloned());
    edits.sort_by_cached_key(|it| (time_of(it), it.writer));
    edits.dedup();
    edits
}

fn time_of(edit: &Entry) -> u64 {
    Edit::heading(&edit.bytes).map_or(0, |(.., time_us)| time_us)
}

/// The visible deposits that have yet to be released.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Listed", into = "Listed")]
pub(crate) struct Deposits {
    /// None is empty.
    queues: BTreeMap<(Account, StreamId), BTreeMap<u64, Arc<Deposit>>>,
    size_bytes: usize,
}

type Listed = Vec<(Position, Arc<Deposit>)>;

impl From<Listed> for Deposits {
    fn from(listed: Listed) -> Self {
        let mut deposits = Self::default();
        listed.into_iter().for_each(|(at, deposit)| deposits.apply(at, &Custody::Deposit(deposit)));
        deposits
    }
}

impl From<Deposits> for Listed {
    fn from(deposits: Deposits) -> Self {
        deposits.queues().flatten().map(|(at, deposit)| (at, deposit.clone())).collect()
    }
}

impl Deposits {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Those of each account and stream, in order.
    pub fn queues(&self) -> impl Iterator<Item = impl DoubleEndedIterator<Item = (Position, &Arc<Deposit>)>> {
        let queues = self.queues.iter();
        queues.map(|(&(_, stream), queue)| queue.iter().map(move |(&seq, it)| (Position { stream, seq }, it)))
    }

    pub fn has(&self, &(account, at): &Slip) -> bool {
        self.queues.get(&(account, at.stream)).is_some_and(|queue| queue.contains_key(&at.seq))
    }

    /// Whether any is among these batches.
    pub fn has_any_in(&self, vector: &Vector) -> bool {
        self.queues().filter_map(|mut queue| queue.next()).any(|(at, _)| vector.get(at.stream) >= at.seq)
    }

    pub fn has_edit_by(&self, writer: u64) -> bool {
        self.queues().flatten().flat_map(|(_, it)| &it.edits).any(|edit| edit.writer == writer)
    }

    /// The time of the earliest edit.
    pub fn earliest_us(&self) -> Option<u64> {
        self.queues().filter_map(|mut queue| queue.next()?.1.edits.first()).map(time_of).min()
    }

    /// Takes a batch that has become visible.
    pub fn apply(&mut self, at: Position, custody: &Custody) {
        match custody {
            Custody::Deposit(deposit) => {
                let queue = self.queues.entry((deposit.account, at.stream)).or_default();
                if queue.insert(at.seq, deposit.clone()).is_none() {
                    self.size_bytes += deposit.size_bytes();
                }
            }
            Custody::Release { slips, .. } => slips.iter().for_each(|slip| self.release(slip)),
        }
    }

    /// Becomes those of the union of two sets of batches. One that a set has and does not list is released.
    pub fn merge(&mut self, own_batches: &Vector, other: &Self, other_batches: &Vector) {
        let mut kept = Listed::new();
        for (one, rest, rest_batches) in [(&*self, other, other_batches), (other, &*self, own_batches)] {
            let all = one.queues().flatten().map(|(at, it)| (at, it.clone()));
            kept.extend(
                all.filter(|(at, it)| rest_batches.get(at.stream) < at.seq || rest.has(&(it.account, *at))),
            );
        }
        *self = kept.into();
    }

    fn release(&mut self, &(account, at): &Slip) {
        let Some(queue) = self.queues.get_mut(&(account, at.stream)) else { return };
        self.size_bytes -=
            queue.extract_if(..=at.seq, |_, _| true).map(|(_, it)| it.size_bytes()).sum::<usize>();
        if queue.is_empty() {
            self.queues.remove(&(account, at.stream));
        }
    }
}
