//! The link on which new items go to a server at another site: QUIC, so that a lost packet holds up no later message.
//!
//! A message that fits in a packet is a datagram, which is not sent again, since the same items take other paths too.
//! A larger one has a stream to itself. While this link is down, they go with the other small messages.

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use loft_link::quinn::{Connection, RecvStream};
use loft_link::{Caller, UdpPort};
use loft_server::{Channel, PeerMessage};
use loft_wire::MAX_HELLO_BYTES;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::metrics::ACTIVITY;
use crate::peers::{ALLOWANCE_BYTES, PeerHello, Traffic};
use crate::process::Node;
use crate::socket::{self, Allowance, HELLO_TIMEOUT};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The sending end. Clones share it.
#[derive(Clone, Default)]
pub struct Express(watch::Sender<Option<Connection>>);

impl Express {
    /// Never waits: a message that the link has no room for is lost. Returns `false` if the link is down.
    pub fn send(&self, message: &PeerMessage) -> bool {
        let Some(connection) = &*self.0.borrow() else { return false };
        let bytes = Bytes::from(postcard::to_stdvec(message).expect("a message is plain data"));
        ACTIVITY.express_bytes.inc_by(bytes.len() as u64);
        if message.channel() == Channel::Datagram && connection.max_datagram_size() >= Some(bytes.len()) {
            return connection.send_datagram(bytes).is_ok();
        }
        if let Some(Ok(mut stream)) = connection.open_uni().now_or_never()
            && stream.write_chunk(bytes).now_or_never().is_none()
        {
            _ = stream.reset(0u32.into());
        }
        true
    }

    /// Keeps the link up for as long as this is polled. `reached` is where the peer's TCP port has answered.
    pub async fn keep_up(&self, node: &Node, port: &UdpPort, to: usize, reached: SocketAddr) -> Infallible {
        struct Down<'a>(&'a Express);
        impl Drop for Down<'_> {
            fn drop(&mut self) {
                self.0.0.send_replace(None);
            }
        }
        let (peer, mut has_failed) = (node.listing().server(to), false);
        loop {
            let attempt = async {
                let connection = port.dial(&peer.address, reached).await?;
                let (mut hello, mut answer) = connection.open_bi().await?;
                hello.write_chunk(PeerHello::encode(node, to, Traffic::Small, None)).await?;
                hello.finish()?;
                answer.read_to_end(0).await?;
                anyhow::Ok(connection)
            };
            match attempt.await {
                Ok(connection) => {
                    let _down = Down(self);
                    self.0.send_replace(Some(connection.clone()));
                    has_failed = false;
                    connection.closed().await;
                }
                Err(error) if !std::mem::replace(&mut has_failed, true) => tracing::warn!(
                    "UDP does not reach {} at {reached}, so a lost packet can delay edits: {error}",
                    peer.name
                ),
                Err(_) => {}
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

/// The port to call a peer from, if there is to be such a link. `own` is where the TCP connection to it starts.
pub fn port_from(node: &Node, own: IpAddr) -> Option<Arc<UdpPort>> {
    let warn = |error: &_| loft_link::warn_sparingly(format_args!("cannot open a UDP port: {error:#}"));
    node.udp_port.clone().or_else(|| Some(node.quic.as_ref()?.call_from(own).inspect_err(warn).ok()?.into()))
}

/// In a machine's child: takes a peer's calls from the UDP port that its TCP link has named, for as long as this is polled.
pub async fn expect(node: &Arc<Node>, caller: &Caller, udp_port: Option<u16>) -> Infallible {
    let (Some(quic), None, Some(called), Some(udp_port)) =
        (&node.quic, &node.udp_port, caller.called, udp_port)
    else {
        return std::future::pending().await;
    };
    loop {
        // A connected socket fails if the network says that the peer cannot be reached.
        match quic.share(called, (caller.address.ip(), udp_port).into()) {
            Ok(port) => serve_all(node.clone(), &port).await,
            Err(error) => {
                loft_link::warn_sparingly(format_args!("cannot listen for UDP on {called}: {error:#}"))
            }
        }
        sleep(RETRY_DELAY).await;
    }
}

/// The receiving end.
pub async fn serve_all(node: Arc<Node>, port: &UdpPort) {
    port.serve(move |caller, connection| serve(node.clone(), caller, connection)).await
}

async fn serve(node: Arc<Node>, caller: Caller, connection: Connection) {
    let greeting = async {
        let (mut answer, mut hello) = connection.accept_bi().await?;
        let hello: PeerHello = socket::decode_hello(&hello.read_to_end(MAX_HELLO_BYTES).await?)?;
        hello.check(&node, &caller, &node.cluster.layout).map_err(|refusal| {
            _ = answer.reset(0u32.into());
            anyhow!(refusal.1)
        })?;
        answer.finish()?;
        anyhow::Ok(hello)
    };
    match timeout(HELLO_TIMEOUT, greeting).await.context("no hello").flatten() {
        Ok(hello) => {
            let Err(error) = read(&node, &hello, &connection).await;
            tracing::debug!("the UDP link from {} ended: {error:#}", caller.address);
        }
        Err(error) => loft_link::warn_sparingly(format_args!("refused {}: {error:#}", caller.address)),
    }
    connection.close(0u32.into(), b"");
}

async fn read(node: &Node, hello: &PeerHello, connection: &Connection) -> Result<Infallible> {
    let allowance = Allowance::new(ALLOWANCE_BYTES);
    let hand_in = async |bytes: Bytes, channel| {
        let read = (postcard::from_bytes(&bytes)?, allowance.share(bytes.len()).await);
        hello.hand_in(node, read, channel, &mut None).await
    };
    let read_stream = async |mut stream: RecvStream| match stream.read_to_end(Channel::MAX_SMALL_BYTES).await
    {
        Ok(bytes) => hand_in(bytes.into(), Channel::Stream).await,
        // Its sender has given it up.
        Err(_) => Ok(()),
    };
    let mut streams = FuturesUnordered::new();
    let mut datagrams = pin!(async {
        loop {
            hand_in(connection.read_datagram().await?, Channel::Datagram).await?;
        }
    });
    loop {
        tokio::select! {
            ended = &mut datagrams => return ended,
            stream = connection.accept_uni() => streams.push(read_stream(stream?)),
            Some(outcome) = streams.next() => outcome?,
        }
    }
}
