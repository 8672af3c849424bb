//! A client whose every request and answer goes into the history.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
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
        command.arg(stage.file_for(run, seat.only_server.as_deref())?);
        if let Some(folder) = &seat.folder {
            command.arg("--dir").arg(folder);
        }
        let log = stage.dir.join(format!("run-{run}.log"));
        let deadline = Instant::now() + stage.patience;
        loop {
            command.stderr(File::create(&log)?);
            let recorder = stage.recorder.clone();
            let record = move |line: &Value| recorder.record(Event::Got { run, line: line.clone() });
            let mut client = Client::start(&mut command, stage.patience, record)?;
            match client.wait_for(|line| line["event"] == "ready") {
                Ok(_) if Instant::now() > deadline => {
                    bail!("run {run} took over {:?} to open", stage.patience)
                }
                Ok(_) => {
                    return Ok(Session { stage, client, run, edits: 0, seen: Vec::new(), busy: Vec::new() });
                }
                Err(_) if Instant::now() < deadline && has_given_up(&mut client, &log)? => {}
                Err(error) => return Err(error.context(format!("run {run} did not open"))),
            }
        }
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

/// Whether a client ended in good order because no server could open the layout for it, as when its folder rests on
/// edits from a site that is cut off. Only then is it started again, as its user would.
fn has_given_up(client: &mut Client, log: &Path) -> Result<bool> {
    let is_giving_up = |line: &str| line.starts_with("loft: no server of site ");
    let log = fs::read_to_string(log)?;
    Ok(client.ending()?.is_some_and(|status| status.code() == Some(1))
        && log.lines().last().is_some_and(is_giving_up)
        && !log.contains("panicked"))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;
    use crate::history::Recorder;
    use crate::http::Http;
    use crate::workload::Names;

    const GIVE_UP: &str = "echo 'loft: no server of site a opened the layout in 60s' >&2";

    /// Opens a client that does this the first time, and would open the second time.
    fn open_after(first_run: &str) -> Result<()> {
        let folder = tempfile::tempdir()?;
        let (dir, patience) = (folder.path().to_owned(), Duration::from_secs(60));
        let (loft, cluster_file) = (dir.join("loft"), dir.join("cluster.json"));
        let ready = json!({"event": "ready"});
        fs::write(&loft, format!("#!/bin/sh\nif mkdir \"$0.ran\"; then {first_run}; fi\necho '{ready}'\n"))?;
        fs::set_permissions(&loft, fs::Permissions::from_mode(0o700))?;
        let node = json!({"name": "a-1", "site": "a", "role": "server", "address": "127.0.0.1:1"});
        fs::write(&cluster_file, json!({"layout": "main", "secret": "s", "nodes": [node]}).to_string())?;
        let stage = Stage {
            http: Http::new(&cluster_file, patience)?,
            recorder: Recorder::create(&dir.join("history.jsonl"))?.into(),
            names: Names { prefix: "z".into() },
            token: Default::default(),
            runs: 0.into(),
            serial: 0.into(),
            final_exports: Default::default(),
            loft,
            cluster_file,
            dir,
            patience,
        };
        Session::open(&stage, &Seat::at("a")).map(drop)
    }

    #[test]
    fn only_a_client_that_gave_up_in_good_order_is_started_again() {
        open_after(&format!("{GIVE_UP}; exit 1")).unwrap();
        for crash in [
            format!("{GIVE_UP}; kill -KILL $$"),
            format!("{GIVE_UP}; exit 101"),
            format!("echo 'thread 1 panicked' >&2; {GIVE_UP}; exit 1"),
            "echo 'loft: the client folder holds an unreadable edit' >&2; exit 1".into(),
        ] {
            let error = format!("{:#}", open_after(&crash).expect_err(&crash));
            assert!(error.contains("did not open: the client ended"), "{error}");
        }
    }
}
