//! Keeping a machine's mirror up with the directory, and on disk.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Json;
use axum::body::Body;
use axum::extract::{Query, Request, State};
use axum::http::request::Parts;
use futures_util::future::join_all;
use loft_api::Problem;
use loft_cluster::ClusterFile;
use loft_directory::{Mirror, Taken, Update};
use loft_link::first_answer;
use loft_link::reqwest::Method;
use loft_node::hosting::{Awaited, LONGEST_WAIT, Wanted, ask, require_machine, update_from};
use loft_server::Register;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::door::caller_of;
use crate::view::View;
use crate::{Machine, keeper};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Nobody waits longer than this for a directory that may be out of reach.
const CONFIRMING_PATIENCE: Duration = Duration::from_secs(2);
const NEIGHBOURS_ASKED: usize = 8;

#[derive(Serialize, Deserialize)]
struct Stored {
    cluster: String,
    mirror: Mirror,
    checksum: String,
}

/// No layout's folder has this name, since no layout's name has a dot.
pub fn path(dir: &Path) -> PathBuf {
    loft_node::hosting::layouts_in(dir).join("directory.json")
}

fn checksum(cluster: &str, mirror: &Mirror) -> String {
    blake3::hash(&serde_json::to_vec(&(cluster, mirror)).expect("it is plain data")).to_string()
}

/// A mirror that is missing or damaged is empty, and is fetched again.
pub fn read_stored(cluster: &ClusterFile, dir: &Path) -> Result<Mirror> {
    let path = path(dir);
    let stored = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Mirror::default()),
        text => text.ok().and_then(|text| serde_json::from_slice::<Stored>(&text).ok()),
    };
    let Some(stored) = stored.filter(|it| it.checksum == checksum(&it.cluster, &it.mirror)) else {
        tracing::warn!("{} is unreadable, so other layouts wait until the directory answers", path.display());
        return Ok(Mirror::default());
    };
    ensure!(stored.cluster == cluster.cluster, "{} is another cluster's folder", dir.display());
    Ok(stored.mirror)
}

pub fn start(machine: &Arc<Machine>) {
    tokio::spawn(follow_resident(machine.clone()));
    tokio::spawn(follow_servers(machine.clone()));
    tokio::spawn(follow_through_others(machine.clone()));
    tokio::spawn(follow_neighbours(machine.clone()));
    tokio::spawn(keep_stored(machine.clone()));
}

async fn follow_resident(machine: Arc<Machine>) {
    let Some(mut registers) = machine.resident.as_ref().map(|it| it.register().watch()) else { return };
    registers.mark_changed();
    while registers.changed().await.is_ok() {
        let register = registers.borrow_and_update().clone();
        register.inspect(|register| machine.take_register(register));
    }
}

/// It follows every server at once, since one that has no news may hang, or be cut off.
async fn follow_servers(machine: Arc<Machine>) {
    machine.until_needed().await;
    let (mut tasks, mut followed) = (JoinSet::new(), HashSet::new());
    loop {
        for server in machine.nearest(&machine.view().directory.first) {
            if followed.insert(server.address.clone()) {
                tasks.spawn(await_news(machine.clone(), server.address));
            }
        }
        tokio::select! {
            Some(address) = tasks.join_next() => {
                followed.remove(&address.expect("a panic ends the process"));
            }
            () = sleep(RETRY_DELAY) => {}
        }
    }
}

/// Any machine passes the question on, perhaps to a server that this one cannot reach, or has not heard of.
async fn follow_through_others(machine: Arc<Machine>) {
    machine.until_needed().await;
    loop {
        if let Some(other) = machine.some_machines(1).pop() {
            await_news(machine.clone(), other.address).await;
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Gives the address back when it is time to ask there again.
async fn await_news(machine: Arc<Machine>, address: String) -> String {
    let known = machine.mirror().version;
    match timeout(LONGEST_WAIT * 3 / 2, machine.fetch(&address, false)).await {
        Ok(Ok(version)) if version < known => _ = machine.confirm().await,
        Ok(Ok(_)) => {}
        _ => sleep(RETRY_DELAY).await,
    }
    address
}

/// While its reports find no arbiter, other machines may have heard more than any server in its reach.
async fn follow_neighbours(machine: Arc<Machine>) {
    loop {
        machine.is_out_of_touch.notified().await;
        let call = async |other: loft_roster::Node| {
            let request = machine.connector.bare_request(Method::GET, &other.address, "/machine/mirror");
            let request = request.query(&Known { after: machine.mirror().version });
            let asking =
                ask::<Option<Mirror>>(&machine.options.cluster, request.timeout(CONFIRMING_PATIENCE));
            if let Ok(Some(mirror)) = asking.await {
                machine.take(mirror.into());
            }
        };
        join_all(machine.some_machines(NEIGHBOURS_ASKED).into_iter().map(call)).await;
    }
}

#[derive(Serialize, Deserialize)]
pub struct Known {
    after: u64,
}

/// Gives another machine the mirror, if that is newer than its own.
pub async fn share(
    State(machine): State<Arc<Machine>>,
    Query(Known { after }): Query<Known>,
    head: Parts,
) -> Result<Json<Option<Mirror>>, Problem> {
    require_machine(&machine.identify(&head).await?)?;
    let mirror = machine.mirror();
    Ok(Json((mirror.version > after).then(|| mirror.clone())))
}

/// Answers once every node on this machine goes by a version of the users, and no restart would take that back.
pub async fn heard(
    State(machine): State<Arc<Machine>>,
    Query(Awaited { version }): Query<Awaited>,
    head: Parts,
) -> Result<(), Problem> {
    require_machine(&machine.identify(&head).await?)?;
    _ = machine.version.subscribe().wait_for(|own| *own >= version).await;
    if let Some(resident) = &machine.resident {
        resident.until_heard(version).await;
    }
    let children = machine.children.borrow().clone();
    let call = async |child| {
        let inward = machine.reach(child).open(caller_of(&head)).await.ok()?;
        inward.send(Request::from_parts(head.clone(), Body::empty())).await.ok()
    };
    join_all(children.into_values().map(call)).await;
    if machine.is_needed(&machine.view()) {
        _ = machine.store_mirror().await;
    }
    Ok(())
}

async fn keep_stored(machine: Arc<Machine>) {
    machine.until_needed().await;
    let mut views = machine.view.subscribe();
    loop {
        match machine.store_mirror().await {
            Ok(()) => _ = views.changed().await,
            Err(error) => {
                loft_link::warn_sparingly(format_args!("cannot store the directory: {error:#}"));
                sleep(10 * RETRY_DELAY).await;
            }
        }
    }
}

impl Machine {
    fn mirror(&self) -> MutexGuard<'_, Mirror> {
        self.mirror.lock().expect("a panic ends the process")
    }

    /// Puts the mirror on disk, as it is now or later. If that fails, it leaves none there that has older terms.
    pub(super) async fn store_mirror(&self) -> Result<()> {
        let mut stored_edition = self.stored_edition.clone().lock_owned().await;
        let edition = self.view().terms_edition;
        let (cluster, mirror) = (self.options.cluster.cluster.clone(), self.mirror().clone());
        let path = path(&self.options.dir);
        keeper::on_disk(move || {
            let folder = path.parent().expect("it is in a folder");
            keeper::make_folder(folder)?;
            let stored = Stored { checksum: checksum(&cluster, &mirror), cluster, mirror };
            let written = loft_cluster::write_private(&path, &serde_json::to_string(&stored)?);
            if written.is_ok() {
                *stored_edition = edition;
            } else if *stored_edition < edition {
                _ = std::fs::remove_file(&path).and_then(|()| std::fs::File::open(folder)?.sync_all());
            }
            written
        })
        .await
    }

    /// Where to ask for the directory: the first layout's servers, and then any one machine, which passes the question on if
    /// all of those have been replaced while this one was away.
    pub(super) fn sources(&self) -> Vec<loft_roster::Node> {
        [self.nearest(&self.view().directory.first), self.some_machines(1)].concat()
    }

    /// Up to so many, drawn at random.
    fn some_machines(&self, count: usize) -> Vec<loft_roster::Node> {
        let view = self.view();
        let listed = self.options.cluster.machines.iter().map(|it| (&it.name, &it.site, &it.address));
        let known =
            view.directory.machines.iter().map(|(name, it)| (name, &it.site, &it.address)).chain(listed);
        let mut all =
            Vec::from_iter(HashSet::<_>::from_iter(known).into_iter().map(|(name, site, address)| {
                loft_roster::Node { name: name.clone(), site: site.clone(), address: address.clone() }
            }));
        all.sort_by_cached_key(|_| rand::random::<u32>());
        all.into_iter().filter(|it| !self.is_cut_from(it)).take(count).collect()
    }

    fn take(&self, update: Update) -> Taken {
        let mut mirror = self.mirror();
        let taken = mirror.take(update);
        if taken == Taken::News {
            self.review(&mirror, self.view().is_briefed);
        }
        self.version.send_replace(mirror.version);
        taken
    }

    fn review(&self, mirror: &Mirror, is_briefed: bool) {
        match View::new(&self.options.cluster, mirror, Some(&self.view()), is_briefed, &self.gate) {
            Ok(view) => _ = self.view.send_replace(Arc::new(view)),
            Err(error) => tracing::error!("the directory is unreadable, so the last one stays: {error:#}"),
        }
    }

    pub(super) fn set_briefed(&self, is_briefed: bool) {
        self.review(&self.mirror(), is_briefed);
    }

    pub(super) fn take_register(&self, register: &Register) {
        let known = self.mirror().version;
        if self.take(update_from(register, known)) == Taken::NeedsAll {
            self.take(update_from(register, 0));
        }
    }

    /// Takes a server's next news, or all that has been decided so far. Gives the version of its register.
    async fn fetch(&self, address: &str, latest: bool) -> Result<u64> {
        let get = async |after| {
            let request = self.connector.bare_request(Method::GET, address, "/directory");
            ask::<Update>(
                &self.options.cluster,
                request.query(&Wanted { machine: self.name().into(), after, latest }),
            )
            .await
        };
        let known = self.mirror().version;
        let update = get(known).await?;
        let version = update.version();
        // The cluster itself has gone back, as after a refill from old disks.
        let is_undone = latest && version < known;
        if is_undone || self.take(update) == Taken::NeedsAll {
            let all = get(0).await?;
            if is_undone {
                self.mirror().version = 0;
            }
            self.take(all);
        }
        Ok(version)
    }

    /// Whether the view now has every change that was made before this call. That takes the first layout's arbiter.
    pub(super) async fn confirm(&self) -> bool {
        let mut sources = self.sources();
        sources.sort_by_key(|server| server.address != self.options.own.address);
        let fetches = sources.into_iter().map(|it| async move { self.fetch(&it.address, true).await });
        let fetched = timeout(CONFIRMING_PATIENCE, first_answer(fetches.collect())).await;
        fetched.context("no answer").flatten().is_ok()
    }
}
