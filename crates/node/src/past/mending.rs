//! Bringing this server every release's snapshot and all of the history, and keeping both in order.
//!
//! Nothing here is told of a wiped disk, a merge or a new server. It compares what is held with what should be, and
//! asks peers for the difference. Something is taken as lost only once they have all answered that they lack it too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use loft_history::{Coverage, History, RETENTION_US};
use loft_layout::Layout;
use loft_release::Digest;
use loft_server::{Calendar, Files, Server};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::peers::Peer;
use super::{Stores, aside, inspect, peers, releases, upgrade};
use crate::process::Node;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// How often peers are asked again for what all have answered that they lack.
const LOST_INTERVAL: Duration = Duration::from_secs(30);
/// How often every release's file is read back.
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// A file that no release names is from an attempt that failed, or a deleted release, once it is this old.
const ORPHAN_AGE: Duration = Duration::from_secs(3600);

/// What the last looks found.
#[derive(Default)]
pub(crate) struct Findings {
    releases: Files,
    history: Files,
    pub(super) lost_releases: Vec<String>,
    /// The batches whose history no peer has either.
    pub(super) lost_history: u64,
    pub(super) forgotten_us: Option<u64>,
    /// The releases' states that could not be read, here or at a peer, since the last look.
    unread: BTreeSet<Digest>,
}

impl Findings {
    pub fn files(&self) -> Files {
        match (self.releases.clone(), &self.history) {
            (Files::Held(mut both), Files::Held(history)) => {
                both.meet(history);
                Files::Held(both)
            }
            (Files::Held(_), history) => history.clone(),
            (releases, _) => releases,
        }
    }
}

/// The peers that may have something which could not be copied.
#[derive(Debug, Default)]
pub(super) struct Silent(Vec<Peer>);

impl Silent {
    fn is_final(&self, node: &Node) -> bool {
        node.listing().roster.can_do_without(BTreeSet::from_iter(self.0.iter().map(|peer| peer.index)))
    }

    fn lacking(&self, what: &str) -> Files {
        let names = Vec::from_iter(BTreeSet::from_iter(self.0.iter().map(|peer| peer.name.as_str())));
        Files::Lacking(match names[..] {
            [] => what.into(),
            _ => format!("{what}, which only {} may have", names.join(" or ")),
        })
    }
}

fn gauge(name: &str, help: &str) -> prometheus::Gauge {
    prometheus::register_gauge!(name, help).expect("a process has one server")
}

/// Waits until the server has first caught up. Before that it does not know what it lacks.
async fn until_caught_up(node: &Node) {
    _ = node.register.watch().wait_for(Option::is_some).await;
}

pub(super) async fn mend_history(node: Arc<Node>) {
    let size = gauge("loft_history_bytes", "The size of the history's files.");
    let gap = gauge("loft_history_missing_batches", "Batches and rulings that the history lacks.");
    let note = |files| node.past.findings.send_modify(|findings| findings.history = files);
    until_caught_up(&node).await;
    let (mut lost, mut silent) = (Coverage::default(), Silent::default());
    let (mut pause, mut tried) = (Duration::ZERO, Instant::now());
    let (mut publishing, mut surveyed) = (None::<JoinHandle<()>>, None::<Instant>);
    loop {
        sleep(std::mem::replace(&mut pause, LOOK_INTERVAL)).await;
        let read = inspect(&node, |server| (server.extent().0, history_time_us(server))).await;
        let (Ok((visible, now_us)), Ok(stores)) = (read, node.past.stores()) else { continue };
        if surveyed.is_none_or(|at| at.elapsed() >= LOST_INTERVAL) {
            survey_history(&node, &stores, now_us).await;
            surveyed = Some(Instant::now());
        }
        let (here, there, wanted) = (node.clone(), stores.clone(), visible.clone());
        let look = aside::light(move || {
            here.past.shown.empty_into(&there.history)?;
            let history = &there.history;
            history.tidy(now_us).map(|()| {
                let forgotten_us = history.forgotten_us();
                here.past.findings.send_modify(|findings| findings.forgotten_us = forgotten_us);
                (history.missing(&wanted), history.size_bytes(), history.needs_recall(), history.doubted_us())
            })
        });
        let (missing, size_bytes, needs_recall, doubted_us) = match look.await {
            Ok(found) => found,
            Err(error) => {
                loft_link::warn_sparingly(format_args!("cannot keep the history in order: {error}"));
                note(Files::Lacking(format!("the history, which it cannot write: {error}")));
                continue;
            }
        };
        if needs_recall {
            // That past has come from a peer, or the try at the start has failed.
            let there = stores.clone();
            _ = crate::live::of(&node).with_copy(move |layout| recall(&there.history, layout)).await;
        }
        if publishing.as_ref().is_none_or(JoinHandle::is_finished)
            && node.register.read().is_ok_and(|register| upgrade::doubted_us(&register) < doubted_us)
        {
            publishing = Some(tokio::spawn(upgrade::publish(node.clone(), doubted_us)));
        }
        gap.set(missing.count() as f64);
        size.set(size_bytes as f64);
        let is_whole = missing.without(&lost).is_empty();
        let what = format!("the history of {} batches", missing.count());
        let lost_history =
            if silent.0.is_empty() { missing.count() - missing.without(&lost).count() } else { 0 };
        node.past.findings.send_modify(|findings| findings.lost_history = lost_history);
        note(if is_whole { Files::Held(visible) } else { silent.lacking(&what) });
        if missing.is_empty() || tried.elapsed() < if is_whole { LOST_INTERVAL } else { LOOK_INTERVAL } {
            continue;
        }
        let left;
        (left, silent) = fill_history(&node, &stores, missing.clone(), now_us).await;
        if left != missing {
            tracing::info!("copied the history of {} batches from peers", missing.count() - left.count());
        }
        if silent.is_final(&node) {
            lost = left;
        }
        (pause, tried) = (Duration::ZERO, Instant::now());
    }
}

/// Tells the history what the peers in reach remember of the items that it may have forgotten too soon.
async fn survey_history(node: &Node, stores: &Arc<Stores>, now_us: u64) {
    let there = stores.clone();
    let forgotten = aside::light(move || there.history.forgotten_early(now_us)).await;
    if forgotten.is_empty() {
        return;
    }
    let Ok(status) = inspect(node, |server| server.status()).await else { return };
    let peers = Vec::from_iter(peers::others(node).into_iter().filter(|peer| status.reaches(peer.index)));
    let answers = join_all(peers.iter().map(|peer| peer.offers(node, &forgotten))).await;
    let there = stores.clone();
    aside::light(move || answers.iter().flatten().for_each(|it| there.history.want_back(it, now_us))).await;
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
fn history_time_us(server: &Server) -> u64 {
    let calendar = server.register().map(|register| Calendar::of(register)).unwrap_or_default();
    calendar.time_us(server.settled_date_us().saturating_sub(RETENTION_US)) + RETENTION_US
}

/// Copies what peers have of some items. Returns the rest, and who may have that.
///
/// Only what no peer remembers is taken as expired.
async fn fill_history(
    node: &Node,
    stores: &Arc<Stores>,
    mut missing: Coverage,
    now_us: u64,
) -> (Coverage, Silent) {
    let mut silent = Silent::default();
    for is_expired in [false, true] {
        for peer in peers::others(node) {
            if missing.is_empty() {
                return (missing, Silent::default());
            }
            if is_expired && silent.0.contains(&peer) {
                continue;
            }
            let copy = async {
                for offer in peer.offers(node, &missing).await? {
                    if offer.is_expired != is_expired || !offer.coverage.meets(&missing) {
                        continue;
                    }
                    let (file, stores) = (peer.segment(node, offer.number).await?, stores.clone());
                    aside::light(move || {
                        stores.history.adopt(&file).and_then(|()| stores.history.tidy(now_us))
                    })
                    .await?;
                    missing = missing.without(&offer.coverage);
                }
                anyhow::Ok(())
            };
            if let Err(error) = copy.await {
                loft_link::warn_sparingly(format_args!("cannot copy {}'s history: {error}", peer.name));
                silent.0.push(peer);
            }
        }
    }
    (missing, silent)
}

pub(super) async fn mend_releases(node: Arc<Node>) {
    let lacking = gauge("loft_releases_missing", "Releases whose snapshots this server lacks.");
    let note = |files| node.past.findings.send_modify(|findings| findings.releases = files);
    until_caught_up(&node).await;
    let (mut register, mut pause) = (node.register.watch(), Duration::ZERO);
    let (mut sound, mut scrubbed) = (BTreeSet::new(), Instant::now());
    let (mut lost, mut retried) = (BTreeSet::new(), Instant::now());
    loop {
        _ = timeout(std::mem::replace(&mut pause, LOOK_INTERVAL), register.changed()).await;
        if scrubbed.elapsed() > SCRUB_INTERVAL {
            (sound, scrubbed) = (BTreeSet::new(), Instant::now());
        }
        let is_retry = retried.elapsed() > LOST_INTERVAL;
        retried = if is_retry { Instant::now() } else { retried };
        let read = inspect(&node, |server| (server.extent().0, server.register().cloned())).await;
        let (Ok((visible, Some(current))), Ok(stores)) = (read, node.past.stores()) else { continue };
        let all = releases::all(&current);
        let wanted: BTreeSet<Digest> = all.iter().map(|it| it.contents.state).collect();
        let there = stores.clone();
        let held =
            BTreeSet::from_iter(aside::blocking(move || there.vault.states()).await.unwrap_or_default());
        node.past.findings.send_modify(|findings| {
            sound.retain(|state| held.contains(state) && !findings.unread.contains(state));
            findings.unread.clear();
        });
        lost.retain(|state| wanted.contains(state));
        let mut unfetched = None;
        for state in &wanted - &sound {
            if lost.contains(&state) && !is_retry {
                continue;
            }
            let what = format!("{} releases", (&(&wanted - &sound) - &lost).len());
            if !held.contains(&state) && !lost.contains(&state) && unfetched.is_none() {
                note(Files::Lacking(what.clone()));
            }
            match release_file(&node, &stores, state).await {
                Ok((_, true)) => _ = (sound.insert(state), lost.remove(&state)),
                Ok(_) => unfetched = Some(Files::Lacking(format!("{what}, which it cannot store"))),
                Err(silent) if silent.is_final(&node) || lost.contains(&state) => _ = lost.insert(state),
                Err(silent) => unfetched = Some(silent.lacking(&what)),
            }
        }
        let lost_releases = all.into_iter().filter(|it| lost.contains(&it.contents.state)).map(|it| it.name);
        node.past.findings.send_modify(|findings| findings.lost_releases = lost_releases.collect());
        note(unfetched.unwrap_or(Files::Held(visible)));
        lacking.set(wanted.difference(&sound).count() as f64);
        remove_orphans(&node, stores, held.difference(&wanted).copied().collect()).await;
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
pub(super) async fn release_file(
    node: &Node,
    stores: &Arc<Stores>,
    state: Digest,
) -> Result<(Bytes, bool), Silent> {
    let cause = match node.past.with_vault(stores, move |vault| vault.read(state)).await {
        Ok(file) => return Ok((file.into(), true)),
        Err(cause) => cause,
    };
    let mut silent = Silent::default();
    for peer in peers::others(node) {
        let file = match peer.release_file(node, state).await {
            Ok(Some(file)) => file,
            Ok(None) => continue,
            Err(_) => {
                silent.0.push(peer);
                continue;
            }
        };
        let copy = file.clone();
        match node.past.with_vault(stores, move |vault| vault.write(state, &copy)).await {
            Ok(()) => {
                tracing::info!("copied the release snapshot {state:.12} from {} ({cause})", peer.name);
                return Ok((file, true));
            }
            Err(error) if error.kind() == std::io::ErrorKind::InvalidData => silent.0.push(peer),
            Err(error) => {
                loft_link::warn_sparingly(format_args!(
                    "cannot store the release snapshot {state:.12}: {error}"
                ));
                return Ok((file, false));
            }
        }
    }
    loft_link::warn_sparingly(format_args!("{}, and this one cannot read it: {cause}", not_found(state)));
    node.past.findings.send_modify(|findings| _ = findings.unread.insert(state));
    Err(silent)
}

pub(super) fn not_found(state: Digest) -> String {
    format!("no server in reach has the release snapshot {state:.12}")
}
