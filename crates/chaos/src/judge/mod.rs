//! Holds a history against the promises, in one pass.
//!
//! The judge works out what each answer must be from the requests and earlier answers. It never takes agreement
//! between copies for correctness: an edit that all of them have lost is still lost.

mod answers;
mod ending;
mod errands;
mod ledger;
mod losses;
mod reads;
mod report;
mod returns;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::Path;
use std::rc::Rc;

use anyhow::Result;
use serde_json::Value;

use crate::history::{self, ANY_SITE, Event, Record, Request, Run};
use crate::workload::{EditId, Names};
use ending::Ending;
use ledger::{Ledger, Vector};
use reads::State;
pub use report::{FaultCost, Report, Rule, Violation};
use returns::Return;

/// Judges the history in a file.
pub fn judge_file(path: &Path) -> Result<Report> {
    let mut judge = Judge::default();
    for record in history::read(path)? {
        judge.hear(record?);
    }
    Ok(judge.finish())
}

/// What the judge remembers about one run as a reader.
#[derive(Default)]
struct Reader {
    /// The request that has had no answer yet.
    asked: Option<(u64, Request)>,
    /// What was saved when it last asked to sync, and when that was.
    saved_when_asked: Vector,
    sync_asked_ms: u64,
    /// The server that it opened at, if that had just started and it has yet to show a state.
    returned: Option<Return>,
    /// What it must show from now on.
    floor: Vector,
    /// Its latest read.
    seen: Rc<Vector>,
    applied: usize,
    offline: bool,
    /// By request id, each edit that awaits `saved`: its number, and the faults under which it was made online.
    unsaved: BTreeMap<u64, (usize, Vec<String>)>,
    /// Its definitions that await a verdict.
    unjudged: HashSet<String>,
    verdicts_heard: HashSet<String>,
}

/// Hears a history record by record.
#[derive(Default)]
pub struct Judge {
    names: Names,
    now_ms: u64,
    report: Report,
    ledger: Ledger,
    readers: HashMap<Run, Reader>,
    /// Pairs of concurrent drags in which a copy showed the first to win.
    outranks: HashSet<(EditId, EditId)>,
    /// The first verdict that any copy printed on each constraint.
    verdicts: HashMap<String, Value>,
    sites: BTreeSet<String>,
    /// Each server's last start.
    returns: HashMap<String, Return>,
    faults_in_force: Vec<String>,
    /// By ticket, what was saved when a server was asked for a state that has not come yet.
    saved_when_asked: HashMap<u64, Vector>,
    /// Each release's digest, as it was acknowledged.
    releases: HashMap<String, String>,
    /// Whose token the test edits with.
    user: Option<String>,
    /// The counters in the final export.
    final_vector: Vector,
    quiet: bool,
    /// The first digest and the first export hash since it became quiet.
    finals: HashMap<&'static str, (String, String)>,
    finished: bool,
}

impl Judge {
    /// Takes the next record.
    pub fn hear(&mut self, Record { at_ms, event }: Record) {
        self.now_ms = at_ms;
        self.report.line += 1;
        match event {
            Event::Began { prefix } => self.names = Names { prefix },
            Event::Opened { run, site, inherits, only_server } => {
                self.opened(run, site, inherits, only_server)
            }
            Event::Sent { run, .. } | Event::Got { run, .. } | Event::Exported { run, .. }
                if !self.readers.contains_key(&run) =>
            {
                self.report.flag(Rule::Phantom, format!("run {run} was never opened"));
            }
            Event::Sent { run, id, request } => self.sent(run, id, request),
            Event::Got { run, line } => self.got(run, &line),
            Event::Exported { run, hash, problems, lines } => self.exported(run, hash, problems, lines),
            Event::Fault { kind, .. } => {
                self.report.faults.entry(kind.clone()).or_default().count += 1;
                self.faults_in_force.push(kind);
            }
            Event::Healed { kind } => {
                if let Some(index) = self.faults_in_force.iter().position(|other| *other == kind) {
                    self.faults_in_force.remove(index);
                }
            }
            Event::Restarted { server, site } => self.restarted(server, site),
            Event::Asked { ticket } => drop(self.saved_when_asked.insert(ticket, self.ledger.saved.clone())),
            Event::Shown { ticket, source, owes, values, hash } => {
                self.shown(ticket, source, &owes, &values, hash)
            }
            Event::Unsound { problem } => self.report.flag(Rule::Violated, problem),
            Event::Released { name, digest } => self.released(name, digest),
            Event::Fetched { name, source, hash } => self.fetched(&name, &source, hash),
            Event::FetchedDeleted { name, source, status } => self.fetched_deleted(&name, &source, status),
            Event::Counted { source, made, found, right, is_owed } => {
                self.counted(&source, made, found, right, is_owed)
            }
            Event::Audited { passed, mended, blamed } => self.audited(passed, mended, blamed),
            Event::Traced { run, server, numbers, users, recent } => {
                self.traced(run, &server, &numbers, &users, recent)
            }
            Event::Frozen { source, pinned, shown, breached } => {
                self.frozen(&source, &pinned, &shown, &breached)
            }
            Event::SignedIn { user } => self.user = Some(user),
            Event::Knocked { user, node, is_revoked, is_let_in } => {
                self.knocked(&user, &node, is_revoked, is_let_in)
            }
            Event::Unexpected { message } => self.report.flag(Rule::WrongAnswer, message),
            Event::Patched { count } => drop(self.report.judged.insert("patches", count)),
            Event::Load { report } => self.load_ended(&report),
            Event::Stuck { message } => self.report.flag(Rule::Stuck, message),
            Event::Quiet => self.quiet = true,
            Event::Finished => self.finished = true,
        }
    }

    /// Gives the judgement.
    pub fn finish(mut self) -> Report {
        if !self.finished || !self.report.judged.contains_key("final_layouts") {
            self.report.flag(Rule::Stuck, "the history ends before the copies were compared".into());
        }
        self.report.ok = self.report.broken.is_empty();
        self.report
    }

    fn reader(&mut self, run: Run) -> &mut Reader {
        self.readers.entry(run).or_default()
    }

    fn opened(&mut self, run: Run, site: String, inherits: Option<EditId>, only_server: Option<String>) {
        self.report.count("client_runs");
        let mut inherited = Vec::from_iter(inherits);
        if let Some((parent, _)) = inherits {
            inherited.extend(&self.ledger.author(parent).inherited);
        }
        self.sites.extend((site != ANY_SITE).then(|| site.clone()));
        let author = self.ledger.author(run);
        (author.site, author.inherited) = (site, inherited);
        self.reader(run).returned = only_server.and_then(|server| self.returns.get(&server).cloned());
    }

    fn sent(&mut self, run: Run, id: u64, request: Request) {
        match request {
            Request::Edit(edit) => {
                let after = self.reader(run).seen.clone();
                self.ledger.add(run, edit, after, self.now_ms);
            }
            Request::Sync | Request::SyncWithin(_) => {
                self.reader(run).saved_when_asked = self.ledger.saved.clone();
                self.reader(run).sync_asked_ms = self.now_ms;
            }
            _ => {}
        }
        self.reader(run).asked = Some((id, request));
    }

    fn exported(&mut self, run: Run, hash: String, problems: Vec<String>, lines: Option<Vec<Value>>) {
        self.report.count("exports");
        for problem in problems {
            self.report.flag(Rule::Violated, problem);
        }
        self.compare_final("export", format!("run {run}"), hash);
        let Some(lines) = lines else { return };
        self.report.count("final_layouts");
        let values = ending::values_in(&lines, &self.names, &self.ledger);
        let state = State::new(format!("run {run}"), &values, &self.names);
        if let Some(lost) = state.lacks(&self.ledger.saved) {
            self.report.flag(Rule::Lost, format!("the export of run {run} lacks the saved edit {lost:?}"));
        }
        state.judge(&self.ledger, &mut self.outranks, &mut self.report);
        let excused = vec![Vec::new(); self.ledger.belated.len()];
        Ending { state: &state, ledger: &self.ledger, verdicts: &self.verdicts, lines: &lines, excused }
            .judge(&mut self.report);
        self.final_vector = state.vector;
    }

    /// The load takes its digests after the test's last edit, so they are final ones too.
    fn load_ended(&mut self, report: &Value) {
        for (field, expected, rule) in [
            ("unsaved", 0, Rule::Stuck),
            ("unsynced", 0, Rule::Stuck),
            ("violated", 0, Rule::Violated),
            ("lost", 0, Rule::Lost),
            ("gaps", 0, Rule::Reordered),
            ("mismatches", 0, Rule::Diverged),
            ("digests", 1, Rule::Diverged),
        ] {
            if report[field] != expected {
                self.report.flag(rule, format!("the background load reports {field} {}", report[field]));
            }
        }
        self.finals.insert("digest", ("the background load".into(), report["digest"].to_string()));
    }

    fn compare_final(&mut self, what: &'static str, source: String, hash: String) {
        if self.quiet {
            let (first_source, first) = self.finals.entry(what).or_insert((source.clone(), hash.clone()));
            if *first != hash {
                self.report.flag(
                    Rule::Diverged,
                    format!("{first_source} and {source} differ in their final {what}"),
                );
            }
        }
    }
}
