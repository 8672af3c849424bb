//! This server's own finding on a state that someone wants to release.
//!
//! A *point* is a ruling that names the key `points/ID`. Every trailing copy stands at the same settled state when
//! it comes to that ruling. Each server works out the digests of its own, and stores its snapshot.
//!
//! A later point does as well as an earlier one. So only the newest waits to be examined, and any number of releases
//! at once cost a server two clones. Servers may pass over different points, but all examine the last.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use loft_layout::Layout;
use loft_release::Contents;
use loft_server::{Worker, Write};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::aside;
use crate::process::Node;

const PREFIX: &str = "points/";
const KEPT_POINTS: usize = 4_096;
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

#[derive(Default)]
struct Waiting {
    /// Each point that has been passed, with its ruling, the newest first.
    passed: Mutex<VecDeque<(u64, u64)>>,
    /// The state at the newest, with its ruling, until it is examined.
    newest: Mutex<Option<(u64, Layout)>>,
    arrival: Notify,
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

impl Waiting {
    fn add(&self, id: u64, ruling: u64, layout: &Layout) {
        let mut passed = locked(&self.passed);
        let is_new = passed.front().is_none_or(|&(_, last)| last != ruling);
        passed.truncate(KEPT_POINTS - 1);
        passed.push_front((id, ruling));
        drop(passed);
        if is_new {
            let earlier = locked(&self.newest).take();
            drop(earlier);
            let layout = layout.clone();
            *locked(&self.newest) = Some((ruling, layout));
            self.arrival.notify_one();
        }
    }

    async fn next(&self) -> (u64, Layout) {
        loop {
            if let Some(newest) = locked(&self.newest).take() {
                return newest;
            }
            self.arrival.notified().await;
        }
    }
}

#[derive(Default)]
pub struct Points {
    waiting: Arc<Waiting>,
    findings: Mutex<VecDeque<Finding>>,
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

    /// What it has found at a point and at later ones.
    pub(super) fn findings(&self, point: u64) -> Vec<Finding> {
        let first =
            locked(&self.waiting.passed).iter().rfind(|(id, _)| *id == point).map_or(u64::MAX, |it| it.1);
        locked(&self.findings).iter().filter(|finding| finding.ruling >= first).cloned().collect()
    }
}

/// The write that makes a point. It removes a key that is not there, so it leaves nothing in the register.
pub(super) fn point_write(id: u64) -> Write {
    Write { key: format!("{PREFIX}{id}"), expected: None, value: None }
}

pub(super) async fn examine_points(node: Arc<Node>) {
    let points = &node.past.points;
    loop {
        let (ruling, mut layout) = points.waiting.next().await;
        let Ok(stores) = node.past.stores() else { continue };
        let finding = aside::light(move || {
            layout.solve();
            let contents = Contents::of(&layout);
            let failure = stores.vault.keep(contents.state, &layout).err();
            Finding { ruling, contents, disk_problem: failure.map(|error| error.to_string()) }
        });
        let finding = finding.await;
        let mut findings = locked(&points.findings);
        findings.truncate(KEPT_FINDINGS - 1);
        findings.push_front(finding);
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
        let rulings = [(); 2].map(|()| waiting.next().now_or_never().map(|(ruling, _)| ruling));
        assert_eq!(rulings, [Some(9), None]);
    }

    #[test]
    fn a_point_is_served_by_later_findings_and_never_by_an_earlier_one() {
        let points = Points::default();
        (1..=3).for_each(|id| points.waiting.add(id, 10 * id, &Layout::new()));
        let finding = |ruling| Finding { ruling, contents: Contents::of(&Layout::new()), disk_problem: None };
        locked(&points.findings).extend([30, 10].map(finding));
        let rulings = |point| points.findings(point).iter().map(|it| it.ruling).collect::<Vec<_>>();
        assert_eq!([1, 2, 3, 4].map(rulings), [vec![30, 10], vec![30], vec![30], vec![]]);
    }
}
