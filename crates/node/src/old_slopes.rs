//! Restating the [slopes of earlier releases](loft_authoring::old_slopes).
//!
//! Only the arbiter does it, so that it is not done twice. Nothing records that it is done, since the layout shows that.
//! It keeps looking, because an old client's folder can deliver one at any time.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use loft_api::{Live, Problem};
use loft_authoring::{old_slopes, restating_old_slopes, unlocked_old_slopes};
use loft_layout::{Id, Layout};

use crate::digest::inspect;
use crate::open_ends::{until_ok, writer_among};
use crate::process::Node;

const WRITERS: Range<u64> = 0x7ffe_0010_0000..0x7ffe_0020_0000;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A look reads every constraint, so the pause after it is at least so many times as long.
const PAUSE_PER_LOOK: u32 = 200;

/// Runs as long as its server.
pub(crate) async fn restate(node: Arc<Node>) {
    _ = node.is_upgrading.subscribe().wait_for(|it| !it).await;
    let live = crate::live::of(&node);
    let mut tried = None;
    loop {
        let mut pause = LOOK_INTERVAL;
        if inspect(&node, |server| server.status().arbiter).await.flatten() == Some(node.seat())
            && !node.gate.guarded().is_archived
        {
            let (found, took) = until_ok(|| live.read(look)).await;
            if found.is_some() && found != tried {
                until_ok(|| attempt(&live)).await;
            }
            (tried, pause) = (found, pause.max(took * PAUSE_PER_LOOK));
        }
        tokio::time::sleep(pause).await;
    }
}

/// The old slopes, if there are any, with the unlocked ones and the freezes, and how long it took to find them.
fn look(layout: &Layout) -> (Option<[Vec<Id>; 3]>, Duration) {
    let began = Instant::now();
    let slopes = Vec::from_iter(old_slopes(layout).map(|it| it.id()));
    let unlocked = || unlocked_old_slopes(layout).map(|it| it.id()).collect();
    let found =
        (!slopes.is_empty()).then(|| [slopes, unlocked(), layout.freezes().map(|it| it.id()).collect()]);
    (found, began.elapsed())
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
