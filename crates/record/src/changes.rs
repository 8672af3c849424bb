//! Reading what gestures have replaced.
//!
//! The steps that are kept are always the newest, with no gap, so they take the settled layout back as far as they go.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use loft_settlement::Library;
use loft_settlement::lost::Replaced;

use crate::Error;
use crate::series::{Filed, Run, Series, rows_in};

/// What a stored row reads as if it ends before its last fields: each is empty.
const ADDED_FIELDS: [u8; 5] = [0; 5];

/// What gestures have replaced, as of one cut.
#[derive(Clone, Debug)]
pub struct Changes {
    pub(crate) series: Arc<Series>,
    /// The steps with higher numbers are a [forecast's](crate::Forecast), and these volumes are in no library.
    pub(crate) settled: u64,
    pub(crate) unshelved: BTreeMap<String, Bytes>,
}

/// One edit that replaced something, with the later frames of its gesture in the same cut.
#[derive(Clone, Debug)]
pub struct Step {
    /// Its place in the order of settlement, from 1. Once settled, it is the same on every server.
    pub number: u64,
    /// The bound of its cut. Neither its edit nor that of any step before it is later.
    pub cut_us: u64,
    /// What it replaced.
    pub row: Replaced,
    /// Whether it is only [forecast](crate::Forecast). Edits and verdicts that are still to come may change what it did.
    pub is_provisional: bool,
}

/// The steps of one volume, or those that are in none yet.
#[derive(Clone, Debug)]
pub struct Sheaf {
    series: Arc<Series>,
    volume: Option<(Arc<Run>, usize)>,
    /// The volume, if no library has it.
    contents: Option<Bytes>,
    settled: u64,
}

impl Changes {
    /// The highest number that has been given.
    pub fn count(&self) -> u64 {
        self.series.count
    }

    /// The bound of the cut that gave the newest step, or 0 if none is kept.
    pub fn last_cut_us(&self) -> u64 {
        let unbound = self.series.unbound.last().and_then(|rows| rows.last()).map(|row| row.time_us);
        unbound.or(self.series.runs.last().map(|run| run.last_us)).unwrap_or(0)
    }

    /// All that are kept, in stretches of consecutive steps, the oldest first. A stretch's sheaves share its steps in any way.
    pub fn stretches(&self) -> Vec<Vec<Sheaf>> {
        let sheaf = |volume| {
            let sheaf = Sheaf { series: self.series.clone(), volume, contents: None, settled: self.settled };
            Sheaf { contents: sheaf.name().and_then(|name| self.unshelved.get(name)).cloned(), ..sheaf }
        };
        let bound =
            |run: &Arc<Run>| (0..run.volumes.len()).map(|it| sheaf(Some((run.clone(), it)))).collect();
        self.series.runs.iter().map(bound).chain([vec![sheaf(None)]]).collect()
    }
}

impl Sheaf {
    /// Its volume's name, which follows from its contents.
    pub fn name(&self) -> Option<&str> {
        self.volume.as_ref().map(|(run, index)| &*run.volumes[*index].name)
    }

    /// Its steps.
    pub fn steps(&self, library: &mut dyn Library) -> Result<Vec<Step>, Error> {
        let bound = match (&self.contents, self.name()) {
            (Some(contents), _) => Some(rows_in(contents)?),
            (None, Some(name)) => Some(rows_in(&library.read(name)?)?),
            (None, None) => None,
        };
        let unbound = self.series.unbound.iter().filter(|_| bound.is_none()).flat_map(|rows| rows.iter());
        let step = |it: &Filed| {
            let row = match postcard::from_bytes(&it.body) {
                Err(postcard::Error::DeserializeUnexpectedEnd) => {
                    postcard::from_bytes(&[&it.body[..], &ADDED_FIELDS].concat())
                }
                row => row,
            };
            Ok(Step {
                number: it.number,
                cut_us: it.time_us,
                row: row?,
                is_provisional: it.number > self.settled,
            })
        };
        let rows = bound.iter().flatten().chain(unbound);
        rows.filter(|row| row.time_us > self.series.forgotten_us).map(step).collect()
    }
}
