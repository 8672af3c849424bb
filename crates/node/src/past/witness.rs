//! This server's own finding on a state that someone wants to release.
//!
//! A *point* is a ruling that names the key `points/ID`. Every trailing copy stands at the same settled state when
//! it comes to that ruling. Each server works out the digests of its own, and stores its snapshot.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use loft_layout::Layout;
use loft_release::Contents;
use loft_server::{Worker, Write};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::aside;
use crate::process::Node;

const PREFIX: &str = "points/";
/// How many clones of the trailing copy may wait to be examined. At a further point this server has no finding.
const MAX_WAITING: usize = 2;
const KEPT_FINDINGS: usize = 64;

/// What one server found at a point.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Finding {
    /// The ruling. A change to the register that is sent twice can be in two.
    pub ruling: u64,
    /// Or why the state cannot be released.
    pub contents: Result<Contents, String>,
    /// Why its snapshot is not on this server's disk, if it is not.
    pub disk_problem: Option<String>,
}

type Point = (u64, u64, Layout);

pub struct Points {
    waiting: mpsc::Sender<Point>,
    examiner: tokio::sync::Mutex<mpsc::Receiver<Point>>,
    findings: Mutex<VecDeque<(u64, Finding)>>,
}

impl Default for Points {
    fn default() -> Self {
        let (waiting, examiner) = mpsc::channel(MAX_WAITING);
        Self { waiting, examiner: examiner.into(), findings: Mutex::default() }
    }
}

impl Points {
    /// Has a trailing copy's worker hand over its points.
    pub fn watch(&self, worker: &mut Worker) {
        let waiting = self.waiting.clone();
        worker.watch_keys(move |key, layout, ruling| {
            if let Some(id) = key.strip_prefix(PREFIX).and_then(|id| id.parse().ok())
                && let Ok(place) = waiting.try_reserve()
            {
                place.send((id, ruling, layout.clone()));
            }
        });
    }

    pub(super) fn finding(&self, point: u64) -> Option<Finding> {
        let findings = self.findings.lock().expect("a panic ends the process");
        findings.iter().find(|(id, _)| *id == point).map(|(_, finding)| finding.clone())
    }
}

/// The write that makes a point. It removes a key that is not there, so it leaves nothing in the register.
pub(super) fn point_write(id: u64) -> Write {
    Write { key: format!("{PREFIX}{id}"), expected: None, value: None }
}

pub(super) async fn examine_points(node: Arc<Node>) {
    let points = &node.past.points;
    while let Some((id, ruling, mut layout)) = points.examiner.lock().await.recv().await {
        let (Ok(stores), None) = (node.past.stores(), points.finding(id)) else { continue };
        let finding = aside::light(move || {
            layout.solve();
            let contents = Contents::of(&layout);
            let failure = contents.as_ref().ok().and_then(|it| stores.vault.keep(it.state, &layout).err());
            Finding { ruling, contents, disk_problem: failure.map(|error| error.to_string()) }
        });
        let finding = finding.await;
        let mut findings = points.findings.lock().expect("a panic ends the process");
        findings.truncate(KEPT_FINDINGS - 1);
        findings.push_front((id, finding));
    }
}
