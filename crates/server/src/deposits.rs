//! Edits that are saved before they can be shown.
//!
//! A **deposit** is a batch that holds edits in custody, with what they rest on. It is replicated like any batch, and the
//! ledger keeps it, through checkpoints and patches, until a later batch **releases** it: that one has the edits as its own.
//! Any server may make that. See journal/bugs/saving-unseen.md.
//!
//! From level 8 the ledger **merges** a connection's deposits that rest on the same things, and [packs](crate::packed) their edits.
//! A checkpoint moves those to [files](crate::safe).

use std::collections::btree_map::Entry as Slot;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use loft_layout::Edit;
use loft_store::Handle;
use loft_wire::{Last, Position, StreamId, Vector, Writers};
use serde::{Deserialize, Serialize};

use crate::CopyId;
use crate::item::{ENTRY_BYTES, Entry};
use crate::packed::{ByTime, Filed, PACK_BYTES, Packed, Parcel, time_of};
use crate::sequels::Sequels;

/// So many deposits are merged at a time, once the first is no larger than the rest. An edit is then packed only a few times.
const MERGED_AT_ONCE: usize = 4;
/// More than that leaves of a queue's last pack.
const MERGED_AT_THE_END: usize = 24;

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
    /// The edits, in causal order. A packed one has only each writer's last here, and a filed one none.
    pub edits: Vec<Entry>,
    /// Only a ledger has these, and [stores](Deposits::packs) them apart.
    #[serde(skip)]
    pub(crate) merged: Option<Merged>,
}

/// The deposits that one stands for. It has the place of the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Merged {
    first_seq: u64,
    /// Each with the number of its batch.
    edits: Stowed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stowed {
    Packed(Packed),
    /// With each writer's last. The file may have edits from before the first batch too, and its count is then a guess.
    Filed(Filed, BTreeMap<u64, Last>),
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
    /// With what is in a file.
    pub(crate) fn size_bytes(&self) -> usize {
        let (lasts, stowed_bytes) = match self.stowed() {
            Some(Stowed::Packed(it)) => (0, it.bytes.len()),
            Some(Stowed::Filed(it, lasts)) => (lasts.len(), it.size_bytes),
            None => (0, 0),
        };
        let entries = 1 + self.after.iter().len() / 2 + self.follows.len() + self.edits.len() + lasts;
        ENTRY_BYTES * entries + self.listed_bytes() + stowed_bytes
    }

    fn stowed(&self) -> Option<&Stowed> {
        self.merged.as_ref().map(|it| &it.edits)
    }

    fn filed(&self) -> Option<&Filed> {
        if let Stowed::Filed(filed, _) = self.stowed()? { Some(filed) } else { None }
    }

    fn listed_bytes(&self) -> usize {
        self.edits.iter().map(|edit| edit.bytes.len()).sum()
    }

    /// The size of its edits, unpacked.
    pub(crate) fn plain_bytes(&self) -> usize {
        match self.stowed() {
            Some(Stowed::Packed(it)) => it.plain_bytes as usize,
            Some(Stowed::Filed(it, _)) => it.plain_bytes,
            None => self.listed_bytes(),
        }
    }

    /// How many edits it has.
    pub(crate) fn count(&self) -> usize {
        match self.stowed() {
            Some(Stowed::Packed(it)) => it.count as usize,
            Some(Stowed::Filed(it, _)) => it.count,
            None => self.edits.len(),
        }
    }

    fn earliest_us(&self) -> Option<u64> {
        match self.stowed() {
            Some(Stowed::Packed(it)) => Some(it.earliest_us),
            Some(Stowed::Filed(it, _)) => Some(it.earliest_us),
            None => self.edits.first().map(|it| time_of(&it.bytes)),
        }
    }

    /// The first batch that it stands for, given its own.
    pub(crate) fn first_seq(&self, seq: u64) -> u64 {
        self.merged.as_ref().map_or(seq, |it| it.first_seq)
    }

    /// Its edits, each with the number of its batch, given its own. It must not be filed.
    fn numbered(&self, seq: u64) -> Vec<(u64, Bytes)> {
        match self.stowed() {
            Some(Stowed::Packed(packed)) => packed.open().unwrap_or_default(),
            _ => self.edits.iter().map(|it| (seq, it.bytes.clone())).collect(),
        }
    }

    /// The part that comes after one of its batches, given its own.
    fn after_batch(&self, seq: u64, upto: u64) -> Arc<Self> {
        let mut rest = self.clone();
        let Some(Merged { first_seq, edits: Stowed::Filed(filed, _) }) = &mut rest.merged else {
            return self.with_edits(self.numbered(seq).into_iter().filter(|(seq, _)| *seq > upto).collect());
        };
        filed.count = (filed.count as u64).saturating_mul(seq - upto).div_ceil(seq - *first_seq + 1) as usize;
        *first_seq = upto + 1;
        Arc::new(rest)
    }

    /// A merged one that rests on what this does.
    fn with_edits(&self, numbered: Vec<(u64, Bytes)>) -> Arc<Self> {
        let last = |(_, bytes): &(u64, Bytes)| {
            Edit::heading(bytes).ok().map(|(writer, seq, _)| (writer.get(), (seq, bytes.clone())))
        };
        let lasts = BTreeMap::from_iter(numbered.iter().filter_map(last));
        // Its bytes may be part of a larger buffer.
        let entry =
            |(writer, (seq, bytes)): (_, (_, Bytes))| Entry { writer, seq, bytes: bytes.to_vec().into() };
        let first_seq = numbered.first().map_or(0, |it| it.0);
        let merged = Some(Merged { first_seq, edits: Stowed::Packed(Packed::of(numbered)) });
        Arc::new(Self { edits: lasts.into_iter().map(entry).collect(), merged, ..self.clone() })
    }

    /// Whether a later one of its queue, at `at`, is due whenever this is.
    fn is_continued_by(&self, at: Position, later: &Self) -> bool {
        let mut known = self.after.clone();
        known.advance(at.stream, at.seq);
        known.covers(&later.after)
            && later.follows.iter().all(|(account, it)| (*account, it.stream) == (self.account, at.stream))
    }

    /// Each of its writers' last edit.
    pub(crate) fn lasts(&self) -> impl Iterator<Item = (u64, Last)> {
        let lasts = BTreeMap::from_iter(self.edits.iter().map(|edit| (edit.writer, edit))).into_iter();
        let filed = if let Some(Stowed::Filed(_, lasts)) = self.stowed() { Some(lasts) } else { None };
        lasts
            .map(|(writer, edit)| (writer, Last::of(edit.seq, time_of(&edit.bytes), &edit.bytes)))
            .chain(filed.into_iter().flatten().map(|(&writer, &last)| (writer, last)))
    }

    /// Whether its first edit of some writer may be among those that are shown.
    pub(crate) fn may_repeat(&self, shown: &Writers) -> bool {
        self.lasts().any(|(writer, last)| last.seq < shown.last(writer).seq + self.count() as u64)
    }

    fn has_edit_by(&self, writer: u64) -> bool {
        self.edits.iter().any(|edit| edit.writer == writer)
            || matches!(self.stowed(), Some(Stowed::Filed(_, lasts)) if lasts.contains_key(&writer))
    }
}

/// The edits of some deposits, each once, and after all of them that its author had seen.
pub(crate) fn by_time<'a>(deposits: impl IntoIterator<Item = &'a Arc<Deposit>>) -> ByTime {
    let mut edits = ByTime::default();
    for deposit in deposits {
        match deposit.merged.clone() {
            Some(Merged { edits: Stowed::Packed(packed), .. }) => edits.add_packed(packed),
            Some(Merged { edits: Stowed::Filed(filed, _), first_seq }) => edits.add_filed(filed, first_seq),
            None => deposit.edits.iter().for_each(|it| edits.add(it.bytes.clone())),
        }
    }
    edits
}

/// Deposits that follow each other in a queue, and are filed as one.
type Run = Vec<(Position, Arc<Deposit>)>;

type Key = (Account, StreamId);

/// The visible deposits that have yet to be released.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Listed", into = "Listed")]
pub(crate) struct Deposits {
    /// None is empty.
    queues: BTreeMap<Key, BTreeMap<u64, Arc<Deposit>>>,
    size_bytes: usize,
    count: usize,
}

type Listed = Vec<(Position, Arc<Deposit>)>;

impl From<Listed> for Deposits {
    fn from(listed: Listed) -> Self {
        let mut deposits = Self::default();
        listed.into_iter().for_each(|(at, deposit)| deposits.insert(at, deposit));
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

    /// How many edits they have.
    pub fn count(&self) -> usize {
        self.count
    }

    /// What is left out when these are encoded, for each in turn. It is empty if none is merged.
    pub fn packs(&self) -> Vec<Option<&Merged>> {
        let packs =
            Vec::from_iter(self.queues.values().flat_map(BTreeMap::values).map(|it| it.merged.as_ref()));
        if packs.iter().any(Option::is_some) { packs } else { Vec::new() }
    }

    /// Puts those back.
    pub fn with_packs(self, packs: Vec<Option<Merged>>) -> Option<Self> {
        let mut listed = Listed::from(self);
        (listed.len() == packs.len()).then_some(())?;
        listed.iter_mut().zip(packs).for_each(|((_, it), merged)| Arc::make_mut(it).merged = merged);
        Some(listed.into())
    }

    /// Those of each account and stream, in order.
    pub fn queues(&self) -> impl Iterator<Item = impl DoubleEndedIterator<Item = (Position, &Arc<Deposit>)>> {
        let queues = self.queues.iter();
        queues.map(|(&(_, stream), queue)| queue.iter().map(move |(&seq, it)| (Position { stream, seq }, it)))
    }

    pub fn has(&self, &(account, at): &Slip) -> bool {
        let next = self.queues.get(&(account, at.stream)).and_then(|queue| queue.range(at.seq..).next());
        next.is_some_and(|(&seq, it)| it.first_seq(seq) <= at.seq)
    }

    /// Whether any is among these batches.
    pub fn has_any_in(&self, vector: &Vector) -> bool {
        let mut firsts = self.queues().filter_map(|mut queue| queue.next());
        firsts.any(|(at, it)| vector.get(at.stream) >= it.first_seq(at.seq))
    }

    pub fn has_edit_by(&self, writer: u64) -> bool {
        self.queues().flatten().any(|(_, it)| it.has_edit_by(writer))
    }

    /// The time of the earliest edit.
    pub fn earliest_us(&self) -> Option<u64> {
        self.queues().filter_map(|mut queue| queue.next()?.1.earliest_us()).min()
    }

    /// Takes a batch that has become visible.
    pub fn apply(&mut self, at: Position, custody: &Custody, may_merge: bool) {
        match custody {
            Custody::Deposit(deposit) => {
                self.insert(at, deposit.clone());
                let own = (deposit.account, at.stream);
                while may_merge && self.merge_last(own, MERGED_AT_ONCE, false).is_some() {}
                // A queue that another follows has most likely ended.
                let followed = deposit.follows.iter().map(|&(account, at)| (account, at.stream));
                for key in followed.filter(|&key| may_merge && key != own) {
                    (2..=MERGED_AT_THE_END).rev().find_map(|count| self.merge_last(key, count, true));
                }
            }
            Custody::Release { slips, .. } => {
                slips.iter().for_each(|&(account, at)| self.release((account, at.stream), at.seq));
            }
        }
    }

    /// Becomes those of the union of two sets of batches. One that a set has and does not list is released. Of the other's it
    /// takes only what lies beyond its own batches, so it needs no more of their [files](Self::files_beyond).
    pub fn merge(&mut self, own_batches: &Vector, other: &Self, other_batches: &Vector) {
        for key @ (_, stream) in BTreeSet::from_iter(self.queues.keys().chain(other.queues.keys()).copied()) {
            let own_seq = own_batches.get(stream);
            for (&seq, it) in other.queues.get(&key).into_iter().flat_map(|queue| queue.range(own_seq + 1..))
            {
                let is_new = it.first_seq(seq) > own_seq;
                self.insert(
                    Position { stream, seq },
                    if is_new { it.clone() } else { it.after_batch(seq, own_seq) },
                );
            }
            let first = other.queues.get(&key).and_then(BTreeMap::first_key_value);
            let released = first.map(|(&seq, it)| it.first_seq(seq).saturating_sub(1));
            self.release(key, released.unwrap_or(other_batches.get(stream)));
        }
    }

    /// The files that have the edits of those that are not among some batches.
    pub fn files_beyond(&self, batches: &Vector) -> BTreeSet<String> {
        let beyond = self.queues().flatten().filter(|(at, _)| at.seq > batches.get(at.stream));
        let files = BTreeSet::from_iter(beyond.filter_map(|(_, it)| Some(&it.filed()?.file)));
        files.into_iter().cloned().collect()
    }

    /// The size of the edits that are in files.
    pub fn filed_bytes(&self) -> usize {
        self.queues().flatten().filter_map(|(_, it)| Some(it.filed()?.size_bytes)).sum()
    }

    /// Moves all edits to files of about some size, if they would fill one.
    pub fn file(
        &mut self,
        folder: &Handle,
        prefix: &str,
        file_bytes: usize,
    ) -> Result<(), loft_store::Error> {
        let runs = self.unfiled_runs(file_bytes / 2);
        if runs.iter().flatten().map(|(_, it)| it.size_bytes()).sum::<usize>() < file_bytes {
            return Ok(());
        }
        let mut runs = runs.into_iter().peekable();
        while runs.peek().is_some() {
            let (mut parcel, mut taken) = (Parcel::default(), Vec::new());
            while let Some(run) = runs.next_if(|_| parcel.size_bytes <= file_bytes) {
                let pack = |(at, it): &(Position, Arc<Deposit>)| match it.stowed() {
                    Some(Stowed::Packed(packed)) => packed.clone(),
                    _ => Packed::of(it.numbered(at.seq)),
                };
                parcel.push(run.iter().map(pack).collect());
                taken.push(run);
            }
            for (run, filed) in taken.iter().zip(parcel.write(folder, prefix)?) {
                let ((first_at, first), (at, _)) = (&run[0], &run[run.len() - 1]);
                let (first_seq, lasts) =
                    (first.first_seq(first_at.seq), run.iter().flat_map(|it| it.1.lasts()));
                let merged = Some(Merged { first_seq, edits: Stowed::Filed(filed, lasts.collect()) });
                self.remove((first.account, at.stream), first_seq..=at.seq);
                self.insert(*at, Arc::new(Deposit { edits: Vec::new(), merged, ..Deposit::clone(first) }));
            }
        }
        Ok(())
    }

    /// A run ends once its edits take so much, unpacked.
    fn unfiled_runs(&self, most_bytes: usize) -> Vec<Run> {
        let mut runs = Vec::new();
        for queue in self.queues() {
            let mut queue = queue.map(|(at, it)| (at, it.clone())).peekable();
            while let Some((at, first)) = queue.find(|(_, it)| it.filed().is_none() && it.count() > 0) {
                let (mut size_bytes, mut run) = (first.plain_bytes(), vec![(at, first.clone())]);
                let goes_on = |(at, it): &(Position, Arc<Deposit>)| {
                    it.filed().is_none() && it.count() > 0 && first.is_continued_by(*at, it)
                };
                while let Some(next) = queue.next_if(|it| size_bytes < most_bytes && goes_on(it)) {
                    size_bytes += next.1.plain_bytes();
                    run.push(next);
                }
                runs.push(run);
            }
        }
        runs
    }

    fn insert(&mut self, at: Position, deposit: Arc<Deposit>) {
        if let Slot::Vacant(slot) = self.queues.entry((deposit.account, at.stream)).or_default().entry(at.seq)
        {
            (self.size_bytes, self.count) =
                (self.size_bytes + deposit.size_bytes(), self.count + deposit.count());
            slot.insert(deposit);
        }
    }

    fn remove(&mut self, key: Key, seqs: RangeInclusive<u64>) -> Vec<(u64, Arc<Deposit>)> {
        let Some(queue) = self.queues.get_mut(&key) else { return Vec::new() };
        let removed = Vec::from_iter(queue.extract_if(seqs, |_, _| true));
        if queue.is_empty() {
            self.queues.remove(&key);
        }
        for (_, it) in &removed {
            (self.size_bytes, self.count) = (self.size_bytes - it.size_bytes(), self.count - it.count());
        }
        removed
    }

    /// Merges the last so many of a queue, if they can be.
    fn merge_last(&mut self, key @ (_, stream): Key, count: usize, has_ended: bool) -> Option<()> {
        let last = Vec::from_iter(self.queues.get(&key)?.iter().rev().take(count));
        let (&(&first_seq, first), later) = last.split_last().filter(|_| last.len() == count)?;
        let (seq, later_bytes) = (*later[0].0, later.iter().map(|it| it.1.plain_bytes()).sum::<usize>());
        let is_due = last.iter().all(|it| it.1.filed().is_none())
            && (has_ended || first.plain_bytes() <= later_bytes)
            && (1..=PACK_BYTES.saturating_sub(later_bytes)).contains(&first.plain_bytes())
            && later.iter().all(|&(&seq, it)| first.is_continued_by(Position { stream, seq }, it));
        let parts = is_due.then(|| self.remove(key, first_seq..=seq))?;
        let edits = parts.iter().flat_map(|(seq, it)| it.numbered(*seq)).collect();
        self.insert(Position { stream, seq }, parts[0].1.with_edits(edits));
        Some(())
    }

    /// Ends a queue's deposits up to a batch. Its releaser may have merged them otherwise.
    fn release(&mut self, key @ (_, stream): Key, upto: u64) {
        self.remove(key, 0..=upto);
        let first = self.queues.get(&key).and_then(BTreeMap::first_key_value);
        let Some((&seq, _)) = first.filter(|&(&seq, it)| it.first_seq(seq) <= upto) else { return };
        for (_, deposit) in self.remove(key, seq..=seq) {
            self.insert(Position { stream, seq }, deposit.after_batch(seq, upto));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Ledger;
    use crate::packed::tests::{edit, folder};
    use crate::stored::{decode, encode};

    const STREAM: StreamId = StreamId { server: 1, run: 2 };

    fn at(seq: u64) -> Position {
        Position { stream: STREAM, seq }
    }

    /// Two connections take turns.
    fn deposit(seq: u64) -> Custody {
        let (account, writer) = ((2, seq % 2), 1 + seq % 2);
        Custody::Deposit(Arc::new(Deposit {
            account,
            after: Vector::from_iter([
                at(seq - 1),
                Position { stream: StreamId { server: 3, run: 4 }, seq: 9 },
            ]),
            follows: Vec::from_iter(seq.checked_sub(2).map(|it| (account, at(it)))),
            edits: vec![Entry { writer, seq, bytes: edit(writer, seq, seq, 2) }],
            merged: None,
        }))
    }

    /// Those of so many batches, of which one connection's are released up to some.
    fn after(batches: u64, released: u64, may_merge: bool) -> Deposits {
        let mut all = Deposits::default();
        (1..=batches).for_each(|seq| all.apply(at(seq), &deposit(seq), may_merge));
        all.release(((2, 0), STREAM), released.min(batches));
        all
    }

    fn account_of(all: &Deposits) -> impl PartialEq + std::fmt::Debug + use<> {
        let mut edits = by_time(all.queues().flatten().map(|it| it.1));
        let edits = Vec::from_iter(std::iter::from_fn(|| edits.pop_if(|_| true)));
        let slips = Vec::from_iter((1..=200).filter(|&seq| all.has(&((2, seq % 2), at(seq)))));
        let lasts = Vec::from_iter(all.queues().flat_map(|mut queue| queue.next_back().unwrap().1.lasts()));
        let firsts = (0..200).find(|&seq| all.has_any_in(&Vector::from_iter([at(seq)])));
        (edits, slips, lasts, firsts, all.count(), all.earliest_us())
    }

    #[test]
    fn merged_deposits_are_released_and_patched_as_single_ones_are() {
        let cases = [(0, 0), (7, 0), (30, 30), (90, 14), (91, 60), (200, 0), (200, 150)];
        for ((batches, released), (others, other_released)) in
            cases.iter().flat_map(|&a| cases.map(|b| (a, b)))
        {
            let mut merged = after(batches, released, true);
            let [own, their] = [batches, others].map(|seq| Vector::from_iter([at(seq)]));
            merged.merge(&own, &after(others, other_released, true), &their);
            let single = after(batches.max(others), released.max(other_released), false);
            assert_eq!(account_of(&merged), account_of(&single));
        }
        assert!(after(200, 0, true).size_bytes() * 5 < after(200, 0, false).size_bytes());
    }

    #[test]
    fn filed_deposits_are_released_and_patched_as_single_ones_are_and_need_only_the_files_beyond() {
        let (_dir, store) = folder();
        let filed = |(batches, released): (u64, u64)| {
            let mut all = after(batches * 2 / 3, 0, true);
            all.file(store.handle(), &format!("{batches}-"), 40).unwrap();
            (batches * 2 / 3 + 1..=batches).for_each(|seq| all.apply(at(seq), &deposit(seq), true));
            all.release(((2, 0), STREAM), released.min(batches));
            decode::<Ledger>(&encode(&Ledger { deposits: all, ..Ledger::default() })).unwrap().deposits
        };
        let account_of = |all: &Deposits| {
            let mut edits = by_time(all.queues().flatten().map(|it| it.1));
            let edits =
                Vec::from_iter(std::iter::from_fn(|| edits.read_if(store.handle(), |_| true).unwrap()));
            let slips = Vec::from_iter((1..=200).filter(|&seq| all.has(&((2, seq % 2), at(seq)))));
            (edits, slips, Vec::from_iter(all.queues().flat_map(|mut it| it.next_back().unwrap().1.lasts())))
        };
        let cases = [(0, 0), (30, 30), (90, 14), (91, 50), (200, 0), (200, 120)].map(|it| (it, filed(it)));
        assert!(cases[4].1.files_beyond(&Vector::default()).len() > 1);
        for ((batches, released), own) in &cases {
            for ((others, other_released), other) in &cases {
                let [base, their] = [*batches, *others].map(|seq| Vector::from_iter([at(seq)]));
                let mut merged = own.clone();
                merged.merge(&base, other, &their);
                let single = after(*batches.max(others), *released.max(other_released), false);
                assert_eq!(account_of(&merged), account_of(&single));
                let had = &own.files_beyond(&Vector::default()) | &other.files_beyond(&base);
                assert!(merged.files_beyond(&Vector::default()).is_subset(&had));
            }
        }
    }

    #[test]
    fn one_that_rests_on_more_is_not_merged_into_those_before_it() {
        let rests_on_more: [fn(&mut Deposit); 2] =
            [|it| it.after.rulings = 1, |it| it.follows.push(((5, 5), at(1)))];
        for change in rests_on_more {
            let (mut all, Custody::Deposit(mut last)) = (after(6, 0, true), deposit(7)) else { panic!() };
            change(Arc::make_mut(&mut last));
            all.apply(at(7), &Custody::Deposit(last), true);
            assert!(all.packs().is_empty() && !after(7, 0, true).packs().is_empty());
        }
    }

    #[test]
    fn a_queue_that_another_follows_is_merged_whole() {
        let (mut all, Custody::Deposit(mut next)) = (after(190, 190, true), deposit(191)) else { panic!() };
        assert!(all.queues().flatten().count() > 2);
        Arc::make_mut(&mut next).account = (2, 9);
        all.apply(at(191), &Custody::Deposit(next), true);
        assert_eq!((all.queues().flatten().count(), all.count()), (2, 96));
    }

    #[test]
    fn a_ledger_keeps_its_deposits_in_either_form() {
        for may_merge in [false, true] {
            let stored = encode(&Ledger { deposits: after(50, 8, may_merge), ..Ledger::default() });
            let deposits = decode::<Ledger>(&stored).unwrap().deposits;
            assert_eq!(account_of(&deposits), account_of(&after(50, 8, false)));
            assert_eq!(deposits.size_bytes(), after(50, 8, may_merge).size_bytes());
        }
    }
}
