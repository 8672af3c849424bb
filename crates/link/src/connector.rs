//! Calls and WebSockets to a cluster's nodes. They go straight there, and show the secret to no proxy.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use futures_util::{StreamExt, stream};
use loft_cluster::{ClusterFile, Role};
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use rustls::pki_types::ServerName;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::tungstenite::Error;
use tokio_tungstenite::tungstenite::protocol::{self, WebSocketConfig};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};
use tokio_util::either::Either;

use crate::prompt::make_prompt;
use crate::roaming::Roaming;
use crate::tap::Tapped;
use crate::tcp;
use crate::tls::{Certificate, check_plain, client_config, host_of};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Less than a node waits for a connection's next request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// A call gives up on a server that has been [silent](Connector::silence) for this long.
const CALL_PATIENCE: Duration = Duration::from_secs(15);
/// A WebSocket's read buffer. It is small, because the library clears all of it before each read.
pub const READ_BUFFER_BYTES: usize = 8 << 10;

/// An open WebSocket to a node.
pub type Socket = WebSocketStream<Tapped<Either<Roaming, Box<TlsStream<Roaming>>>>>;

/// Reaches the nodes of one cluster, as the holder of its file. Clones share their connections.
#[derive(Clone)]
pub struct Connector {
    cluster: Arc<ClusterFile>,
    tls: Option<TlsConnector>,
    http: reqwest::Client,
    is_for_bulk: bool,
    is_waking: Arc<AtomicBool>,
}

/// The context of a [call](Connector::call)'s error if no server refused it, so that it may succeed later.
#[derive(Debug)]
pub struct Unanswered;

impl std::fmt::Display for Unanswered {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("no server could answer")
    }
}

impl Connector {
    /// For a client.
    pub fn new(cluster: &ClusterFile) -> Result<Self> {
        Self::showing(cluster, None)
    }

    /// For a node, which has a certificate if its cluster has an authority.
    pub fn showing(cluster: &ClusterFile, own: Option<&Certificate>) -> Result<Self> {
        cluster.nodes.iter().try_for_each(|node| check_plain(cluster.tls.as_ref(), &node.address))?;
        let config = client_config(cluster.authority(), own)?;
        let http = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(HANDSHAKE_TIMEOUT)
            .pool_idle_timeout(IDLE_TIMEOUT)
            .tls_backend_preconfigured(config.clone());
        let tls = cluster.authority().map(|_| Arc::new(config).into());
        Ok(Self {
            cluster: Arc::new(cluster.clone()),
            tls,
            http: http.build()?,
            is_for_bulk: false,
            is_waking: Arc::new(true.into()),
        })
    }

    /// One whose WebSockets keep the host's congestion control, which does better with large messages on a lossy link.
    pub fn for_bulk(&self) -> Self {
        Self { is_for_bulk: true, ..self.clone() }
    }

    /// Sets whether its WebSockets wake a server that rests, as they do at first. Clones share this.
    pub fn set_waking(&self, is_waking: bool) {
        self.is_waking.store(is_waking, Relaxed);
    }

    /// The same for another layout at the same addresses.
    pub fn for_layout(&self, layout: &str) -> Self {
        Self {
            cluster: Arc::new(ClusterFile {
                layout: layout.into(),
                shortcut: None,
                ..self.cluster().clone()
            }),
            ..self.clone()
        }
    }

    pub(crate) fn tls_config(&self) -> Option<Arc<rustls::ClientConfig>> {
        self.tls.as_ref().map(|tls| tls.config().clone())
    }

    /// The cluster file that it was made from.
    pub fn cluster(&self) -> &ClusterFile {
        &self.cluster
    }

    /// One node.
    pub fn at(&self, address: &str) -> Endpoint<'_> {
        Endpoint { connector: self, base: self.cluster.page_at(address) }
    }

    /// A request that shows no secret, for passing on a caller's. `path` is whole, from its first `/`.
    pub fn bare_request(&self, method: Method, address: &str, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.cluster.origin_at(address)))
    }

    /// Asks the servers of a site, or of all sites, in turn until one can answer. A `POST` goes to the next only
    /// if it had no effect. If another request is refused for what its first try may have done, the error says so.
    /// An answer that is not a success becomes an error, in the server's words. A server may take as long
    /// as it needs, unless it falls silent.
    pub async fn call(
        &self,
        site: Option<&str>,
        request: impl Fn(Endpoint) -> RequestBuilder,
    ) -> Result<Response> {
        let nodes =
            site.map_or_else(|| Ok(self.cluster.nodes.iter().collect()), |it| self.cluster.nodes_at(it));
        let mut problem = anyhow!("the cluster file lists none");
        let (mut may_have_acted, mut is_explained) = (None, false);
        for node in nodes?.into_iter().filter(|node| node.role == Role::Server) {
            let request = request(self.at(&node.address)).build()?;
            let (may_repeat, acts) = (request.method().is_idempotent(), !request.method().is_safe());
            let answer = tokio::select! {
                answer = self.http.execute(request) => answer.map_err(|error| (error.is_connect(), error)),
                error = self.silence(&node.address, CALL_PATIENCE) => Err((false, error)),
            };
            let cause = match answer.map(|answer| self.until_silence(&node.address, answer)) {
                Ok(answer) if answer.status().is_success() => return Ok(answer),
                Ok(answer) => {
                    let status = answer.status();
                    let text = answer.text().await.ok().filter(|text| !text.is_empty());
                    let text = text.map_or_else(|| status.to_string(), message_in);
                    if let (Some(first), StatusCode::CONFLICT | StatusCode::NOT_FOUND) =
                        (may_have_acted, status)
                    {
                        bail!(
                            "{} refused a repeat: {}\n{first} did not answer, and may have acted on the request: look before you try again",
                            node.name,
                            text.trim_end()
                        );
                    }
                    if status != StatusCode::SERVICE_UNAVAILABLE {
                        bail!("{}", text.trim_end());
                    }
                    is_explained = true;
                    text
                }
                Err((is_unsent, error)) if may_repeat || is_unsent => {
                    may_have_acted = may_have_acted.or((acts && !is_unsent).then_some(&node.name));
                    // A server's own words say more than another's silence.
                    if is_explained {
                        continue;
                    }
                    anyhow!(error).root_cause().to_string()
                }
                Err((_, error)) => bail!(
                    "{} did not answer, and may have acted on the request: {}",
                    node.name,
                    anyhow!(error).root_cause()
                ),
            };
            problem = anyhow!("{} at {}: {}", node.name, node.address, cause.trim_end());
        }
        Err(problem.context(Unanswered))
    }

    /// Waits until a node has answered nothing at all for a while. A long request alone cannot tell a frozen one from a busy one.
    pub fn silence(&self, address: &str, patience: Duration) -> impl Future<Output = reqwest::Error> + use<> {
        let (connector, address) = (self.clone(), address.to_owned());
        async move {
            let mut unanswered = Duration::ZERO;
            loop {
                sleep(PROBE_INTERVAL).await;
                let probe = connector.at(&address).get("nodes").timeout(PROBE_TIMEOUT).send();
                // In a task, since nothing polls this future while the caller is slow to read.
                let timed = tokio::spawn(async { (Instant::now(), probe.await, Instant::now()) });
                match timed.await {
                    Ok((start, Err(error), end)) if error.is_timeout() || error.is_connect() => {
                        unanswered += PROBE_INTERVAL + (end - start).min(PROBE_TIMEOUT);
                        if unanswered >= patience {
                            return error;
                        }
                    }
                    _ => unanswered = Duration::ZERO,
                }
            }
        }
    }

    /// The same answer, whose body fails if the node falls silent between two pieces.
    fn until_silence(&self, address: &str, answer: Response) -> Response {
        let (connector, address) = (self.clone(), address.to_owned());
        let (status, headers) = (answer.status(), answer.headers().clone());
        let pieces = stream::unfold(Box::pin(answer.bytes_stream()), move |mut pieces| {
            let silence = connector.silence(&address, CALL_PATIENCE);
            async move {
                let piece = tokio::select! {
                    piece = pieces.next() => piece?,
                    error = silence => Err(error),
                };
                Some((piece, pieces))
            }
        });
        let mut watched = axum::http::Response::new(reqwest::Body::wrap_stream(pieces));
        (*watched.status_mut(), *watched.headers_mut()) = (status, headers);
        watched.into()
    }

    /// Opens a WebSocket. `path` is whole, from its first `/`.
    pub async fn dial(&self, address: &str, path: &str, config: WebSocketConfig) -> Result<Socket, Error> {
        check_plain(self.cluster.tls.as_ref(), address).map_err(io::Error::other)?;
        let mut stream = tcp::connect(address).await?;
        if self.is_for_bulk { stream.set_nodelay(true) } else { make_prompt(&stream) }?;
        let upgrade = async {
            if let Some(shortcut) = self.cluster.shortcut {
                crate::shortcut::write(
                    &mut stream,
                    crate::Knock { shortcut, wakes: self.is_waking.load(Relaxed) },
                )
                .await?;
            }
            let stream = Roaming::new(stream);
            let stream = match &self.tls {
                Some(tls) => {
                    let host = ServerName::try_from(host_of(address).to_owned()).map_err(io::Error::other)?;
                    Either::Right(Box::new(tls.connect(host, stream).await?))
                }
                None => Either::Left(stream),
            };
            let stream = Tapped::new(stream, protocol::Role::Client);
            // The stream is what it is by now, so the scheme has no effect.
            Ok(client_async_with_config(format!("ws://{address}{path}"), stream, Some(config)).await?.0)
        };
        timeout(HANDSHAKE_TIMEOUT, upgrade).await.map_err(|_| tcp::no_answer())?
    }
}

/// Where a WebSocket's own end is, and its other.
pub fn ends_of(socket: &Socket) -> io::Result<[std::net::SocketAddr; 2]> {
    socket.get_ref().inspect(|stream| {
        let stream = match stream {
            Either::Left(plain) => plain.get_ref()?,
            Either::Right(tls) => tls.get_ref().0.get_ref()?,
        };
        Ok([stream.local_addr()?, stream.peer_addr()?])
    })
}

/// For [`Connector::dial`]: a WebSocket that takes no frame or message larger than this.
pub fn frames_up_to(max_bytes: usize) -> WebSocketConfig {
    WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_frame_size(Some(max_bytes))
        .max_message_size(Some(max_bytes))
}

/// What a refusal says. It is plain text, or an object with a message.
pub fn message_in(refusal: String) -> String {
    let object: serde_json::Value = serde_json::from_str(&refusal).unwrap_or_default();
    object["message"].as_str().map_or(refusal, String::from)
}

/// Starts signed-in requests to one node. Paths are under `/layouts/<name>/`.
pub struct Endpoint<'a> {
    connector: &'a Connector,
    base: String,
}

impl Endpoint<'_> {
    /// The same node, with paths under `/`.
    pub fn root(mut self) -> Self {
        self.base.truncate(self.base.len() - format!("layouts/{}/", self.connector.cluster.layout).len());
        self
    }

    /// A request with any method.
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let Connector { http, cluster, .. } = self.connector;
        http.request(method, format!("{}{path}", self.base)).bearer_auth(&cluster.secret)
    }

    /// A `GET` request.
    pub fn get(&self, path: &str) -> RequestBuilder {
        self.request(Method::GET, path)
    }

    /// A `POST` request.
    pub fn post(&self, path: &str) -> RequestBuilder {
        self.request(Method::POST, path)
    }

    /// A `PUT` request.
    pub fn put(&self, path: &str) -> RequestBuilder {
        self.request(Method::PUT, path)
    }

    /// A `DELETE` request.
    pub fn delete(&self, path: &str) -> RequestBuilder {
        self.request(Method::DELETE, path)
    }
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::body::Body;
    use axum::routing::get;
    use tokio::net::TcpListener;

    use super::*;

    /// Far longer than any call here should take.
    const HANG: Duration = Duration::from_secs(120);

    async fn server(router: Router) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(crate::serve(listener, router, crate::Acceptor(None), 99));
        address
    }

    /// It has begun one answer, and gives no other.
    async fn frozen() -> String {
        let begun =
            async || Body::from_stream(stream::iter([io::Result::Ok("a start")]).chain(stream::pending()));
        let router = Router::new().route("/layouts/main/begun", get(begun));
        server(router.fallback(std::future::pending::<()>)).await
    }

    fn connector(addresses: &[String]) -> Connector {
        let node = |it| serde_json::json!({"name": it, "site": "a", "role": "server", "address": it});
        let nodes = Vec::from_iter(addresses.iter().map(node));
        let file =
            serde_json::json!({"cluster": "test", "layout": "main", "secret": "secret", "nodes": nodes});
        Connector::new(&serde_json::from_value(file).unwrap()).unwrap()
    }

    #[tokio::test]
    async fn a_repeat_that_is_refused_says_that_its_first_try_may_have_acted() {
        let router = Router::new().fallback(async || (StatusCode::CONFLICT, "it is there"));
        let connector = connector(&[frozen().await, server(router).await]);
        let doubts = async |method: Method| {
            let error = connector.call(None, |node| node.request(method.clone(), "any")).await.unwrap_err();
            error.to_string().contains("may have acted")
        };
        assert_eq!(tokio::join!(doubts(Method::PUT), doubts(Method::GET)), (true, false));
    }

    #[tokio::test]
    async fn a_call_ends_if_its_server_freezes_and_not_if_that_is_only_slow() {
        let slow = async || sleep(CALL_PATIENCE + 2 * PROBE_TIMEOUT).await;
        let router = Router::new().route("/layouts/main/slow", get(slow)).fallback(async || "well");
        let connector = connector(&[frozen().await, server(router).await]);
        let text = async |method: Method, path: &str| {
            let answer = connector.call(None, |node| node.request(method.clone(), path)).await?;
            anyhow::Ok(answer.text().await?)
        };
        let calls = async {
            tokio::join!(
                text(Method::GET, "any"),
                text(Method::GET, "slow"),
                text(Method::POST, "any"),
                text(Method::GET, "begun")
            )
        };
        let (read, slow, change, begun) = timeout(HANG, calls).await.expect("a call hangs");
        assert_eq!([read.unwrap(), slow.unwrap()], ["well", ""]);
        assert!(change.unwrap_err().to_string().contains("may have acted") && begun.is_err());
    }
}
