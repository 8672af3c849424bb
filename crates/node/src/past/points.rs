//! This server's own [`Finding`] on a state that someone wants to release.
//!
//! Only the newest point waits to be examined, so any number of releases at once cost a server two clones.

use std::sync::{Arc, Mutex, MutexGuard};

use loft_layout::Layout;
use loft_release::Contents;
use loft_server::{Finding, Interim, Point, Worker};
use tokio::sync::Notify;

use super::aside;
use crate::inbox::Input;
use crate::process::Node;

/// A state that has yet to be solved.
type State = Box<dyn FnOnce() -> Layout + Send>;

/// By kind.
#[derive(Default)]
pub struct Points([Arc<Newest>; 2]);

#[derive(Default)]
struct Newest {
    /// With its ruling, until it is examined.
    state: Mutex<Option<(u64, State)>>,
    arrival: Notify,
}

impl Points {
    /// Has a trailing copy's worker hand over its points.
    pub fn watch(&self, worker: &mut Worker) {
        let [settled, interims] = self.0.clone();
        worker.watch_points(move |layout, ruling| {
            settled.replace(ruling, || {
                let layout = layout.clone();
                Box::new(|| layout)
            })
        });
        worker.watch_interims(move |Interim { forecast, vector }| {
            interims.replace(vector.rulings, || Box::new(|| forecast.into_state()))
        });
    }
}

impl Newest {
    fn state(&self) -> MutexGuard<'_, Option<(u64, State)>> {
        self.state.lock().expect("a panic ends the process")
    }

    fn replace(&self, ruling: u64, make: impl FnOnce() -> State) {
        let earlier = self.state().take();
        drop(earlier);
        let state = make();
        *self.state() = Some((ruling, state));
        self.arrival.notify_one();
    }

    async fn next(&self) -> (u64, State) {
        loop {
            if let Some(newest) = self.state().take() {
                return newest;
            }
            self.arrival.notified().await;
        }
    }
}

pub(super) async fn examine_points(node: Arc<Node>, point: Point) {
    loop {
        let (ruling, state) = node.past.points.0[point as usize].next().await;
        let Ok(stores) = node.past.stores() else { continue };
        let finding = aside::light(move || {
            let mut layout = state();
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
        node.send(Input::Inspect(Box::new(move |server| server.handle_finding(point, finding))));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_run_of_old_points_does_not_crowd_out_the_newest() {
        let points = Newest::default();
        (1..=9).for_each(|ruling| points.replace(ruling, || Box::new(Layout::new)));
        let rulings = [(); 2].map(|()| points.next().now_or_never().map(|(ruling, _)| ruling));
        assert_eq!(rulings, [Some(9), None]);
    }
}
