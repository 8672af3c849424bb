//! A client whose every request and answer goes into the history, and the state that all such clients share.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::{Value, json};

use crate::client::Client;
use crate::history::{Event, Recorder, Request, Run};
use crate::workload::{Action, Edit, EditId, Names};

/// How many of each run's latest marks a read looks at.
const RECENT_MARKS: usize = 2;
/// Every mark whose number is a multiple of this may be deleted or touched.
const VICTIM_STRIDE: usize = 10;

pub struct Stage {
    pub loft: PathBuf,
    pub cluster_file: PathBuf,
    pub dir: PathBuf,
    pub patience: Duration,
    pub names: Names,
    pub recorder: Arc<Recorder>,
    pub runs: AtomicUsize,
    pub serial: AtomicU64,
    /// The hashes of the final exports whose lines are in the history already.
    pub final_exports: Mutex<HashSet<String>>,
}

impl Stage {
    /// A number that nobody else gets.
    pub fn next_serial(&self) -> u64 {
        self.serial.fetch_add(1, SeqCst) + 1
    }
}

/// Where and how a client starts.
#[derive(Clone, Default)]
pub struct Seat {
    pub site: String,
    pub folder: Option<PathBuf>,
    pub inherits: Option<(Run, usize)>,
    /// A server's name, and a cluster file that leads to it alone.
    pub only_server: Option<(String, PathBuf)>,
}

impl Seat {
    pub fn at(site: &str) -> Seat {
        Seat { site: site.to_owned(), ..Seat::default() }
    }
}

pub struct Session<'a> {
    stage: &'a Stage,
    pub client: Client,
    pub run: Run,
    /// The count of edits that it has applied.
    pub edits: usize,
    /// The counters in its latest read.
    seen: Vec<usize>,
    /// The runs whose counter has moved lately, which are the ones worth a closer look.
    busy: Vec<Run>,
}

impl<'a> Session<'a> {
    pub fn open(stage: &'a Stage, seat: &Seat) -> Result<Session<'a>> {
        let run = stage.runs.fetch_add(1, SeqCst);
        let (only_server, pinned_file) = seat.only_server.clone().unzip();
        stage.recorder.record(Event::Opened {
            run,
            site: seat.site.clone(),
            inherits: seat.inherits,
            only_server,
        });
        let mut command = Command::new(&stage.loft);
        command.args(["client", "--site", &seat.site, "--cluster"]);
        command.arg(pinned_file.as_ref().unwrap_or(&stage.cluster_file));
        if let Some(folder) = &seat.folder {
            command.arg("--dir").arg(folder);
        }
        command.stderr(File::create(stage.dir.join(format!("run-{run}.log")))?);
        let recorder = stage.recorder.clone();
        let record = move |line: &Value| recorder.record(Event::Got { run, line: line.clone() });
        let mut client = Client::start(&mut command, stage.patience, record)?;
        client
            .wait_for(|line| line["event"] == "ready")
            .with_context(|| format!("run {run} did not open"))?;
        Ok(Session { stage, client, run, edits: 0, seen: Vec::new(), busy: Vec::new() })
    }

    pub fn edit(&mut self, action: Action) -> Result<()> {
        let (request, json) = self.next_edit(action);
        self.edits += usize::from(self.ask(request, json)?["event"] == "applied");
        Ok(())
    }

    /// Sends an edit and kills the client `delay` later, answered or not.
    pub fn die_editing(mut self, delay: Duration) -> Result<()> {
        let (request, json) = self.next_edit(Action::Mark);
        let json = self.announce(request, json);
        self.client.send(&json.to_string())?;
        std::thread::sleep(delay);
        Ok(())
    }

    /// Reads the counters, the chains, and the marks on either side of each busy counter.
    pub fn read(&mut self) -> Result<()> {
        let (names, runs) = (&self.stage.names, self.stage.runs.load(SeqCst));
        let mut attrs = names.always_read(runs);
        let near = self.busy.iter().flat_map(|&run| {
            let latest = self.seen[run];
            (latest.saturating_sub(RECENT_MARKS) + 1..=latest + RECENT_MARKS).map(move |number| (run, number))
        });
        attrs.extend(near.chain(self.victims()).map(|mark| names.mark(mark) + ".x"));
        let answer = self.ask(Request::Get, json!({"op": "get", "attrs": attrs}))?;
        let counter = |run| answer["values"][names.counter(run) + ".x"].as_f64().unwrap_or(0.0) as usize;
        let seen: Vec<_> = (0..runs).map(counter).collect();
        self.busy =
            (0..runs).filter(|&run| seen[run] > 0 && self.seen.get(run) != Some(&seen[run])).collect();
        self.seen = seen;
        Ok(())
    }

    /// Marks that other clients are likely to be deleting or touching too.
    pub fn victims(&self) -> impl Iterator<Item = EditId> {
        let latest = |&run: &Run| (run, self.seen[run] / VICTIM_STRIDE * VICTIM_STRIDE);
        self.busy.iter().map(latest).filter(|(_, number)| *number > 0)
    }

    /// Syncs, and reads what that brought.
    pub fn sync(&mut self, timeout_ms: Option<u64>) -> Result<()> {
        let mut json = json!({"op": "sync"});
        if let Some(timeout_ms) = timeout_ms {
            json["timeout_ms"] = timeout_ms.into();
        }
        self.ask(Request::Sync, json)?;
        self.read()
    }

    pub fn set_online(&mut self, online: bool) -> Result<()> {
        let (request, op) = if online { (Request::Online, "online") } else { (Request::Offline, "offline") };
        self.ask(request, json!({"op": op})).map(drop)
    }

    pub fn digest(&mut self) -> Result<Value> {
        Ok(self.ask(Request::Digest, json!({"op": "digest"}))?["digest"].take())
    }

    /// Exports this copy and checks the file, which is kept if it has problems or is a new final state.
    pub fn export(&mut self, is_final: bool) -> Result<()> {
        let path = self.stage.dir.join(format!("export-{}-{}.jsonl", self.run, self.stage.next_serial()));
        self.ask(Request::Export, json!({"op": "export", "path": path}))?;
        let file = File::open(&path).with_context(|| format!("run {} wrote no export", self.run))?;
        let hash = blake3::Hasher::new().update_reader(file)?.finalize().to_string();
        let is_new = is_final && self.stage.final_exports.lock().unwrap().insert(hash.clone());
        let problems = if is_new || !is_final { problems_in(&path)? } else { Vec::new() };
        let lines = is_new.then(|| lines_with(&self.stage.names.prefix, &path)).transpose()?;
        if !is_new && problems.is_empty() {
            fs::remove_file(&path)?;
        }
        self.stage.recorder.record(Event::Exported { run: self.run, hash, problems, lines });
        Ok(())
    }

    fn next_edit(&self, action: Action) -> (Request, Value) {
        let edit = Edit { number: self.edits + 1, action };
        (Request::Edit(edit), self.stage.names.request(self.run, edit))
    }

    fn announce(&self, request: Request, mut json: Value) -> Value {
        let id = self.stage.next_serial();
        self.stage.recorder.record(Event::Sent { run: self.run, id, request });
        json["id"] = id.into();
        json
    }

    fn ask(&mut self, request: Request, json: Value) -> Result<Value> {
        let json = self.announce(request, json);
        self.client.unclaimed.clear();
        self.client.ask(&json).with_context(|| format!("run {}", self.run))
    }
}

fn problems_in(export: &Path) -> Result<Vec<String>> {
    let report = loft_check::check(BufReader::new(File::open(export)?))?;
    let mut problems: Vec<_> = report
        .problems
        .iter()
        .map(|problem| format!("{}:{}: {problem}", export.display(), problem.line))
        .collect();
    if report.without_computes > 0 {
        problems.push(format!("{}: a constraint does not say what it computes", export.display()));
    }
    Ok(problems)
}

fn lines_with(prefix: &str, export: &Path) -> Result<Vec<Value>> {
    let mut found = Vec::new();
    for line in BufReader::new(File::open(export)?).lines() {
        let line = line?;
        if line.contains(prefix) {
            found.push(serde_json::from_str(&line)?);
        }
    }
    Ok(found)
}
