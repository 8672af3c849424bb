//! Finding out what a site's return changes of each release that was made without it.
//!
//! The release's maker writes an open [`Return`] with its name, and the arbiter fills that in. The returning edits are read from
//! the log as soon as they are visible, since settlement lets it be trimmed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use loft_api::Problem;
use loft_exchange::{Outcome, Return};
use loft_layout::{Edit, Layout};
use loft_release::{Entry, Release, changed_on_return, key_of};
use loft_server::{Panel, Register, Server, Write, read_edits};
use loft_wire::Vector;
use tokio::time::{sleep, timeout};

use super::making::register_problem;
use super::rewinding::read_log;
use super::{POLL_INTERVAL, inspect, releases};
use crate::process::Node;

pub(super) const AREA: &str = "returns/";
/// With each open one, the batches that its release had.
const HAD_AREA: &str = "released-upto/";
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// A site may go away again meanwhile.
const INQUIRY_PATIENCE: Duration = Duration::from_secs(30);
const MOST_ID_BYTES: usize = 2 << 10;

pub(crate) fn all(register: &Register) -> Vec<Return> {
    register.under(AREA).filter_map(|(_, stored)| serde_json::from_slice(&stored.value).ok()).collect()
}

fn writing(register: &Register, name: &str, record: Option<&Return>, had: Option<&Vector>) -> [Write; 2] {
    let record = record.map(|it| serde_json::to_vec(it).expect("it is plain data").into());
    let had = had.map(|it| postcard::to_stdvec(it).expect("it is plain data").into());
    [
        register.replacing(format!("{AREA}{name}"), record),
        register.replacing(format!("{HAD_AREA}{name}"), had),
    ]
}

/// The writes that go with the naming of a release, which has these batches.
pub(super) fn awaiting(register: &Register, release: &Release, had: &Vector) -> [Write; 2] {
    let Release { name, user, absence, .. } = release.clone();
    let record = Return { release: name, user, without: absence.without, outcome: None };
    writing(register, &release.name, Some(&record), Some(had))
}

/// Those that go with its deletion.
pub(super) fn forgetting(register: &Register, name: &str) -> [Write; 2] {
    writing(register, name, None, None)
}

/// Has the records of a split register's sides follow their releases, which `values` may have renamed or deleted.
pub(crate) fn reconcile(sides: &[Arc<Register>], values: &mut BTreeMap<String, Bytes>) {
    for (side, record) in sides.iter().flat_map(|side| all(side).into_iter().map(move |it| (side, it))) {
        let (name, key) = (&record.release, key_of(&record.release));
        let Some(Ok(Entry::Kept(release))) = side.get(&key).map(|it| serde_json::from_slice(&it.value))
        else {
            continue;
        };
        let own = match serde_json::from_slice(&values[&key]) {
            Ok(Entry::Kept(_)) => continue,
            Ok(Entry::Shared(_)) => Some(loft_release::own_name(name, release.contents.digest)),
            _ => None,
        };
        [AREA, HAD_AREA].iter().for_each(|area| _ = values.remove(&format!("{area}{name}")));
        if let Some(own) = own {
            let had = side.get(&format!("{HAD_AREA}{name}"));
            values.extend(had.map(|it| (format!("{HAD_AREA}{own}"), it.value.clone())));
            let renamed = serde_json::to_vec(&Return { release: own.clone(), ..record.clone() });
            values.insert(format!("{AREA}{own}"), renamed.expect("it is plain data").into());
        }
    }
}

pub(super) async fn watch(node: Arc<Node>) {
    loop {
        sleep(LOOK_INTERVAL).await;
        if node.register.read().is_ok_and(|it| all(&it).iter().any(|it| it.outcome.is_none()))
            && crate::status::of_server(&node)
                .await
                .is_ok_and(|it| it.role == loft_server::Role::Arbiter && it.absent.is_empty())
            && let Err(problem) = tell(&node).await
        {
            tracing::debug!("cannot yet tell what a site's return has changed: {problem:?}");
        }
    }
}

async fn tell(node: &Arc<Node>) -> Result<(), Problem> {
    let register = node.register.read().map_err(register_problem)?;
    let visible =
        timeout(INQUIRY_PATIENCE, all_saved(node)).await.map_err(|_| Problem::late("a site is away"))??;
    let mut cases = Vec::new();
    for record in all(&register).into_iter().filter(|it| it.outcome.is_none()) {
        let release = releases::find(node, &record.release).await?;
        // Unseen work comes back in the other sites' batches, among their later edits.
        let had = register
            .get(&format!("{HAD_AREA}{}", release.name))
            .filter(|_| release.absence.unseen.is_empty())
            .and_then(|it| postcard::from_bytes(&it.value).ok());
        let (sites, visible, there) = (record.without.clone(), visible.clone(), node.clone());
        let stretch =
            inspect(node, move |server| had.map(|had| server.saved_at(&sites, &had, &visible))).await?;
        let merge = move |layout: &mut Layout| {
            let apply = |edit: Edit| _ = layout.apply(&edit);
            read_edits(stretch?, |lack| read_log(&there, lack), apply).then(|| {
                layout.solve();
                layout.checkpoint()
            })
        };
        let merged = releases::with_stored(node, release.contents.state, merge).await?;
        cases.push((record, release, merged));
    }
    let live = crate::live::of(node);
    live.await_record(true).await?;
    for (mut record, Release { name, part, contents, .. }, merged) in cases {
        let settled = live.settled_copy().await?;
        let roster = node.listing().roster.clone();
        let is_gone = |name: &&String| roster.serving_sites().all(|site| roster.sites[site] != **name);
        // The record has come from a backup, and so the sites were another cluster's.
        let is_restored = register.get(&format!("{HAD_AREA}{name}")).is_none();
        let gone = Vec::from_iter(record.without.iter().filter(|it| is_restored || is_gone(it)).cloned());
        let compare = move |release: &mut Layout| {
            let merged = merged.and_then(|it| Layout::load(&it).ok());
            let sure = merged.is_some();
            let (ids, added) = changed_on_return(release, part.as_ref(), merged, &settled);
            let (count, mut size_bytes) = (ids.len(), 0);
            let shapes = ids.into_iter().take_while(|id| {
                size_bytes += id.len() + 3;
                size_bytes <= MOST_ID_BYTES
            });
            Outcome { shapes: shapes.collect(), count, added, sure, gone }
        };
        record.outcome = Some(releases::with_stored(node, contents.state, compare).await?);
        node.register
            .write(writing(&register, &name, Some(&record), None).into())
            .await
            .map_err(register_problem)?;
        tracing::info!("{record}");
    }
    Ok(())
}

/// What is visible, once that has all that any site has saved by now.
async fn all_saved(node: &Node) -> Result<Vector, Problem> {
    let mut inquiry = inspect(node, |server| server.inquire(Panel::Witnesses)).await?;
    loop {
        let look =
            move |server: &Server| (server.shows_all_of(&mut inquiry).then(|| server.extent().0), inquiry);
        match inspect(node, look).await? {
            (Some(visible), _) => return Ok(visible),
            (None, open) => inquiry = open,
        }
        sleep(POLL_INTERVAL).await;
    }
}
