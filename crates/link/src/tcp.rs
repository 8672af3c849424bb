//! Opening a TCP connection soon after a broken network is mended.
//!
//! TCP repeats a lost first packet only after a second, and then ever later. So further attempts start while the
//! first is still waiting, and the first to be answered or refused decides. Each of a host's addresses is tried so,
//! a moment after the one before.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::{select_all, select_ok};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::{sleep, timeout};

/// More than a round trip across an ocean, so that a sound network sees one attempt.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(300);
const ADDRESS_INTERVAL: Duration = Duration::from_millis(100);
const ATTEMPTS: u32 = 5;
/// A resolver asks its second name server after five seconds.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(8);

pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    let found = timeout(LOOKUP_TIMEOUT, lookup_host(address)).await.map_err(|_| no_answer())??;
    first_of_addresses(found.collect(), TcpStream::connect).await
}

async fn first_of_addresses<T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<SocketAddr>,
    attempt: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    if addresses.is_empty() {
        return Err(io::Error::new(io::ErrorKind::NotFound, "the host has no address"));
    }
    let attempt = &attempt;
    let each = (0..).zip(addresses).map(|(index, address)| {
        Box::pin(async move {
            if index > 0 {
                sleep(index * ADDRESS_INTERVAL).await;
            }
            first_of_attempts(|| attempt(address)).await
        })
    });
    Ok(select_ok(each).await?.0)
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

    #[tokio::test(start_paused = true)]
    async fn a_later_address_stands_in_for_silent_and_refusing_ones() {
        let attempt = async |address: SocketAddr| match address.port() {
            1 => std::future::pending().await,
            2 => Err(io::ErrorKind::ConnectionRefused.into()),
            port => Ok(port),
        };
        let at = |ports: &[u16]| Vec::from_iter(ports.iter().map(|&port| ([127, 0, 0, 1], port).into()));
        assert_eq!(first_of_addresses(at(&[1, 2, 3, 4]), attempt).await.unwrap(), 3);
        for ports in [&[1, 2][..], &[]] {
            assert!(first_of_addresses(at(ports), attempt).await.is_err());
        }
    }

    #[tokio::test]
    async fn a_later_attempt_stands_in_for_lost_ones_until_there_are_no_more() {
        assert_eq!(after_losing(0).await.unwrap(), 1);
        assert_eq!(after_losing(1).await.unwrap(), 2);
        assert_eq!(after_losing(ATTEMPTS).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
