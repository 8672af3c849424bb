//! Servers come to rest without a peer that is out of reach. If that rests too, only their machines can tell that it is behind.

use std::time::Duration;

use loft_cluster::ClusterFile;
use loft_node::hosting::file_of;
use loft_status::{NodeStatus, StatusClient};

use crate::Machine;

const LOOK_INTERVAL: Duration = Duration::from_secs(5);

impl Machine {
    /// Returns once a peer in reach is seen to rest without something that this machine's resting server has.
    pub(super) async fn until_peer_is_behind(&self, id: &str, own: &NodeStatus) {
        let mut abreast = Vec::new();
        loop {
            tokio::time::sleep(LOOK_INTERVAL).await;
            let Some(file) = file_of(&self.options.cluster, &self.view().directory, id) else { continue };
            let file = file.without_missing();
            let mut nodes = Vec::from_iter(file.servers().filter(|it| !abreast.contains(&it.name)).cloned());
            if nodes.is_empty() {
                return std::future::pending().await;
            }
            nodes.retain(|it| !self.is_cut_from(&it.listed()));
            let file = ClusterFile { nodes, ..file };
            let Ok(client) = StatusClient::new(&file) else { continue };
            for (node, answer) in file.nodes.iter().zip(client.all().await) {
                match answer {
                    Ok(peer) if peer.rests_behind(own) => return,
                    Ok(peer) if peer.is_resting && !peer.awaits_turn => abreast.push(node.name.clone()),
                    _ => {}
                }
            }
        }
    }
}
