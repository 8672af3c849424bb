//! Servers that have no process until somebody calls.
//!
//! The machine's memory vouches for a resting server's disk, by its [`Bookmark`](loft_server::Bookmark). A machine that has
//! just started vouches for none. So it runs each server once, a few at a time, for its peers to do that. It does the same
//! for one whose folder [has changed](super::fingerprint), and until then does not say that it is well.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Json;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use loft_api::Problem;
use loft_cluster::Shortcut;
use loft_node::hosting::{Keepsake, file_of, route_of};
use loft_roster::Stage;
use loft_status::NodeStatus;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};

use crate::fingerprint::{is_as_left, until_folder_changes};
use crate::view::View;
use crate::{Machine, MachineOptions, child, usage};

pub const DEFAULT_REST_AFTER: Duration = Duration::from_secs(30);
/// After this it is woken to read its folder back, and to make up for what it missed if it was cut off.
const LONGEST_REST: Duration = Duration::from_secs(24 * 3_600);
/// One that stays awake holds up the others for this long.
const LONGEST_TURN: Duration = Duration::from_secs(120);
/// Room for a server of a full-size layout, and for as much again that is in use.
const MIB_PER_TURN: u32 = 1_024;
const MOST_TURNS: u32 = 16;
/// For a process to start listening.
const START_TIMEOUT: Duration = Duration::from_secs(5);

pub type Keepsakes = BTreeMap<String, Arc<Keepsake>>;

/// A server from when it comes to rest until it listens again.
#[derive(Clone, Default)]
pub struct Resting {
    pub shortcut: Option<Shortcut>,
    /// There is none if it has not run since the machine started, or since its folder changed.
    keepsake: Option<Arc<Keepsake>>,
    call: Arc<Notify>,
}

/// For the servers that run though nobody has called.
pub fn turns() -> Semaphore {
    Semaphore::new((usage::capacity().memory_mib / MIB_PER_TURN).clamp(1, MOST_TURNS) as usize)
}

/// Runs a server whenever it is needed, for as long as it is placed here.
pub async fn run_when_needed(machine: &Machine, id: &str, server: &str, is_due: bool) -> Result<()> {
    if is_due {
        machine.lay_to_rest(id).call.notify_one();
    }
    let is_gone = |view: &Arc<View>| {
        let placement = view.directory.layouts.get(id).and_then(|it| it.placement());
        placement.is_none_or(|it| {
            !machine.servers_in(&it.roster, |it| it != Stage::Retired).contains(&server.into())
        })
    };
    let (mut views, mut is_stopping) = (machine.view.subscribe(), machine.is_stopping.subscribe());
    let outcome = loop {
        let Resting { keepsake, call, .. } = machine.lay_to_rest(id);
        let own_turn = async {
            if let Some(keepsake) = keepsake {
                _ = timeout(LONGEST_REST, machine.until_due(id, server, &keepsake)).await;
            }
            machine.turns.acquire().await.ok()
        };
        let turn = tokio::select! {
            biased;
            _ = is_stopping.wait_for(|is_stopping| *is_stopping) => return Ok(()),
            _ = views.wait_for(is_gone) => break Ok(()),
            () = call.notified() => None,
            turn = own_turn => turn,
        };
        let waking = machine
            .keepsakes()
            .remove(id)
            .map(|it| loft_node::Waking { bookmark: it.bookmark, is_called: turn.is_none() });
        let give_way = async {
            sleep(LONGEST_TURN).await;
            drop(turn);
            std::future::pending().await
        };
        let outcome = tokio::select! {
            outcome = child::run(machine, id, server, child::Habit::Resting(waking)) => outcome,
            never = give_way => never,
        };
        if !machine.keepsakes().contains_key(id) {
            break outcome;
        }
    };
    machine.keepsakes().remove(id);
    machine.note_awake(id);
    outcome
}

impl Machine {
    pub(super) fn keepsakes(&self) -> std::sync::MutexGuard<'_, Keepsakes> {
        self.keepsakes.lock().expect("a panic ends the process")
    }

    /// From now on, a call for this layout waits for a new process.
    pub(super) fn lay_to_rest(&self, id: &str) -> Resting {
        let shortcut = file_of(&self.options.cluster, &self.view().directory, id).and_then(|it| it.shortcut);
        let mut resting =
            Resting { shortcut, keepsake: self.keepsakes().get(id).cloned(), call: Arc::default() };
        self.resting.send_modify(|all| resting = all.entry(id.into()).or_insert(resting.clone()).clone());
        resting
    }

    /// Waits until a resting server should run though nobody has called.
    async fn until_due(&self, id: &str, server: &str, keepsake: &Keepsake) {
        let folder = self.data_folder(id, server);
        tokio::select! {
            () = until_folder_changes(keepsake, &folder) => {
                tracing::warn!("layout {id} is woken, since its folder has changed");
                self.resting.send_modify(|all| all.get_mut(id).into_iter().for_each(|it| it.keepsake = None));
            }
            () = self.until_peer_is_behind(id, &keepsake.status) => {
                tracing::info!("layout {id} is woken, since one of its servers is behind");
            }
        }
    }

    /// The layouts whose servers have no process, and whose folders nothing vouches for.
    pub(super) fn unchecked(&self) -> BTreeSet<String> {
        self.resting
            .borrow()
            .iter()
            .filter(|(_, it)| it.keepsake.is_none())
            .map(|(id, _)| id.clone())
            .collect()
    }

    pub(super) fn note_awake(&self, id: &str) {
        self.resting.send_if_modified(|all| all.remove(id).is_some());
    }

    /// Starts this machine's server of a layout, if that rests or is just coming to, and waits until it listens.
    pub(super) async fn wake(&self, id: &str) {
        let child = self.children.borrow().get(id).cloned();
        if let Some(child) = child {
            _ = timeout(START_TIMEOUT, self.reach(child).rouse()).await;
        }
        let Some(call) = self.resting.borrow().get(id).map(|it| it.call.clone()) else { return };
        call.notify_one();
        _ = timeout(START_TIMEOUT, self.resting.subscribe().wait_for(|all| !all.contains_key(id))).await;
    }

    /// Answers for a resting server, if the request only asks how it is.
    pub(super) async fn answer_for(&self, id: &str, head: &Parts) -> Option<Result<Response, Problem>> {
        let keepsake = self.resting.borrow().get(id)?.keepsake.clone();
        let mut file = file_of(&self.options.cluster, &self.view().directory, id)?;
        if let Some(keepsake) = keepsake.as_ref().filter(|it| it.roster.version > file.version()) {
            file = file.following(&keepsake.roster);
        }
        let own = file.servers().find(|it| loft_roster::machine_of(&it.name) == self.name())?;
        let last = match &keepsake {
            Some(it) if is_as_left(it, &self.data_folder(id, &own.name)).await => Some(&it.status),
            _ => None,
        };
        let status = || NodeStatus::at_rest(&own.name, file.version(), last);
        let answer = match route_of(head.uri.path()) {
            "status" => Json(status()).into_response(),
            "metrics" => loft_status::gauges::page(own, &status()),
            "roster" => Json(file.roster()).into_response(),
            _ => return None,
        };
        Some(self.identify(head).await.map(|_| answer).map_err(Into::into))
    }

    /// Leaves the keepsakes for the program that is about to take this one's place.
    pub(super) fn hand_on(&self) {
        let text = serde_json::to_vec(&*self.keepsakes()).expect("it is plain data");
        let write = || {
            File::options()
                .write(true)
                .create_new(true)
                .mode(0o600)
                .open(hand_over_path(&self.options))?
                .write_all(&text)
        };
        if !self.keepsakes().is_empty()
            && let Err(error) = write()
        {
            tracing::warn!("each resting layout will be woken once after this restart: {error}");
        }
    }
}

/// Takes what the last program has handed on, so that no other can.
pub fn take_over(options: &MachineOptions) -> Keepsakes {
    let path = hand_over_path(options);
    let owner = |path: &Path| path.metadata().map(|it| it.uid()).ok();
    let is_own = owner(&path) == owner("/proc/self".as_ref());
    let text = std::fs::read(&path).and_then(|text| std::fs::remove_file(&path).map(|()| text));
    text.ok().filter(|_| is_own).and_then(|text| serde_json::from_slice(&text).ok()).unwrap_or_default()
}

/// It is in memory, and only the cluster's own can work out its name.
fn hand_over_path(MachineOptions { cluster, own, .. }: &MachineOptions) -> PathBuf {
    let key = blake3::derive_key(
        "loft 2027-01-08 keepsakes",
        format!("{} {}", own.name, cluster.secret).as_bytes(),
    );
    let folder = std::env::var_os("RUNTIME_DIRECTORY").unwrap_or("/dev/shm".into());
    PathBuf::from(folder).join(format!("loft-{}", blake3::Hash::from(key)))
}
