//! The sockets of presence. They have their own thread and their own connections, and share no lock or queue
//! with edits, so no amount of presence can hold one up.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Error, Result, bail, ensure};
use axum::extract::ws::{Message, WebSocket};
use axum::extract::{Path, State, WebSocketUpgrade};
use axum::response::Response;
use axum::{Extension, Router, routing};
use bytes::Bytes;
use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, Stream, StreamExt};
use loft_access::Pass;
use loft_presence::{
    BEAT_INTERVAL, Card, Connection, Guest, Hello, Hub, MAX_NAME_CHARS, MAX_NEWS_BYTES, MAX_REPORT_BYTES,
    News, READ_INTERVAL, SEND_INTERVAL, SILENCE_TIMEOUT, VERSION, encode, presence_path,
};
use tokio::runtime::{Builder, Handle};
use tokio::time::{Instant, sleep, timeout};

use crate::http::Caller;
use crate::process::Node;
use crate::relay::door::Service;
use crate::relay::{Upstream, side};
use crate::socket::{self, HELLO_TIMEOUT};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// What a relay's hub calls whichever server it has.
const UPSTREAM: usize = 0;

pub struct Presence {
    node: Arc<Node>,
    /// Locked only on the presence thread.
    hub: Mutex<Hub>,
    /// Signals that the hub may no longer be deserted.
    arrivals: tokio::sync::Notify,
    thread: Handle,
}

/// Starts the presence thread.
pub fn start(node: &Arc<Node>) -> Result<Arc<Presence>> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let presence = Arc::new(Presence {
        node: node.clone(),
        hub: Mutex::default(),
        arrivals: Default::default(),
        thread: runtime.handle().clone(),
    });
    let run = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name("presence".into()).spawn(run)?;
    Ok(presence)
}

async fn upgrade(
    State(presence): State<Arc<Presence>>,
    Extension(caller): Extension<Caller>,
    Path(layout): Path<String>,
    upgrade: WebSocketUpgrade,
) -> Response {
    let bounded = upgrade
        .read_buffer_size(loft_link::READ_BUFFER_BYTES)
        .max_write_buffer_size(2 * MAX_NEWS_BYTES)
        .max_frame_size(MAX_REPORT_BYTES)
        .max_message_size(MAX_REPORT_BYTES);
    bounded.on_upgrade(|socket| async move {
        presence.thread.spawn(presence.clone().serve(caller, layout, socket));
    })
}

impl Presence {
    pub fn router(self: &Arc<Self>) -> Router {
        Router::new().route(&presence_path("{layout}"), routing::get(upgrade)).with_state(self.clone())
    }

    /// On a server: hears of the people of every other server.
    pub fn watch_servers(self: &Arc<Self>) {
        let (presence, mut listing) = (self.clone(), self.node.listing.subscribe());
        self.thread.spawn(async move {
            let mut watched = std::collections::BTreeMap::<String, tokio::task::JoinHandle<()>>::new();
            loop {
                let roster = listing.borrow_and_update().roster.clone();
                watched.retain(|_, task| !task.is_finished());
                for server in roster.present().filter(|&server| server != presence.node.seat()) {
                    watched.entry(roster.seats[server].name.clone()).or_insert_with_key(|name| {
                        tokio::spawn(presence.clone().keep_watching(server, name.clone()))
                    });
                }
                _ = listing.changed().await;
            }
        });
    }

    /// On a relay: tells its server of its own people, and hears of all others.
    pub fn follow(self: &Arc<Self>, mut upstream: Upstream) {
        let presence = self.clone();
        self.thread.spawn(async move {
            loop {
                let connection = presence.hub().admit_server(UPSTREAM);
                let say = || presence.news_for_node(connection);
                let hear = |news: String| {
                    presence.hub().hear(UPSTREAM, serde_json::from_str(&news)?).map_err(Error::msg)
                };
                side::visit(&presence.node, &mut upstream, Service::Presence, say, hear).await;
                presence.hub().forget(UPSTREAM);
            }
        });
    }

    /// On a server: the other end of [`follow`](Self::follow).
    pub async fn serve_relay(
        self: Arc<Self>,
        sink: SplitSink<WebSocket, Message>,
        source: impl Stream<Item = Result<Bytes>> + Unpin + Send + 'static,
    ) -> Result<Infallible> {
        let thread = self.thread.clone();
        let serve = thread.spawn(async move {
            let connection = self.hub().admit_relay();
            let hear = |news: String| {
                self.arrivals.notify_waiters();
                self.hub().hear_relay(connection, serde_json::from_str(&news)?).map_err(Error::msg)
            };
            let ended = side::exchange(sink, source, || self.news_for_node(connection), hear).await;
            self.hub().close(connection);
            ended
        });
        serve.await?
    }

    fn news_for_node(&self, connection: Connection) -> Result<Option<String>> {
        let news = self.hub().news(connection).map_err(Error::msg)?;
        Ok((!news.is_empty()).then(|| encode(&news)))
    }

    fn hub(&self) -> MutexGuard<'_, Hub> {
        self.hub.lock().expect("a panic ends the process")
    }

    async fn serve(self: Arc<Self>, caller: Caller, layout: String, socket: WebSocket) {
        let (mut sink, mut source) = socket.split();
        let error = match self.greet(&caller, &layout, &mut source).await {
            Ok((connection, pass)) => {
                let Err(error) = tokio::select! {
                    ended = self.write(connection, &mut sink) => ended,
                    ended = self.read(connection, &mut source) => ended,
                    denied = self.node.gate.ended(&pass.user) => Err(denied.into()),
                };
                self.hub().close(connection);
                error
            }
            Err(error) => error,
        };
        tracing::debug!("presence from {} ended: {error}", caller.address);
        // A node that cannot tell yet has refused nobody. The caller dials another.
        let is_passing = matches!(error.downcast_ref(), Some(loft_access::Denied::Unavailable(_)));
        let farewell = encode(&News { refused: (!is_passing).then(|| error.to_string()), ..News::default() });
        if let Ok(Ok(())) = timeout(HELLO_TIMEOUT, sink.send(farewell.into())).await {
            socket::close(sink.reunite(source).expect("they are the halves of one socket")).await;
        }
    }

    async fn greet(
        &self,
        caller: &Caller,
        layout: &str,
        source: &mut SplitStream<WebSocket>,
    ) -> Result<(Connection, Pass)> {
        let Node { cluster, gate, me, .. } = &*self.node;
        let hello = Hello::decode(next(source, HELLO_TIMEOUT).await?.to_text()?).map_err(Error::msg)?;
        crate::access::await_for_hello(gate, &hello.secret).await?;
        let pass = gate.connect(caller, &hello.secret, layout)?;
        let connection = match hello.guest {
            Guest::Server(name) => {
                gate.admit_node(caller, &hello.secret, layout, &name)?;
                let seat = self.node.listing().seat_of(&name)?;
                self.hub().admit_server(seat)
            }
            Guest::Person { id, visit, name, writer, tint } => {
                // Only the holder of the cluster's secret, who has no name, may choose one.
                let name = match pass.user.claims {
                    Some(_) => {
                        pass.user.check_writers(&[writer])?;
                        pass.user.name.chars().take(MAX_NAME_CHARS).collect()
                    }
                    None => name,
                };
                let id = gate.own_number(&pass.user, id);
                let card = Card { id, visit, name, writer, tint, site: cluster.nodes[*me].site.clone() };
                self.arrivals.notify_waiters();
                self.hub().admit_person(card).map_err(Error::msg)?
            }
        };
        Ok((connection, pass))
    }

    async fn read(&self, connection: Connection, source: &mut SplitStream<WebSocket>) -> Result<Infallible> {
        loop {
            match next(source, SILENCE_TIMEOUT).await? {
                Message::Text(frame) => {
                    self.hub().report(connection, serde_json::from_str(&frame)?).map_err(Error::msg)?;
                }
                Message::Ping(_) | Message::Pong(_) => {}
                Message::Binary(_) => bail!("a binary frame, where all are text"),
                Message::Close(_) => bail!("the connection closed"),
            }
            sleep(READ_INTERVAL).await;
        }
    }

    async fn write(
        &self,
        connection: Connection,
        sink: &mut SplitSink<WebSocket, Message>,
    ) -> Result<Infallible> {
        let mut beat_due = Instant::now();
        loop {
            let news = self.hub().news(connection).map_err(Error::msg)?;
            if !news.is_empty() || Instant::now() >= beat_due {
                timeout(SILENCE_TIMEOUT, sink.send(encode(&news).into())).await??;
                beat_due = Instant::now() + BEAT_INTERVAL;
            }
            if news.is_empty() && self.hub().is_deserted() {
                _ = tokio::time::timeout_at(beat_due, self.arrivals.notified()).await;
            } else {
                sleep(SEND_INTERVAL).await;
            }
        }
    }

    async fn keep_watching(self: Arc<Self>, server: usize, name: String) {
        while !self.node.listing().roster.is_done_with(&name) {
            let Err(error) = self.watch(server).await;
            tracing::debug!("no presence from {}: {error}", self.node.listing().server(server).name);
            self.hub().forget(server);
            sleep(RETRY_DELAY).await;
        }
    }

    /// Hears of another server's people until the connection fails.
    async fn watch(&self, server: usize) -> Result<Infallible> {
        let cluster = &self.node.cluster;
        let (address, path) = (&self.node.listing().server(server).address, presence_path(&cluster.layout));
        let config = loft_link::frames_up_to(MAX_NEWS_BYTES);
        let mut socket = self.node.connector.dial(address, &path, config).await?;
        let guest = Guest::Server(self.node.name().into());
        let mut frame = encode(&Hello { version: VERSION, secret: cluster.secret.clone(), guest });
        loop {
            timeout(SILENCE_TIMEOUT, socket.send(frame.into())).await??;
            let beat_due = Instant::now() + BEAT_INTERVAL;
            while Instant::now() < beat_due {
                let news: News = serde_json::from_str(next(&mut socket, SILENCE_TIMEOUT).await?.to_text()?)?;
                ensure!(!self.node.cuts.is_cut(server), "the link is cut");
                if let Some(reason) = news.refused {
                    bail!("it refused: {reason}");
                }
                self.hub().hear(server, news).map_err(Error::msg)?;
            }
            frame = "[]".into();
        }
    }
}

async fn next<M, E: std::error::Error + Send + Sync + 'static>(
    source: &mut (impl Stream<Item = Result<M, E>> + Unpin),
    patience: Duration,
) -> Result<M> {
    Ok(timeout(patience, source.next()).await.context("silence")?.context("the connection closed")??)
}
