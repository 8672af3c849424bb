//! The routes of the node's one port.

use std::sync::Arc;

use axum::extract::{Path, RawQuery, State, WebSocketUpgrade};
use axum::http::StatusCode;
use axum::middleware::{from_fn, from_fn_with_state};
use axum::response::Response;
use axum::routing::get;
use axum::{Extension, Router};
use loft_access::Diagnosis;
use loft_api::Problem;
pub use loft_link::Caller;

use crate::presence::Presence;
use crate::process::Node;
use crate::socket;
use crate::{access, changes, copies, live, open_ends, past, peers, relay, status};

/// A server's routes. A relay forwards requests for those that it lacks.
pub fn router(node: &Arc<Node>, presence: &Arc<Presence>) -> Router {
    tokio::spawn(access::renew_all(node.clone()));
    let hold_back = from_fn_with_state(node.clone(), open_ends::hold_back);
    let router = Router::new()
        .route(&peers::peer_path("{layout}"), get(peer))
        .route("/layouts/{layout}/peer/hoards", get(access::hoards::list))
        .route("/layouts/{layout}/peer/register", get(crate::split::give))
        .merge(access::routes())
        .merge(crate::directory::routes())
        .merge(crate::level::routes())
        .merge(changes::routes().route_layer(from_fn(access::read_first)))
        .with_state(node.clone())
        .merge(
            loft_api::router(live::of(node), &node.cluster, past::start(node))
                .route_layer(hold_back.clone())
                .route_layer(from_fn_with_state(node.clone(), crate::unvouched::mark)),
        )
        .merge(common_routes(node, presence))
        .merge(relay::door::router(node, presence).route_layer(hold_back))
        .fallback(unknown)
        .layer(from_fn_with_state(node.clone(), crate::shown::keep_up));
    access::guard(node, router)
}

/// The routes that a relay answers itself.
pub fn common_routes(node: &Arc<Node>, presence: &Arc<Presence>) -> Router {
    Router::new()
        .route(
            &loft_wire::copy_path("{layout}"),
            get(copy).layer(from_fn_with_state(node.clone(), open_ends::hold_back)),
        )
        .merge(status::routes().layer(Extension(Diagnosis)))
        .merge(changes::common_routes())
        .route("/layouts/{layout}/nodes", get(access::nodes))
        .route(access::HEARD, get(access::heard))
        .merge(loft_assets::router(&node.cluster))
        .with_state(node.clone())
        .merge(presence.router())
}

async fn unknown() -> Problem {
    Problem::new(
        StatusCode::NOT_FOUND,
        "unknown",
        "there is no such path; the layout's openapi.yaml lists them",
    )
}

async fn copy(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Caller>,
    Path(layout): Path<String>,
    RawQuery(query): RawQuery,
    upgrade: WebSocketUpgrade,
) -> Response {
    let bundles = query.as_deref() == Some(loft_wire::BUNDLES_QUERY);
    let thread = node.engine_thread.clone();
    socket::bounded(upgrade)
        .on_upgrade(move |socket| thread.converse(copies::serve(node, caller, layout, bundles, socket)))
}

async fn peer(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Caller>,
    Path(layout): Path<String>,
    upgrade: WebSocketUpgrade,
) -> Response {
    let thread = node.engine_thread.clone();
    socket::bounded(upgrade).on_upgrade(|socket| thread.converse(peers::serve(node, caller, layout, socket)))
}
