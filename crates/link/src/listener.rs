//! A node's one port. Before it signs in, a caller gets a few kilobytes, a few seconds, a share of the connections
//! and a share of one thread. A node that has all the connections it can take still says how it is.

use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::header::CONTENT_TYPE;
use axum::http::{Request, StatusCode};
use axum::response::{IntoResponse, Response};
use futures_util::{FutureExt, TryFutureExt, pending, poll};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_tungstenite::tungstenite::protocol::Role;
use tokio_util::either::Either;

use crate::prompt::make_prompt;
use crate::roaming::Roaming;
use crate::shortcut::{self, Shortcuts};
use crate::sparing::warn_sparingly;
use crate::strangers::{Evictable, Eviction, MAX_STRANGERS, Stranger, Strangers};
use crate::tap::{Tap, Tapped};
use crate::tls::Acceptor;
use crate::unread::Explained;

pub(crate) const MAX_HEADER_BYTES: usize = 32 << 10;
/// For the TLS handshake, and again for each request's headers.
const HEADER_TIMEOUT: Duration = Duration::from_secs(5);
/// A caller that takes nothing for this long is hung up on, which frees all that waits to be sent to it.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long an evicted connection may take to give up its place.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Connections beyond the limit, each for one request that [asks how the node is](asks_for_status).
const SPARE_CONNECTIONS: usize = 32;
const NO_ROOM: &str = "{\"event\":\"refused\",\"reason\":\"unavailable\",\"message\":\"the node is at its limit of connections\"}\n";
const TLS_HANDSHAKE: u8 = 22;
const USE_TLS: &[u8] = b"HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain\r\nConnection: close\r\n\r\n\
                         This node uses TLS: use https://, or a cluster file that has its authority.\n";

/// The other end of a connection, which counts as open until every clone of this is dropped.
#[derive(Clone)]
pub struct Caller {
    /// Where it calls from.
    pub address: SocketAddr,
    /// The address here that it called by TCP.
    pub called: Option<SocketAddr>,
    /// The name in its certificate, if it showed one that the cluster's authority had signed.
    pub node: Option<Arc<str>>,
    /// Whether the node was at its limit of connections.
    pub is_spare: bool,
    /// For when it has become a WebSocket.
    pub tap: Tap,
    seat: Arc<Seat>,
}

struct Seat {
    _place: OwnedSemaphorePermit,
    as_stranger: Mutex<Option<Stranger>>,
    eviction: Arc<Eviction>,
    turn: Mutex<Turn>,
}

/// Of all the connections that have shown neither a token nor a secret, one is worked on at a time.
enum Turn {
    Awaited,
    Taken { _permit: OwnedSemaphorePermit },
    Needless,
}

impl Seat {
    /// Works on the connection, taking a turn for each step while it needs one.
    async fn work<T>(&self, turns: Arc<Semaphore>, connection: impl Future<Output = T>) -> T {
        let (mut connection, turn) =
            (pin!(connection), || self.turn.lock().expect("a panic ends the process"));
        let pass = |next: Turn| {
            let mut turn = turn();
            if !matches!(*turn, Turn::Needless) {
                *turn = next;
            }
        };
        while !matches!(*turn(), Turn::Needless) {
            pass(Turn::Taken { _permit: turns.clone().acquire_owned().await.expect("it is never closed") });
            let step = poll!(&mut connection);
            pass(Turn::Awaited);
            match step {
                Poll::Ready(ended) => return ended,
                Poll::Pending => pending!(),
            }
        }
        connection.await
    }
}

impl Caller {
    pub(crate) fn of_node(address: SocketAddr, name: String, place: OwnedSemaphorePermit) -> Self {
        let (as_stranger, eviction) = Default::default();
        let seat = Seat { _place: place, as_stranger, eviction, turn: Mutex::new(Turn::Needless) };
        Self {
            address,
            called: None,
            node: Some(name.into()),
            is_spare: false,
            tap: Tap::default(),
            seat: Arc::new(seat),
        }
    }

    /// Puts this connection ahead of strangers', though it still counts against its address.
    pub fn has_shown_token(&self) {
        self.seat.eviction.note_token();
        *self.seat.turn.lock().expect("a panic ends the process") = Turn::Needless;
    }

    /// Stops counting this connection against its address.
    pub fn has_signed_in(&self) {
        self.has_shown_token();
        self.seat.as_stranger.lock().expect("a panic ends the process").take();
    }
}

/// So many connections, and the strangers among them.
struct Room {
    places: Arc<Semaphore>,
    strangers: Strangers,
}

impl Room {
    fn new(connections: usize) -> Self {
        Self { places: Arc::new(Semaphore::new(connections)), strangers: Strangers::default() }
    }

    async fn place_for(&self, address: IpAddr) -> Option<(OwnedSemaphorePermit, &Strangers)> {
        let mut place = self.places.clone().try_acquire_owned().ok();
        if place.is_none() && self.strangers.evict_for(address) {
            place = timeout(EVICTION_TIMEOUT, self.places.clone().acquire_owned()).await.ok()?.ok();
        }
        Some((place?, &self.strangers))
    }
}

fn asks_for_status(path: &str) -> bool {
    matches!(Vec::from_iter(path.split('/'))[..], ["", "metrics"] | ["", "layouts", _, "status" | "metrics"])
}

/// Serves `router` for ever. Each request carries its [`Caller`] as an extension.
pub async fn serve(listener: TcpListener, router: Router, acceptor: Acceptor, max_connections: usize) {
    serve_with_shortcuts(listener, router, acceptor, max_connections, shortcut::no_shortcuts()).await
}

/// The same, but for the connections that a shortcut leads elsewhere.
pub async fn serve_with_shortcuts(
    listener: TcpListener,
    router: Router,
    acceptor: Acceptor,
    max_connections: usize,
    shortcuts: Shortcuts,
) {
    serve_each(|cx| listener.poll_accept(cx), router, acceptor, max_connections, shortcuts).await
}

pub(crate) async fn serve_each(
    mut accept: impl FnMut(&mut std::task::Context) -> Poll<std::io::Result<(TcpStream, SocketAddr)>>,
    router: Router,
    acceptor: Acceptor,
    max_connections: usize,
    shortcuts: Shortcuts,
) {
    let (room, spare_room) = (Room::new(max_connections), Room::new(SPARE_CONNECTIONS));
    let (turns, router) = (Arc::new(Semaphore::new(1)), crate::lingering::lingering(router));
    for number in 0.. {
        let (stream, address) = match poll_fn(&mut accept).await {
            Ok(accepted) => accepted,
            Err(error) => {
                warn_sparingly(format_args!("cannot accept a connection: {error}"));
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let mut place = room.place_for(address.ip()).await;
        let is_spare = place.is_none();
        if is_spare {
            warn_sparingly(format_args!("no room for {address}: {max_connections} connections are open"));
            place = spare_room.place_for(address.ip()).await;
        }
        let Some((place, strangers)) = place else { continue };
        let eviction = Arc::<Eviction>::default();
        let Some(as_stranger) = strangers.admit(address.ip(), number, eviction.clone()) else {
            warn_sparingly(format_args!("refused {address}: {MAX_STRANGERS} from there are open"));
            continue;
        };
        let (as_stranger, turn) = (Mutex::new(Some(as_stranger)), Mutex::new(Turn::Awaited));
        let seat = Arc::new(Seat { _place: place, as_stranger, eviction: eviction.clone(), turn });
        let caller = Caller {
            address,
            called: stream.local_addr().ok(),
            node: None,
            is_spare,
            tap: Tap::default(),
            seat: seat.clone(),
        };
        let (connection, turns) =
            (converse(stream, caller, acceptor.clone(), router.clone(), shortcuts.clone()), turns.clone());
        let evicted = poll_fn(move |cx| eviction.check(cx).map_or(Poll::Ready(()), |()| Poll::Pending));
        tokio::spawn(async move {
            tokio::select! {
                ended = seat.work(turns, connection) => if let Err(error) = ended {
                    warn_sparingly(format_args!("no TLS with {address}: {error:#}"));
                },
                () = evicted => warn_sparingly(format_args!("hung up on {address}, to make room")),
            }
        });
    }
}

/// Whoever is hung up on asks another node, unless the request may have had an effect. So such a one is told that it had none.
async fn turn_away(request: Request<Incoming>) -> Result<Response> {
    ensure!(!request.method().is_idempotent(), "there is no room for it");
    // Closing with the body unread would reset the connection, which can lose the answer.
    _ = timeout(HEADER_TIMEOUT, to_bytes(Body::new(request.into_body()), MAX_HEADER_BYTES)).await;
    Ok((StatusCode::SERVICE_UNAVAILABLE, [(CONTENT_TYPE, "application/json")], NO_ROOM).into_response())
}

/// Fails only in the TLS handshake.
async fn converse(
    mut stream: TcpStream,
    mut caller: Caller,
    acceptor: Acceptor,
    router: Router,
    shortcuts: Shortcuts,
) -> Result<()> {
    let Ok(Ok(knock)) = timeout(HEADER_TIMEOUT, shortcut::read(&mut stream)).await else { return Ok(()) };
    if let Some(knock) = knock
        && let Some(child) = shortcuts(knock).await
    {
        _ = timeout(HEADER_TIMEOUT, child.hand_over(stream)).await;
        return Ok(());
    }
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
                configs.accept(Roaming::new(stream)).await
            };
            let (stream, node) = timeout(HEADER_TIMEOUT, handshake).await.context("it was too slow")??;
            caller.node = node.map(Arc::from);
            if caller.node.is_some() {
                caller.has_signed_in();
            }
            Either::Right(Box::new(stream))
        }
        None => Either::Left(Roaming::new(stream)),
    };
    let stream = Tapped::new(stream, Role::Server);
    caller.tap = stream.tap();
    // A WebSocket outlives this task.
    let mut stream = TimeoutWriter::new(Evictable(stream, caller.seat.eviction.clone()));
    stream.set_timeout(Some(WRITE_TIMEOUT));
    let router = TowerToHyperService::new(router);
    let is_spare = caller.is_spare;
    let service = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(caller.clone());
        match !is_spare || asks_for_status(request.uri().path()) {
            true => router.call(request).err_into().left_future(),
            false => turn_away(request).right_future(),
        }
    });
    let connection = http1::Builder::new()
        .keep_alive(!is_spare)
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
    use axum::Extension;
    use axum::body::Bytes;
    use axum::routing::get;
    use futures_util::stream;
    use tokio::net::TcpSocket;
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

    /// A node whose one route signs its caller in if the query says so, answers, and then keeps the connection as a
    /// WebSocket does.
    async fn node(max_connections: usize) -> SocketAddr {
        let keep = async |mut request: Request<Body>| {
            let caller: Caller = request.extensions_mut().remove().unwrap();
            match request.uri().query() {
                Some("user") => caller.has_signed_in(),
                Some("token") => caller.has_shown_token(),
                _ => {}
            }
            tokio::spawn(async move {
                let mut socket = TokioIo::new(hyper::upgrade::on(request).await.unwrap());
                _ = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await;
                drop(caller);
            });
            StatusCode::SWITCHING_PROTOCOLS
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, Router::new().route("/", get(keep)), Acceptor(None), max_connections));
        address
    }

    /// The connection, if it is answered.
    async fn call(node: SocketAddr, from: u8, path: &str) -> Option<TcpStream> {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, from], 0).into()).unwrap();
        let mut stream = socket.connect(node).await.ok()?;
        let request = format!("GET {path} HTTP/1.1\r\nconnection: upgrade\r\nupgrade: test\r\n\r\n");
        stream.write_all(request.as_bytes()).await.ok()?;
        stream.read_u8().await.ok().map(|_| stream)
    }

    #[tokio::test]
    async fn strangers_make_room_for_a_caller_from_another_address() {
        let (node, mut open) = (node(3).await, Vec::new());
        for path in ["/?user", "/?token", "/?token"] {
            open.push(call(node, 2, path).await.unwrap());
        }
        assert!(call(node, 2, "/").await.is_none());
        for _ in 0..2 {
            open.push(call(node, 3, "/?user").await.expect("strangers keep it out"));
        }
        assert!(call(node, 4, "/").await.is_none(), "a user was evicted");
    }

    #[tokio::test]
    async fn an_anonymous_stranger_makes_room_for_another_address_before_an_older_one_with_a_token() {
        let node = node(3).await;
        let _user = call(node, 2, "/?user").await.unwrap();
        let with_token = call(node, 2, "/?token").await.unwrap();
        let anonymous = call(node, 2, "/").await.unwrap();
        let _newcomer = call(node, 3, "/?user").await.expect("strangers keep it out");
        let ends = async |mut stream: TcpStream| _ = stream.read_to_end(&mut Vec::new()).await;
        tokio::select! {
            biased;
            () = ends(with_token) => panic!("the caller with a token was evicted"),
            () = ends(anonymous) => {}
        }
    }

    #[tokio::test]
    async fn a_full_node_says_that_a_request_to_change_something_had_no_effect() {
        let node = node(1).await;
        let _user = call(node, 2, "/?user").await.unwrap();
        let (mut caller, mut answer) = (TcpStream::connect(node).await.unwrap(), String::new());
        caller.write_all(b"POST / HTTP/1.1\r\ncontent-length: 2\r\n\r\n{}").await.unwrap();
        caller.read_to_string(&mut answer).await.unwrap();
        assert!(answer.starts_with("HTTP/1.1 503 ") && answer.ends_with(NO_ROOM), "{answer:?}");
    }

    #[tokio::test]
    async fn strangers_keep_out_no_user_who_shares_their_address() {
        let (node, mut open) = (node(3).await, Vec::new());
        for _ in 0..3 {
            open.push(call(node, 2, "/").await.unwrap());
        }
        for path in ["/?user", "/?token", "/?user"] {
            open.push(call(node, 2, path).await.expect("strangers keep a user out"));
        }
        assert!(call(node, 2, "/").await.is_none(), "a user was evicted");
    }

    /// A known issue. Until it has spoken, nothing tells the user from the strangers.
    #[tokio::test]
    #[should_panic(expected = "strangers have pushed the user out")]
    async fn a_user_who_is_slow_to_sign_in_is_not_pushed_out_by_a_flood_from_its_address() {
        let (node, mut open) = (node(3).await, Vec::new());
        let mut user = TcpStream::connect(node).await.unwrap();
        for _ in 0..3 {
            open.push(call(node, 1, "/").await);
        }
        _ = user.write_all(b"GET /?user HTTP/1.1\r\n\r\n").await;
        user.read_u8().await.expect("strangers have pushed the user out");
    }

    #[test]
    fn an_address_that_has_all_its_places_gives_up_its_oldest_stranger() {
        let (strangers, address) = (Strangers::default(), [127, 0, 0, 2].into());
        let evictions = Vec::from_iter((0..MAX_STRANGERS + 2).map(|_| Arc::<Eviction>::default()));
        let admit = |number: usize| strangers.admit(address, number as u64, evictions[number].clone());
        evictions[0].note_token();
        let _open = Vec::from_iter((0..=MAX_STRANGERS).map(|number| admit(number).expect("it is kept out")));
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        assert!((0..evictions.len()).filter(|&it| evictions[it].check(&mut context).is_err()).eq([1]));
        evictions.iter().for_each(|it| it.note_token());
        assert!(admit(MAX_STRANGERS + 1).is_none());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn strangers_together_keep_one_thread_busy() {
        static BUSY: Mutex<()> = Mutex::new(());
        let work = async || {
            let _alone = BUSY.try_lock().expect("two threads work for strangers");
            std::thread::sleep(Duration::from_millis(10));
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, Router::new().route("/", get(work)), Acceptor(None), 99));
        let answers = futures_util::future::join_all((2..22).map(|from| call(node, from, "/"))).await;
        assert!(answers.iter().all(Option::is_some));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_users_long_request_holds_up_no_newcomer() {
        let meeting = Arc::new(std::sync::Barrier::new(2));
        let meet = async move |Extension(caller): Extension<Caller>| {
            caller.has_shown_token();
            tokio::task::block_in_place(|| _ = meeting.wait());
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, Router::new().route("/", get(meet)), Acceptor(None), 99));
        let (one, other) = tokio::join!(call(node, 2, "/"), call(node, 2, "/"));
        assert!(one.is_some() && other.is_some());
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
