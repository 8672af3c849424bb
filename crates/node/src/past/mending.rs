//! Bringing this server every release's snapshot and all of the history, and keeping both in order.
//!
//! Nothing here is told of a wiped disk, a merge or a new server. It compares what is held with what should be, and
//! asks peers for the difference.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use loft_history::{Coverage, RETENTION_US};
use loft_release::Digest;
use loft_server::{Calendar, Server};
use tokio::time::{Instant, sleep, timeout};

use super::{Stores, aside, inspect, peers, releases};
use crate::process::Node;

const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// How often every release's file is read back.
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// A file that no release names is from an attempt that failed, or a deleted release, once it is this old.
const ORPHAN_AGE: Duration = Duration::from_secs(3600);

fn gauge(name: &str, help: &str) -> prometheus::Gauge {
    prometheus::register_gauge!(name, help).expect("a process has one server")
}

pub(super) async fn mend_history(node: Arc<Node>) {
    let size = gauge("loft_history_bytes", "The size of the history's files.");
    let gap = gauge("loft_history_missing_batches", "Batches and rulings that the history lacks.");
    let (mut pause, mut next_try) = (FIRST_PAUSE, Instant::now());
    loop {
        sleep(FIRST_PAUSE).await;
        // Until the server has caught up, it does not know what it lacks.
        if node.register.read().is_err() {
            node.past.has_history.store(false, Ordering::Relaxed);
            continue;
        }
        let read = inspect(&node, |server| (server.extent().0, history_time_us(server))).await;
        let (Ok((visible, now_us)), Ok(stores)) = (read, node.past.stores()) else { continue };
        let (here, there) = (node.clone(), stores.clone());
        let missing = aside::light(move || {
            here.past.shown.empty_into(&there.history)?;
            there.history.tidy(now_us).map(|()| (there.history.missing(&visible), there.history.size_bytes()))
        });
        let measured = |(missing, size_bytes): (Coverage, u64)| {
            gap.set(missing.count() as f64);
            size.set(size_bytes as f64);
            missing
        };
        match missing.await.map(measured) {
            Err(error) => {
                loft_link::warn_sparingly(format_args!("cannot keep the history in order: {error}"))
            }
            Ok(missing) if missing.is_empty() => {
                (pause, next_try) = (FIRST_PAUSE, Instant::now());
                node.past.has_history.store(true, Ordering::Relaxed);
            }
            Ok(_) if Instant::now() < next_try => {}
            Ok(missing) => {
                let (left, is_final) = fill_history(&node, &stores, missing.clone(), now_us).await;
                node.past.has_history.store(is_final && hears_most(&node).await, Ordering::Relaxed);
                if left != missing {
                    tracing::info!(
                        "copied the history of {} batches from peers",
                        missing.count() - left.count()
                    );
                    pause = FIRST_PAUSE;
                }
                (next_try, pause) = (Instant::now() + pause, LONGEST_PAUSE.min(2 * pause));
            }
        }
    }
}

/// The time against which the history measures the ages of edits: the date, with the lead that edits had when
/// those that are now expiring were made.
fn history_time_us(server: &Server) -> u64 {
    let calendar = server.register().map(|register| Calendar::of(register)).unwrap_or_default();
    calendar.time_us(server.date_us().saturating_sub(RETENTION_US)) + RETENTION_US
}

/// Copies what peers have of some items. Returns the rest, and whether none of that was on offer.
///
/// Only what no peer remembers is taken as expired.
async fn fill_history(
    node: &Node,
    stores: &Arc<Stores>,
    mut missing: Coverage,
    now_us: u64,
) -> (Coverage, bool) {
    let mut failed = Vec::new();
    for is_expired in [false, true] {
        for peer in peers::others(node) {
            if missing.is_empty() {
                break;
            }
            let Ok(offers) = peer.offers(node, &missing).await else { continue };
            for offer in offers.into_iter().filter(|offer| offer.is_expired == is_expired) {
                if !offer.coverage.meets(&missing) {
                    continue;
                }
                let copy = async {
                    let (file, stores) = (peer.segment(node, offer.number).await?, stores.clone());
                    let adopt =
                        move || stores.history.adopt(&file).and_then(|()| stores.history.tidy(now_us));
                    anyhow::Ok(aside::light(adopt).await?)
                };
                if let Err(error) = copy.await {
                    loft_link::warn_sparingly(format_args!("cannot copy {}'s history: {error}", peer.name));
                    failed.push(offer.coverage);
                    break;
                }
                missing = missing.without(&offer.coverage);
            }
        }
        if failed.iter().any(|offered| offered.meets(&missing)) {
            return (missing, false);
        }
    }
    (missing, true)
}

/// Whether enough peers are in reach that what none of them has can be taken as lost.
async fn hears_most(node: &Node) -> bool {
    let heard = inspect(node, |server| server.status().reachable.len()).await;
    heard.is_ok_and(|heard| 2 * (heard + 1) > peers::servers(node).len())
}

pub(super) async fn mend_releases(node: Arc<Node>) {
    let lacking = gauge("loft_releases_missing", "Releases whose snapshots this server lacks.");
    let (mut register, mut pause) = (node.register.watch(), FIRST_PAUSE);
    let (mut sound, mut scrubbed) = (BTreeSet::new(), Instant::now());
    loop {
        if scrubbed.elapsed() > SCRUB_INTERVAL {
            (sound, scrubbed) = (BTreeSet::new(), Instant::now());
        }
        let current = register.borrow_and_update().clone();
        if let (Some(current), Ok(stores)) = (current, node.past.stores()) {
            let wanted: BTreeSet<Digest> =
                releases::all(&current).iter().map(|it| it.contents.state).collect();
            let there = stores.clone();
            let held = aside::blocking(move || there.vault.states()).await.unwrap_or_default();
            sound = held.iter().copied().filter(|state| sound.contains(state)).collect();
            let mut is_final = true;
            for state in &wanted - &sound {
                match release_file(&node, &stores, state).await {
                    Ok((_, true)) => _ = sound.insert(state),
                    Ok(_) => is_final = false,
                    Err(error) => {
                        loft_link::warn_sparingly(error);
                        is_final &= hears_most(&node).await;
                    }
                }
            }
            node.past.has_releases.store(is_final, Ordering::Relaxed);
            lacking.set(wanted.difference(&sound).count() as f64);
            pause = if sound.is_superset(&wanted) { LONGEST_PAUSE } else { FIRST_PAUSE * 5 };
            remove_orphans(&node, stores, held.into_iter().filter(|it| !wanted.contains(it)).collect()).await;
        }
        _ = timeout(pause, register.changed()).await;
    }
}

/// Only an up-to-date register can show that no release names a file.
async fn remove_orphans(node: &Node, stores: Arc<Stores>, mut states: Vec<Digest>) {
    let there = stores.clone();
    states = aside::blocking(move || {
        states.into_iter().filter(|&it| there.vault.is_older(it, ORPHAN_AGE)).collect()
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

/// A state's checked file, from this server's disk or else from a peer, and whether it is on this disk now.
pub(super) async fn release_file(node: &Node, stores: &Arc<Stores>, state: Digest) -> Result<(Bytes, bool)> {
    let there = stores.clone();
    let cause = match aside::blocking(move || there.vault.read(state)).await {
        Ok(file) => return Ok((file.into(), true)),
        Err(cause) => cause,
    };
    for peer in peers::others(node) {
        let (Ok(file), stores) = (peer.release_file(node, state).await, stores.clone()) else { continue };
        let copy = file.clone();
        match aside::blocking(move || stores.vault.write(state, &copy)).await {
            Ok(()) => {
                tracing::info!("copied the release snapshot {state:.12} from {} ({cause})", peer.name);
                return Ok((file, true));
            }
            Err(error) if error.kind() == std::io::ErrorKind::InvalidData => {}
            Err(error) => {
                loft_link::warn_sparingly(format_args!(
                    "cannot store the release snapshot {state:.12}: {error}"
                ));
                return Ok((file, false));
            }
        }
    }
    Err(anyhow!(
        "no server in reach has the release snapshot {state:.12}, and this one cannot read it: {cause}"
    ))
}
