//! Declaring open, once, the free ends that releases before 0.4.0 did not list.
//!
//! The register says whether that has been done, and a backup takes that along. Until then a server holds back its
//! callers, so that no end which they free is declared, and nobody sees the ends as problems. One server claims the
//! edit in the register. Another takes that over only once every server has said that it neither has it nor will send it.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request as HttpRequest, State};
use axum::middleware::Next;
use axum::response::Response;
use loft_api::{Live, Problem};
use loft_layout::{Id, Layout, Request, Writer};
use loft_piping::{EndView, ShapePiping};
use loft_release::Digest;
use loft_server::{Register, RegisterError};
use loft_wire::Author;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::process::Node;

/// Where the register has the [`Progress`].
pub(crate) const KEY: &str = "upgrade/open-ends";
const REASON: &str = "open before the upgrade";
/// How long callers wait for the other sites, and then for the edit. A site that is cut off must still serve.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Progress {
    /// This writer's only edit declares them.
    Claimed(Writer),
    Done,
}

/// A shape's identity, and the declaration of one of its ends.
type End = (Id, &'static str);

/// The register's entry for a layout that has none to declare.
pub(crate) fn done() -> (String, bytes::Bytes) {
    (KEY.into(), serde_json::to_vec(&Progress::Done).expect("it is plain data").into())
}

fn progress(register: &Register) -> Option<Progress> {
    serde_json::from_slice(&register.get(KEY)?.value).ok()
}

/// Holds back a request for the layout while this server may have ends to declare.
pub(crate) async fn hold_back(State(node): State<Arc<Node>>, request: HttpRequest, next: Next) -> Response {
    let is_peers = request.uri().path().split('/').nth(3) == Some("peer");
    if !is_peers && node.register.read().is_ok() {
        _ = node.is_upgrading.subscribe().wait_for(|is_upgrading| !is_upgrading).await;
    }
    next.run(request).await
}

/// Runs from a server's start until the register says that it is done.
pub(crate) async fn declare(node: Arc<Node>) {
    let (live, mut register) = (crate::live::of(&node), node.register.watch());
    let first = register.wait_for(Option::is_some).await.ok().and_then(|it| progress(it.as_ref()?));
    if first == Some(Progress::Done) {
        node.is_upgrading.send_replace(false);
        return;
    }
    let is_upgrading = *node.is_upgrading.borrow();
    let ends = if is_upgrading { find(&live).await } else { Vec::new() };
    let finish = async {
        while !step(&node, &live, &ends).await.unwrap_or(false) {
            sleep(RETRY_INTERVAL).await;
        }
        node.is_upgrading.send_replace(false);
    };
    let serve_meanwhile = async {
        sleep(if ends.is_empty() { Duration::ZERO } else { PATIENCE }).await;
        node.is_upgrading.send_replace(false);
    };
    tokio::join!(finish, serve_meanwhile);
}

/// The ends to declare, with what the other sites have saved if they answer.
async fn find(live: &Live) -> Vec<End> {
    let sync = async {
        while live.sync().await.is_err() {
            sleep(RETRY_INTERVAL).await;
        }
    };
    _ = timeout(PATIENCE, sync).await;
    let read = |layout: &Layout| {
        let ends = layout.shapes().flat_map(|shape| shape.ends()).filter(EndView::was_taken_as_open);
        ends.map(|end| (end.shape().id(), end.declaration())).collect()
    };
    loop {
        match live.read(read).await {
            Ok(ends) => return ends,
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}

/// Returns whether all is done.
async fn step(node: &Node, live: &Live, ends: &[End]) -> Result<bool, Problem> {
    let unavailable = |error: RegisterError| Problem::unavailable(error.to_string());
    let register = node.register.latest().await.map_err(unavailable)?;
    let advance = async |to: Progress| {
        let value = serde_json::to_vec(&to).expect("it is plain data");
        node.register.write(vec![register.replacing(KEY, Some(value.into()))]).await.map_err(unavailable)
    };
    match progress(&register) {
        // The edit may have been saved at another site.
        Some(Progress::Done) => {
            return if ends.is_empty() { Ok(true) } else { live.sync().await.map(|()| true) };
        }
        Some(Progress::Claimed(writer)) if !live.is_lost(writer).await? => {
            return advance(Progress::Done).await.map(|_| true);
        }
        Some(Progress::Claimed(_)) | None => {}
    }
    if ends.is_empty() {
        return advance(Progress::Done).await.map(|_| true);
    }
    let ends = ends.to_vec();
    let plan = move |layout: &mut Layout| {
        let layout = &*layout;
        let end =
            |(shape, name): &End| layout.shape_with(*shape)?.ends().find(|it| it.declaration() == *name);
        let values = Vec::from_iter(
            ends.iter().filter_map(end).filter(EndView::is_free).filter_map(|it| it.declaring(REASON)),
        );
        let count = values.len();
        Ok((Request::Batch(vec![Request::Set { values }]), (count, Digest(layout.digest()))))
    };
    match live.draft_with(Author::SECRET, plan).await {
        Ok((draft, (count @ 1.., before))) => {
            let _sending = live.note_sending(draft.writer());
            advance(Progress::Claimed(draft.writer())).await?;
            // A client that was offline may have deleted such a pipe, and so replaced no colleague's work.
            live.save(&draft.unwatched()).await?;
            tracing::info!(
                "declared {count} free ends and fittings open. Until then the digest was {before}"
            );
            return Ok(false);
        }
        Ok(_) => {}
        Err(problem) if problem.is_unavailable() => return Err(problem),
        Err(problem) => tracing::warn!("the free ends cannot be declared, and so are problems: {problem:?}"),
    }
    advance(Progress::Done).await.map(|_| true)
}
