//! What people do with a cluster besides editing through a copy. Each errand goes on amid the faults, and is
//! checked once more at every server when they are over.
//!
//! Amid brief faults an errand may be put off for any cause that invites another try. It must succeed under each lasting
//! fault that it need not wait for, and in the end.

mod api;
mod backups;
mod bulk;
mod freezes;
mod releases;
mod users;
mod without;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

pub use api::look_at_returned;

use crate::exports::{hash_of, problems_in, read_of};
use crate::history::{Event, MAX_TRACED, Owed, Run};
use crate::http::{Answer, Call};
use crate::roster::{Node, Roster};
use crate::stage::{Stage, insist};
use crate::trial::in_parallel;
use crate::worker::Shift;

const API_WRITERS: usize = 2;
/// The runs whose history is judged. The first ones have been through the most.
const TRACED_RUNS: usize = 24;
const NAP: Duration = Duration::from_millis(10);

/// A kind of errand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Errand {
    /// Edit and read over HTTP at any node, hanging up and sending drafts again
    Api,
    /// Make releases, and fetch earlier ones from any node
    Releases,
    /// Back up, restore into a new cluster, and judge what that holds
    Backups,
    /// Edit with a user's token, and revoke others
    Users,
    /// In the end, ask every server who made each edit
    History,
    /// Make releases and delete them
    Deletions,
    /// Freeze blocks behind an offline client's back, and mend and thaw them
    Freezes,
    /// Import three large files, and flood a client with edits
    Bulk,
}

impl Errand {
    /// Those that leave the layout small.
    pub fn light() -> Vec<Errand> {
        Errand::value_variants().iter().copied().filter(|&kind| kind != Errand::Bulk).collect()
    }
}

pub struct Errands<'a> {
    stage: &'a Stage,
    kinds: &'a [Errand],
    seed: u64,
    /// Every draft that was saved, with its edit's name.
    drafts: Mutex<Vec<(Value, String)>>,
    /// The name and digest of every release that was acknowledged.
    releases: Mutex<Vec<(String, String)>>,
    /// The names of those whose deletion was acknowledged.
    deleted: Mutex<Vec<String>>,
    /// The problems that releases accept.
    accepted: Mutex<BTreeSet<String>>,
    tokens: Mutex<Vec<users::Token>>,
    heaps: Mutex<Vec<bulk::Heap>>,
}

impl<'a> Errands<'a> {
    /// Does what must come before the first edit.
    pub fn prepare(stage: &'a Stage, kinds: &'a [Errand], seed: u64) -> Result<Self> {
        let (drafts, releases, deleted, accepted, tokens, heaps) = Default::default();
        let errands = Errands { stage, kinds, seed, drafts, releases, deleted, accepted, tokens, heaps };
        if kinds.contains(&Errand::Users) {
            errands.sign_in()?;
        }
        Ok(errands)
    }

    /// Runs them side by side until the shift is over.
    pub fn run(&self, shift: &Shift) {
        let jobs = self.kinds.iter().flat_map(|&kind| {
            (0..if kind == Errand::Api { 1 + API_WRITERS } else { 1 }).map(move |turn| (kind, turn))
        });
        thread::scope(|scope| {
            for (index, (kind, turn)) in jobs.enumerate() {
                let mut rng = self.rng(1 + index as u64);
                scope.spawn(move || {
                    self.stage.recorder.unless_stuck(match kind {
                        Errand::Api if turn == 0 => {
                            repeat(shift, 50, &mut rng, |rng| self.sync_over_http(rng).map(drop))
                        }
                        Errand::Api => self.edit_over_http(shift, &mut rng),
                        Errand::Releases => repeat(shift, 1_000, &mut rng, |rng| self.release_and_fetch(rng)),
                        Errand::Backups => repeat(shift, 5_000, &mut rng, |rng| self.back_up(rng).map(drop)),
                        Errand::Users => {
                            repeat(shift, 2_000, &mut rng, |rng| self.grant_or_revoke(rng).map(drop))
                        }
                        Errand::History => Ok(()),
                        Errand::Freezes => repeat(shift, 2_000, &mut rng, |rng| self.freeze_and_thaw(rng)),
                        Errand::Deletions => {
                            repeat(shift, 3_000, &mut rng, |rng| self.release_and_delete(rng))
                        }
                        Errand::Bulk => repeat(shift, 5_000, &mut rng, |rng| self.pile_up(rng)),
                    })
                });
            }
        });
    }

    /// Gets each errand done that needs no more than the arbiter, and with `can_sync` those that need every site too.
    pub fn insist_on_each(&self, can_sync: bool, seed: u64) -> Result<()> {
        let patience = self.stage.patience;
        let done = in_parallel(self.kinds, |&kind| {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ kind as u64);
            match kind {
                Errand::Users => insist(patience, || self.grant_or_revoke(rng)),
                Errand::Api if can_sync => insist(patience, || self.sync_over_http(rng)),
                Errand::Releases if can_sync => insist(patience, || self.release(rng)),
                Errand::Backups if can_sync => insist(patience, || self.back_up(rng)),
                _ => Ok(()),
            }
            .with_context(|| format!("the errand {kind:?} was not done"))
        });
        done.map(drop)
    }

    /// The last checks, on a cluster that is whole and quiet.
    pub fn finish(&self) -> Result<()> {
        let (roster, patience, mut rng) =
            (Roster::read(&self.stage.cluster_file)?, self.stage.patience, self.rng(0));
        let mut kinds = self.kinds.to_vec();
        kinds.sort_by_key(|kind| *kind as u8);
        for kind in kinds {
            self.stage.recorder.unless_stuck(match kind {
                Errand::Api => self.resend_drafts(&mut rng),
                Errand::Releases => insist(patience, || self.release(&mut rng))
                    .and_then(|()| at_each(roster.servers(), |server| self.fetch_all(server))),
                Errand::Backups => insist(patience, || self.back_up(&mut rng)),
                Errand::Users => at_each(&roster.nodes, |node| self.knock(node)),
                Errand::History => at_each(roster.servers(), |server| {
                    (0..self.stage.runs.load(SeqCst).min(TRACED_RUNS))
                        .try_for_each(|run| self.trace(server, run))
                }),
                Errand::Deletions => at_each(roster.servers(), |server| self.fetch_deleted(server)),
                Errand::Freezes => self.freeze_and_thaw(&mut rng),
                Errand::Bulk => self.count_heaps_everywhere(&roster.sites()),
            });
        }
        Ok(())
    }

    fn rng(&self, stream: u64) -> ChaCha8Rng {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(10 + stream);
        rng
    }

    fn record(&self, event: Event) {
        self.stage.recorder.record(event);
    }

    /// Runs `loft export` at a site, and judges it as a read after `sync`.
    pub fn export(&self, site: &str) -> Result<()> {
        let ticket = ask(self.stage);
        let layout = insist(self.stage.patience, || self.stage.command(&["export", "--site", site]))?;
        let path = self.stage.dir.join(format!("export-{ticket}.jsonl"));
        fs::write(&path, layout)?;
        self.show_file(ticket, format!("an export at site {site}"), Owed::Saved, &path)
    }

    /// Records a layout file as a state that was asked for under this ticket. It is kept only if it is unsound.
    fn show_file(&self, ticket: u64, source: String, owes: Owed, path: &Path) -> Result<()> {
        let values = read_of(path, &self.stage.names, self.stage.runs.load(SeqCst))?;
        self.record(Event::Shown { ticket, source, owes, values, hash: Some(hash_of(path)?) });
        let problems = problems_in(path)?;
        if problems.is_empty() {
            fs::remove_file(path)?;
        }
        problems.into_iter().for_each(|problem| self.record(Event::Unsound { problem }));
        Ok(())
    }

    /// Asks for the history of a run's counter, until the server says that it has no gap.
    fn trace(&self, server: &Node, run: Run) -> Result<()> {
        let route = format!("history?shape={}&limit={MAX_TRACED}&sync=true", self.stage.names.counter(run));
        let call = Call { route, ..Call::default() };
        let history = insist(self.stage.patience, || {
            let history = match self.stage.http.at(server, &call)? {
                // A run that only reads has no counter.
                Answer { status: 404, .. } => Some(json!({"missing_batches": 0})),
                answer => success(self.stage, &call, answer).map(|answer| answer.json()),
            };
            Ok(match history.as_ref().map(|history| &history["missing_batches"]) {
                Some(count) if *count != 0 => {
                    Err(format!("the history at {} lacks {count} batches", server.name))
                }
                _ => Ok(history),
            })
        })?;
        let Some(history) = history else { return Ok(()) };
        let changes = || history["changes"].as_array().into_iter().flatten();
        let until = history["thinned_until"].as_str().max(history["forgotten_until"].as_str());
        self.record(Event::Traced {
            run,
            server: server.name.clone(),
            numbers: changes().map(|it| it["values"]["x"].as_f64().unwrap_or(0.0) as usize).collect(),
            users: changes().map(|it| it["user"].as_str().unwrap_or_default().into()).collect(),
            recent: until.map(|until| changes().filter(|it| it["time"].as_str() > Some(until)).count()),
        });
        Ok(())
    }
}

/// Records that a state is about to be asked for, and returns its ticket.
fn ask(stage: &Stage) -> u64 {
    let ticket = stage.next_serial();
    stage.recorder.record(Event::Asked { ticket });
    ticket
}

/// Passes on an answer that is a success, and records any other.
fn success(stage: &Stage, call: &Call, answer: Answer) -> Option<Answer> {
    if answer.status != 200 {
        stage.recorder.record(Event::Unexpected { message: format!("{:.60}: {answer}", call.route) });
    }
    (answer.status == 200).then_some(answer)
}

fn at_each<'a>(
    nodes: impl IntoIterator<Item = &'a Node>,
    job: impl Fn(&Node) -> Result<()> + Sync,
) -> Result<()> {
    in_parallel(nodes, job).map(drop)
}

/// Does a job again and again until the shift is over.
fn repeat(
    shift: &Shift,
    mean_gap_ms: u64,
    rng: &mut ChaCha8Rng,
    mut job: impl FnMut(&mut ChaCha8Rng) -> Result<()>,
) -> Result<()> {
    loop {
        let due = Instant::now() + Duration::from_millis(rng.random_range(0..2 * mean_gap_ms));
        while Instant::now() < due && !shift.is_over() {
            sleep(NAP);
        }
        if shift.is_over() {
            return Ok(());
        }
        job(rng)?;
    }
}
