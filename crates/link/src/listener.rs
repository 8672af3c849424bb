//! A node's one port. Before it signs in, a caller gets a few kilobytes, a few seconds and a share of the
//! connections.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use axum::Router;
use axum::http::Request;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_util::either::Either;

use crate::places::{Place, Places};
use crate::prompt::make_prompt;
use crate::sparing::warn_sparingly;
use crate::tls::Acceptor;
use crate::unread::Explained;

pub(crate) const MAX_HEADER_BYTES: usize = 32 << 10;
/// For the TLS handshake, and again for each request's headers.
const HEADER_TIMEOUT: Duration = Duration::from_secs(5);
/// A caller that takes nothing for this long is hung up on, which frees all that waits to be sent to it.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Connections from one address that have not signed in.
const MAX_STRANGERS: usize = 512;
const TLS_HANDSHAKE: u8 = 22;
const USE_TLS: &[u8] = b"HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain\r\nConnection: close\r\n\r\n\
                         This node uses TLS: use https://, or a cluster file that has its authority.\n";

/// The other end of a connection, which counts as open until every clone of this is dropped.
#[derive(Clone)]
pub struct Caller {
    /// Where it calls from.
    pub address: SocketAddr,
    /// The name in its certificate, if it showed one that the cluster's authority had signed.
    pub node: Option<Arc<str>>,
    seat: Arc<Seat>,
}

struct Seat {
    _place: OwnedSemaphorePermit,
    as_stranger: Mutex<Option<Place<IpAddr>>>,
}

impl Caller {
    pub(crate) fn of_node(address: SocketAddr, name: String, place: OwnedSemaphorePermit) -> Self {
        Self {
            address,
            node: Some(name.into()),
            seat: Arc::new(Seat { _place: place, as_stranger: Mutex::new(None) }),
        }
    }

    /// Stops counting this connection against its address.
    pub fn has_signed_in(&self) {
        self.seat.as_stranger.lock().expect("a panic ends the process").take();
    }
}

/// Serves `router` for ever. Each request carries its [`Caller`] as an extension.
pub async fn serve(listener: TcpListener, router: Router, acceptor: Acceptor, max_connections: usize) {
    let (places, strangers) = (Arc::new(Semaphore::new(max_connections)), Places::new(MAX_STRANGERS));
    loop {
        let (stream, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                warn_sparingly(format_args!("cannot accept a connection: {error}"));
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let Ok(place) = places.clone().try_acquire_owned() else {
            warn_sparingly(format_args!("refused {address}: {max_connections} connections are open"));
            continue;
        };
        let Some(as_stranger) = strangers.take(address.ip()) else {
            warn_sparingly(format_args!("refused {address}: {MAX_STRANGERS} from there have yet to sign in"));
            continue;
        };
        let seat = Arc::new(Seat { _place: place, as_stranger: Mutex::new(Some(as_stranger)) });
        let caller = Caller { address, node: None, seat };
        let connection = converse(stream, caller, acceptor.clone(), router.clone());
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                warn_sparingly(format_args!("no TLS with {address}: {error:#}"));
            }
        });
    }
}

/// Fails only in the TLS handshake.
async fn converse(
    mut stream: TcpStream,
    mut caller: Caller,
    acceptor: Acceptor,
    router: Router,
) -> Result<()> {
    _ = make_prompt(&stream);
    let stream = match acceptor.0 {
        Some(configs) => {
            let handshake = async {
                let mut first = [0];
                if stream.peek(&mut first).await? > 0 && first != [TLS_HANDSHAKE] {
                    // Closing with the request unread would reset the connection, and lose the answer.
                    _ = stream.read(&mut vec![0; MAX_HEADER_BYTES]).await?;
                    stream.write_all(USE_TLS).await?;
                    bail!("it spoke in the clear");
                }
                configs.accept(stream).await
            };
            let (stream, node) = timeout(HEADER_TIMEOUT, handshake).await.context("it was too slow")??;
            caller.node = node.map(Arc::from);
            if caller.node.is_some() {
                caller.has_signed_in();
            }
            Either::Right(Box::new(stream))
        }
        None => Either::Left(stream),
    };
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(WRITE_TIMEOUT));
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(caller.clone());
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_header_size(MAX_HEADER_BYTES)
        .max_buf_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(Explained::new(Box::pin(stream))), service);
    _ = connection.with_upgrades().await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use axum::body::{Body, Bytes};
    use axum::routing::get;
    use futures_util::stream;
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn a_request_that_cannot_be_read_is_refused_in_json() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, Router::new(), Acceptor(None), 9));
        let long = format!("GET /{}", "x".repeat(MAX_HEADER_BYTES - 5));
        let many = format!("GET / HTTP/1.1\r\n{}\r\n", "a: b\r\n".repeat(101));
        let bad = "GET /a b c\r\n\r\n".into();
        for (request, status, reason) in [(long, 431, "limit"), (many, 431, "limit"), (bad, 400, "malformed")]
        {
            let (mut caller, mut answer) = (TcpStream::connect(address).await.unwrap(), String::new());
            caller.write_all(request.as_bytes()).await.unwrap();
            caller.read_to_string(&mut answer).await.unwrap();
            let (head, body) = answer.split_once("\r\n\r\n").unwrap();
            assert!(head.starts_with(&format!("HTTP/1.1 {status} ")), "{head}");
            assert!(head.ends_with(&format!("application/json\r\ncontent-length: {}", body.len())), "{head}");
            assert!(body.starts_with(&format!(r#"{{"event":"refused","reason":"{reason}","#)), "{body}");
        }
    }

    #[tokio::test]
    async fn an_answer_that_is_not_read_is_dropped() {
        let (sender, mut sent) = mpsc::unbounded_channel();
        let sender = Arc::new(Mutex::new(Some(sender)));
        let endless = move || async move {
            let sender = sender.lock().unwrap().take().unwrap();
            Body::from_stream(stream::repeat_with(move || {
                sender.send(()).map(|()| Bytes::from(vec![0; 1 << 20]))
            }))
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        caller.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        tokio::spawn(serve(listener, Router::new().route("/", get(endless)), Acceptor(None), 1));
        sent.recv().await.unwrap();
        tokio::time::pause();
        let dropped = async { while sent.recv().await.is_some() {} };
        timeout(1_000 * WRITE_TIMEOUT, dropped).await.expect("the answer is kept for ever");
    }
}
