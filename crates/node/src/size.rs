//! Keeping the size of the server's layout at hand, so that a status never waits for the layout.

use std::sync::{Arc, LazyLock, Mutex, PoisonError};
use std::time::Duration;

use loft_layout::{Layout, Size};
use prometheus::IntGauge;

use crate::access::hoards::Hoard;
use crate::process::Node;

const INTERVAL: Duration = Duration::from_secs(1);

static SIZE: LazyLock<IntGauge> = LazyLock::new(|| {
    let help = "The layout's size, as it is counted against its limit.";
    prometheus::register_int_gauge!("loft_layout_bytes", help).expect("a process has one server")
});

static HIDDEN: LazyLock<IntGauge> = LazyLock::new(|| {
    let help = "The shapes of imports that are under way, or are being swept away.";
    prometheus::register_int_gauge!("loft_hidden_shapes", help).expect("a process has one server")
});

static FULLNESS: Mutex<Option<String>> = Mutex::new(None);

/// What the layout has three quarters of its limit of, if anything.
pub fn fullness() -> Option<String> {
    FULLNESS.lock().unwrap_or_else(PoisonError::into_inner).clone()
}

pub fn layout_bytes() -> u64 {
    SIZE.get() as u64
}

pub async fn measure(node: Arc<Node>) {
    loop {
        if let Ok((size, hidden, hoards)) = crate::live::of(&node)
            .read(|it: &Layout| (it.size(), it.hidden_shape_count(), Hoard::all_in(it)))
            .await
        {
            node.hoards.set(hoards);
            HIDDEN.set(hidden as i64);
            if hidden > 0 {
                // An import that was left must be swept away first.
                crate::digest::inspect(&node, loft_server::Server::note_use).await;
            }
            SIZE.set((size.written_bytes + size.computed_bytes) as i64);
            *FULLNESS.lock().unwrap_or_else(PoisonError::into_inner) = size.reaching(3, Size::MOST);
        }
        tokio::time::sleep(INTERVAL).await;
    }
}
