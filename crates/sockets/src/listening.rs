//! What a process needs before it listens: its threads, its descriptors and its port.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

const MAX_CONNECTIONS: u64 = 8192;
/// Descriptors that callers cannot take, but for a few that ask for the status, so that the data folder and the links to peers never lack one.
const RESERVED_DESCRIPTORS: u64 = 192;
const LISTEN_BACKLOG: u32 = 4096;
const MAX_SOCKET_THREADS: usize = 4;

/// Does a process's work on the pool of socket threads. End the process after it.
pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let threads = std::thread::available_parallelism()?.get().min(MAX_SOCKET_THREADS);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(threads).thread_name("sockets").enable_all().build()?;
    let outcome = runtime.block_on(work);
    // Tasks that saw their runtime shut down would panic, and that is not the reason to report.
    std::mem::forget(runtime);
    outcome
}

/// Raises the limit on descriptors, and gives how many connections that leaves room for. A connection that is passed on takes two.
pub fn max_connections() -> Result<usize> {
    let descriptors = rlimit::increase_nofile_limit(2 * MAX_CONNECTIONS + RESERVED_DESCRIPTORS)?;
    Ok(descriptors.saturating_sub(RESERVED_DESCRIPTORS).clamp(1, MAX_CONNECTIONS) as usize)
}

/// Where a node with this address listens, unless it is told.
pub fn loopback_for(address: &str) -> Result<SocketAddr> {
    if let Some(address) = address.parse::<SocketAddr>().ok().filter(|address| address.ip().is_loopback()) {
        return Ok(address);
    }
    let port = port_of(address)?;
    tracing::warn!("other machines cannot reach {address} without --listen, such as --listen 0.0.0.0:{port}");
    Ok((Ipv4Addr::LOCALHOST, port).into())
}

/// Listens, even while connections of an earlier run linger.
pub fn bind(address: SocketAddr) -> std::io::Result<tokio::net::TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// The port of a `host:port` address.
pub fn port_of(address: &str) -> Result<u16> {
    let authority = address.parse::<axum::http::uri::Authority>().ok();
    let port = authority.filter(|authority| !authority.host().is_empty()).and_then(|it| it.port_u16());
    port.filter(|&port| port != 0).with_context(|| format!("the address {address:?} is not HOST:PORT"))
}
