//! A machine: one port, a mirror of the directory, and a process for each server that is placed on it.
//!
//! ```text
//!                      ┌── the first layout's server, if this process is that itself (`loft serve`)
//! port ── door.rs ─────┼── a child process for each other server, kept by keeper.rs
//!            │         └── another machine, for a layout that has no server here
//!         view.rs ◀── following.rs ◀── the first layout's servers ◀── reporting.rs
//! ```
//!
//! The door and the keeper go by the view alone, so they work while the directory is out of reach. Loft's own
//! WebSockets skip the door: the port hands them to the child whose shortcut they show.

mod backups;
mod briefing;
mod child;
mod clearing;
mod door;
mod fingerprint;
mod following;
mod founding;
mod keeper;
mod layouts;
mod limits;
mod memory;
mod passing;
mod rack;
mod reporting;
mod restart;
mod resting;
mod seeds;
mod service;
mod shares;
mod stragglers;
mod troubles;
mod usage;
mod view;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use axum::Router;
use loft_access::Gate;
use loft_cluster::ClusterFile;
use loft_directory::Mirror;
use loft_link::reqwest::Url;
use loft_link::{Child, Connector, Shortcuts};
use tokio::sync::{Notify, watch};

pub use self::keeper::create_first_folder;
pub use self::service::{Joining, place_of, run_machine, run_node};
use self::view::View;
use loft_node::hosting::Resident;
use loft_sockets::tls::Certificates;

/// How to run a machine.
pub struct MachineOptions {
    /// The file of the cluster's first layout.
    pub cluster: ClusterFile,
    /// The machine's name, site and address.
    pub own: loft_roster::Node,
    /// Its folder.
    pub dir: PathBuf,
    /// What it and its servers show, if the cluster uses TLS.
    pub certificates: Certificates,
    /// Where else than at the machines' addresses the editor's page is served.
    pub origins: Vec<Url>,
    /// The most that each server's data folder may hold, in place of the default.
    pub disk_budget_bytes: Option<u64>,
    /// How long a layout is unused before it rests, in place of the default. The first layout never does.
    pub rest_after: Option<std::time::Duration>,
    /// For fault tests, a file that lists cut links.
    pub cuts: Option<PathBuf>,
}

pub(crate) struct Machine {
    options: MachineOptions,
    resident: Option<Resident>,
    /// It shows no certificate, so nothing that the door passes on is taken for this machine's own.
    connector: Connector,
    answered: loft_node::hosting::Answered,
    gate: Gate,
    mirror: Mutex<Mirror>,
    /// The mirror's.
    version: watch::Sender<u64>,
    /// That of the mirror on disk. It is held while one is written, so that no older one follows.
    stored_edition: Arc<tokio::sync::Mutex<u64>>,
    view: watch::Sender<Arc<View>>,
    /// By layout.
    children: watch::Sender<BTreeMap<String, child::Running>>,
    resting: watch::Sender<BTreeMap<String, resting::Resting>>,
    keepsakes: Mutex<resting::Keepsakes>,
    unstarted: founding::Unstarted,
    shares: shares::Shares,
    turns: tokio::sync::Semaphore,
    failures: troubles::Failures,
    is_stopping: watch::Sender<bool>,
    report_now: Notify,
    is_out_of_touch: Notify,
    restart_now: Notify,
    /// Tells this process from earlier ones.
    run: u32,
}

impl Machine {
    /// Starts its tasks, and gives the routes of its port.
    pub fn start(options: MachineOptions, resident: Option<Resident>) -> Result<(Arc<Self>, Router)> {
        let notebook = loft_node::hosting::Notebook::of(&options.dir);
        let (mirror, gate) =
            (following::read_stored(&options.cluster, &options.dir)?, Gate::new(&options.cluster));
        gate.certainty().doubt();
        let view = View::new(&options.cluster, &mirror, None, false, &gate)?;
        let machine = Arc::new(Self {
            connector: Connector::new(&ClusterFile { machines: Vec::new(), ..options.cluster.clone() })?,
            stored_edition: Arc::new(view.terms_edition.into()),
            view: watch::Sender::new(view.into()),
            version: watch::Sender::new(mirror.version),
            mirror: Mutex::new(mirror),
            children: watch::Sender::default(),
            resting: watch::Sender::default(),
            keepsakes: Mutex::new(resting::take_over(&options)),
            shares: shares::Shares::new(loft_sockets::listening::max_connections()?),
            turns: resting::turns(),
            unstarted: Default::default(),
            failures: Default::default(),
            is_stopping: watch::Sender::new(false),
            report_now: Notify::new(),
            is_out_of_touch: Notify::new(),
            restart_now: Notify::new(),
            run: rand::random(),
            answered: loft_node::hosting::Answered::new(&options.own.site, Some(notebook)),
            gate,
            options,
            resident,
        });
        following::start(&machine);
        tokio::spawn(briefing::keep_vouching(machine.clone()));
        tokio::spawn(keeper::keep_all(machine.clone()));
        tokio::spawn(memory::keep_within_bounds(machine.clone()));
        tokio::spawn(reporting::keep_reporting(machine.clone()));
        Ok((machine.clone(), door::router(&machine)))
    }

    /// For its port.
    pub fn shortcuts(self: &Arc<Self>) -> Shortcuts {
        let machine = self.clone();
        Arc::new(move |loft_link::Knock { shortcut, wakes }| {
            let machine = machine.clone();
            Box::pin(async move {
                let running = machine
                    .children
                    .borrow()
                    .iter()
                    .find(|(_, it)| it.shortcut == Some(shortcut))
                    .map(|it| it.0.clone());
                let resting = machine
                    .resting
                    .borrow()
                    .iter()
                    .find(|(_, it)| it.shortcut == Some(shortcut))
                    .map(|it| it.0.clone());
                if let Some(id) = resting.or(running).filter(|_| wakes) {
                    machine.wake(&id).await;
                }
                let child =
                    machine.children.borrow().values().find(|it| it.shortcut == Some(shortcut)).cloned();
                child.map(|child| machine.reach(child))
            })
        })
    }

    fn reach(&self, child::Running { socket, pid, .. }: child::Running) -> Child {
        Child { socket, pid, news: self.view().edition }
    }

    /// Ends its children, and waits for them.
    pub async fn stop(&self, ending: loft_node::Ending) {
        self.is_stopping.send_replace(true);
        child::until_ended(self.children.subscribe()).await;
        if ending == loft_node::Ending::Restart {
            self.hand_on();
        }
    }

    fn name(&self) -> &str {
        &self.options.own.name
    }

    fn view(&self) -> Arc<View> {
        self.view.borrow().clone()
    }

    /// Waits until there is more to the cluster than this process knows as a server of the first layout.
    async fn until_needed(&self) {
        _ = self.view.subscribe().wait_for(|view| self.is_needed(view)).await;
    }

    fn is_needed(&self, view: &View) -> bool {
        view.has_records || self.resident.is_none()
    }

    /// Whether the directory has a machine by this one's name at another address.
    fn is_listed_elsewhere(&self, view: &View) -> bool {
        view.directory.machines.get(self.name()).is_some_and(|it| it.address != self.options.own.address)
    }

    /// Whether a fault test has cut the link to another machine, either way.
    fn is_cut_from(&self, other: &loft_roster::Node) -> bool {
        self.options
            .cuts
            .as_ref()
            .is_some_and(|path| loft_node::hosting::separates(path, &self.options.own, other))
    }

    /// A layout's servers that take copies, those at this site first, and otherwise in random order.
    fn nearest(&self, id: &str) -> Vec<loft_roster::Node> {
        let Some(file) = loft_node::hosting::file_of(&self.options.cluster, &self.view().directory, id)
        else {
            return Vec::new();
        };
        let roster = file.roster();
        let is_old = |name: &str| roster.index_of(name).is_some_and(|seat| roster.seats[seat].stage.is_old());
        let mut servers = Vec::from_iter(file.servers().map(loft_cluster::Node::listed));
        servers.retain(|server| is_old(&server.name) && !self.is_cut_from(server));
        servers.sort_by_cached_key(|server| (server.site != self.options.own.site, rand::random::<u32>()));
        servers
    }
}
