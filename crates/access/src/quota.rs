//! What one user may ask of one node, so that nobody's flood becomes everybody's wait.
//!
//! Requests and connections past a limit are refused. Edits are paced here, since a laptop may return with a
//! million; the node refuses a connection that does not wait for its pace. Nodes and load tests hold the cluster's
//! secret, so for it only edits are limited, and for each connection apart.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::bucket::Bucket;
use crate::{Denied, Role, User};

const REQUESTS_PER_S: usize = 500;
const REQUEST_BURST: Duration = Duration::from_secs(4);
/// In requests. A connection may ask for a snapshot.
const CONNECTION_COST: usize = 25;
/// A tab has two: one for its copy and one for presence.
const MAX_CONNECTIONS: usize = 64;
const EDITS_PER_S: usize = 5_000;
/// A script's first 20,000 edits are not held so long that they miss their cut.
const EDIT_BURST: Duration = Duration::from_secs(4);
/// Even those come no faster than this.
const PEAK_EDITS_PER_S: usize = 15_000;
const PEAK_BURST: Duration = Duration::from_millis(50);
/// In a message of one frame, this much counts as one more edit.
const BYTES_PER_EDIT: usize = 1 << 10;
const LARGE_BYTES_PER_S: usize = 8 << 20;
const LARGE_BURST: Duration = Duration::from_secs(4);
/// Less than a copy takes to lose the patience that it has learnt, or it could resend an import for ever.
const MAX_LARGE_WAIT: Duration = Duration::from_secs(5);

pub(crate) struct Quota {
    requests: Bucket,
    connections: Arc<Semaphore>,
    edits: Bucket,
    peak_edits: Bucket,
    large_bytes: Bucket,
    large_turn: Semaphore,
}

impl Default for Quota {
    fn default() -> Self {
        Self {
            requests: Bucket::new(REQUESTS_PER_S, REQUEST_BURST),
            connections: Arc::new(Semaphore::new(MAX_CONNECTIONS)),
            edits: Bucket::new(EDITS_PER_S, EDIT_BURST),
            peak_edits: Bucket::new(PEAK_EDITS_PER_S, PEAK_BURST),
            large_bytes: Bucket::new(LARGE_BYTES_PER_S, LARGE_BURST),
            large_turn: Semaphore::new(1),
        }
    }
}

impl Quota {
    pub fn request(&self, user: &User) -> Result<(), Denied> {
        let problem = || {
            Denied::TooMany(format!("{} is over the limit of {REQUESTS_PER_S} requests a second", user.name))
        };
        self.requests.try_spend(Instant::now(), 1).then_some(()).ok_or_else(problem)
    }

    pub fn connect(self: Arc<Self>, user: User) -> Result<Pass, Denied> {
        let too_many = |limit| Denied::TooMany(format!("{} is over the limit of {limit}", user.name));
        let place = self.connections.clone().try_acquire_owned();
        let place = place.map_err(|_| too_many(format!("{MAX_CONNECTIONS} connections to a node")))?;
        if !self.requests.try_spend(Instant::now(), CONNECTION_COST) {
            return Err(too_many(format!("{} new connections a second", REQUESTS_PER_S / CONNECTION_COST)));
        }
        Ok(Pass { user, quota: self, _place: place })
    }
}

/// A user's leave to hold one WebSocket open.
pub struct Pass {
    /// Whose it is.
    pub user: User,
    quota: Arc<Quota>,
    _place: OwnedSemaphorePermit,
}

impl Pass {
    /// Waits until so many more edits are within the user's rate.
    pub async fn pace_edits(&self, edits: usize) {
        self.quota.edits.wait_for(edits).await;
        self.quota.peak_edits.wait_for(edits).await;
    }

    /// Waits until a message of one frame is within the user's rate.
    pub async fn pace_frame(&self, size_bytes: usize) {
        self.pace_edits(size_bytes / BYTES_PER_EDIT).await;
    }

    /// Waits until the user may send a message of many frames. Only edits are that long.
    pub async fn large_turn(&self) -> Result<SemaphorePermit<'_>, Denied> {
        self.user.require(Role::Editor)?;
        let turn = self.quota.large_turn.acquire().await.expect("it is never closed");
        self.quota.large_bytes.forgive_beyond(Instant::now(), MAX_LARGE_WAIT);
        self.quota.large_bytes.wait_for(0).await;
        Ok(turn)
    }

    /// Counts part of such a message against the next one.
    pub fn count_large(&self, size_bytes: usize) {
        self.quota.large_bytes.spend(Instant::now(), size_bytes);
    }
}
