//! The layout's past: history, releases and backups.
//!
//! None of it is on the path of an edit. The engine only queues pointers to the items that it has shown, and the
//! trailing copy is only cloned. All else happens on threads that give way to the server's own.

pub(crate) mod absence;
mod activity;
mod aside;
mod backup;
mod bills;
mod cabinet;
mod history;
mod making;
mod plans;
mod points;
mod recorder;
mod releases;
mod restores;
pub(crate) mod returns;
mod rewinding;
mod seeds;
mod seeking;
mod sister;
mod unseen;
mod upgrade;
mod upkeep;
mod vigil;
mod writers;

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, RwLock};
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use loft_api::{Call, Problem, Turns};
use loft_history::{History, Limits};
use loft_release::Vault;
use loft_server::{Config, Point, Server, Worker};
use loft_store::Annex;
use tokio::sync::{Semaphore, oneshot};

pub use self::aside::download;
pub(crate) use self::cabinet::{Files, Inventory};
pub(crate) use self::history::graves;
pub use self::seeds::{Restore, create_seeded_folder, seed_of_backup};
pub use self::sister::seed_of_release;
pub(crate) use self::writers::is_nowhere;
use crate::in_use::once_released;
use crate::inbox::Input;
use crate::process::Node;

/// History's part of the disk budget.
const HISTORY_SHARE: u64 = 4;
/// How many requests may hold a whole layout of their own. A comparison holds two.
const LAYOUT_TURNS: usize = 2;
/// How many releases one server may be making.
const MAKING_TURNS: usize = 32;
/// How many releases' files may be read or written at once.
const VAULT_TURNS: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Past {
    stores: RwLock<Option<Arc<Stores>>>,
    pub shown: recorder::Queue,
    pub points: points::Points,
    rewinding: rewinding::Shared,
    layout_turns: Turns,
    making_turns: Semaphore,
    history_turn: Arc<Semaphore>,
    vault_turns: Arc<Semaphore>,
    inventory: Mutex<Inventory>,
}

pub(crate) struct Stores {
    history: History,
    vault: Vault,
    /// Sign-ins' grants that the register may not have yet.
    pub grants: Annex,
}

impl Default for Past {
    fn default() -> Self {
        Self {
            stores: RwLock::default(),
            shown: recorder::Queue::default(),
            points: points::Points::default(),
            rewinding: rewinding::Shared::default(),
            layout_turns: Turns::new(LAYOUT_TURNS),
            making_turns: Semaphore::new(MAKING_TURNS),
            history_turn: Semaphore::new(1).into(),
            vault_turns: Semaphore::new(VAULT_TURNS).into(),
            inventory: Mutex::default(),
        }
    }
}

impl Past {
    /// Opens its part of a data folder that is known to be this server's, and takes its share of the budget, or of the
    /// disk's free space.
    pub fn open(&self, dir: &Path, free_bytes: u64, config: &mut Config) -> io::Result<()> {
        let limits = Limits::within(config.disk_budget_bytes / HISTORY_SHARE);
        config.disk_budget_bytes -= limits.budget_bytes;
        config.observe = true;
        let lock = || self.stores.write().expect("a panic ends the process");
        let is_free = |stores: &mut Option<Arc<Stores>>| match stores.take().map(Arc::try_unwrap) {
            Some(Err(in_use)) => {
                *stores = Some(in_use);
                Err(io::ErrorKind::ResourceBusy.into())
            }
            _ => Ok(()),
        };
        // After a disk error, work that the last server began must end before its files are opened again.
        once_released("the history", || is_free(&mut lock()))?;
        self.shown.clear();
        let mut history = History::open(dir, limits)?;
        config.history_growth_bytes = history.confine(free_bytes / HISTORY_SHARE);
        let stores = Stores { history, vault: Vault::open(dir)?, grants: Annex::open(dir, "grant.")? };
        *lock() = Some(Arc::new(stores));
        Ok(())
    }

    /// Gives the history the rules that it forgot, blocking, before any edit can end one.
    pub fn recall_at_start(&self, live: &mut Worker) {
        if let Ok(stores) = self.stores()
            && stores.history.needs_recall()
            && let Some(layout) = live.layout().filter(|layout| stores.history.can_recall_from(layout))
        {
            upkeep::recall(&stores.history, layout);
        }
    }

    /// What was last found of the releases and the history.
    pub fn inventory(&self) -> MutexGuard<'_, Inventory> {
        self.inventory.lock().expect("a panic ends the process")
    }

    /// Makes the history of all that has been shown durable, blocking.
    pub fn sync_history(&self) -> io::Result<()> {
        let Ok(stores) = self.stores() else { return Ok(()) };
        self.shown.empty_into(&stores.history).and_then(|()| stores.history.sync())
    }

    async fn with_history<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        aside::on_disk(&self.history_turn, work).await
    }

    async fn with_vault<T: Send + 'static>(
        &self,
        stores: &Arc<Stores>,
        work: impl FnOnce(&Vault) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let stores = stores.clone();
        aside::on_disk(&self.vault_turns, move || work(&stores.vault)).await
    }

    pub fn stores(&self) -> Result<Arc<Stores>, Problem> {
        let stores = self.stores.read().expect("a panic ends the process").clone();
        stores.ok_or_else(|| Problem::unavailable("the server is reading its data folder"))
    }
}

/// Starts the background work, and gives the routes.
pub(crate) fn start(node: &Arc<Node>) -> Router {
    recorder::start(node.clone());
    tokio::spawn(rewinding::keep_catalogue(node.clone()));
    for point in [Point::Settled, Point::Interim] {
        tokio::spawn(points::examine_points(node.clone(), point));
    }
    tokio::spawn(returns::watch(node.clone()));
    tokio::spawn(upkeep::keep_history(node.clone()));
    tokio::spawn(upkeep::keep_releases(node.clone()));
    tokio::spawn(sister::forget_once(node.clone()));
    let routes = history::routes().merge(releases::routes()).merge(backup::routes()).merge(writers::routes());
    routes.merge(activity::routes()).merge(plans::routes()).merge(bills::routes()).with_state(node.clone())
}

/// Waits for what a read's `after` and `sync` ask for.
async fn catch_up(node: &Arc<Node>, call: &mut Call) -> Result<(), Problem> {
    loft_api::catch_up(&crate::live::of(node), call).await
}

/// Reads something from a server that has caught up.
async fn inspect<T: Send + 'static>(
    node: &Node,
    read: impl FnOnce(&Server) -> T + Send + 'static,
) -> Result<T, Problem> {
    inspect_mut(node, |server| read(server)).await
}

async fn inspect_mut<T: Send + 'static>(
    node: &Node,
    act: impl FnOnce(&mut Server) -> T + Send + 'static,
) -> Result<T, Problem> {
    node.outage().map_or(Ok(()), |outage| Err(Problem::unavailable(outage)))?;
    let (reply, answer) = oneshot::channel();
    node.send(Input::Inspect(Box::new(|server| {
        _ = reply.send(server.register().is_some().then(|| act(server)))
    })));
    answer.await.ok().flatten().ok_or_else(|| Problem::unavailable("the server is catching up"))
}

async fn inspect_until(
    node: &Node,
    is_so: impl Fn(&Server) -> bool + Clone + Send + 'static,
) -> Result<(), Problem> {
    while !inspect(node, is_so.clone()).await? {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Another server's disk may do better.
fn disk_problem(error: io::Error) -> Problem {
    Problem::unavailable(format!("the server cannot use its data folder: {error}"))
}

fn unknown(message: String) -> Problem {
    Problem::new(StatusCode::NOT_FOUND, "unknown", message)
}

#[cfg(test)]
mod tests {
    use loft_server::{Decision, Item};

    use super::*;

    /// On a full disk, each new server shows its whole log, and none of it can be recorded.
    #[test]
    fn nothing_stays_queued_from_a_server_that_has_failed() {
        let (past, folder) = (Past::default(), tempfile::tempdir().unwrap());
        let item = Arc::new(Item::Ruling(Decision::default()));
        past.shown.add(vec![item.clone()]);
        past.open(folder.path(), u64::MAX, &mut Config::new(0, vec![0], 0)).unwrap();
        assert_eq!(Arc::strong_count(&item), 1);
    }
}
