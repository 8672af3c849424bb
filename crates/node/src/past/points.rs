//! This server's own [`Finding`] on a state that someone wants to release.
//!
//! Only the newest point waits to be examined, so any number of releases at once cost a server two clones. The server that
//! leads them has one more, in which it looks for problems.

use std::sync::{Arc, Mutex, MutexGuard};

use loft_layout::Layout;
use loft_record::Forecast;
use loft_release::Contents;
use loft_server::{Finding, Interim, Point, Worker};
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use super::aside;
use super::making::FINDING_PATIENCE;
use crate::inbox::Input;
use crate::process::Node;

/// A state that has yet to be solved.
pub(super) type State = Box<dyn FnOnce() -> Layout + Send>;

#[derive(Default)]
pub struct Points {
    /// By kind.
    newest: [Arc<Newest>; 2],
    /// Held by the release that [expects](Self::expect) a state, until it has looked at that.
    pub(super) look_turn: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Newest {
    /// With its ruling and whether its problems are to be counted, until it is examined.
    state: Mutex<Option<(u64, bool, State)>>,
    arrival: Notify,
    /// Who wants the first state after so many rulings.
    expected: Mutex<Option<(u64, oneshot::Sender<State>)>>,
}

impl Points {
    /// Gives the state at the first point after so many rulings.
    pub(super) fn expect(&self, point: Point, rulings: u64) -> oneshot::Receiver<State> {
        let (reply, state) = oneshot::channel();
        *lock(&self.newest[point as usize].expected) = Some((rulings, reply));
        state
    }

    /// Has a trailing copy's worker hand over its points.
    pub fn watch(&self, worker: &mut Worker) {
        let [settled, interims] = self.newest.clone();
        worker.watch_points(move |layout, ruling, counts_problems| {
            let state = || {
                let layout = layout.clone();
                Box::new(|| layout) as State
            };
            settled.offer(ruling, state);
            settled.replace(ruling, counts_problems, state)
        });
        worker.watch_interims(move |Interim { forecast, vector }| {
            let state = |forecast: Forecast| Box::new(|| forecast.into_state()) as State;
            interims.offer(vector.rulings, || state(forecast.clone()));
            interims.replace(vector.rulings, true, || state(forecast))
        });
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

impl Newest {
    fn offer(&self, ruling: u64, make: impl FnOnce() -> State) {
        let expected = lock(&self.expected).take_if(|it| it.0 < ruling);
        if let Some((_, reply)) = expected.filter(|it| !it.1.is_closed()) {
            _ = reply.send(make());
        }
    }

    fn replace(&self, ruling: u64, counts_problems: bool, make: impl FnOnce() -> State) {
        let earlier = lock(&self.state).take();
        drop(earlier);
        let state = make();
        *lock(&self.state) = Some((ruling, counts_problems, state));
        self.arrival.notify_one();
    }

    async fn next(&self) -> (u64, bool, State) {
        loop {
            if let Some(newest) = lock(&self.state).take() {
                return newest;
            }
            self.arrival.notified().await;
        }
    }
}

pub(super) async fn examine_points(node: Arc<Node>, point: Point) {
    loop {
        let (ruling, counts_problems, state) = node.past.points.newest[point as usize].next().await;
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
            let contents =
                if counts_problems { Contents::of(&layout) } else { Contents::unsearched(&layout) };
            let disk_problem =
                stores.vault.keep(contents.state, &layout).err().map(|error| error.to_string());
            let contents = serde_json::to_vec(&contents).expect("it is plain data").into();
            Finding { ruling, contents, disk_problem }
        });
        // By then every release that waited for it has given up.
        let Ok(finding) = timeout(2 * FINDING_PATIENCE, finding).await else { continue };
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
        (1..=9).for_each(|ruling| points.replace(ruling, true, || Box::new(Layout::new)));
        let rulings = [(); 2].map(|()| points.next().now_or_never().map(|(ruling, ..)| ruling));
        assert_eq!(rulings, [Some(9), None]);
    }
}
