//! This server's own [`Finding`] on a state that someone wants to release.
//!
//! Only the newest point waits to be examined, so any number of releases at once cost a server two clones.

use std::sync::{Arc, Mutex, MutexGuard};

use loft_layout::Layout;
use loft_release::Contents;
use loft_server::{Finding, Worker};
use tokio::sync::Notify;

use super::aside;
use crate::inbox::Input;
use crate::process::Node;

#[derive(Default)]
pub struct Points {
    /// The state at the newest, with its ruling, until it is examined.
    newest: Mutex<Option<(u64, Layout)>>,
    arrival: Notify,
}

impl Points {
    /// Has a trailing copy's worker hand over its points.
    pub fn watch(self: &Arc<Self>, worker: &mut Worker) {
        let points = self.clone();
        worker.watch_points(move |layout, ruling| points.add(ruling, layout));
    }

    fn newest(&self) -> MutexGuard<'_, Option<(u64, Layout)>> {
        self.newest.lock().expect("a panic ends the process")
    }

    fn add(&self, ruling: u64, layout: &Layout) {
        let earlier = self.newest().take();
        drop(earlier);
        let layout = layout.clone();
        *self.newest() = Some((ruling, layout));
        self.arrival.notify_one();
    }

    async fn next(&self) -> (u64, Layout) {
        loop {
            if let Some(newest) = self.newest().take() {
                return newest;
            }
            self.arrival.notified().await;
        }
    }
}

pub(super) async fn examine_points(node: Arc<Node>) {
    loop {
        let (ruling, mut layout) = node.past.points.next().await;
        let Ok(stores) = node.past.stores() else { continue };
        let finding = aside::light(move || {
            layout.solve();
            let contents = Contents::of(&layout);
            let disk_problem =
                stores.vault.keep(contents.state, &layout).err().map(|error| error.to_string());
            Finding {
                ruling,
                contents: serde_json::to_vec(&contents).expect("it is plain data").into(),
                disk_problem,
            }
        });
        let finding = finding.await;
        node.send(Input::Inspect(Box::new(|server| server.handle_finding(finding))));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_run_of_old_points_does_not_crowd_out_the_newest() {
        let points = Points::default();
        (1..=9).for_each(|ruling| points.add(ruling, &Layout::new()));
        let rulings = [(); 2].map(|()| points.next().now_or_never().map(|(ruling, _)| ruling));
        assert_eq!(rulings, [Some(9), None]);
    }
}
