//! Keeping the size of the server's layout at hand, so that a status never waits for the layout.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use loft_layout::Layout;
use prometheus::IntGauge;

use crate::process::Node;

const INTERVAL: Duration = Duration::from_secs(1);

static SIZE: LazyLock<IntGauge> = LazyLock::new(|| {
    let help = "The layout's size, as it is counted against its limit.";
    prometheus::register_int_gauge!("loft_layout_bytes", help).expect("a process has one server")
});

pub fn layout_bytes() -> u64 {
    SIZE.get() as u64
}

pub async fn measure(node: Arc<Node>) {
    loop {
        if let Ok(size_bytes) = crate::live::of(&node).read(Layout::size_bytes).await {
            SIZE.set(size_bytes as i64);
        }
        tokio::time::sleep(INTERVAL).await;
    }
}
