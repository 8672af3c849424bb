//! Up to what time the history cannot say what edits had seen.
//!
//! Each server recorded in format 1 until it was upgraded, so each has its own such time. The register has the latest, and all
//! answer by that.

use std::sync::Arc;

use loft_server::{Register, RegisterError};

use crate::process::Node;

pub(super) const KEY: &str = "history/doubted";

pub(super) fn doubted_us(register: &Register) -> u64 {
    register.get(KEY).and_then(|it| it.value.first_chunk().copied()).map_or(0, u64::from_le_bytes)
}

/// Tries once to raise it to this server's.
pub(super) async fn publish(node: Arc<Node>, own_us: u64) {
    let decide = |register: &Register| {
        let write = || register.replacing(KEY, Some(own_us.to_le_bytes().to_vec().into()));
        Ok::<_, RegisterError>(Vec::from_iter((doubted_us(register) < own_us).then(write)))
    };
    _ = node.register.update(decide).await;
}
