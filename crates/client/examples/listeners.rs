//! Loads nodes as thousands of copies would, at a small part of their cost: each listener opens the layout, and
//! then reads the feed without unpacking it. All open at once, at random among their site's relays if it has any.
//!
//!     cargo run --release -p loft-client --example listeners -- data/cluster.json 4000

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::{SinkExt, StreamExt};
use loft_client::ClusterFile;
use loft_link::{Connector, Socket};
use loft_wire::{Hello, ToCopy};
use tokio::task::JoinSet;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

/// A node turns away an address that has too many connections which have yet to sign in.
const RETRY_DELAY: Duration = Duration::from_millis(50);
const ATTEMPTS: usize = 100;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let cluster = ClusterFile::read(arguments.next().context("name a cluster.json")?.as_ref())?;
    let count: usize = arguments.next().context("say how many listeners")?.parse()?;
    let (connector, sites, start) = (Connector::new(&cluster)?, cluster.sites(), Instant::now());
    let (mut opening, mut listening) = (JoinSet::new(), JoinSet::new());
    for site in sites.iter().cycle().take(count) {
        let (nodes, relays) = cluster.ways_in(site)?;
        let node = &nodes[rand::random_range(0..if relays > 0 { relays } else { nodes.len() })];
        let (connector, address) = (connector.clone(), node.address.clone());
        opening.spawn(async move {
            for _ in 1..ATTEMPTS {
                match open(&connector, &address).await {
                    Ok(socket) => return Ok(socket),
                    Err(_) => tokio::time::sleep(RETRY_DELAY).await,
                }
            }
            open(&connector, &address).await
        });
    }
    while let Some(opened) = opening.join_next().await {
        listening.spawn(opened??.take_while(|frame| std::future::ready(frame.is_ok())).count());
    }
    println!("{count} are open after {:.2?}", start.elapsed());
    listening.join_all().await;
    Ok(())
}

async fn open(connector: &Connector, address: &str) -> Result<Socket> {
    let ClusterFile { secret, layout, .. } = connector.cluster().clone();
    let config = WebSocketConfig::default().read_buffer_size(8 << 10);
    let mut socket = connector.dial(address, &loft_wire::copy_path(&layout), config).await?;
    let hello = Hello {
        secret,
        layout,
        writers: Vec::new(),
        makers: Vec::new(),
        permit: None,
        level: loft_wire::Level::own(),
        have: None,
        needs: Default::default(),
        purpose: loft_wire::Dialled::Opening,
    };
    socket.send(hello.encode().into()).await?;
    let caught_up = loft_wire::encode(&ToCopy::CaughtUp).remove(0);
    while let Some(frame) = socket.next().await {
        if frame?.into_data() == caught_up {
            return Ok(socket);
        }
    }
    bail!("{address} closed the connection")
}
