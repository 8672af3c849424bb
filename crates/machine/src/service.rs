//! A machine as a process: by itself, or around a server of the first layout.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use loft_cluster::{ClusterFile, Node, Role};
use loft_directory::Change;
use loft_link::reqwest::Method;
use loft_node::hosting::{LAST_WORDS, Resident, is_really_new};
use loft_node::{Ending, Options, check_cluster, check_name, create_folder};
use loft_roster::{machine_of, seated_at};
use loft_sockets::in_use::once_released;
use loft_sockets::listening::{bind, block_on, loopback_for, max_connections};
use loft_store::Folder;
use tokio::signal::unix::{SignalKind, signal};

use crate::following::read_stored;
use crate::rack::GivenRack;
use crate::view::directory_in;
use crate::{Machine, MachineOptions, keeper};

const JOIN_TIMEOUT: Duration = Duration::from_secs(30);
const QUIET_WAIT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// How to start a machine's process.
pub struct Joining {
    /// The machine.
    pub machine: MachineOptions,
    /// Its rack, which counts if it is not the one of the last start. Otherwise it stays in any that the directory has for it.
    pub rack: Option<String>,
    /// Where to listen, in place of loopback on the machine's port.
    pub listen: Option<SocketAddr>,
    /// Whether this is the first start of a new cluster.
    pub create: bool,
    /// Whether it is what is left of a retired `loft serve`. It then does not join, and ends with its last server.
    pub is_leaving: bool,
}

/// Runs a node as [`loft_node::serve`] does, with a machine around it if it is a server with a port of its own.
pub fn run_node(options: Options) -> Result<Ending> {
    let (cluster, certificates) = (options.cluster.clone(), options.certificates.clone());
    let (origins, cuts) = (options.origins.clone(), options.cuts.clone());
    let Options { disk_budget_bytes, rest_after, .. } = options;
    block_on(async {
        let mut machine = None;
        let start_machine = |resident: Resident| {
            let (own, dir) = (resident.listed(), resident.dir.clone());
            let options = MachineOptions {
                cluster,
                own,
                dir,
                certificates,
                origins,
                disk_budget_bytes,
                rest_after,
                cuts,
            };
            let (started, router) = Machine::start(options, Some(resident))?;
            Ok((router, machine.insert(started).shortcuts()))
        };
        let ending = loft_node::serve(options, start_machine).await?;
        if let Some(machine) = machine {
            machine.stop(ending).await;
        }
        Ok(ending)
    })
}

/// A machine's site and address. The cluster file's nodes may no longer have it, once the first layout has moved. It is then
/// where its own mirror has it, or on an empty folder where it last had a server of that layout.
pub fn place_of(cluster: &ClusterFile, name: &str, dir: &Path) -> Result<Option<(String, String)>> {
    if let Some(listed) = cluster.known_machines().into_iter().find(|it| it.name == name) {
        return Ok(Some((listed.site, listed.address)));
    }
    let joined = directory_in(cluster, &read_stored(cluster, dir)?)?.machines.remove(name);
    let roster = cluster.roster();
    let former =
        (0..roster.seats.len()).map(|seat| roster.node(seat)).filter(|it| machine_of(&it.name) == name);
    let former = former.max_by_key(|it| seated_at(&it.name));
    Ok(joined.map(|it| (it.site, it.address)).or(former.map(|it| (it.site, it.address))))
}

/// Runs a machine until it is told to end, or until the cluster refuses it.
pub fn run_machine(joining: Joining) -> Result<Ending> {
    block_on(serve(joining))
}

async fn serve(Joining { machine: options, rack, listen, create, is_leaving }: Joining) -> Result<Ending> {
    let MachineOptions { cluster, own, dir, certificates, .. } = &options;
    check_cluster(cluster).context("the cluster file is unusable")?;
    check_name(&own.name).and(check_name(&own.site))?;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let listen = listen.map_or_else(|| loopback_for(&own.address), Ok)?;
    let (acceptor, ..) = certificates.load(cluster, &Node::new(own.clone(), Role::Server), listen)?;
    let create = create && is_really_new(cluster, dir).await?;
    let listener =
        once_released(listen, || bind(listen)).with_context(|| format!("cannot listen on {listen}"))?;
    if create && cluster.servers().any(|server| server.name == own.name) {
        keeper::create_first_folder(cluster, &own.name, dir, create_folder)
            .context("--new is for the very first start")?;
    }
    let folder = loft_node::hosting::layouts_in(dir);
    keeper::make_folder(&folder)?;
    let _lock = once_released(folder.display(), || Folder::lock(&folder))
        .with_context(|| format!("cannot use {}", dir.display()))?;
    tracing::info!("the machine {} (version {}) listens on {listen}", own.name, env!("CARGO_PKG_VERSION"));

    let rack = GivenRack::read(&options, rack);
    let (machine, router) = Machine::start(options, None)?;
    tokio::spawn(loft_link::serve_with_shortcuts(
        listener,
        router,
        acceptor,
        max_connections()?,
        machine.shortcuts(),
    ));
    let outcome = tokio::select! {
        Err(refusal) = stay_joined(&machine, rack), if !is_leaving => Err(refusal),
        () = until_empty(&machine), if is_leaving => Ok(Ending::Removed),
        _ = interrupt.recv() => Ok(Ending::Stopped),
        _ = terminate.recv() => Ok(Ending::Stopped),
        () = machine.restart_now.notified() => {
            tokio::time::sleep(LAST_WORDS).await;
            Ok(Ending::Restart)
        }
    };
    machine.stop(*outcome.as_ref().unwrap_or(&Ending::Stopped)).await;
    outcome
}

async fn until_empty(machine: &Machine) {
    tracing::warn!(
        "its server is retired, and it goes on until those of other layouts have moved: keep its folder"
    );
    loop {
        let dir = machine.options.dir.clone();
        if let Ok(false) = keeper::on_disk(move || Ok(loft_node::has_servers(&dir))).await {
            return;
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Fails if the cluster refuses this machine, or later lets another take its name.
async fn stay_joined(machine: &Machine, rack: GivenRack) -> Result<()> {
    join(machine, rack.news(machine).await).await?;
    rack.note().await;
    let mut views = machine.view.subscribe();
    loop {
        views.wait_for(|view| machine.is_listed_elsewhere(view)).await?;
        let is_sure = machine.confirm().await && machine.is_listed_elsewhere(&machine.view());
        ensure!(!is_sure, "another machine has joined as {}", machine.name());
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Has the directory list this machine, however long that takes. What is placed on it runs meanwhile.
async fn join(machine: &Machine, rack: Option<String>) -> Result<()> {
    let loft_roster::Node { name, site, address } = &machine.options.own;
    let change =
        Change::JoinMachine { machine: name.clone(), site: site.clone(), address: address.clone(), rack };
    let mut asking = std::pin::pin!(ask_for(machine, &change));
    match tokio::time::timeout(QUIET_WAIT, &mut asking).await {
        Ok(outcome) => outcome?,
        Err(_) => {
            tracing::warn!(
                "{name} is not listed until the directory has an arbiter: `loft status` says what that waits for"
            );
            asking.await?
        }
    }
    tracing::info!("{name} is one of the cluster's machines");
    machine.report_now.notify_one();
    Ok(())
}

pub(crate) async fn ask_for(machine: &Machine, change: &Change) -> Result<()> {
    loop {
        for server in machine.sources() {
            let request = machine.connector.bare_request(Method::POST, &server.address, "/directory");
            let request =
                request.bearer_auth(&machine.options.cluster.secret).json(change).timeout(JOIN_TIMEOUT);
            match request.send().await {
                Ok(answer) if answer.status().is_success() => return Ok(()),
                Ok(answer) if answer.status().is_client_error() => {
                    bail!("the cluster refuses this machine: {}", loft_link::message_in(answer.text().await?))
                }
                _ => {}
            }
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
