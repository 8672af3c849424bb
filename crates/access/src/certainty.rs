//! Holding tokens back while a node finds out what it has missed.
//!
//! Whoever teaches a gate vouches for it, a short while at a time. So a process that stands still is in doubt from the moment that
//! it runs again, whichever of its threads is first. Doubt ends no connection.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};

use crate::Denied;

const LOOK_INTERVAL: Duration = Duration::from_millis(5);

/// Until when a gate is known to have heard of every removal. One that nobody has doubted always has.
#[derive(Default)]
pub struct Certainty(Mutex<Option<Instant>>);

impl Certainty {
    /// How long a request waits: a little longer than a node does for sites that are silent.
    pub const PATIENCE: Duration = Duration::from_secs(6);

    fn until(&self) -> MutexGuard<'_, Option<Instant>> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Takes the word that the gate is up to date, for some time.
    pub fn vouch(&self, lasting: Duration) {
        *self.until() = Some(Instant::now() + lasting);
    }

    /// Takes the word that it may not be.
    pub fn doubt(&self) {
        self.vouch(Duration::ZERO);
    }

    /// Whether it is up to date.
    pub fn is_sure(&self) -> bool {
        self.until().is_none_or(|until| Instant::now() < until)
    }

    /// Waits until the gate can judge a token.
    pub async fn await_news(&self, patience: Duration) -> Result<(), Denied> {
        let waiting = async {
            while !self.is_sure() {
                sleep(LOOK_INTERVAL).await;
            }
        };
        let late =
            |_| Denied::Unavailable("this node has yet to hear whether the sign-in still holds".into());
        timeout(patience, waiting).await.map_err(late)
    }
}
