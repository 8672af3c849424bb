//! Declaring open, once, the free ends that releases before 0.4.0 did not list.
//!
//! No server serves a caller before its layout has such a declaration, or the register says that all is done. So a layout with
//! neither has only older edits, and any server may declare its free ends, with no arbiter. Servers that have the same layout
//! make the very same edit. It is dated just after that layout, so one from a site that starts late outranks nobody's work.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request as HttpRequest, State};
use axum::http::header::UPGRADE;
use axum::middleware::Next;
use axum::response::Response;
use loft_api::{Draft, Live, Problem};
use loft_layout::{Layout, Request, Writer};
use loft_piping::{EndView, ShapePiping, UPGRADE_REASON};
use loft_release::Digest;
use loft_server::{Register, RegisterError};
use tokio::time::{sleep, timeout};

use crate::process::Node;

/// Where the register says that it is done. A backup takes that along.
pub(crate) const KEY: &str = "upgrade/open-ends";
const DONE: &str = "\"Done\"";
/// How long callers wait for the other sites, and then for the edit. A site that is cut off must still serve.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The writers of declarations, of which a layout's digest picks one.
const WRITERS: Range<u64> = 0x7ffe_0000_0000..0x7ffe_0010_0000;

/// The register's entry for a layout that has none to declare.
pub(crate) fn done() -> (String, bytes::Bytes) {
    (KEY.into(), DONE.into())
}

fn is_done(register: &Register) -> bool {
    register.get(KEY).is_some_and(|it| it.value == DONE)
}

/// Holds back a request for the layout while this server may have ends to declare. That has no end while it cannot serve, so
/// then it says so. Whoever opens a WebSocket has a time limit of its own.
pub(crate) async fn hold_back(
    State(node): State<Arc<Node>>,
    request: HttpRequest,
    next: Next,
) -> Result<Response, Problem> {
    let is_peers = request.uri().path().split('/').nth(3) == Some("peer");
    if !is_peers && node.register.read().is_ok() {
        let (mut is_upgrading, is_socket) =
            (node.is_upgrading.subscribe(), request.headers().contains_key(UPGRADE));
        while timeout(RETRY_INTERVAL, is_upgrading.wait_for(|it| !it)).await.is_err() {
            if !is_socket {
                crate::live::of(&node).read(|_| ()).await?;
            }
        }
    }
    Ok(next.run(request).await)
}

/// Runs from a server's start until the register says that it is done.
pub(crate) async fn declare(node: Arc<Node>) {
    _ = node.register.watch().wait_for(Option::is_some).await;
    let is_upgrading = *node.is_upgrading.borrow();
    if is_upgrading && !node.register.read().is_ok_and(|it| is_done(&it)) {
        upgrade(&node, &crate::live::of(&node)).await;
    }
    node.is_upgrading.send_replace(false);
    finish(&node).await;
}

async fn upgrade(node: &Node, live: &Live) {
    let catch_up = async || {
        until_ok(|| live.sync()).await;
        until_ok(|| node.register.latest()).await;
    };
    _ = timeout(PATIENCE, catch_up()).await;
    let drafted = until_ok(|| draft(live)).await;
    if node.register.read().is_ok_and(|it| is_done(&it)) {
        // The edit may have been saved at another site.
        return drop(timeout(PATIENCE, catch_up()).await);
    }
    let Some((draft, (count, before))) = drafted else { return };
    if count == 0 && timeout(PATIENCE, finish(node)).await.is_ok() {
        return;
    }
    let mut saving = std::pin::pin!(until_ok(|| live.save(&draft)));
    if timeout(PATIENCE, &mut saving).await.is_err() {
        // A site that cannot save it is still read.
        node.is_upgrading.send_replace(false);
        saving.await;
    }
    tracing::info!("declared {count} free ends and fittings open. Until then the digest was {before}");
}

async fn finish(node: &Node) {
    let decide = |register: &Register| {
        let write = || register.replacing(KEY, Some(DONE.into()));
        Ok::<_, RegisterError>(Vec::from_iter((!is_done(register)).then(write)))
    };
    if !node.register.read().is_ok_and(|it| is_done(&it)) {
        until_ok(|| node.register.update(decide)).await;
    }
}

async fn until_ok<T, E, F: Future<Output = Result<T, E>>>(attempt: impl Fn() -> F) -> T {
    loop {
        if let Ok(outcome) = attempt().await {
            return outcome;
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// The declaration, with its number of ends and the digest before it, unless the layout has one.
async fn draft(live: &Live) -> Result<Option<(Draft, (usize, Digest))>, Problem> {
    let drafted = live.draft_for_nobody(|layout| {
        let before = Digest(layout.digest());
        let (writer, values) = declaration(layout)?;
        let count = values.len();
        Some((writer, Request::Set { values }, (count, before)))
    });
    match drafted.await {
        Err(problem) if !problem.is_unavailable() => {
            tracing::warn!("the free ends cannot be declared, and so are problems: {problem:?}");
            Ok(None)
        }
        drafted => drafted,
    }
}

/// It is the same on servers that have the same layout.
fn declarer(layout: &Layout) -> Writer {
    let pick =
        u64::from_le_bytes(*layout.digest().first_chunk().expect("a hash is longer")) ^ layout.latest_time();
    Writer::from_random(WRITERS.start + pick % (WRITERS.end - WRITERS.start))
}

fn declaration(layout: &Layout) -> Option<(Writer, Vec<(String, loft_layout::Value)>)> {
    if layout.last_edits().any(|(writer, ..)| WRITERS.contains(&writer.get())) {
        return None;
    }
    let ends = layout.shapes().flat_map(|shape| shape.ends()).filter(EndView::was_taken_as_open);
    Some((declarer(layout), ends.filter_map(|end| end.declaring(UPGRADE_REASON)).collect()))
}

#[cfg(test)]
mod tests {
    use loft_layout::{Edit, Op, Value};

    use super::*;

    fn add_valve(layout: &mut Layout, writer: Writer, name: &str) {
        let values =
            [0, 0, 9, 9].map(Value::Number).into_iter().chain(["", ""].map(|it| Value::Text(it.into())));
        let ops = vec![Op::Create { name: name.into(), kind: "valve".into(), values: values.collect() }];
        layout.apply(&Edit { writer, seq: 1, time: layout.latest_time() + 1, ops });
        layout.solve();
    }

    #[test]
    fn a_server_that_starts_late_declares_nothing_that_was_freed_since_even_an_empty_declaration() {
        for old_valves in [0, 1] {
            let mut layout = Layout::new();
            (0..old_valves).for_each(|_| add_valve(&mut layout, Writer::from_random(1), "Old"));
            let (writer, values) = declaration(&layout).unwrap();
            assert_eq!(values.len(), old_valves);
            let edit = Edit { writer, seq: 1, time: layout.latest_time() + 1, ops: Vec::new() };
            layout.apply(&Edit::decode_new(&edit.encode()).unwrap());
            add_valve(&mut layout, Writer::from_random(2), "New");
            assert_eq!(declaration(&Layout::load(&layout.snapshot()).unwrap()), None);
        }
    }
}
