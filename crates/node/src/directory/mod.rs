//! The directory at the first layout's servers, whose register holds it: its routes, and the planner's task.

mod archiving;
mod calls;
mod changes;
mod feed;
mod planning;
mod restoring;
mod watching;

use std::sync::{Arc, Mutex};

use axum::middleware::from_fn;
use axum::routing::{get, post};
use axum::{Extension, Router};
use loft_access::{AnyLayout, Guarded, Scope};
use loft_api::Problem;
use loft_cluster::{ClusterFile, Shortcut};
use loft_directory::{Directory, Planner, Seeding};
use loft_roster::machine_of;
use loft_server::{Register, Write};
use loft_wire::Level;

pub use self::calls::{ask, release_path};
pub(crate) use self::changes::check_request;
pub use self::feed::{FIRST_LEVEL, FIRST_ROSTER, LONGEST_WAIT, Wanted, require_machine, update_from};
pub use self::planning::Receipt;
pub use self::planning::{ListedMachine, ListedMachines};
pub use self::restoring::{Restored, Restoring};
use crate::process::Node;

/// A server's part in keeping the directory.
#[derive(Default)]
pub(crate) struct Office {
    /// The last one read, with the version of its register.
    read: Mutex<Option<(u64, Arc<Directory>)>>,
    /// There is one while this server is the arbiter and machines report to it.
    planner: Mutex<Option<Planner>>,
    /// When it asked for the last ruling that confirmed its register. That serves all who had come by then.
    confirmed: tokio::sync::Mutex<Option<std::time::Instant>>,
    /// Any two changes conflict, so this server makes one at a time.
    turn: tokio::sync::Mutex<()>,
}

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/directory", get(feed::next).post(changes::change))
        .route("/layouts", post(changes::create))
        .route("/machines", get(planning::list))
        .route("/machines/metrics", get(watching::metrics))
        .route("/targets", get(watching::targets))
        .route_layer(from_fn(crate::access::read_first))
        .route("/machines/{machine}/report", post(planning::report))
        .route("/restores", post(restoring::begin).put(restoring::finish))
        .route_layer(Extension(AnyLayout))
}

impl Node {
    /// The directory in one version of this server's register.
    pub(crate) fn directory_in(&self, register: &Register) -> Result<Arc<Directory>, Problem> {
        let mut read = self.office.read.lock().expect("a panic ends the process");
        if let Some((_, directory)) = read.as_ref().filter(|(version, _)| *version == register.version()) {
            return Ok(directory.clone());
        }
        let entries = Directory::AREAS.into_iter().flat_map(|area| register.under(area));
        let roster = self.cluster.readdressed(register.roster().unwrap_or_else(|| self.cluster.roster()));
        let directory =
            Directory::read(&self.cluster.layout, roster, entries.map(|(key, it)| (key, &it.value[..])))
                .map_err(|error| Problem::unavailable(format!("the directory is unreadable: {error}")))?;
        Ok(read.insert((register.version(), Arc::new(directory))).1.clone())
    }
}

/// Has the founders of a layout that has just been asked for take one seed, if the level allows.
fn ask_for_one_seed(register: &Register, directory: &mut Directory, id: &str) {
    let seeded = directory.layouts.get_mut(id).filter(|it| it.source().is_some());
    if let Some(layout) = seeded.filter(|_| register.level().unwrap_or(Level::own()) >= Level::ONE_SEED) {
        layout.seeding = Seeding::Unchosen;
    }
}

fn writes_for(register: &Register, old: &Directory, new: &Directory) -> Vec<Write> {
    new.changes_since(old)
        .into_iter()
        .map(|(key, value)| register.replacing(key, value.map(Into::into)))
        .collect()
}

/// What a layout's gate goes by.
pub fn guarded(directory: &Directory, id: &str) -> Guarded {
    let layout = &directory.layouts[id];
    Guarded {
        scope: if id == directory.first { Scope::First } else { Scope::Later(id.into()) },
        names: layout.names.clone(),
        is_archived: layout.placement().is_some_and(|it| it.is_archived),
    }
}

/// The file of a layout whose servers run, with each at its machine's present address.
pub fn file_of(cluster: &ClusterFile, directory: &Directory, id: &str) -> Option<ClusterFile> {
    let mut roster = directory.layouts.get(id)?.placement()?.roster.clone();
    for seat in &mut roster.seats {
        if let Some(machine) = directory.machines.get(machine_of(&seat.name)) {
            seat.address = machine.address.clone();
        }
    }
    let key = blake3::derive_key("loft 2027-01-08 shortcuts", format!("{id} {}", cluster.secret).as_bytes());
    Some(ClusterFile { shortcut: key.first_chunk().copied().map(Shortcut), ..cluster.of_layout(id, &roster) })
}
