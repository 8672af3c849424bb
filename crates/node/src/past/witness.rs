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
use tokio::sync::Notify;

use super::aside;
use crate::process::Node;

const PREFIX: &str = "points/";
/// How many clones of the trailing copy may wait to be examined. At a further point the oldest is dropped, and gets
/// no finding: a server that starts passes old points again, and nobody waits for those.
const MAX_WAITING: usize = 2;
const KEPT_FINDINGS: usize = 64;

/// What one server found at a point.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Finding {
    /// The ruling. A change to the register that is sent twice can be in two.
    pub ruling: u64,
    pub contents: Contents,
    /// Why its snapshot is not on this server's disk, if it is not.
    pub disk_problem: Option<String>,
}

type Point = (u64, u64, Layout);

#[derive(Default)]
struct Waiting {
    points: Mutex<VecDeque<Point>>,
    arrival: Notify,
}

impl Waiting {
    fn add(&self, id: u64, ruling: u64, layout: &Layout) {
        let points = || self.points.lock().expect("a panic ends the process");
        // This is the only thread that adds, so there is room from here on.
        let dropped =
            Some(points()).filter(|points| points.len() == MAX_WAITING).map(|mut it| it.pop_front());
        drop(dropped);
        let layout = layout.clone();
        points().push_back((id, ruling, layout));
        self.arrival.notify_one();
    }

    async fn next(&self) -> Point {
        loop {
            if let Some(point) = self.points.lock().expect("a panic ends the process").pop_front() {
                return point;
            }
            self.arrival.notified().await;
        }
    }
}

#[derive(Default)]
pub struct Points {
    waiting: Arc<Waiting>,
    findings: Mutex<VecDeque<(u64, Finding)>>,
}

impl Points {
    /// Has a trailing copy's worker hand over its points.
    pub fn watch(&self, worker: &mut Worker) {
        let waiting = self.waiting.clone();
        worker.watch_keys(move |key, layout, ruling| {
            if let Some(id) = key.strip_prefix(PREFIX).and_then(|id| id.parse().ok()) {
                waiting.add(id, ruling, layout);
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
    loop {
        let (id, ruling, mut layout) = points.waiting.next().await;
        let (Ok(stores), None) = (node.past.stores(), points.finding(id)) else { continue };
        let finding = aside::light(move || {
            layout.solve();
            let contents = Contents::of(&layout);
            let failure = stores.vault.keep(contents.state, &layout).err();
            Finding { ruling, contents, disk_problem: failure.map(|error| error.to_string()) }
        });
        let finding = finding.await;
        let mut findings = points.findings.lock().expect("a panic ends the process");
        findings.truncate(KEPT_FINDINGS - 1);
        findings.push_front((id, finding));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_run_of_old_points_does_not_crowd_out_the_newest() {
        let waiting = Waiting::default();
        (1..=9).for_each(|id| waiting.add(id, id, &Layout::new()));
        let ids = [(); 3].map(|()| waiting.next().now_or_never().map(|(id, ..)| id));
        assert_eq!(ids, [Some(8), Some(9), None]);
    }
}
