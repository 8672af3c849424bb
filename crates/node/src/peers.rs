//! The receiving end of a link between servers.
//!
//! A link carries messages one way. Each server dials two to each peer, one for small messages and one for
//! large, so that a checkpoint never holds up a heartbeat. All that flows back is a beat, by which the sender
//! knows within seconds that the link is dead, where TCP would take minutes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::extract::ws::{Message, WebSocket};
use bytes::Bytes;
use futures_util::stream::SplitSink;
use futures_util::{SinkExt, Stream, StreamExt};
use loft_link::when_woken;
use loft_roster::MAX_SEATS;
use loft_server::{Channel, PeerMessage};
use loft_wire::ErrorKind;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;

use crate::http::Caller;
use crate::inbox::{Arrival, Input};
use crate::members::cluster_id;
use crate::process::Node;
use crate::socket::{self, Reader, Refusal};
use crate::wan::{self, Passage};

pub const BEAT_INTERVAL: Duration = Duration::from_millis(500);
/// Enough for all that is in flight on a delayed link.
pub const ALLOWANCE_BYTES: usize = 32 << 20;

/// The path of the WebSocket on which a node hears its peers.
pub fn peer_path(layout: &str) -> String {
    format!("/layouts/{layout}/peer")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Traffic {
    Small,
    Large,
}

/// The first frame on a link, after the sender's level.
#[derive(Serialize, Deserialize)]
pub struct PeerHello {
    secret: String,
    cluster: String,
    /// The receiver may not have heard of the sender yet.
    sender: loft_roster::Node,
    from: usize,
    to: usize,
    traffic: Traffic,
    /// The cluster's, for a receiver that could not read what has been ruled since it was raised.
    level: Option<loft_wire::Level>,
    /// A call by UDP has no path to name it, and may come to another layout's server on the same port.
    layout: String,
    /// Where it will call from by [UDP](crate::express) too.
    udp_port: Option<u16>,
}

impl PeerHello {
    pub fn encode(node: &Node, to: usize, traffic: Traffic, udp_port: Option<u16>) -> Bytes {
        let (secret, cluster) = (node.cluster.secret.clone(), cluster_id(&node.cluster));
        socket::encode_hello(&Self {
            secret,
            cluster,
            sender: node.own().listed(),
            from: node.seat(),
            to,
            traffic,
            level: node.register.level(),
            layout: node.cluster.layout.clone(),
            udp_port,
        })
    }

    pub fn check(&self, node: &Node, caller: &Caller, layout: &str) -> Result<(), Refusal> {
        let (name, roster) = (&self.sender.name, node.listing().roster.clone());
        node.gate.admit_node(caller, &self.secret, layout, name)?;
        let cluster = cluster_id(&node.cluster);
        let is_newcomer = (roster.seats.len()..MAX_SEATS).contains(&self.from)
            || self.from < MAX_SEATS && loft_roster::seated_at(name) > Some(roster.version);
        let is_peer =
            roster.index_of(name).map_or(is_newcomer, |seat| seat == self.from && name != node.name());
        if self.cluster != cluster || self.layout != node.cluster.layout || self.to != node.seat() || !is_peer
        {
            let problem = format!("the cluster files differ: this is {} of cluster {cluster}", node.name());
            return Err(Refusal(ErrorKind::Layout, problem));
        }
        node.register.hear_level(self.level);
        Ok(())
    }

    /// Gives the engine a message from the peer that said this hello. `last_due` keeps a TCP connection's in order.
    pub async fn hand_in(
        &self,
        node: &Node,
        (message, share): (PeerMessage, OwnedSemaphorePermit),
        channel: Channel,
        last_due: &mut Option<Instant>,
    ) -> Result<()> {
        if node.cuts.is_cut(self.from) || node.outage().is_some() {
            return Ok(());
        }
        *last_due = match wan::cross(node, &self.sender.site, &message, channel).await? {
            Passage::Prompt => None,
            Passage::Due(due) => Some(due).max(*last_due),
            Passage::Lost => return Ok(()),
        };
        node.send(Input::FromPeer(Arrival { from: self.from, message, due: *last_due, _share: share }));
        Ok(())
    }
}

pub async fn serve(node: Arc<Node>, caller: Caller, layout: String, mut socket: WebSocket) {
    let hello = match greet(&node, &caller, &layout, &mut socket).await {
        Ok(hello) => hello,
        Err(refusal) => return socket::turn_away(&caller, socket, refusal).await,
    };
    let PeerHello { from, traffic, .. } = hello;
    // A peer dials again only when it has given up its last link, which may still look open from here.
    let redialled =
        node.redialled.lock().expect("a panic ends the process").entry((from, traffic)).or_default().clone();
    redialled.send_replace(());
    let mut redialled = redialled.subscribe();
    let (sink, source) = socket.split();
    let reader = Reader::from_node(source, ALLOWANCE_BYTES);
    let outcome = tokio::select! {
        // The peer calls by UDP as soon as it has had a beat.
        biased;
        never = when_woken(crate::express::expect(&node, &caller, hello.udp_port)) => match never {},
        outcome = when_woken(beat(&node, sink)) => outcome,
        _ = when_woken(redialled.changed()) => Ok(()),
        outcome = read(&node, &hello, reader) => outcome,
    };
    socket::log_end(&hello.sender.name, &outcome);
}

async fn greet(
    node: &Node,
    caller: &Caller,
    layout: &str,
    socket: &mut WebSocket,
) -> Result<PeerHello, Refusal> {
    let hello: PeerHello = socket::decode_hello(&socket::first_frame(socket).await?)?;
    hello.check(node, caller, layout).map(|()| hello)
}

async fn read(
    node: &Node,
    hello: &PeerHello,
    mut reader: Reader<impl Stream<Item = Result<Message, axum::Error>> + Unpin>,
) -> Result<()> {
    let channel = if hello.traffic == Traffic::Large { Channel::Large } else { Channel::Small };
    let mut last_due = None;
    while let Some(read) = reader.next().await? {
        hello.hand_in(node, read, channel, &mut last_due).await?;
    }
    Ok(())
}

/// All of a node's links beat together, so that it wakes once for them.
async fn beat(node: &Node, mut sink: SplitSink<WebSocket, Message>) -> Result<()> {
    let mut beats = tokio::time::interval_at(node.started.into(), BEAT_INTERVAL);
    beats.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    loop {
        beats.tick().await;
        sink.send(Message::Binary(Bytes::new())).await?;
    }
}
