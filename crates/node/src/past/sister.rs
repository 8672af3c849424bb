//! Making a new layout's data folders from another layout's release, and ridding an older sister of its hidden values.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use loft_access::{Role, Scope};
use loft_api::{Call, Problem};
use loft_cluster::ClusterFile;
use loft_history::{History, Limits};
use loft_layout::{Edit, Layout, Op, Ruling, Writer};
use loft_record::Record;
use loft_server::{Register, RegisterError, Seed, Server};
use loft_store::{Folder, Store};
use loft_wire::StreamId;

use super::{inspect, restores};
use crate::members::identity;
use crate::process::Node;

/// Where the register has the time of the last edit that came with the release. A backup takes that along.
pub(super) const KEY: &str = "sister/inherited-until";
/// Where the register says that a sister which began with hidden values has forgotten them.
const FORGOTTEN_KEY: &str = "upgrade/hidden-values";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Edits up to this time were made in another layout, whose users are not named here.
pub(super) fn inherited_us(register: &Register) -> u64 {
    register.get(KEY).and_then(|it| serde_json::from_slice(&it.value).ok()).unwrap_or_default()
}

/// The folder of one server. It has the release's state, and no freezes, comments, branches, history, releases or inboxes.
pub fn create_folder_from(
    snapshot: &[u8],
    is_bare: bool,
    cluster: &ClusterFile,
    name: &str,
    dir: &Path,
) -> Result<()> {
    let (mut layout, mut records) = (thawed(Layout::load(snapshot)?), vec![crate::open_ends::done()]);
    if is_bare {
        layout.forget_unshown();
        records.push((KEY.into(), layout.latest_time().to_string().into()));
    }
    let id = u64::from_le_bytes(*layout.digest().first_chunk().expect("a digest is longer")).max(1);
    let seed =
        Seed::new(id, 1, &layout, Record::default(), records.into_iter()).map_err(anyhow::Error::msg)?;
    Store::create_with(Folder::lock(dir)?, &identity(cluster, name), |store| {
        seed.plant(store)?;
        Ok(History::open(dir, Limits::within(u64::MAX))?.begin_at(&layout, seed.vector())?)
    })
}

/// None of a sister's blocks has gone to fabrication. Every server comes to the same state.
fn thawed(mut layout: Layout) -> Layout {
    layout.clear_posts();
    let writer = Writer::from_random(1);
    for thaw in Vec::from_iter(layout.freezes().map(|it| it.thaw())) {
        let (seq, time) = (layout.last_seq(writer) + 1, layout.latest_time() + 1);
        layout.apply(&Edit { writer, seq, time, ops: vec![Op::Thaw(thaw.into())] });
    }
    let verdicts = layout.judge_after(&[]);
    layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
    layout.solve();
    layout
}

pub(super) fn routes() -> Router<Arc<Node>> {
    Router::new().route("/layouts/{layout}/forget-hidden", post(forget_on_request))
}

async fn forget_on_request(call: Call, State(node): State<Arc<Node>>) -> Result<Json<usize>, Problem> {
    call.user.require(Role::Administrator)?;
    call.finish_query()?;
    if node.gate.guarded().is_archived {
        return Err(loft_access::Denied::Forbidden("the layout is archived".into()).into());
    }
    Ok(Json(call.in_time("the values to be rewritten", forget_inherited(&node)).await?.unwrap_or(0)))
}

/// What a sister has inherited is from before its history. `None` if nothing is.
async fn forget_inherited(node: &Arc<Node>) -> Result<Option<usize>, Problem> {
    let Some(until_us) = node.past.stores()?.history.forgotten_us() else { return Ok(None) };
    crate::live::of(node).forget_hidden(until_us).await.map(Some)
}

/// In a sister that began with hidden values, runs until the arbiter has rewritten them.
pub(super) async fn forget_once(node: Arc<Node>) {
    while node.gate.guarded().scope != Scope::First {
        match inspect(&node, |server| (holds_hidden_values(server), server.is_arbiter())).await {
            Ok((false, _)) => return,
            Ok((true, true)) if !node.gate.guarded().is_archived => {
                if let Ok(Some(count)) = forget_inherited(&node).await {
                    tracing::info!("rewrote {count} hidden values that came with the layout's release");
                    let done = |it: &Register| {
                        Ok::<_, RegisterError>(vec![it.replacing(FORGOTTEN_KEY, Some("true".into()))])
                    };
                    _ = node.register.update(done).await;
                }
            }
            _ => {}
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// A restore's seed stands for a batch for each part of its history, and since 0.5.0 it has a mark.
fn holds_hidden_values(server: &Server) -> bool {
    server.register().is_some_and(|register| {
        let is_one_batch = |run| server.extent().0.get(StreamId { server: 0, run }) == 1;
        Seed::id_in(register).is_some_and(is_one_batch)
            && [KEY, FORGOTTEN_KEY, restores::KEY].iter().all(|key| register.get(key).is_none())
    })
}
