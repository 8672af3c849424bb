//! What a server keeps in its data folder. Every record and blob starts with [`FORMAT`].

use std::sync::Arc;

use bytes::Bytes;
use loft_layout::{Belated, Correction};
use loft_record::Record;
use loft_wire::{Seals, Vector, bounded_count};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::item::{BySource, Item};
use crate::ledger::Ledger;
use crate::members::Membership;
use crate::message::Extent;
use crate::spool::Spool;
use crate::workers::Lookups;

const FORMAT: u32 = 7;
/// The last whose trailing copy has no record.
const UNRECORDED_FORMAT: u32 = 6;
/// The oldest that is read. A cut in it has no retention, and an outcome no belated edits.
const RELEASED_FORMAT: u32 = 4;

/// The blob that holds a [`Checkpoint`].
pub(crate) const LIVE_BLOB: &str = "live";
/// The blob that holds a [`TrailingCheckpoint`].
pub(crate) const TRAILING_BLOB: &str = "trailing";

/// One record of the log. Items and merges are in causal order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Logged {
    Item(Arc<Item>),
    /// A peer's patch, standing in for the items that it covers.
    Merge(Arc<Patch>),
    Consensus(Bytes),
    /// Replaces every earlier consensus record.
    ConsensusState(Vec<Bytes>),
    /// With a newer panel, it voids every earlier consensus record.
    Membership(Membership),
    /// Items that an earlier merge skipped, for trailing copies.
    Refill(Spool),
    /// The last record of a run that came to rest.
    Bookmark(crate::Bookmark),
}

/// The live layout at exactly its ledger's vector.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub ledger: Ledger,
    pub layout: Bytes,
    /// What was accepted and not yet visible, in log order. Without it, one batch that its site cannot save
    /// would keep the log from being trimmed.
    pub pending: Vec<Arc<Item>>,
}

impl Checkpoint {
    /// Everything in it.
    pub fn covered(&self) -> Vector {
        let mut covered = self.ledger.vector.clone();
        self.pending.iter().for_each(|item| covered.raise(item.source(), item.seq()));
        covered
    }
}

/// What brings a live layout that has all of `base` to have all of the ledger's vector too.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Patch {
    pub base: Vector,
    pub ledger: Ledger,
    pub layout: Bytes,
}

/// A trailing copy between two cuts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TrailingCheckpoint {
    pub place: Place,
    pub trailing: Bytes,
    pub record: Record,
    pub lookups: Lookups,
}

impl TrailingCheckpoint {
    /// One that knows nothing of what its cuts looked up.
    pub fn new(place: Place, trailing: Bytes, record: Record) -> Self {
        Self { lookups: Lookups::starting_after(place.done.rulings), place, trailing, record }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        let (format, record) = (postcard::from_bytes::<u32>(bytes), Record::default());
        if format.as_ref().is_ok_and(|&format| format > UNRECORDED_FORMAT) {
            let ((place, trailing, record), rest) = decode_first(bytes)?;
            if rest.is_empty() {
                return Ok(Self::new(place, trailing, record));
            }
            let lookups = postcard::from_bytes(rest).map_err(|error| error.to_string())?;
            return Ok(Self { place, trailing, record, lookups });
        } else if format != Ok(RELEASED_FORMAT) {
            return decode(bytes).map(|(place, trailing)| Self::new(place, trailing, record));
        }
        let (epoch, done, judged, outcomes, trailing): (_, _, _, Vec<_>, _) = decode(bytes)?;
        let outcome =
            |(number, corrections, overdue)| Outcome { number, corrections, overdue, belated: vec![] };
        let outcomes = outcomes.into_iter().map(outcome).map(Arc::new).collect();
        Ok(Self::new(Place { epoch, done, judged, outcomes }, trailing, record))
    }
}

/// How far a trailing copy has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The ruling that it was last rebased at, or 0.
    pub epoch: u64,
    /// The rulings that it has worked through, and the batches of their cuts.
    pub done: Vector,
    /// The batches that those rulings depend on, which the next cut will take in.
    pub judged: Vector,
    /// The outcomes that none of those rulings released.
    pub outcomes: Vec<Arc<Outcome>>,
}

impl Place {
    pub fn fold(&mut self, seals: &Seals) {
        seals.fold(&mut self.done);
        seals.fold(&mut self.judged);
    }

    pub fn has_corrections_over(&self, most_bytes: usize) -> bool {
        let mut all = self.outcomes.iter().flat_map(|it| &it.corrections);
        all.try_fold(most_bytes, |left, it| left.checked_sub(it.size_bytes())).is_none()
    }

    pub fn extent(&self) -> Extent {
        Extent { epoch: self.epoch, done: self.done.clone() }
    }
}

/// What one cut came to.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outcome {
    /// The ruling that made the cut.
    pub number: u64,
    pub corrections: Vec<Correction>,
    #[serde(deserialize_with = "bounded_count")]
    pub overdue: u64,
    pub belated: Vec<Belated>,
}

pub(crate) fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_extend(&(FORMAT, value), Vec::with_capacity(256)).expect("records are plain data")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    decode_first(bytes).map(|(value, _)| value)
}

/// A value, and the bytes after it.
fn decode_first<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), String> {
    match postcard::take_from_bytes::<u32>(bytes).map_err(|error| error.to_string())? {
        (RELEASED_FORMAT..=FORMAT, body) => {
            postcard::take_from_bytes(body).map_err(|error| error.to_string())
        }
        (found, _) => Err(format!("it has server format {found}, and this program reads format {FORMAT}")),
    }
}

/// A ledger, in a form that is level 6's unless it has deposits or sequels, and level 7's unless it has stragglers or merged
/// deposits. Those follow its time, which is then out of that level's range.
mod stored_ledger {
    use serde::de::{Error, SeqAccess, Visitor};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::deposits::Deposits;
    use crate::ledger::Ledger;
    use crate::sequels::Sequels;
    use crate::stragglers::Stragglers;

    const HAS_DEPOSITS: u64 = 1 << 62;
    const HAS_STRAGGLERS: u64 = 2 * HAS_DEPOSITS;
    const HAS_PACKS: u64 = 3 * HAS_DEPOSITS;

    #[derive(Default)]
    struct TimeAndDeposits(u64, (Deposits, Sequels), Stragglers);

    impl Serialize for Ledger {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            let Self { vector, latest_us, writers, settling, rulings, doubts, deposits, sequels, stragglers } =
                self;
            let rest = (writers, settling, rulings, doubts);
            let packs = deposits.packs();
            match deposits.is_empty() && sequels.is_empty() {
                _ if !packs.is_empty() => {
                    (vector, (latest_us + HAS_PACKS, (deposits, packs, sequels, stragglers)), rest)
                        .serialize(serializer)
                }
                _ if !stragglers.is_empty() => {
                    (vector, (latest_us + HAS_STRAGGLERS, (deposits, sequels, stragglers)), rest)
                        .serialize(serializer)
                }
                true => (vector, latest_us, rest).serialize(serializer),
                false => {
                    (vector, (latest_us + HAS_DEPOSITS, (deposits, sequels)), rest).serialize(serializer)
                }
            }
        }
    }

    impl<'de> Deserialize<'de> for Ledger {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            let (
                vector,
                TimeAndDeposits(latest_us, (deposits, sequels), stragglers),
                (writers, settling, rulings, doubts),
            ) = Deserialize::deserialize(deserializer)?;
            Ok(Self { vector, latest_us, writers, settling, rulings, doubts, deposits, sequels, stragglers })
        }
    }

    impl<'de> Deserialize<'de> for TimeAndDeposits {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            deserializer.deserialize_tuple(2, Self::default())
        }
    }

    impl<'de> Visitor<'de> for TimeAndDeposits {
        type Value = Self;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("a time")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self, A::Error> {
            match parts.next_element::<u64>()?.map(|it| (it / HAS_DEPOSITS, it % HAS_DEPOSITS)) {
                Some((0, time_us)) => Ok(Self(time_us, self.1, self.2)),
                Some((1, time_us)) => Ok(Self(time_us, parts.next_element()?.unwrap_or(self.1), self.2)),
                Some((2, time_us)) => {
                    let (deposits, sequels, stragglers) = parts.next_element()?.unwrap_or_default();
                    Ok(Self(time_us, (deposits, sequels), stragglers))
                }
                Some((3, time_us)) => {
                    let (deposits, packs, sequels, stragglers) = parts.next_element()?.unwrap_or_default();
                    let deposits = Deposits::with_packs(deposits, packs);
                    let deposits = deposits.ok_or_else(|| Error::custom("deposits lack their edits"))?;
                    Ok(Self(time_us, (deposits, sequels), stragglers))
                }
                _ => Err(Error::custom("a time is out of range")),
            }
        }
    }
}

/// A ruling's cut, if any, in a form whose first two cases are format 4's, first three format 5's, and first four format 6's.
pub(crate) mod stored_cut {
    use loft_record::Terms;
    use loft_settlement::RemovalOrder::{OldestFirst, WaitingFirst};
    use loft_settlement::Retention;
    use loft_wire::{Level, bounded_count};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::item::Cut;
    use crate::stragglers::Stragglers;

    #[derive(Serialize, Deserialize)]
    enum Stored {
        None,
        WithoutRetention(#[serde(deserialize_with = "bounded_count")] u64, u64, u64),
        OldestFirst(#[serde(deserialize_with = "bounded_count")] u64, u64, u64, Retention),
        WaitingFirst(#[serde(deserialize_with = "bounded_count")] u64, u64, u64, Retention),
        Recorded(#[serde(deserialize_with = "bounded_count")] u64, u64, u64, Retention, Terms),
        Whole(#[serde(deserialize_with = "bounded_count")] u64, u64, u64, Retention, Terms),
        /// From level 8 on.
        AtLevel(
            #[serde(deserialize_with = "bounded_count")] u64,
            u64,
            u64,
            Retention,
            Terms,
            Level,
            Stragglers,
            Option<u64>,
        ),
    }

    pub fn serialize<S: Serializer>(cut: &Option<Cut>, serializer: S) -> Result<S::Ok, S::Error> {
        let Some(cut) = cut else { return Stored::None.serialize(serializer) };
        let (bound, step, grace) = (cut.bound_us, cut.step_edits, cut.grace_us);
        let stored = match (cut.retention, cut.order, cut.terms) {
            (None, ..) => Stored::WithoutRetention(bound, step, grace),
            (Some(it), OldestFirst, _) => Stored::OldestFirst(bound, step, grace, it),
            (Some(it), WaitingFirst, None) => Stored::WaitingFirst(bound, step, grace, it),
            (Some(it), WaitingFirst, Some(terms)) if cut.level > Level::WHOLE_CUTS => Stored::AtLevel(
                bound,
                step,
                grace,
                it,
                terms,
                cut.level,
                cut.stragglers.clone(),
                cut.awaited_us,
            ),
            (Some(it), WaitingFirst, Some(terms)) if cut.level == Level::WHOLE_CUTS => {
                Stored::Whole(bound, step, grace, it, terms)
            }
            (Some(it), WaitingFirst, Some(terms)) => Stored::Recorded(bound, step, grace, it, terms),
        };
        stored.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Cut>, D::Error> {
        let stored = Stored::deserialize(deserializer)?;
        let (level, stragglers, awaited_us) = match &stored {
            Stored::AtLevel(.., level, stragglers, awaited_us) => (*level, stragglers.clone(), *awaited_us),
            Stored::Whole(..) => (Level::WHOLE_CUTS, Stragglers::default(), None),
            _ => (Cut::OLDEST_LEVEL, Stragglers::default(), None),
        };
        let (bound_us, step_edits, grace_us, retention, order, terms) = match stored {
            Stored::None => return Ok(None),
            Stored::WithoutRetention(bound, step, grace) => (bound, step, grace, None, OldestFirst, None),
            Stored::OldestFirst(bound, step, grace, it) => (bound, step, grace, Some(it), OldestFirst, None),
            Stored::WaitingFirst(bound, step, grace, it) => {
                (bound, step, grace, Some(it), WaitingFirst, None)
            }
            Stored::Recorded(bound, step, grace, it, terms)
            | Stored::Whole(bound, step, grace, it, terms)
            | Stored::AtLevel(bound, step, grace, it, terms, ..) => {
                (bound, step, grace, Some(it), WaitingFirst, Some(terms))
            }
        };
        Ok(Some(Cut {
            bound_us,
            step_edits,
            grace_us,
            retention,
            order,
            terms,
            level,
            stragglers,
            awaited_us,
        }))
    }

    #[test]
    fn a_cut_that_an_earlier_release_stored_removes_the_oldest_first() {
        for stored in [&[1, 7, 8, 9][..], &[2, 7, 8, 9, 5, 6]] {
            let cut = deserialize(&mut postcard::Deserializer::from_bytes(stored)).unwrap();
            assert_eq!(cut.map(|cut| (cut.bound_us, cut.order)), Some((7, OldestFirst)));
        }
    }

    #[test]
    fn a_cut_keeps_its_level_and_has_a_new_form_only_from_level_8() {
        let terms = [7, 8, 9, 5, 6, 1, 2, 3, 4];
        for (tag, ending, level) in [(4, &[][..], 6), (5, &[], 7), (6, &[8, 0, 1, 3], 8)] {
            let stored = [&[tag][..], &terms, ending].concat();
            let cut = deserialize(&mut postcard::Deserializer::from_bytes(&stored)).unwrap();
            assert_eq!(cut.as_ref().map(|cut| cut.level), Some(Level(level)));
            let mut again = postcard::Serializer { output: postcard::ser_flavors::StdVec::new() };
            serialize(&cut, &mut again).unwrap();
            assert_eq!(postcard::ser_flavors::Flavor::finalize(again.output).unwrap(), stored);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::item::{Cut, Decision};

    fn is_refused<T: Serialize + DeserializeOwned + Default>(forge: impl FnOnce(&mut T)) -> bool {
        let mut value = T::default();
        assert!(decode::<T>(&encode(&value)).is_ok());
        forge(&mut value);
        decode::<T>(&encode(&value)).is_err()
    }

    #[test]
    fn a_count_or_time_that_could_overflow_is_refused() {
        const MAX: u64 = u64::MAX;
        let cut = Cut {
            stragglers: Default::default(),
            awaited_us: None,
            bound_us: MAX,
            step_edits: 1,
            grace_us: 1,
            retention: None,
            order: Default::default(),
            terms: None,
            level: Cut::OLDEST_LEVEL,
        };
        let refusals = [
            is_refused(|it: &mut Ledger| it.rulings.count = MAX),
            is_refused(|it: &mut Ledger| it.rulings.rebases = MAX),
            is_refused(|it: &mut Ledger| it.rulings.released.time_us = MAX),
            is_refused(|it: &mut Ledger| it.latest_us = MAX),
            is_refused(|it: &mut Decision| it.overdue = MAX),
            is_refused(|it: &mut Decision| it.cut = Some(cut)),
            is_refused(|it: &mut Outcome| it.overdue = MAX),
            is_refused(|it: &mut Ledger| it.rulings.overdue = MAX),
        ];
        assert_eq!(refusals, [true; 8]);
    }
}
