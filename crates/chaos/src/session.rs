//! A client whose every request and answer goes into the history.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::client::Client;
use crate::exports::{hash_of, lines_with, problems_in};
use crate::history::{Event, Request, Run};
use crate::stage::Stage;
use crate::workload::{Action, Edit, EditId, marks_around};

/// Every mark whose number is a multiple of this may be deleted or touched.
const VICTIM_STRIDE: usize = 10;

/// Where and how a client starts.
#[derive(Clone, Default)]
pub struct Seat {
    pub site: String,
    pub folder: Option<PathBuf>,
    pub inherits: Option<(Run, usize)>,
    /// The one server that its cluster file lists.
    pub only_server: Option<String>,
    /// The sites that its cluster file leaves out. Cuts spare clients' links, so this is how one is cut off with its site.
    pub sites_beyond: Vec<String>,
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
        let run = stage.open_run(seat);
        let mut command = Command::new(&stage.loft);
        command.args(["client", "--site", &seat.site, "--cluster"]);
        command.arg(stage.file_for(run, seat)?);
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

    /// Makes an edit, waits until it is saved, and says whether that was at its own site.
    pub fn save(&mut self, action: Action) -> Result<bool> {
        let (request, json) = self.next_edit(action);
        let answer = self.ask(request, json)?;
        ensure!(answer["event"] == "applied", "run {} answered {answer}", self.run);
        self.edits += 1;
        let saved = self.client.wait_for(|line| line["event"] == "saved" && line["id"] == answer["id"]);
        Ok(saved.with_context(|| format!("run {} saved nothing", self.run))?["elsewhere"] != true)
    }

    /// Defines a constraint, and waits for its verdict.
    pub fn have_judged(&mut self) -> Result<()> {
        self.save(Action::Lock)?;
        let id = self.stage.names.lock((self.run, self.edits));
        let verdict = self.client.wait_for(|line| line["event"] == "verdict" && line["constraint"] == id);
        verdict.map(drop).with_context(|| format!("run {} had no verdict", self.run))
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
        let near = self.busy.iter().flat_map(|&run| marks_around((run, self.seen[run])));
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
        self.ask(timeout_ms.map_or(Request::Sync, Request::SyncWithin), json)?;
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
        let hash = hash_of(&path).with_context(|| format!("run {} wrote no export", self.run))?;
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
