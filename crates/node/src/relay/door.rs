//! A server's end of a relay's connections. A relay needs its credentials, and to be on the roster.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::ws::{Message, WebSocket};
use axum::extract::{Path, State, WebSocketUpgrade};
use axum::response::Response;
use axum::routing::get;
use axum::{Extension, Router};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use loft_wire::{ErrorKind, Hello};
use serde::{Deserialize, Serialize};

use super::side;
use crate::copies::{self, Guest};
use crate::http::Caller;
use crate::presence::Presence;
use crate::process::Node;
use crate::socket::{self, Refusal};

/// What a relay is told once it has been removed. It then ends.
pub const REMOVED: &str = "the relay has been removed from the cluster";
/// Time for a removed relay to learn of the new roster, and tell its copies where to go.
pub const NOTICE: Duration = Duration::from_secs(2);

/// What a connection is for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Service {
    /// It goes on as a copy's connection does.
    Feed,
    Register,
    Presence,
}

/// The first frame from a relay, after the protocol's version.
#[derive(Serialize, Deserialize)]
pub struct RelayHello {
    secret: String,
    name: String,
    service: Service,
    /// The version of the roster that lists it.
    roster: u64,
}

impl RelayHello {
    pub fn encode(node: &Node, service: Service) -> Bytes {
        socket::encode_hello(&Self {
            secret: node.cluster.secret.clone(),
            name: node.name().into(),
            service,
            roster: node.listing().roster.version,
        })
    }
}

pub fn router(node: &Arc<Node>, presence: &Arc<Presence>) -> Router {
    let router = Router::new().route(&loft_wire::relay_path("{layout}"), get(upgrade));
    router.with_state((node.clone(), presence.clone()))
}

async fn upgrade(
    State((node, presence)): State<(Arc<Node>, Arc<Presence>)>,
    Extension(caller): Extension<Caller>,
    Path(layout): Path<String>,
    upgrade: WebSocketUpgrade,
) -> Response {
    socket::bounded(upgrade).on_upgrade(|mut socket| async move {
        let (RelayHello { name, service, .. }, hello) =
            match greet(&node, &caller, &layout, &mut socket).await {
                Ok(greeted) => greeted,
                Err(refusal) => return socket::turn_away(&caller, socket, refusal).await,
            };
        let (mut listing, relay) = (node.listing.subscribe(), name.clone());
        let removed = Box::pin(async move {
            _ = listing.wait_for(|listing| !listing.admits_relay(&relay)).await;
            tokio::time::sleep(NOTICE).await;
        });
        if let Some(hello) = hello {
            let thread = node.engine_thread.clone();
            let feed =
                async move { copies::converse(&node, &caller, Guest::Relay(name), hello, socket).await };
            return tokio::select! {
                () = thread.converse(feed) => {}
                () = removed => {}
            };
        }
        let (sink, source) = socket.split();
        let source = source.take_until(removed).map_ok(Message::into_data).err_into();
        let Err(error) = match service {
            Service::Presence => presence.serve_relay(sink, source).await,
            Service::Register | Service::Feed => side::serve_register(&node, sink, source).await,
        };
        tracing::debug!("a connection from {name} ended: {error}");
    })
}

async fn greet(
    node: &Node,
    caller: &Caller,
    layout: &str,
    socket: &mut WebSocket,
) -> Result<(RelayHello, Option<Hello>), Refusal> {
    let relay: RelayHello = socket::decode_hello(&socket::first_frame(socket).await?)?;
    node.gate.admit_node(caller, &relay.secret, layout, &relay.name)?;
    let hello = match relay.service {
        Service::Feed => Some(Hello::decode(&socket::first_frame(socket).await?)?),
        Service::Register | Service::Presence => None,
    };
    node.outage().map_or(Ok(()), |outage| Err(Refusal(ErrorKind::Unavailable, outage)))?;
    match node.listing() {
        listing if listing.admits_relay(&relay.name) => Ok((relay, hello)),
        listing if listing.roster.version < relay.roster => {
            Err(Refusal(ErrorKind::Unavailable, "the server has not heard of the relay yet".into()))
        }
        _ => Err(Refusal(ErrorKind::Secret, REMOVED.into())),
    }
}
