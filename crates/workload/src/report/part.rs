//! Everything that one `loft load` process measured, and the file that carries it to `loft report`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::latency::Latencies;
use super::samples::{Class, Origin, Samples};

pub(crate) const WINDOW_US: u64 = 10_000_000;
/// Later times count in the last window: after 11 days.
const MAX_WINDOWS: u64 = 100_000;
const REPORTERS: u32 = 50;
const HEADER: &[u8] = b"loft load result 3\n";

/// `K/N`: the clients whose number is K modulo N.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// K, from 0.
    pub index: u32,
    /// N.
    pub count: u32,
}

impl Share {
    /// All the clients.
    pub const WHOLE: Share = Share { index: 0, count: 1 };

    /// Whether this part's result file says how many of a writer's edits its copies have. Of many parts, only
    /// about [`REPORTERS`] do for each writer, and equal digests speak for the rest.
    pub(crate) fn vouches_for(self, writer: u64) -> bool {
        let turns = u64::from(self.count.div_ceil(REPORTERS));
        writer % turns == u64::from(self.index) % turns
    }
}

impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Share, String> {
        let parse = |(index, count): (&str, &str)| {
            Some(Share { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let share = text.split_once('/').and_then(parse).filter(|it| it.index < it.count && it.count <= 1000);
        share.ok_or_else(|| "expected K/N, with K from 0 to N - 1 and N at most 1000".into())
    }
}

impl fmt::Display for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

/// Counts that add up over parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    /// Copies that opened the layout.
    pub clients: u64,
    /// Edits played, refused ones included.
    pub edits: u64,
    /// Edits that their author's copy would not take.
    pub refused: u64,
    /// Edits still without an acknowledgement at the end.
    pub unsaved: u64,
    /// Definitions that the arbiter rejected.
    pub rejected: u64,
    /// Copies that were cut back to a snapshot, once or more.
    pub dropped: u64,
    /// How often that happened.
    pub reloads: u64,
    /// Connections, or attempts at one, that ended while their copy was online.
    pub disconnects: u64,
    /// Copies whose final sync did not finish in time.
    pub unsynced: u64,
    /// Times that a copy applied a writer's edits out of order, or skipped one.
    pub gaps: u64,
    /// Background digest checks that failed.
    pub mismatches: u64,
}

/// Resident memory of the process, in MB. It is 0 where the system does not tell.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Memory {
    /// What one copy added on opening. Of several parts, the largest.
    pub per_copy: u64,
    /// When the script started.
    pub start: u64,
    /// When it ended.
    pub end: u64,
    /// The most, up to its end.
    pub peak: u64,
}

/// Ten seconds of the run. An edit counts in the window where its latency starts.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Window {
    #[serde(skip, default = "Latencies::coarse")]
    pub visible: Latencies,
    pub saved_max_us: u64,
    pub verdict_max_us: u64,
    pub disconnects: u64,
    pub reloads: u64,
    pub memory_mb: u64,
    pub cpu_us: u64,
}

/// A writer's acknowledged edits.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub seq: u64,
    /// It has been idle for long enough to be retired, and copies forget retired writers.
    pub may_be_retired: bool,
}

/// The result of playing one share of a script.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    pub(crate) share: Share,
    /// The same for parts that started together.
    pub(crate) run: u32,
    /// How many sites the cluster has.
    pub(crate) sites: u32,
    pub(crate) script_hash: [u8; 32],
    pub(crate) counts: Counts,
    /// Refusals by reason, and disconnects by cause.
    pub(crate) refusals: BTreeMap<String, u64>,
    pub(crate) causes: BTreeMap<String, u64>,
    pub(crate) digests: BTreeSet<[u8; 32]>,
    pub(crate) violated: u64,
    pub(crate) saved_seqs: BTreeMap<u64, Saved>,
    /// For each writer, the last edit that all final copies have.
    pub(crate) held_seqs: BTreeMap<u64, u64>,
    pub(crate) visible: Latencies,
    pub(crate) small: Latencies,
    pub(crate) large: Latencies,
    pub(crate) ripple: Latencies,
    pub(crate) late: Latencies,
    pub(crate) local: Latencies,
    pub(crate) saved: Latencies,
    pub(crate) verdict: Latencies,
    pub(crate) join: Latencies,
    pub(crate) open: Latencies,
    pub(crate) memory: Memory,
    pub(crate) windows: Vec<Window>,
    pub(crate) samples: Samples,
}

impl Part {
    pub(crate) fn new(share: Share) -> Part {
        // A sample takes 4 to 6 bytes, and the rest of a file as much as 4,000 samples, so all stay under 64 MiB.
        let budget =
            if share.count == 1 { 0 } else { (7_000_000 / share.count as usize - 4_000).min(500_000) };
        Part {
            share,
            run: 0,
            sites: 1,
            script_hash: [0; 32],
            counts: Counts::default(),
            refusals: BTreeMap::new(),
            causes: BTreeMap::new(),
            digests: BTreeSet::new(),
            violated: 0,
            saved_seqs: BTreeMap::new(),
            held_seqs: BTreeMap::new(),
            visible: Latencies::default(),
            small: Latencies::default(),
            large: Latencies::default(),
            ripple: Latencies::default(),
            late: Latencies::default(),
            local: Latencies::default(),
            saved: Latencies::default(),
            verdict: Latencies::default(),
            join: Latencies::default(),
            open: Latencies::default(),
            memory: Memory::default(),
            windows: Vec::new(),
            samples: Samples::new(budget),
        }
    }

    pub(crate) fn window(&mut self, time_us: u64) -> &mut Window {
        let index = (time_us / WINDOW_US).min(MAX_WINDOWS) as usize;
        while self.windows.len() <= index {
            self.windows.push(Window {
                visible: Latencies::coarse(),
                saved_max_us: 0,
                verdict_max_us: 0,
                disconnects: 0,
                reloads: 0,
                memory_mb: 0,
                cpu_us: 0,
            });
        }
        &mut self.windows[index]
    }

    /// Counts an edit that reached its last copy at `last_us`.
    pub(crate) fn record_visible(&mut self, origin: Origin, last_us: u64) {
        let latency_us = last_us.saturating_sub(origin.due_us);
        if origin.class == Class::Late {
            return self.late.record(latency_us);
        }
        if origin.class == Class::Ripple {
            self.ripple.record(latency_us);
        }
        (if origin.class == Class::Ordinary { &mut self.small } else { &mut self.large }).record(latency_us);
        self.visible.record(latency_us);
        self.window(origin.due_us).visible.record(latency_us);
    }

    /// Narrows `held_seqs` to what `held` has too, for the writers that it speaks of.
    pub(crate) fn intersect_held(&mut self, held: &BTreeMap<u64, u64>, speaks_of: impl Fn(u64) -> bool) {
        for (writer, seq) in self.held_seqs.iter_mut().filter(|(writer, _)| speaks_of(**writer)) {
            *seq = (*seq).min(held.get(writer).copied().unwrap_or(0));
        }
    }

    /// The contents of its result file.
    pub fn encode(&self) -> Vec<u8> {
        let mut part = self.clone();
        part.held_seqs
            .retain(|&writer, _| self.share.vouches_for(writer) || self.saved_seqs.contains_key(&writer));
        let body = postcard::to_stdvec(&part).expect("a result is plain data");
        [HEADER, blake3::hash(&body).as_bytes(), &body].concat()
    }

    /// Reads a result file.
    pub fn read(path: &Path) -> Result<Part> {
        let read = || Part::decode(&std::fs::read(path)?);
        read().with_context(|| format!("cannot read the result file {}", path.display()))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Part> {
        let rest =
            bytes.strip_prefix(HEADER).context("this version of `loft load --result` did not write it")?;
        let (hash, body) = rest.split_first_chunk::<32>().context("it is cut short")?;
        ensure!(blake3::hash(body) == *hash, "it is damaged or cut short");
        Ok(postcard::from_bytes(body)?)
    }
}
