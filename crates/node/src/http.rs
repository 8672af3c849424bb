//! The node's one port. Before it shows the secret, a caller gets a few kilobytes and a few seconds.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State, WebSocketUpgrade};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Request, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::process::Node;
use crate::socket::{self, HELLO_TIMEOUT, Refusal};
use crate::status::{self, status_path};
use crate::{copies, peers};

const MAX_HEADER_BYTES: usize = 32 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The other end of a connection, which counts as open until every clone of this is dropped.
#[derive(Clone)]
pub struct Caller {
    pub address: SocketAddr,
    _place: Arc<OwnedSemaphorePermit>,
}

pub async fn serve(node: Arc<Node>, presence: Router, listener: TcpListener, max_connections: usize) {
    let router = Router::new()
        .route(&loft_wire::copy_path("{layout}"), get(copy))
        .route(&peers::peer_path("{layout}"), get(peer))
        .route(&status_path("{layout}"), get(status))
        .merge(loft_assets::router(&node.cluster, node.name()))
        .with_state(node.clone())
        .merge(presence);
    let places = Arc::new(Semaphore::new(max_connections));
    loop {
        let (stream, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                node.warn_sparingly(format_args!("cannot accept a connection: {error}"));
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let Ok(place) = places.clone().try_acquire_owned() else {
            node.warn_sparingly(format_args!("refused {address}: {max_connections} connections are open"));
            continue;
        };
        let caller = Caller { address, _place: Arc::new(place) };
        let router = TowerToHyperService::new(router.clone());
        let service = service_fn(move |mut request: Request<_>| {
            request.extensions_mut().insert(caller.clone());
            router.call(request)
        });
        _ = stream.set_nodelay(true);
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HELLO_TIMEOUT)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        tokio::spawn(connection.with_upgrades());
    }
}

async fn copy(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Caller>,
    Path(layout): Path<String>,
    upgrade: WebSocketUpgrade,
) -> Response {
    socket::bounded(upgrade).on_upgrade(|socket| copies::serve(node, caller, layout, socket))
}

async fn peer(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Caller>,
    Path(layout): Path<String>,
    upgrade: WebSocketUpgrade,
) -> Response {
    socket::bounded(upgrade).on_upgrade(|socket| peers::serve(node, caller, layout, socket))
}

async fn status(State(node): State<Arc<Node>>, Path(layout): Path<String>, headers: HeaderMap) -> Response {
    let secret = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
    match node.admit(secret.unwrap_or_default(), &layout) {
        Ok(()) => Json(status::of(&node).await).into_response(),
        Err(Refusal(_, problem)) => (StatusCode::FORBIDDEN, problem).into_response(),
    }
}
