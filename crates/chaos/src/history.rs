//! The record of a test: what each client was sent, what it printed, and which faults were in force.
//!
//! A request is recorded before it is sent, and an answer after it is printed. So if an answer comes before a
//! request in the history, it did in real time too, and judging needs no trust in anyone's clock.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, LineWriter, Write};
use std::path::Path;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::workload::{Edit, EditId};

/// One run of one client, numbered from 0.
pub type Run = usize;

/// The site of a run that sends each request to any node.
pub const ANY_SITE: &str = "any site";

/// The most changes that a server lists of one shape.
pub const MAX_TRACED: usize = 10_000;

/// One line of a history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// Time since the history began.
    pub at_ms: u64,
    /// What happened.
    pub event: Event,
}

/// Something that happened.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's text covers its fields")]
pub enum Event {
    /// The test's shapes and constraints all have ids that start with `prefix`.
    Began { prefix: String },
    /// A client was started. `inherits` is the run, and the count of its edits, that its folder was taken from.
    /// With `only_server`, it can reach that server alone.
    Opened { run: Run, site: String, inherits: Option<(Run, usize)>, only_server: Option<String> },
    /// A request was about to be written to a client.
    Sent { run: Run, id: u64, request: Request },
    /// A client printed a line.
    Got { run: Run, line: Value },
    /// An export was read: its hash, what `loft check` found, and for a final export the test's own lines.
    Exported { run: Run, hash: String, problems: Vec<String>, lines: Option<Vec<Value>> },
    /// A server was about to be asked for a state, with no copy in between.
    Asked { ticket: u64 },
    /// That state came, from `source`. `hash` is that of its layout file, if it is a whole one.
    Shown { ticket: u64, source: String, owes: Owed, values: Map<String, Value>, hash: Option<String> },
    /// A layout file that is no copy's export failed `loft check`.
    Unsound { problem: String },
    /// A release was acknowledged.
    Released { name: String, digest: String },
    /// `source` was asked for a release that had been acknowledged, and sent a file with this hash or denied it.
    Fetched { name: String, source: String, hash: Option<String> },
    /// In the end `source` was asked for a release whose deletion had been acknowledged, and gave this HTTP status.
    FetchedDeleted { name: String, source: String, status: u16 },
    /// Of the shapes that an import or a flood `made`, an export has `found`, and `right` of those have the right values.
    /// Unless it `is_owed`, the import was not acknowledged.
    Counted { source: String, made: usize, found: usize, right: usize, is_owed: bool },
    /// A freeze that was accepted had `pinned` some attributes. A copy has `shown` them, and reports some shapes as `breached`.
    Frozen { source: String, pinned: Value, shown: Value, breached: BTreeSet<String> },
    /// A server listed the history of a run's counter: its values, the newest first, and the users who are named.
    /// If it says that it has thinned or forgotten edits up to some date, `recent` counts those that it dates later.
    Traced { run: Run, server: String, numbers: Vec<usize>, users: BTreeSet<String>, recent: Option<usize> },
    /// From here on, the test edits with this user's token.
    SignedIn { user: String },
    /// A node let a user's token in, or did not, when it had had time to hear of any revocation.
    Knocked { user: String, node: String, is_revoked: bool, is_let_in: bool },
    /// A request that is valid got an answer that is neither a success nor a cause to try again.
    Unexpected { message: String },
    /// The servers' logs say that they merged this many patches.
    Patched { count: usize },
    /// The servers' logs tell of this many audits that passed, that replaced a layout, and writers that were blamed.
    Audited { passed: usize, mended: usize, blamed: usize },
    /// A fault began.
    Fault { kind: String, detail: String },
    /// A fault was undone.
    Healed { kind: String },
    /// A server was about to be started again.
    Restarted { server: String, site: String },
    /// The background load printed its report.
    Load { report: Value },
    /// A process ended by itself or stopped answering.
    Stuck { message: String },
    /// Every edit has been made and saved, so from here on all copies that have synced must be the same.
    Quiet,
    /// The test ran to its end.
    Finished,
}

/// What a state that a server shows must hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Owed {
    /// Any whole edits, with all that they depend on.
    Nothing,
    /// This edit.
    Edit(EditId),
    /// All that was saved when it was asked for.
    Saved,
    /// All that this server's site had acknowledged when the server was last started again.
    ByServer(String),
    /// All that the sites but this one had saved when it was asked for, unless that was `unseen`.
    Without(String),
}

/// A request, by its meaning.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// An edit.
    Edit(Edit),
    /// `get`. Its answer names the attributes.
    Get,
    /// `sync`, with no limit.
    Sync,
    /// `sync`, with this `timeout_ms`.
    SyncWithin(u64),
    /// `digest`.
    Digest,
    /// `export`.
    Export,
    /// `offline`.
    Offline,
    /// `online`.
    Online,
}

/// Writes a history, from any thread.
pub(crate) struct Recorder {
    file: Mutex<LineWriter<File>>,
    began: Instant,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Recorder> {
        let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Recorder { file: Mutex::new(LineWriter::new(file)), began: Instant::now() })
    }

    pub fn record(&self, event: Event) {
        let record = Record { at_ms: self.began.elapsed().as_millis() as u64, event };
        let line = serde_json::to_string(&record).expect("a record is plain data") + "\n";
        self.file.lock().unwrap().write_all(line.as_bytes()).expect("cannot write the history");
    }

    /// Passes a result on, and records it if it is an error.
    pub fn unless_stuck<T>(&self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.record(Event::Stuck { message: format!("{error:#}") })).ok()
    }
}

/// Reads a history one record at a time.
pub fn read(path: &Path) -> Result<impl Iterator<Item = Result<Record>>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(BufReader::new(file).lines().enumerate().map(move |(index, line)| {
        serde_json::from_str(&line?).with_context(|| format!("{}:{}", path.display(), index + 1))
    }))
}
