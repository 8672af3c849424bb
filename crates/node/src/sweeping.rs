//! The arbiter's server clears up after large imports.

use std::sync::Arc;
use std::time::Duration;

use loft_api::{LOOK_INTERVAL_US, Sweeper};

use crate::digest::inspect;
use crate::process::Node;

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
