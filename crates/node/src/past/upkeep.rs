//! Keeping the history and the releases' files in order.

use std::sync::Arc;
use std::time::Duration;

use loft_history::{History, RETENTION_US};
use loft_layout::Layout;
use loft_server::{Calendar, Register, Server};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::{Stores, aside, inspect, releases, upgrade};
use crate::process::Node;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A file that no release names is from an attempt that failed, or a deleted release, once it is this old.
const ORPHAN_AGE: Duration = Duration::from_secs(3600);

fn gauge(name: &str, help: &str) -> prometheus::Gauge {
    prometheus::register_gauge!(name, help).expect("a process has one server")
}

pub(super) async fn keep_history(node: Arc<Node>) {
    let size = gauge("loft_history_bytes", "The size of the history's files.");
    let gap = gauge("loft_history_missing_batches", "Batches and rulings that the history lacks.");
    _ = node.register.watch().wait_for(Option::is_some).await;
    let (mut pause, mut publishing) = (Duration::ZERO, None::<JoinHandle<()>>);
    loop {
        sleep(std::mem::replace(&mut pause, LOOK_INTERVAL)).await;
        let (date, stores) = (inspect(&node, Server::settled_date_us).await, node.past.stores());
        let (Ok(date_us), Ok(stores), Ok(register)) = (date, stores, node.register.read()) else { continue };
        let (there, now_us) = (stores.clone(), history_time_us(&register, date_us));
        let look = aside::light(move || {
            let it = &there.history;
            it.tidy(now_us).map(|()| (it.forgotten_us(), it.size_bytes(), it.needs_recall(), it.doubted_us()))
        });
        let (forgotten_us, size_bytes, needs_recall, doubted_us) = match look.await {
            Ok(found) => found,
            Err(error) => {
                loft_link::warn_sparingly(format_args!("cannot keep the history in order: {error}"));
                continue;
            }
        };
        if needs_recall {
            // That past has come from a peer, or the try at the start has failed.
            _ = crate::live::of(&node).with_copy(move |layout| recall(&stores.history, layout)).await;
        }
        if publishing.as_ref().is_none_or(JoinHandle::is_finished)
            && upgrade::doubted_us(&register) < doubted_us
        {
            publishing = Some(tokio::spawn(upgrade::publish(node.clone(), doubted_us)));
        }
        node.past.inventory().forgotten_us = forgotten_us;
        gap.set(node.past.inventory().missing_history as f64);
        size.set(size_bytes as f64);
    }
}

/// After a failure, the history still needs it at the next look.
pub(super) fn recall(history: &History, layout: &Layout) {
    match history.recall(layout) {
        Ok(()) => tracing::info!("the history has taken its oldest constraints and checks from the layout"),
        Err(error) => loft_link::warn_sparingly(format_args!("cannot write the history: {error}")),
    }
}

/// The time against which the history measures the ages of edits: the date, with the lead that edits had when
/// those that are now expiring were made.
pub(super) fn history_time_us(register: &Register, settled_date_us: u64) -> u64 {
    Calendar::of(register).time_us(settled_date_us.saturating_sub(RETENTION_US)) + RETENTION_US
}

pub(super) async fn keep_releases(node: Arc<Node>) {
    let lacking = gauge("loft_releases_missing", "Releases whose snapshots this server lacks.");
    loop {
        sleep(LOOK_INTERVAL).await;
        lacking.set(node.past.inventory().missing_releases as f64);
        if let (Ok(stores), Ok(register)) = (node.past.stores(), node.register.read()) {
            remove_orphans(&node, stores, &register).await;
        }
    }
}

/// Only an up-to-date register can show that no release names a file.
async fn remove_orphans(node: &Node, stores: Arc<Stores>, register: &Register) {
    let (there, named) = (stores.clone(), releases::all(register));
    let mut states = aside::blocking(move || {
        let mut states = there.vault.states().unwrap_or_default();
        states.retain(|&it| {
            named.iter().all(|release| release.contents.state != it) && there.vault.is_older(it, ORPHAN_AGE)
        });
        states
    })
    .await;
    if !states.is_empty()
        && let Ok(latest) = node.register.latest().await
    {
        let named = releases::all(&latest);
        states.retain(|&state| named.iter().all(|release| release.contents.state != state));
        aside::blocking(move || {
            states.into_iter().for_each(|it| _ = stores.vault.remove_if_older(it, ORPHAN_AGE))
        })
        .await;
    }
}
