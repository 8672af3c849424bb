//! Starting a node, and what all its threads and tasks share.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use loft_access::Gate;
use loft_cluster::{ClusterFile, Role};
use loft_link::reqwest::Url;
use loft_link::{Connector, Quic, Shortcuts, UdpPort};
use loft_sockets::listening::{bind, loopback_for, max_connections};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Semaphore, oneshot, watch};

use crate::ailments::{Ailments, watch_temporary_folder};
use crate::cuts::{self, Cuts};
use crate::dial::Links;
use crate::engine::Ends;
use crate::engine_thread::EngineThread;
use crate::hosting::Resident;
use crate::in_use::once_released;
use crate::inbox::{Inbox, Input, inbox};
use crate::listing::Listing;
use crate::members::{check_cluster, create_folder, index_of};
use crate::peers::Traffic;
use crate::register::RegisterHandle;
use crate::supervisor::Supervisor;
use crate::tls::Certificates;
use crate::{brief, http};

/// How many copies may be part-way through a message of many frames.
const LARGE_MESSAGES: usize = 4;

/// Time for the last answers and farewells to go out, and for a removed relay's copies to move.
pub const LAST_WORDS: Duration = Duration::from_millis(500);

/// The exit status of a node that is no longer in its cluster, which a service manager should not start again.
pub const REMOVED: u8 = 78;

/// Why a node has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It was sent SIGINT or SIGTERM.
    Stopped,
    /// It is no longer one of the cluster's nodes.
    Removed,
    /// An administrator wants it started again.
    Restart,
}

/// How to run a node.
pub struct Options {
    /// The cluster.
    pub cluster: ClusterFile,
    /// Which of its nodes this is.
    pub name: String,
    /// The data folder. A relay has none.
    pub dir: Option<PathBuf>,
    /// Where to listen, in place of loopback on the node's port.
    pub listen: Option<SocketAddr>,
    /// For a machine's child, the socket that it serves on in place of a port.
    pub behind: Option<String>,
    /// What it shows, if the cluster uses TLS.
    pub certificates: Certificates,
    /// Where else than at the nodes' addresses the editor's page is served.
    pub origins: Vec<Url>,
    /// Whether this is the first start of a new cluster.
    pub create: bool,
    /// The most that the data folder may hold, in place of the server's default.
    pub disk_budget_bytes: Option<u64>,
    /// How long a server behind a machine's port is unused before it rests: this one, or else this one's children.
    pub rest_after: Option<Duration>,
    /// For a machine's child that has rested.
    pub waking: Option<crate::Waking>,
    /// For a machine's child that the machine knows never to have run.
    pub is_first_start: bool,
    /// For fault tests, a file that lists cut links.
    pub cuts: Option<PathBuf>,
}

pub(crate) struct Node {
    /// The file that it was started with, and its place among that file's nodes.
    pub cluster: ClusterFile,
    pub me: usize,
    pub listing: watch::Sender<Arc<Listing>>,
    /// Tells this process from the node's earlier ones.
    pub run: u32,
    ending: watch::Sender<Option<Ending>>,
    pub gate: Gate,
    /// If its users come from its machine: whether that has heard of all that it missed.
    pub is_machine_briefed: watch::Receiver<Option<bool>>,
    pub origins: Vec<Url>,
    /// Reaches other nodes, as this node.
    pub connector: Connector,
    pub certificate_expires_s: Option<u64>,
    /// A server has it if the cluster has certificates.
    pub quic: Option<Quic>,
    /// It then has this too, unless it is a machine's child.
    pub udp_port: Option<Arc<UdpPort>>,
    pub started: Instant,
    pub engine_thread: EngineThread,
    pub inbox: Inbox,
    pub register: RegisterHandle,
    pub office: crate::directory::Office,
    pub past: crate::past::Past,
    pub live: OnceLock<loft_api::Live>,
    pub checkups: crate::checkups::Checkups,
    /// Why no server is running in this process, if none is.
    pub outage: watch::Sender<Option<String>>,
    /// Whether callers wait for [free ends](crate::open_ends) to be declared. A new cluster has none.
    pub is_upgrading: watch::Sender<bool>,
    pub rest: crate::rest::Rest,
    pub ailments: Ailments,
    pub folder: crate::folder::OpenFolder,
    pub cuts: Cuts,
    pub hoards: crate::access::hoards::Hoards,
    pub next_copy: AtomicU64,
    pub is_unvouched: AtomicBool,
    pub large_turns: Arc<Semaphore>,
    /// Signals that a peer has dialled again, by peer and kind of traffic.
    pub redialled: Mutex<BTreeMap<(usize, Traffic), watch::Sender<()>>>,
}

impl Node {
    pub fn name(&self) -> &str {
        &self.cluster.nodes[self.me].name
    }

    pub fn is_relay(&self) -> bool {
        self.cluster.nodes[self.me].role == Role::Relay
    }

    pub fn send(&self, input: Input) {
        // It fails only while the process is ending.
        _ = self.inbox.send(input);
    }

    pub fn end(&self, ending: Ending) {
        self.ending.send_replace(Some(ending));
    }

    pub fn outage(&self) -> Option<String> {
        self.outage.borrow().clone()
    }
}

/// Runs a node until it is told to end, or until it is clear that it cannot start. The caller should then end
/// the process: a server has nothing to finish, since all that it has promised is on disk.
///
/// A server with a port of its own is a machine too. `start_machine` then gives what that port serves.
pub async fn serve(
    options: Options,
    start_machine: impl FnOnce(Resident) -> Result<(Router, Shortcuts)>,
) -> Result<Ending> {
    let Options {
        cluster,
        name,
        dir,
        listen,
        behind,
        certificates,
        origins,
        create,
        rest_after,
        waking,
        is_first_start,
        disk_budget_bytes,
        cuts,
    } = options;
    check_cluster(&cluster).context("the cluster file is unusable")?;
    let roster = cluster.roster();
    if roster.is_done_with(&name) {
        return Ok(Ending::Removed);
    }
    let me = index_of(&cluster, &name)?;
    let dir = match cluster.nodes[me].role {
        Role::Server => Some(dir.with_context(|| format!("{name} is a server, so it needs --dir"))?),
        Role::Relay => None,
    };
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // With a handler, a file size limit is a failed write like any other, and not a silent death.
    let _file_too_large = signal(SignalKind::from_raw(libc::SIGXFSZ))?;
    let max_connections = max_connections()?;
    let gate = Gate::new(&cluster);
    gate.certainty().doubt();
    let (tell_level, first_level) = watch::channel(None);
    let (tell_briefed, is_machine_briefed) = watch::channel(None);
    let behind = behind
        .map(|socket| brief::follow(gate.clone(), tell_level, tell_briefed).map(|heard| (socket, heard)))
        .transpose()?;

    if behind.is_some() {
        // Linux shares processors between sessions before it does between threads.
        rustix::process::setsid().context("cannot start a session")?;
    }

    let address = &cluster.nodes[me].address;
    let listen = listen.or(behind.as_ref().map(|_| (Ipv4Addr::LOCALHOST, 0).into()));
    let listen = listen.map_or_else(|| loopback_for(address), Ok)?;
    let (acceptor, connector, certificate_expires_s) =
        certificates.load(&cluster, &cluster.nodes[me], listen)?;
    let create = match dir.as_ref().filter(|_| create) {
        Some(dir) => crate::members::is_really_new(&cluster, dir).await?,
        None => false,
    };
    let entrance = match behind {
        Some((socket, heard)) => Entrance::Behind(socket, heard),
        None => Entrance::Port(
            once_released(listen, || bind(listen)).with_context(|| format!("cannot listen on {listen}"))?,
        ),
    };
    let has_port = matches!(entrance, Entrance::Port(_));
    let bind_udp = || {
        once_released(listen, || UdpSocket::bind(listen))
            .with_context(|| format!("cannot listen for UDP on {listen}"))
    };
    let engine_thread = EngineThread::start()?;
    let quic = Quic::new(&acceptor, &connector)?.filter(|_| dir.is_some());
    let ((inbox, inputs), udp_port) = {
        let _runtime = engine_thread.runtime.enter();
        (
            inbox()?,
            quic.as_ref().filter(|_| has_port).map(|it| it.listen(bind_udp()?)).transpose()?.map(Arc::new),
        )
    };
    if let Some(dir) = dir.as_ref().filter(|_| create) {
        create_folder(&cluster, &name, dir).context("--new is for a server's very first start")?;
    }
    let port = if has_port { listen.to_string() } else { "its machine's port".into() };
    tracing::info!("{name} (version {}) listens on {port}", env!("CARGO_PKG_VERSION"));

    let node = Arc::new(Node {
        gate,
        is_machine_briefed,
        origins,
        connector,
        certificate_expires_s,
        quic,
        udp_port,
        listing: watch::Sender::new(Listing::of(cluster.clone())),
        run: rand::random(),
        ending: watch::Sender::new(None),
        cluster,
        me,
        started: Instant::now(),
        register: RegisterHandle::new(inbox.clone()),
        inbox,
        office: Default::default(),
        engine_thread,
        past: Default::default(),
        live: OnceLock::new(),
        checkups: Default::default(),
        outage: watch::Sender::new(Some("reading its data folder".into())),
        is_upgrading: watch::Sender::new(dir.is_some() && !create),
        rest: Default::default(),
        ailments: Ailments::default(),
        folder: Default::default(),
        cuts: Cuts::none(),
        hoards: Default::default(),
        next_copy: AtomicU64::new(0),
        is_unvouched: AtomicBool::new(false),
        large_turns: Arc::new(Semaphore::new(LARGE_MESSAGES)),
        redialled: Mutex::default(),
    });
    if let Some(path) = cuts {
        cuts::watch(node.clone(), path)?;
    }
    if let Some(port) = node.udp_port.clone() {
        let (runtime, node) = (&node.engine_thread.runtime, node.clone());
        runtime.spawn(async move { crate::express::serve_all(node, &port).await });
    }
    let (give_up, gave_up) = oneshot::channel();
    let router = if let Some(dir) = dir.clone() {
        let (mut peers, rest_after) = (Links::new(&node), rest_after.filter(|_| !has_port));
        if rest_after.is_some() {
            peers.dial_all();
        }
        let ends = Arc::new(Ends { inputs, peers }.into());
        let supervisor = Supervisor {
            node: node.clone(),
            dir,
            disk_budget_bytes,
            rest_after,
            waking,
            is_first_start,
            ends,
        };
        std::thread::Builder::new().name("supervisor".into()).spawn(|| give_up.send(supervisor.run()))?;
        let ailment = node.ailments.temporary_folder.clone();
        std::thread::Builder::new()
            .name("temporary".into())
            .spawn(move || watch_temporary_folder(&ailment))?;
        let presence = crate::presence::start(&node)?;
        presence.watch_servers();
        tokio::spawn(crate::level::note_first(node.clone(), *first_level.borrow()));
        tokio::spawn(crate::level::follow_first(node.clone(), first_level));
        tokio::spawn(crate::folder::watch(node.clone()));
        tokio::spawn(crate::size::measure(node.clone()));
        tokio::spawn(crate::open_ends::declare(node.clone()));
        tokio::spawn(crate::sweeping::sweep(node.clone()));
        tokio::spawn(crate::sweeping::repair_relations(node.clone()));
        tokio::spawn(crate::sweeping::record_order(node.clone()));
        tokio::spawn(crate::checkups::watch(node.clone()));
        tokio::spawn(crate::split::watch(node.clone()));
        let attend =
            rest_after.map(|_| axum::middleware::from_fn_with_state(node.clone(), crate::rest::attend));
        http::router(&node, &presence).layer(tower::util::option_layer(attend))
    } else {
        crate::relay::start(&node, inputs)?
    };
    match entrance {
        Entrance::Port(listener) => {
            let (router, shortcuts) = match dir {
                Some(dir) => start_machine(Resident { node: node.clone(), dir, router })?,
                None => (router, loft_link::no_shortcuts()),
            };
            tokio::spawn(loft_link::serve_with_shortcuts(
                listener,
                router,
                acceptor,
                max_connections,
                shortcuts,
            ));
        }
        Entrance::Behind(socket, heard) => {
            let own = node.clone();
            loft_link::serve_behind(&socket, router, acceptor, max_connections, heard, move || {
                Box::pin(crate::rest::stay(own.clone()))
            })?;
            // Its first line tells the machine that it listens.
            tokio::spawn(brief::keep_telling(node.clone()));
        }
    }

    let mut ending = node.ending.subscribe();
    let told_to_end = async {
        let ending = ending.wait_for(Option::is_some).await.ok().and_then(|ending| *ending);
        tokio::time::sleep(LAST_WORDS).await;
        ending
    };
    let ending = tokio::select! {
        error = gave_up => return Err(error?),
        error = crate::level::left_behind(&node) => return Err(error),
        Some(ending) = told_to_end => ending,
        _ = interrupt.recv() => Ending::Stopped,
        _ = terminate.recv() => Ending::Stopped,
    };
    tracing::info!("stopping");
    Ok(ending)
}

/// How callers reach a node.
enum Entrance {
    Port(tokio::net::TcpListener),
    /// Through its machine, with the edition of the last brief from that.
    Behind(String, watch::Receiver<u64>),
}
