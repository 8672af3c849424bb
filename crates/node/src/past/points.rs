//! This server's own [`Finding`] on a state that someone wants to release.
//!
//! Only the newest point waits to be examined, so any number of releases at once cost a server two clones.

use std::sync::{Arc, Mutex, MutexGuard};

use loft_layout::Layout;
use loft_piping::Problem;
use loft_release::{Contents, Digest};
use loft_server::{Finding, Interim, Point, Worker};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::making::FINDING_PATIENCE;
use super::{MAKING_TURNS, aside};
use crate::inbox::Input;
use crate::process::Node;

/// A state that has yet to be solved.
type State = Box<dyn FnOnce() -> Layout + Send>;

#[derive(Default)]
pub struct Points {
    /// By kind.
    newest: [Arc<Newest>; 2],
    /// The last state that was examined while this server led a release, with its problems.
    examined: Mutex<Option<(Digest, Vec<Problem>)>>,
}

#[derive(Default)]
struct Newest {
    /// With its ruling, until it is examined.
    state: Mutex<Option<(u64, State)>>,
    arrival: Notify,
}

impl Points {
    /// A state's problems, if this server has just found them.
    pub(super) fn take_problems(&self, state: Digest) -> Option<Vec<Problem>> {
        self.examined().take_if(|it| it.0 == state).map(|it| it.1)
    }

    fn examined(&self) -> MutexGuard<'_, Option<(Digest, Vec<Problem>)>> {
        self.examined.lock().expect("a panic ends the process")
    }

    /// Has a trailing copy's worker hand over its points.
    pub fn watch(&self, worker: &mut Worker) {
        let [settled, interims] = self.newest.clone();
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
        let (ruling, state) = node.past.points.newest[point as usize].next().await;
        let Ok(stores) = node.past.stores() else { continue };
        // A server of 0.6.0 must count the same problems.
        let is_old = crate::level::known(&node) < loft_wire::Level::CONTEXTS;
        let finding = aside::searching("a state to release", move |chore| {
            let mut layout = state();
            chore.adopt(&mut layout);
            if is_old {
                layout.read_as_in_0_6_0();
            }
            layout.solve();
            let (contents, problems) = Contents::with_problems(&layout);
            let disk_problem =
                stores.vault.keep(contents.state, &layout).err().map(|error| error.to_string());
            let finding = Finding {
                ruling,
                contents: serde_json::to_vec(&contents).expect("it is plain data").into(),
                disk_problem,
            };
            (finding, (contents.state, problems))
        });
        // By then every release that waited for it has given up.
        let Ok((finding, examined)) = timeout(FINDING_PATIENCE, finding).await else { continue };
        let is_leading = node.past.making_turns.available_permits() < MAKING_TURNS;
        *node.past.points.examined() = is_leading.then_some(examined);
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
