//! What the commands for layouts and machines share: calling the directory, through whichever machine can reach it.

use anyhow::Result;
use loft_client::ask_any;
use loft_cluster::{ClusterFile, Machine, Node, Role};
use loft_directory::Change;
use loft_link::reqwest::{RequestBuilder, Response};
use loft_link::{Connector, Endpoint};
use loft_status::ListedLayouts;

/// A long request cannot tell a frozen machine from a busy one, so a short one finds whom to ask first.
pub async fn call(cluster: &ClusterFile, request: impl Fn(Endpoint) -> RequestBuilder) -> Result<Response> {
    let first: String = ask_any(cluster, "/machine").await??;
    let as_node = |Machine { name, site, address, .. }| {
        Node::new(loft_roster::Node { name, site, address }, Role::Server)
    };
    let mut nodes = Vec::from_iter(cluster.known_machines().into_iter().map(as_node));
    nodes.sort_by_key(|node| node.name != first);
    Connector::new(&ClusterFile { nodes, ..cluster.clone() })?.call(None, |node| request(node.root())).await
}

/// The list of a machine that is in touch with the directory, or failing that of any.
pub async fn layouts(cluster: &ClusterFile) -> Result<ListedLayouts> {
    match ask_any(cluster, "/layouts?confirmed").await {
        Ok(answer) => answer,
        Err(_) => ask_any(cluster, "/layouts").await?,
    }
}

pub async fn change(cluster: &ClusterFile, change: &Change) -> Result<()> {
    call(cluster, |machine| machine.post("directory").json(change)).await.map(drop)
}
