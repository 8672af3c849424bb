//! Passing a depositor's connection on to a server, which checks it as if it had dialled there itself.

use std::time::Duration;

use axum::extract::ws::{Message, WebSocket};
use futures_util::TryFutureExt;
use loft_wire::{BUNDLES_QUERY, ErrorKind, Hello, MAX_FRAME_BYTES};
use tokio::time::timeout;

use crate::process::Node;
use crate::socket::{self, Refusal};

const PATIENCE: Duration = Duration::from_secs(5);

/// Any of the site's servers will do. The relay has none of its own while the site has no majority.
pub async fn pass_depositor(node: &Node, hello: Hello, bundles: bool, outer: WebSocket) {
    let (listing, path) = (node.listing(), loft_wire::copy_path(&node.cluster.layout));
    let path = if bundles { format!("{path}?{BUNDLES_QUERY}") } else { path };
    let mut servers = Vec::from_iter(listing.file.servers().filter(|it| it.site == node.own().site));
    servers.sort_by_cached_key(|_| rand::random::<u32>());
    let config = loft_link::frames_up_to(MAX_FRAME_BYTES);
    let calls =
        Vec::from_iter(servers.iter().map(|it| node.connector.dial(&it.address, &path, config).err_into()));
    match timeout(PATIENCE, loft_link::first_answer(calls)).await {
        Ok(Ok(inner)) => crate::splice::join(outer, Message::Binary(hello.encode()), inner).await,
        _ => {
            socket::refuse(outer, Refusal(ErrorKind::Unavailable, "the relay reaches no server".into())).await
        }
    }
}
