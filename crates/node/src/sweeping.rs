//! The arbiter's server clears up after large imports, repairs relations, and records the order along piping that has none.

use std::sync::Arc;
use std::time::Duration;

use loft_api::{LOOK_INTERVAL_US, Sweeper};

use crate::digest::inspect;
use crate::process::Node;

const SLICE_INTERVAL: Duration = Duration::from_millis(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub async fn sweep(node: Arc<Node>) {
    let mut sweeper = Sweeper::default();
    loop {
        tokio::time::sleep(Duration::from_micros(LOOK_INTERVAL_US)).await;
        if inspect(&node, |server| server.is_arbiter()).await != Some(true) {
            sweeper = Sweeper::default();
        } else if let Err(problem) =
            crate::live::of(&node).sweep(&mut sweeper, node.gate.guarded().is_archived).await
        {
            tracing::debug!("clearing up after an import must wait: {problem:?}");
        }
    }
}

/// It needs no other site, so it does not wait behind an import that has stopped.
pub async fn repair_relations(node: Arc<Node>) {
    loop {
        tokio::time::sleep(Duration::from_micros(LOOK_INTERVAL_US)).await;
        let is_due = inspect(&node, |server| server.is_arbiter()).await == Some(true)
            && !node.gate.guarded().is_archived;
        if is_due && let Err(problem) = crate::live::of(&node).repair_relations().await {
            tracing::debug!("repairing relations must wait: {problem:?}");
        }
    }
}

/// Goes through the whole layout as soon as that is at level 8. After that it takes a slice at each look, for what an old
/// program has tied offline.
pub async fn record_order(node: Arc<Node>) {
    let (mut slice, mut has_been_round) = (0, false);
    loop {
        let is_due = inspect(&node, |server| server.is_arbiter()).await == Some(true)
            && !node.gate.guarded().is_archived;
        let next = if is_due { crate::live::of(&node).record_order(slice).await } else { Ok(None) };
        let pause = match next {
            Ok(Some(next)) => {
                (slice, has_been_round) = (next, has_been_round || next == 0);
                if has_been_round { Duration::from_micros(LOOK_INTERVAL_US) } else { SLICE_INTERVAL }
            }
            Ok(None) | Err(_) => RETRY_INTERVAL,
        };
        tokio::time::sleep(pause).await;
    }
}
