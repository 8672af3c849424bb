//! Waiting for a port or a folder that a dying process still holds.

use std::io::{ErrorKind, Result};
use std::time::{Duration, Instant};

/// A killed process lets go of nothing until its last fsync returns, which can take seconds.
const PATIENCE: Duration = Duration::from_secs(8);
const RETRY_DELAY: Duration = Duration::from_millis(25);

/// Takes a port or a lock, blocking for a few seconds if it is in use.
pub fn once_released<T>(what: impl std::fmt::Display, mut take: impl FnMut() -> Result<T>) -> Result<T> {
    let mut since = None;
    loop {
        match take() {
            Err(error) if matches!(error.kind(), ErrorKind::AddrInUse | ErrorKind::ResourceBusy) => {
                let since = since.get_or_insert_with(|| {
                    tracing::info!("{what} is in use; waiting up to {PATIENCE:?} for it");
                    Instant::now()
                });
                if since.elapsed() > PATIENCE {
                    return Err(error);
                }
                std::thread::sleep(RETRY_DELAY);
            }
            outcome => return outcome,
        }
    }
}
