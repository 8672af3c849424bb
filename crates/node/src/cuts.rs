//! Links that a fault test has cut, and disks that it has slowed. Without a file to watch, there are none.
//!
//! The file is a JSON list of `[from, to]` pairs, each a node's or a site's name. The receiver drops messages
//! silently, so the sender learns no more than it would of a real partition. A missing file cuts nothing.
//! A pair of a name and a number makes each `fsync` of that server's store take so many milliseconds longer.
//! From a minute on, that goes for every call to it.
//! A name that this node does not know is only reported: it may be of one that it has not heard of yet, or a retired one.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use loft_roster::MAX_SEATS;
use serde::Deserialize;

use crate::process::Node;
use crate::wan::Lines;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const HUNG_MS: u64 = 60_000;

pub struct Cuts {
    /// For each server, whether this one is deaf to it.
    links: Vec<AtomicBool>,
    pub disk: DiskDelay,
    pub lines: Lines,
}

/// How much longer each `fsync` takes, in milliseconds.
#[derive(Clone, Default)]
pub struct DiskDelay(Arc<AtomicU64>);

impl DiskDelay {
    /// A disk that hangs answers no call at all.
    pub fn wait_if_hung(&self) {
        if self.0.load(Ordering::Relaxed) >= HUNG_MS {
            self.wait();
        }
    }

    /// Blocks for the delay, or until that is lifted.
    pub fn wait(&self) {
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(self.0.load(Ordering::Relaxed)) {
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "each entry must be [from, to] or [server, milliseconds]")]
enum Entry {
    Link(String, String),
    Disk(String, u64),
}

impl Cuts {
    pub fn none() -> Self {
        Self {
            links: (0..MAX_SEATS).map(|_| AtomicBool::new(false)).collect(),
            disk: DiskDelay::default(),
            lines: Lines::default(),
        }
    }

    pub fn is_cut(&self, from: usize) -> bool {
        self.links[from].load(Ordering::Relaxed)
    }
}

/// Obeys the file now, and from now on.
pub fn watch(node: Arc<Node>, path: PathBuf) -> Result<()> {
    obey(&node, &path)?;
    std::thread::Builder::new().name("cuts".into()).spawn(move || {
        let mut reported = None;
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let problem = match obey(&node, &path) {
                Ok(unknown) => {
                    unknown.map(|name| format!("the cuts name {name:?}, which is no node or site"))
                }
                Err(error) => Some(format!("{error:#}; the earlier cuts stay")),
            };
            if let Some(problem) = problem.as_ref().filter(|_| problem != reported) {
                tracing::warn!("{problem}");
            }
            reported = problem;
        }
    })?;
    Ok(())
}

/// Returns a name in the file that this node does not know.
fn obey(node: &Node, path: &Path) -> Result<Option<String>> {
    let listing = node.listing();
    let (me, mut pairs, mut slowed, mut delay_ms) = (node.own(), Vec::new(), Vec::new(), 0);
    for entry in read(path).with_context(|| format!("cannot use {}", path.display()))? {
        match entry {
            Entry::Link(from, to) => pairs.push((from, to)),
            Entry::Disk(name, milliseconds) => {
                delay_ms = if is_called(me, &name) { milliseconds } else { delay_ms };
                slowed.push(name);
            }
        }
    }
    if node.cuts.disk.0.swap(delay_ms, Ordering::Relaxed) != delay_ms {
        tracing::warn!("each fsync is delayed by {delay_ms} ms");
    }
    for seat in 0..listing.roster.seats.len() {
        let (peer, flag) = (&listing.server(seat), &node.cuts.links[seat]);
        let is_cut = pairs.iter().any(|(from, to)| is_called(peer, from) && is_called(me, to));
        if flag.swap(is_cut, Ordering::Relaxed) != is_cut {
            tracing::warn!("the link from {} is {}", peer.name, if is_cut { "cut" } else { "mended" });
        }
    }
    node.cuts.lines.obey(path)?;
    let mut names = pairs.into_iter().flat_map(<[String; 2]>::from).chain(slowed);
    Ok(names.find(|name| !listing.file.nodes.iter().any(|node| is_called(node, name))))
}

fn read(path: &Path) -> Result<Vec<Entry>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        text => Ok(serde_json::from_slice(&text?)?),
    }
}

fn is_called(node: &loft_cluster::Node, name: &str) -> bool {
    answers_to(&node.name, &node.site, name)
}

fn answers_to(node: &str, site: &str, name: &str) -> bool {
    [node, loft_roster::machine_of(node), site].contains(&name)
}

/// Whether the file cuts the link between two machines, either way.
pub fn separates(path: &Path, one: &loft_roster::Node, other: &loft_roster::Node) -> bool {
    let is_cut = |from: &str, to: &str| {
        answers_to(&one.name, &one.site, from) && answers_to(&other.name, &other.site, to)
    };
    let entries = read(path).unwrap_or_default();
    one.address != other.address
        && entries
            .iter()
            .any(|entry| matches!(entry, Entry::Link(from, to) if is_cut(from, to) || is_cut(to, from)))
}
