//! When the live layout is [compared](loft_server::Server::ask_checkup) with the trailing copy and the log.
//!
//! An export waits for that. A copy that opens does not, so a checkup follows its snapshot, and mending makes it reload.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use axum::http::StatusCode;
use loft_api::Problem;
use loft_server::{Checkup, MAX_REPLAYED_US};
use loft_status::{PATIENCE, StatusClient};
use tokio::time::{Instant, sleep, timeout};

use crate::digest::inspect;
use crate::process::Node;
use crate::status::of_server;

const OUTCOME_POLL: Duration = Duration::from_millis(10);
const WATCH_POLL: Duration = Duration::from_secs(1);
/// Between the checkups that snapshots set off.
const SNAPSHOT_PAUSE: Duration = Duration::from_secs(10);
/// Each attempt to mend costs every server a checkup, so the pause doubles up to this.
const MAX_MENDING_PAUSE: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Checkups {
    has_unchecked_snapshot: AtomicBool,
    mendings: AtomicU64,
}

impl Checkups {
    pub fn note_snapshot(&self) {
        self.has_unchecked_snapshot.store(true, SeqCst);
    }

    pub fn note_mending(&self) {
        self.mendings.fetch_add(1, SeqCst);
    }
}

/// Gives nothing if the server stops meanwhile.
async fn checkup(node: &Node, may_mend: bool) -> Option<Checkup> {
    let mut outage = node.outage.subscribe();
    let outcome = async {
        let number = inspect(node, move |server| server.ask_checkup(may_mend)).await?;
        loop {
            sleep(OUTCOME_POLL).await;
            if let Some(outcome) = inspect(node, move |server| server.checkup(number)).await? {
                return Some(outcome);
            }
        }
    };
    tokio::select! {
        outcome = outcome => outcome,
        _ = outage.wait_for(Option::is_some) => None,
    }
}

/// A checkup, unless it takes too long.
pub(crate) async fn for_status(node: &Node, may_mend: bool) -> Option<Checkup> {
    timeout(2 * PATIENCE, checkup(node, may_mend)).await.ok()?
}

/// See [`loft_api::Host::vouch`].
pub(crate) fn vouch(node: &Node) -> impl Future<Output = Result<bool, Problem>> {
    let mendings = node.checkups.mendings.load(SeqCst);
    async move {
        let outcome = checkup(node, false).await;
        let status = of_server(node).await.map_err(Problem::unavailable)?;
        // A fork makes the two differ as well, until its audit.
        if outcome == Some(Checkup::Different) && !status.in_doubt {
            let message = format!(
                "{}'s layout is damaged: it differs from its settled one. Try again, or at another server, and see \
                 `loft status`",
                node.name()
            );
            return Err(Problem::new(StatusCode::INTERNAL_SERVER_ERROR, "damaged", message));
        }
        Ok(outcome == Some(Checkup::Equal) && node.checkups.mendings.load(SeqCst) == mendings)
    }
}

/// Checks the live layout after snapshots, and mends it as `loft status` would: if a majority agrees on the settled one.
pub(crate) async fn watch(node: Arc<Node>) {
    let (mut next_check, mut mending_pause) = (Instant::now(), WATCH_POLL);
    loop {
        sleep(WATCH_POLL).await;
        let Ok(status) = of_server(&node).await else { continue };
        let is_due = node.checkups.has_unchecked_snapshot.load(SeqCst) && Instant::now() >= next_check;
        if !is_due && !status.is_damaged || status.in_doubt || status.unsettled_us >= MAX_REPLAYED_US {
            continue;
        }
        node.checkups.has_unchecked_snapshot.store(false, SeqCst);
        let outcome = checkup(&node, false).await;
        next_check = Instant::now() + SNAPSHOT_PAUSE;
        if outcome != Some(Checkup::Different) {
            mending_pause = WATCH_POLL;
        } else if of_server(&node).await.is_ok_and(|status| !status.in_doubt)
            && let Ok(client) = StatusClient::new(&node.listing().file.without_missing())
        {
            tracing::error!(
                "the live layout differs from the settled one, so the other servers are asked for theirs"
            );
            client.with_digests(client.all().await).await;
            sleep(mending_pause).await;
            mending_pause = (2 * mending_pause).min(MAX_MENDING_PAUSE);
        }
    }
}
