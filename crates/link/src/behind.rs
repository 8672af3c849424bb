//! Reaching a process that has no port of its own, from its parent, which has.
//!
//! The socket is in Linux's abstract namespace, so it leaves no file. Each end checks the other's process id.

use std::io::{Error, Result};
use std::net::SocketAddr;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::Request;
use axum::response::Response;
use axum::{Extension, Router};
use futures_util::future::BoxFuture;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixListener, UnixStream};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

use crate::roaming::Roaming;
use crate::{Acceptor, Caller, shortcut, warn_sparingly};

/// What each connection starts with.
#[derive(Serialize, Deserialize)]
struct Introduction {
    news: u64,
    guest: Guest,
}

#[derive(Serialize, Deserialize)]
enum Guest {
    /// The parent speaks for this caller.
    PassedOn { address: SocketAddr, called: Option<SocketAddr>, node: Option<Arc<str>>, is_spare: bool },
    /// The caller's own connection follows.
    HandedOver,
    /// A caller is about to come. One byte answers that the child will be there for it.
    Herald,
}

fn check_peer(stream: &UnixStream, pid: u32) -> Result<()> {
    let is_expected = stream.peer_cred()?.pid().is_some_and(|found| found.unsigned_abs() == pid);
    is_expected.then_some(()).ok_or_else(|| Error::other("another process is at the socket"))
}

/// How a parent reaches a child.
pub struct Child {
    /// The name of its socket.
    pub socket: String,
    /// Its process.
    pub pid: u32,
    /// The number of the last news that it must have before it answers.
    pub news: u64,
}

impl Child {
    async fn introduce(&self, guest: Guest) -> Result<UnixStream> {
        let mut stream = UnixStream::connect(format!("\0{}", self.socket)).await?;
        check_peer(&stream, self.pid)?;
        let text = serde_json::to_vec(&Introduction { news: self.news, guest })?;
        stream.write_all(&[&(text.len() as u32).to_be_bytes()[..], &text].concat()).await?;
        Ok(stream)
    }

    /// Connects on behalf of a caller.
    pub async fn open(&self, &Caller { address, called, ref node, is_spare, .. }: &Caller) -> Result<Inward> {
        self.introduce(Guest::PassedOn { address, called, node: node.clone(), is_spare }).await.map(Inward)
    }

    /// Returns once the child is sure to stay for a caller, or has ended.
    pub async fn rouse(&self) -> Result<()> {
        self.introduce(Guest::Herald).await?.read_u8().await.map(drop)
    }

    pub(crate) async fn hand_over(&self, stream: TcpStream) -> Result<()> {
        shortcut::hand_over(&self.introduce(Guest::HandedOver).await?, stream).await
    }
}

/// The parent's end of one connection.
pub struct Inward(UnixStream);

impl Inward {
    /// Sends one request. Both bodies are streamed.
    pub async fn send(self, request: Request) -> hyper::Result<Response> {
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(self.0)).await?;
        tokio::spawn(connection);
        Ok(sender.send_request(request).await?.map(Body::new))
    }

    /// Opens a WebSocket.
    pub async fn dial(self, path: &str, config: WebSocketConfig) -> Result<WebSocketStream<UnixStream>> {
        let opened = client_async_with_config(format!("ws://child{path}"), self.0, Some(config)).await;
        Ok(opened.map_err(Error::other)?.0)
    }
}

/// Serves `router` to this process's parent, and to the callers that it hands over. `heard` is the number of its last news.
/// It answers [`Child::rouse`] once `roused` has returned.
pub fn serve_behind(
    socket: &str,
    router: Router,
    acceptor: Acceptor,
    max_connections: usize,
    heard: watch::Receiver<u64>,
    roused: impl Fn() -> BoxFuture<'static, ()> + Send + Sync + 'static,
) -> Result<()> {
    let (listener, parent) =
        (UnixListener::bind(format!("\0{socket}"))?, std::os::unix::process::parent_id());
    let places = Arc::new(Semaphore::new(Semaphore::MAX_PERMITS));
    let (handed_over, mut taken) = mpsc::channel(1);
    let accept =
        move |cx: &mut std::task::Context| taken.poll_recv(cx).map(|it| Ok(it.expect("its sender lasts")));
    tokio::spawn(crate::listener::serve_each(
        accept,
        router.clone(),
        acceptor,
        max_connections,
        shortcut::no_shortcuts(),
    ));
    let router = crate::lingering::lingering(router);
    let converse = async move |mut stream: UnixStream| {
        check_peer(&stream, parent)?;
        let mut text = vec![0; stream.read_u32().await? as usize];
        stream.read_exact(&mut text).await?;
        let Introduction { news, guest } = serde_json::from_slice(&text)?;
        if let Guest::Herald = guest {
            roused().await;
            return Ok(stream.write_u8(0).await?);
        }
        heard.clone().wait_for(|&heard| heard >= news).await?;
        let Guest::PassedOn { address, called, node, is_spare } = guest else {
            let own = shortcut::take_over(&stream).await?;
            let address = own.peer_addr()?;
            return Ok(handed_over.send((own, address)).await?);
        };
        let mut caller = Caller::of_node(address, String::new(), places.clone().acquire_owned().await?);
        (caller.called, caller.node, caller.is_spare) = (called, node, is_spare);
        let service = TowerToHyperService::new(tower::Layer::layer(&Extension(caller), router.clone()));
        let connection = hyper::server::conn::http1::Builder::new()
            .serve_connection(TokioIo::new(Roaming::new(stream)), service);
        anyhow::Ok(connection.with_upgrades().await?)
    };
    let converse = Arc::new(converse);
    tokio::spawn(async move {
        loop {
            let converse = converse.clone();
            match listener.accept().await {
                Ok((stream, _)) => _ = tokio::spawn(async move { converse(stream).await }),
                Err(error) => {
                    warn_sparingly(format_args!("cannot accept a connection: {error}"));
                    tokio::time::sleep(crate::listener::ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    });
    Ok(())
}
