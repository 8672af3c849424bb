//! Keeping a machine's mirror up with the directory, and on disk.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use loft_directory::{Mirror, Taken, Update};
use loft_link::first_answer;
use loft_link::reqwest::Method;
use loft_server::Register;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::view::View;
use super::{Machine, MachineOptions, keeper};
use crate::directory::{LONGEST_WAIT, Wanted, ask, update_from};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Nobody waits longer than this for a directory that may be out of reach.
const CONFIRMING_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Stored {
    cluster: String,
    mirror: Mirror,
    checksum: String,
}

/// No layout's folder has this name, since no layout's name has a dot.
fn path(options: &MachineOptions) -> PathBuf {
    keeper::layouts_in(&options.dir).join("directory.json")
}

fn checksum(cluster: &str, mirror: &Mirror) -> String {
    blake3::hash(&serde_json::to_vec(&(cluster, mirror)).expect("it is plain data")).to_string()
}

/// A mirror that is missing or damaged is empty, and is fetched again.
pub fn read_stored(options: &MachineOptions) -> Result<Mirror> {
    let path = path(options);
    let stored = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Mirror::default()),
        text => text.ok().and_then(|text| serde_json::from_slice::<Stored>(&text).ok()),
    };
    let Some(stored) = stored.filter(|it| it.checksum == checksum(&it.cluster, &it.mirror)) else {
        tracing::warn!("{} is unreadable, so other layouts wait until the directory answers", path.display());
        return Ok(Mirror::default());
    };
    ensure!(
        stored.cluster == options.cluster.cluster,
        "{} is another cluster's folder",
        options.dir.display()
    );
    Ok(stored.mirror)
}

pub fn start(machine: &Arc<Machine>) {
    tokio::spawn(follow_resident(machine.clone()));
    tokio::spawn(follow_others(machine.clone()));
    tokio::spawn(keep_stored(machine.clone()));
}

async fn follow_resident(machine: Arc<Machine>) {
    let Some(mut registers) = machine.resident.as_ref().map(|it| it.node.register.watch()) else { return };
    registers.mark_changed();
    while registers.changed().await.is_ok() {
        let register = registers.borrow_and_update().clone();
        register.inspect(|register| machine.take_register(register));
    }
}

/// It draws a server anew each time, since one that has no news may be cut off itself.
async fn follow_others(machine: Arc<Machine>) {
    machine.until_needed().await;
    loop {
        let mut has_answer = false;
        for server in machine.sources() {
            let known = machine.mirror().version;
            if let Ok(Ok(version)) =
                timeout(LONGEST_WAIT * 3 / 2, machine.fetch(&server.address, false)).await
            {
                if version < known {
                    machine.confirm().await;
                }
                has_answer = true;
                break;
            }
        }
        if !has_answer {
            sleep(RETRY_DELAY).await;
        }
    }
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

    /// Puts the mirror on disk, as it is now or later.
    pub(super) async fn store_mirror(&self) -> Result<()> {
        let turn = self.storing.clone().lock_owned().await;
        let (cluster, mirror) = (self.options.cluster.cluster.clone(), self.mirror().clone());
        let path = path(&self.options);
        keeper::on_disk(move || {
            let _turn = turn;
            keeper::make_folder(path.parent().expect("it is in a folder"))?;
            let stored = Stored { checksum: checksum(&cluster, &mirror), cluster, mirror };
            loft_cluster::write_private(&path, &serde_json::to_string(&stored)?)
        })
        .await
    }

    /// Where to ask for the directory: the first layout's servers, and then any one machine, which passes the question on if
    /// all of those have been replaced while this one was away.
    pub(super) fn sources(&self) -> Vec<loft_roster::Node> {
        let view = self.view();
        let listed = self.options.cluster.machines.iter().map(|it| (&it.name, &it.site, &it.address));
        let known =
            view.directory.machines.iter().map(|(name, it)| (name, &it.site, &it.address)).chain(listed);
        let any = rand::seq::IteratorRandom::choose(known, &mut rand::rng()).map(|(name, site, address)| {
            loft_roster::Node { name: name.clone(), site: site.clone(), address: address.clone() }
        });
        self.nearest(&view.directory.first)
            .into_iter()
            .chain(any.filter(|it| !self.is_cut_from(it)))
            .collect()
    }

    fn take(&self, update: Update) -> Taken {
        let mut mirror = self.mirror();
        let taken = mirror.take(update);
        if taken == Taken::News {
            match View::new(&self.options.cluster, &mirror, Some(&self.view()), &self.gate) {
                Ok(view) => _ = self.view.send_replace(Arc::new(view)),
                Err(error) => {
                    tracing::error!("the directory is unreadable, so the last one stays: {error:#}")
                }
            }
        }
        taken
    }

    fn take_register(&self, register: &Register) {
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
