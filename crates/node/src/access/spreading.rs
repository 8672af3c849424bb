//! Holding back the answer to a change that takes rights away, until every node in reach goes by it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use futures_util::future::join_all;
use loft_access::{Denied, Scope, User, Users};
use loft_link::reqwest::Method;
use serde::{Deserialize, Serialize};

use crate::directory::require_machine;
use crate::process::Node;

/// Every machine and node answers here once it has heard.
pub const HEARD: &str = "/heard";
/// One that takes longer may hang, or be cut off, and hears when it is back.
const PATIENCE: Duration = Duration::from_secs(3);

/// The query of [`HEARD`].
#[derive(Serialize, Deserialize)]
pub struct Awaited {
    /// Of the first layout's register.
    pub version: u64,
}

/// Waits until all machines and relays know as much of the users as this server does.
pub async fn spread(node: &Node) {
    let Ok(register) = node.register.read() else { return };
    let version = register.under(Users::PREFIX).map(|(_, it)| it.version).max().unwrap_or_default();
    let (directory, listing) = (node.directory_in(&register).ok(), node.listing());
    let machines = directory.iter().flat_map(|it| it.machines.values()).map(|it| &it.address);
    let addresses = BTreeSet::from_iter(machines.chain(listing.file.nodes.iter().map(|it| &it.address)));
    let calls = addresses.into_iter().map(|address| {
        let request = node.connector.bare_request(Method::GET, address, HEARD).query(&Awaited { version });
        request.bearer_auth(&node.cluster.secret).timeout(PATIENCE).send()
    });
    join_all(Vec::from_iter(calls)).await;
}

/// A node of any later layout has heard from its machine before it answers that.
pub async fn until_heard(node: &Node, version: u64) {
    if node.gate.guarded().scope == Scope::First {
        _ = node.register.watch().wait_for(|it| it.as_ref().is_some_and(|it| it.version() >= version)).await;
        node.register.read().iter().for_each(|register| super::teach(node, register));
    }
}

pub async fn heard(
    State(node): State<Arc<Node>>,
    user: User,
    Query(Awaited { version }): Query<Awaited>,
) -> Result<(), Denied> {
    require_machine(&user)?;
    until_heard(&node, version).await;
    Ok(())
}
