//! The releases' snapshots and the history, as the server sees them when it [mends](Cabinet) them from its peers.
//!
//! A snapshot's name is its state's digest. The history's names are [`Wanted`] in JSON.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use loft_api::Problem;
use loft_history::Coverage;
use loft_release::Digest;
use loft_server::{Cabinet, FileKind, Item, Lacks, Look};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::{Stores, disk_problem, inspect_mut, releases, upkeep};
use crate::process::Node;

/// How often every release's file is read back.
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// What the cabinet shares with routes.
#[derive(Default)]
pub(crate) struct Inventory {
    /// The releases whose snapshots no server has, and how many batches' history none has.
    pub lost_releases: Vec<String>,
    pub lost_history: u64,
    /// The time up to which the history may have forgotten edits.
    pub forgotten_us: Option<u64>,
    pub(super) missing_releases: usize,
    pub(super) missing_history: u64,
    /// The states whose files have been read back, and have not failed since.
    sound: BTreeSet<Digest>,
    seekers: Vec<(String, oneshot::Sender<Bytes>)>,
}

impl Inventory {
    /// Takes what came of asking peers for a release's file.
    pub fn sought(&mut self, name: &str, file: Option<Bytes>) {
        for (_, seeker) in self.seekers.extract_if(.., |(wanted, _)| wanted == name) {
            _ = file.clone().map(|file| seeker.send(file));
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Wanted {
    /// The newest segment with the edits of some of these items.
    Segment(Coverage),
    /// The same, but it only says that they are past the retention. It comes second, so that is believed only if no peer remembers them.
    Remains(Coverage),
    /// What a peer has of these items, which may have been forgotten too soon.
    Offers(Coverage),
}

impl Wanted {
    fn name(&self) -> String {
        serde_json::to_string(self).expect("it is plain data")
    }
}

/// It lasts as long as one run of the server.
pub(crate) struct Files {
    node: Arc<Node>,
    stores: Arc<Stores>,
    scrubbed: Instant,
    /// What the history measured ages against at the last look.
    now_us: u64,
}

impl Files {
    pub fn new(node: &Arc<Node>) -> Self {
        let stores = node.past.stores().expect("they are opened before the server starts");
        *node.past.inventory() = Inventory::default();
        Self { node: node.clone(), stores, scrubbed: Instant::now(), now_us: 0 }
    }

    fn look_at_releases(&mut self, look: &Look) -> io::Result<Lacks> {
        let (all, vault, past) = (releases::all(&look.register), &self.stores.vault, &self.node.past);
        if self.scrubbed.elapsed() > SCRUB_INTERVAL {
            self.scrubbed = Instant::now();
            past.inventory().sound.clear();
        }
        let held = BTreeSet::from_iter(vault.states()?);
        past.inventory().sound.retain(|state| held.contains(state));
        let unchecked =
            &BTreeSet::from_iter(all.iter().map(|it| it.contents.state)) - &past.inventory().sound;
        let (sound, lacking): (Vec<_>, Vec<_>) =
            unchecked.into_iter().partition(|&it| vault.read(it).is_ok());
        let is_lost = |state: &Digest| lacking.contains(state) && look.lost.contains_key(&state.to_string());
        let mut inventory = past.inventory();
        inventory.sound.extend(sound);
        inventory.missing_releases = lacking.len();
        inventory.lost_releases =
            all.into_iter().filter(|it| is_lost(&it.contents.state)).map(|it| it.name).collect();
        let words = format!("{} releases", lacking.len());
        Ok(Lacks { names: lacking.iter().map(Digest::to_string).collect(), words, extras: Vec::new() })
    }

    fn look_at_history(&mut self, look: &Look) -> io::Result<Lacks> {
        let history = &self.stores.history;
        self.now_us = upkeep::history_time_us(&look.register, look.settled_date_us);
        self.node.past.shown.empty_into(history)?;
        let (missing, forgotten) = (history.missing(&look.visible), history.forgotten_early(self.now_us));
        let (count, mut lacks) = (missing.count(), Lacks::default());
        lacks.extras.extend((!forgotten.is_empty()).then(|| Wanted::Offers(forgotten).name()));
        if count > 0 {
            lacks.names = vec![Wanted::Segment(missing.clone()).name(), Wanted::Remains(missing).name()];
            lacks.words = format!("the history of {count} batches");
        }
        let is_lost = lacks.names.iter().all(|name| look.lost.get(name).is_some_and(Vec::is_empty));
        let mut inventory = self.node.past.inventory();
        (inventory.missing_history, inventory.lost_history) = (count, if is_lost { count } else { 0 });
        Ok(lacks)
    }

    fn read_history(&self, wanted: &Wanted) -> io::Result<Option<Vec<u8>>> {
        let (Wanted::Segment(items) | Wanted::Remains(items) | Wanted::Offers(items)) = wanted;
        let history = &self.stores.history;
        self.node.past.shown.empty_into(history)?;
        let offers = history.offers(items)?;
        match (offers.iter().find(|it| it.is_expired == matches!(wanted, Wanted::Remains(_))), wanted) {
            (None, _) => Ok(None),
            (Some(_), Wanted::Offers(_)) => Ok(Some(serde_json::to_vec(&offers)?)),
            (Some(offer), _) => history.read_segment(offer.number).map(Some),
        }
    }
}

impl Cabinet for Files {
    fn look(&mut self, kind: FileKind, look: &Look) -> io::Result<Lacks> {
        match kind {
            FileKind::Release => self.look_at_releases(look),
            FileKind::History => self.look_at_history(look),
        }
    }

    fn record(&mut self, items: &[Arc<Item>]) -> io::Result<()> {
        self.stores.history.make_room()?;
        self.stores.history.record(items)
    }

    fn read(&mut self, kind: FileKind, name: &str) -> io::Result<Option<Vec<u8>>> {
        match kind {
            FileKind::Release => match self.stores.vault.read(state_in(name)?) {
                Err(error) if is_absent_or_damaged(&error) => Ok(None),
                outcome => outcome.map(Some),
            },
            FileKind::History => self.read_history(&serde_json::from_str(name)?),
        }
    }

    fn store(&mut self, kind: FileKind, name: &str, file: &[u8]) -> io::Result<()> {
        let Stores { history, vault, .. } = &*self.stores;
        match kind {
            FileKind::Release => vault.write(state_in(name)?, file),
            FileKind::History if matches!(serde_json::from_str(name)?, Wanted::Offers(_)) => {
                history.want_back(&serde_json::from_slice::<Vec<_>>(file)?, self.now_us);
                Ok(())
            }
            FileKind::History => {
                history.make_room()?;
                history.adopt(file).and_then(|()| history.tidy(self.now_us))
            }
        }
    }
}

impl Drop for Files {
    fn drop(&mut self) {
        self.node.past.inventory().seekers.clear();
    }
}

fn state_in(name: &str) -> io::Result<Digest> {
    name.parse().map_err(|_| ErrorKind::InvalidInput.into())
}

fn is_absent_or_damaged(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) || loft_store::is_bad_sector(error)
}

/// A state's checked file, from this server's disk or else from a peer. `None` if no server in reach has it.
pub(super) async fn release_file(node: &Node, state: Digest) -> Result<Option<Bytes>, Problem> {
    let cause = match node.past.with_vault(&node.past.stores()?, move |vault| vault.read(state)).await {
        Ok(file) => return Ok(Some(file.into())),
        Err(cause) if cause.kind() == ErrorKind::TimedOut => return Err(disk_problem(cause)),
        Err(cause) => cause,
    };
    let (seeker, file) = oneshot::channel();
    node.past.inventory().sound.remove(&state);
    node.past.inventory().seekers.retain(|(_, seeker)| !seeker.is_closed());
    node.past.inventory().seekers.push((state.to_string(), seeker));
    inspect_mut(node, move |server| server.seek_file(FileKind::Release, state.to_string())).await?;
    let file = file.await.ok();
    if file.is_none() {
        loft_link::warn_sparingly(format_args!("{}, and this one cannot read it: {cause}", not_found(state)));
    }
    Ok(file)
}

pub(super) fn not_found(state: Digest) -> String {
    format!("no server in reach has the release snapshot {state:.12}")
}
