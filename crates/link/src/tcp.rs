//! Opening a TCP connection soon after a broken network is mended.
//!
//! TCP repeats a lost first packet only after a second, and then ever later. So further attempts start while the
//! first is still waiting, and the first to be answered or refused decides.

use std::io;
use std::time::Duration;

use futures_util::future::select_all;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// More than a round trip across an ocean, so that a sound network sees one attempt.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(300);
const ATTEMPTS: u32 = 5;

pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    first_of_attempts(|| TcpStream::connect(address)).await
}

async fn first_of_attempts<T, F: Future<Output = io::Result<T>>>(attempt: impl Fn() -> F) -> io::Result<T> {
    let attempt = &attempt;
    let attempts = (0..ATTEMPTS).map(|index| {
        Box::pin(async move {
            if index > 0 {
                sleep(index * ATTEMPT_INTERVAL).await;
            }
            attempt().await
        })
    });
    timeout(ATTEMPTS * ATTEMPT_INTERVAL, select_all(attempts)).await.map_err(|_| no_answer())?.0
}

pub(crate) fn no_answer() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "no answer")
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// The first `lost` attempts are never answered. Returns the number of the one that is.
    async fn after_losing(lost: u32) -> io::Result<u32> {
        let made = &Cell::new(0);
        first_of_attempts(|| async move {
            made.set(made.get() + 1);
            if made.get() <= lost { std::future::pending().await } else { Ok(made.get()) }
        })
        .await
    }

    #[tokio::test]
    async fn a_later_attempt_stands_in_for_lost_ones_until_there_are_no_more() {
        assert_eq!(after_losing(0).await.unwrap(), 1);
        assert_eq!(after_losing(1).await.unwrap(), 2);
        assert_eq!(after_losing(ATTEMPTS).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
