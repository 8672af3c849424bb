//! The task that owns the relay. Like a server's, it hands over every input that is ready and polls once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use loft_cluster::Node as Member;
use loft_relay::{Action, Config, CopyId, Link, Notice, Relay, Status, Vetted};
use tokio::sync::{OwnedSemaphorePermit, oneshot, watch};

use super::uplink::Uplink;
use crate::copy_links::CopyLinks;
use crate::inbox::{Input, Inputs};
use crate::listing::Listing;
use crate::metrics::ACTIVITY;
use crate::process::{Ending, Node};
use crate::strain::Meter;

/// What only a relay's engine is sent.
pub enum RelayInput {
    FromServer(Link, Bytes, OwnedSemaphorePermit),
    Closed(Link, String),
    Vetted(CopyId, Result<Vec<Vetted>, String>),
    Status(oneshot::Sender<Status>),
}

pub struct Engine {
    node: Arc<Node>,
    relay: Relay,
    /// The site's servers, as the relay numbers them. Retired ones keep their numbers.
    servers: Vec<Member>,
    listing: watch::Receiver<Arc<Listing>>,
    chosen: watch::Sender<Option<String>>,
    uplinks: BTreeMap<Link, Uplink>,
    copies: CopyLinks,
    has_server: bool,
    meter: Meter,
}

impl Engine {
    pub fn new(node: Arc<Node>, chosen: watch::Sender<Option<String>>) -> Self {
        let (cluster, site) = (node.cluster.without_missing(), &node.cluster.nodes[node.me].site);
        let servers: Vec<Member> = cluster.servers().filter(|it| it.site == *site).cloned().collect();
        let config = Config::new(&cluster.layout, &cluster.secret, servers.len(), rand::random());
        Self {
            relay: Relay::new(config, now_us(&node)),
            listing: node.listing.subscribe(),
            node,
            servers,
            chosen,
            uplinks: BTreeMap::new(),
            copies: CopyLinks::default(),
            has_server: false,
            meter: Meter::default(),
        }
    }

    pub async fn run(mut self, mut inputs: Inputs) {
        loop {
            if self.listing.has_changed().unwrap_or_default() {
                self.follow_listing();
            }
            self.poll();
            let deadline = self.node.started + Duration::from_micros(self.relay.next_deadline_us());
            for input in inputs.until(deadline).await {
                self.handle(input);
            }
        }
    }

    fn follow_listing(&mut self) {
        let listing = self.listing.borrow_and_update().clone();
        let near: Vec<&Member> = listing
            .file
            .servers()
            .filter(|it| it.site == self.node.own().site && !listing.roster.is_missing(&it.name))
            .collect();
        let new: Vec<Member> =
            near.iter().filter(|it| !self.servers.contains(it)).map(|&it| it.clone()).collect();
        self.servers.extend(new);
        let present: Vec<usize> =
            (0..self.servers.len()).filter(|&at| near.contains(&&self.servers[at])).collect();
        if !present.is_empty() {
            self.relay.set_servers(&present);
        }
    }

    fn handle(&mut self, input: Input) {
        let (relay, now_us) = (&mut self.relay, now_us(&self.node));
        match input {
            Input::Hello(copy, hello, link) => {
                self.copies.open(copy, link);
                relay.handle_hello(now_us, copy, *hello);
            }
            Input::FromCopy(copy, message, _share) => {
                ACTIVITY.count_message(&message);
                relay.handle_copy(now_us, copy, message);
            }
            Input::CopyClosed(copy) => {
                self.copies.forget(copy);
                relay.handle_copy_closed(copy);
            }
            Input::Relay(RelayInput::FromServer(link, frame, _share)) => {
                relay.handle_frame(now_us, link, &frame)
            }
            Input::Relay(RelayInput::Closed(link, cause)) => relay.handle_closed(now_us, link, &cause),
            Input::Relay(RelayInput::Vetted(copy, edits)) => relay.handle_vetted(now_us, copy, edits),
            Input::Relay(RelayInput::Status(reply)) => _ = reply.send(relay.status()),
            // The rest is for a server. Dropping it tells whoever waits that there is none here.
            _ => {}
        }
    }

    fn poll(&mut self) {
        self.relay.set_beat(self.meter.beat(now_us(&self.node)));
        for action in self.relay.poll(now_us(&self.node)) {
            match action {
                Action::ToCopy { copy, frame } => {
                    ACTIVITY.feed_bytes.inc_by(frame.len() as u64);
                    self.copies.send(copy, frame);
                }
                Action::Close(copy) => self.copies.close(copy),
                Action::Vet(copy, edits) => {
                    let node = self.node.clone();
                    let vet =
                        move || node.send(Input::Relay(RelayInput::Vetted(copy, loft_relay::vet(edits))));
                    tokio::task::spawn_blocking(vet);
                }
                Action::Connect { link, server, purpose, hello } => {
                    let uplink = Uplink::dial(&self.node, link, &self.servers[server].address, purpose);
                    uplink.send(hello);
                    self.uplinks.insert(link, uplink);
                }
                Action::Send { link, frame } => self.uplinks[&link].send(frame),
                Action::HangUp(link) => _ = self.uplinks.remove(&link),
                Action::Notice(notice) => self.note(notice),
            }
        }
        self.copies.flush(|copy| self.relay.handle_copy_closed(copy));
    }

    fn note(&mut self, notice: Notice) {
        match notice {
            Notice::Connected(server) => {
                let Member { name, address, .. } = &self.servers[server];
                tracing::info!("relaying {name}");
                self.chosen.send_if_modified(|it| it.replace(address.clone()).as_ref() != Some(address));
                self.has_server = true;
            }
            Notice::Left(_, cause) if cause == super::door::REMOVED => self.node.end(Ending::Removed),
            Notice::Left(server, cause) if std::mem::take(&mut self.has_server) => {
                tracing::warn!("left {}: {cause}", self.servers[server].name)
            }
            Notice::Left(server, cause) => {
                tracing::debug!("no feed from {}: {cause}", self.servers[server].name)
            }
            Notice::GaveUp => tracing::warn!("found no server, and sent its copies away"),
            Notice::Restarted => tracing::warn!("the server could not continue the feed, so copies reload"),
        }
    }
}

fn now_us(node: &Node) -> u64 {
    node.started.elapsed().as_micros() as u64
}
