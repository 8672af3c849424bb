//! A relay as a process, and a server's end of its connections.
//!
//! ```text
//! copies ─── copies.rs ──┬── inbox ── engine.rs ── uplink.rs ──┐
//! people ─── presence.rs ┼──────────────────────── side.rs ────┼── door.rs, on one server of the site
//! HTTP ───── forward.rs ─┴─────────────────────────────────────┘
//! ```
//!
//! A relay checks its callers as a server does, by a mirror of the register. The mirror, presence and forwarded
//! requests all follow the server that the feed comes from, each on its own connection.

mod deposits;
pub mod door;
mod engine;
mod forward;
pub mod side;
mod uplink;

use std::sync::Arc;

use anyhow::Result;
use axum::{Extension, Router};
use loft_access::Diagnosis;
use tokio::sync::watch;

pub use self::deposits::pass_depositor;
pub use self::engine::RelayInput;
pub use self::forward::{end_to_end, no_answer};
use crate::inbox::Inputs;
use crate::process::Node;
use crate::{access, http, presence};

/// The address of the server that the relay last caught up with.
pub type Upstream = watch::Receiver<Option<String>>;

/// Starts a relay's threads and tasks, and returns its routes.
pub fn start(node: &Arc<Node>, inputs: Inputs) -> Result<Router> {
    let (chosen, upstream) = watch::channel(None);
    let engine = engine::Engine::new(node.clone(), chosen);
    node.outage.send_replace(None);
    node.engine_thread.runtime.spawn(engine.run(inputs));
    tokio::spawn(side::mirror_register(node.clone(), upstream.clone()));
    tokio::spawn(access::hoards::follow(node.clone(), upstream.clone()));
    tokio::spawn(crate::listing::follow_register(node.clone()));
    let presence = presence::start(node)?;
    presence.follow(upstream.clone());
    // With no server it still tells a page where else to go.
    let router = http::common_routes(node, &presence)
        .layer(Extension(Diagnosis))
        .merge(forward::router(node, upstream));
    let (router, node) = (access::guard(node, router), node.clone());
    Ok(access::only_for_own_pages(router, node.origins.clone(), move |is_origin| {
        node.listing().addresses().any(is_origin)
    }))
}
