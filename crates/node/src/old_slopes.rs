//! Restating the [slopes of earlier releases](loft_authoring::old_slopes), once no node of those can make more.
//!
//! Only the arbiter does it, so that it is not done twice. Nothing records that it is done, since the layout shows that: a slope
//! that an old client delivers later is restated after the next start.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use loft_api::{Live, Problem};
use loft_authoring::{old_slopes, restating_old_slopes};
use loft_wire::Level;

use crate::digest::inspect;
use crate::open_ends::{until_ok, writer_among};
use crate::process::Node;

const WRITERS: Range<u64> = 0x7ffe_0010_0000..0x7ffe_0020_0000;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// Runs from a server's start until its layout has none, or it has been the arbiter and no freeze is left to wait for.
pub(crate) async fn restate(node: Arc<Node>) {
    _ = node.register.watch_level().wait_for(|level| *level >= Some(Level::STEADY_SLOPES)).await;
    _ = node.is_upgrading.subscribe().wait_for(|it| !it).await;
    let live = crate::live::of(&node);
    let freezes = || until_ok(|| live.read(|layout| Vec::from_iter(layout.freezes().map(|it| it.id()))));
    while until_ok(|| live.read(|layout| old_slopes(layout).next().is_some())).await {
        while inspect(&node, |server| server.status().arbiter).await.flatten() != Some(node.seat()) {
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
        let standing = freezes().await;
        until_ok(|| attempt(&live)).await;
        if standing.is_empty() {
            return;
        }
        while freezes().await == standing {
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
    }
}

async fn attempt(live: &Live) -> Result<(), Problem> {
    live.sync().await?;
    let drafted = live.draft_for_nobody(|layout| {
        let writer = writer_among(WRITERS, layout);
        Some((writer, restating_old_slopes(layout, writer)?, ()))
    });
    match drafted.await {
        Ok(Some((draft, ()))) => {
            until_ok(|| live.save(&draft)).await;
            tracing::info!("restated the slopes of an earlier release, which now keep their pipes' lengths");
        }
        Ok(None) => tracing::info!("any slopes that are left from an earlier release are frozen or locked"),
        Err(problem) if problem.is_unavailable() => return Err(problem),
        Err(problem) => tracing::warn!("the slopes of an earlier release cannot be restated: {problem:?}"),
    }
    Ok(())
}
