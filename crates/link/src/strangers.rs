//! The connections that have not signed in. They make room for a newcomer, who may be a user: first those from the address
//! that has most, and first those that have shown no token.

use std::collections::{BTreeMap, HashMap};
use std::io::{ErrorKind, IoSlice, Result};
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};

use futures_util::task::AtomicWaker;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// From one address.
pub(crate) const MAX_STRANGERS: usize = 512;

/// For each address that has any, its strangers in the order that they came.
#[derive(Clone, Default)]
pub(crate) struct Strangers(Arc<Mutex<ByAddress>>);

type ByAddress = HashMap<IpAddr, BTreeMap<u64, Arc<Eviction>>>;

/// Counts a connection as a stranger, until it is dropped.
pub(crate) struct Stranger {
    all: Strangers,
    address: IpAddr,
    number: u64,
}

impl Strangers {
    fn lock(&self) -> MutexGuard<'_, ByAddress> {
        self.0.lock().expect("a panic ends the process")
    }

    /// `number` rises with each connection. If the address has all its places, its oldest connection that has shown no
    /// token makes room. `None` if there is none.
    pub fn admit(&self, address: IpAddr, number: u64, eviction: Arc<Eviction>) -> Option<Stranger> {
        let mut all = self.lock();
        let own = all.entry(address).or_default();
        (own.len() < MAX_STRANGERS || evict_unknown(own)).then(|| own.insert(number, eviction))?;
        Some(Stranger { all: self.clone(), address, number })
    }

    /// Hangs up on one from the address that has most, if that has more than `newcomer`'s. Otherwise it is the oldest
    /// from `newcomer`'s that has shown no token.
    pub fn evict_for(&self, newcomer: IpAddr) -> bool {
        let mut all = self.lock();
        let own = all.get(&newcomer).map_or(0, BTreeMap::len);
        match all.values_mut().max_by_key(|it| it.len()).filter(|it| it.len() > own) {
            Some(most) => evict_unknown(most) || most.pop_first().map(|(_, oldest)| oldest.order()).is_some(),
            None => all.get_mut(&newcomer).is_some_and(evict_unknown),
        }
    }
}

fn evict_unknown(own: &mut BTreeMap<u64, Arc<Eviction>>) -> bool {
    let oldest = own.extract_if(.., |_, it| !it.has_shown_token()).next();
    oldest.map(|(_, eviction)| eviction.order()).is_some()
}

impl Drop for Stranger {
    fn drop(&mut self) {
        let mut all = self.all.lock();
        let own = all.entry(self.address).or_default();
        own.remove(&self.number);
        if own.is_empty() {
            all.remove(&self.address);
        }
    }
}

/// Ends a connection, whichever task has it by then.
#[derive(Default)]
pub(crate) struct Eviction {
    is_ordered: AtomicBool,
    has_shown_token: AtomicBool,
    waker: AtomicWaker,
}

impl Eviction {
    pub fn note_token(&self) {
        self.has_shown_token.store(true, Ordering::Relaxed);
    }

    fn has_shown_token(&self) -> bool {
        self.has_shown_token.load(Ordering::Relaxed)
    }

    fn order(&self) {
        self.is_ordered.store(true, Ordering::Release);
        self.waker.wake();
    }

    /// Fails once it has been ordered, and wakes this task then.
    pub fn check(&self, cx: &mut Context) -> Result<()> {
        self.waker.register(cx.waker());
        if self.is_ordered.load(Ordering::Acquire) {
            Err(ErrorKind::ConnectionAborted.into())
        } else {
            Ok(())
        }
    }
}

/// A stream that fails once it is evicted.
pub(crate) struct Evictable<S>(pub S, pub Arc<Eviction>);

impl<S: AsyncRead + Unpin> AsyncRead for Evictable<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<Result<()>> {
        self.1.check(cx)?;
        Pin::new(&mut self.0).poll_read(cx, into)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Evictable<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        all: &[IoSlice],
    ) -> Poll<Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(cx, all)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
