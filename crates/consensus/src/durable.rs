//! What a server keeps on disk, and the records that carry it.
//!
//! A record is a version byte and either the whole state or one change. Invariants:
//! - Every start begins with the whole state, and numbers its changes on from a random point. So a missing
//!   record is always noticed, and no change is applied to a state that it was not made for.
//! - Recovery yields a state that this server once had, or the empty one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::log::{Base, Entry, Log, NUMBER_LIMIT};
use crate::rejoin::Standing;
use crate::{Disk, StartError};

const FORMAT_VERSION: u8 = 1;

/// The small part of the state, which every record repeats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub term: u64,
    /// The raft id voted for in `term`, or 0.
    pub vote: u64,
    /// A lower bound: it is never worth a record of its own.
    pub commit: u64,
    /// The newest incarnation known of every server.
    pub incarnations: Vec<u64>,
    /// How far the next start may trust this disk, so that a restart does not clear a suspicion.
    pub standing: Standing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Durable {
    /// The number of the last change.
    pub number: u64,
    pub header: Header,
    pub log: Log,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Change {
    pub number: u64,
    pub header: Header,
    /// Replaces the whole log.
    pub base: Option<Base>,
    /// Replaces all entries after an index.
    pub tail: Option<(u64, Vec<Entry>)>,
}

#[derive(Serialize, Deserialize)]
enum Record<W, C> {
    Whole(W),
    Change(C),
}

fn encode(record: Record<&Durable, &Change>) -> Bytes {
    postcard::to_extend(&record, vec![FORMAT_VERSION]).expect("writing to a vector cannot fail").into()
}

fn decode(bytes: &[u8]) -> Result<Option<Record<Durable, Change>>, StartError> {
    match bytes {
        [FORMAT_VERSION, rest @ ..] => Ok(postcard::from_bytes(rest).ok()),
        [version, ..] if *version > FORMAT_VERSION => Err(StartError::NewerFormat(*version)),
        _ => Ok(None),
    }
}

impl Header {
    fn is_sound(&self, servers: usize, last_index: u64) -> bool {
        self.commit <= last_index
            && self.vote <= servers as u64
            && self.incarnations.len() == servers
            && self.incarnations.iter().all(|&incarnation| incarnation < NUMBER_LIMIT)
            && matches!(self.standing, Standing::Unconfirmed | Standing::Suspect)
    }
}

impl Change {
    pub fn record(&self) -> Bytes {
        encode(Record::Change(self))
    }
}

impl Durable {
    /// Replays `records` as far as they fit together, and notes in the header how far to trust the result.
    pub fn recover(
        servers: usize,
        disk: Disk,
        records: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Self, StartError> {
        let mut found: Option<Durable> = None;
        let mut broken = false;
        for record in records {
            match (decode(record.as_ref())?, &mut found) {
                (Some(Record::Whole(whole)), _) if whole.is_sound() => (found, broken) = (Some(whole), false),
                (Some(Record::Change(change)), Some(state)) if !broken && state.admits(&change) => {
                    state.apply(change);
                }
                _ => broken = true,
            }
        }
        let suspect = broken || disk == Disk::Suspect;
        let Some(mut state) = found else {
            let standing = if suspect { Standing::Suspect } else { Standing::Unconfirmed };
            let header = Header { term: 0, vote: 0, commit: 0, incarnations: vec![0; servers], standing };
            return Ok(Durable { number: 0, header, log: Log::default() });
        };
        let recorded = state.header.incarnations.len();
        if recorded != servers {
            return Err(StartError::Resized { recorded, servers });
        }
        if suspect && state.header.standing == Standing::Unconfirmed {
            state.header.standing = Standing::Suspect;
        }
        Ok(state)
    }

    pub fn record(&self) -> Bytes {
        encode(Record::Whole(self))
    }

    pub fn apply(&mut self, change: Change) {
        (self.number, self.header) = (change.number, change.header);
        if let Some(base) = change.base {
            self.log = Log { base, ..Log::default() };
        }
        if let Some((after, entries)) = change.tail {
            self.log.splice(after, entries);
        }
    }

    fn is_sound(&self) -> bool {
        self.log.base.last.can_precede(&self.log.entries, self.header.term)
            && self.header.is_sound(self.header.incarnations.len(), self.log.last().index)
    }

    /// Whether `change` is the next one, and leaves the state sound.
    fn admits(&self, change: &Change) -> bool {
        let rebased = change.base.clone().map(|base| Log { base, ..Log::default() });
        let log = rebased.as_ref().unwrap_or(&self.log);
        let (after, entries) = match &change.tail {
            Some((after, entries)) => (*after, entries.as_slice()),
            None => (log.last().index, [].as_slice()),
        };
        change.number == self.number.wrapping_add(1)
            && log.base.last.can_precede([], change.header.term)
            && log.id(after).is_some_and(|id| id.can_precede(entries, change.header.term))
            && change.header.is_sound(self.header.incarnations.len(), after + entries.len() as u64)
    }
}
