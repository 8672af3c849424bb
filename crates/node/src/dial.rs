//! The sending end of a link between servers. It dials again and again, and drops what is sent while it is down.
//!
//! A large message is dropped only once a whole attempt has failed. It is costly to make, and after a partition the
//! link that carried the request for it may have come back first.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::future::OptionFuture;
use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt};
use loft_link::{Socket, Tap, UdpPort};
use loft_server::{Channel, PeerMessage, Roster};
use loft_wire::{Decoder, MAX_HELLO_BYTES, ToCopy};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::Message;

use crate::express::Express;
use crate::inbox::Input;
use crate::outbox::{Drain, Outbox, outbox};
use crate::peers::{BEAT_INTERVAL, PeerHello, Traffic, peer_path};
use crate::process::Node;
use crate::socket;

const SMALL_OUTBOX_BYTES: usize = 8 << 20;
const LARGE_OUTBOX_BYTES: usize = 32 << 20;
const SILENCE_TIMEOUT: Duration = BEAT_INTERVAL.saturating_mul(6);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The engine's end of all links. A peer is dialled once there is something to send to it.
pub struct Links {
    node: Arc<Node>,
    pool: Handle,
    peers: BTreeMap<usize, PeerLinks>,
}

/// The links to one peer. Dropping it closes them.
struct PeerLinks {
    express: Express,
    small: Outbox<PeerMessage>,
    large: Outbox<PeerMessage>,
    /// That of the small messages' connection.
    tap: watch::Receiver<Tap>,
    /// The small messages of this poll, which go out in one write.
    unsent: Vec<PeerMessage>,
    _tasks: JoinSet<()>,
    used: Instant,
}

impl Links {
    pub fn new(node: &Arc<Node>) -> Self {
        Self { node: node.clone(), pool: Handle::current(), peers: BTreeMap::new() }
    }

    /// Dials every peer now, so that those that rest read their folders while this server does.
    pub fn dial_all(&mut self) {
        let (roster, me) = (self.node.listing().roster.clone(), self.node.seat());
        roster.present().filter(|&peer| peer != me).for_each(|peer| _ = self.to(peer));
    }

    fn to(&mut self, to: usize) -> &mut PeerLinks {
        self.peers.entry(to).or_insert_with(|| {
            let (mut tasks, express) = (JoinSet::new(), Express::default());
            let (tapping, tap) = watch::channel(Tap::default());
            let mut start = |traffic, limit_bytes, runtime, tapping| {
                let (outbox, drain) = outbox(limit_bytes);
                tasks.spawn_on(
                    keep_up(self.node.clone(), to, traffic, drain, express.clone(), tapping),
                    runtime,
                );
                outbox
            };
            let (small, large) = (
                start(Traffic::Small, SMALL_OUTBOX_BYTES, &self.node.engine_thread.runtime, tapping),
                start(Traffic::Large, LARGE_OUTBOX_BYTES, &self.pool, watch::Sender::default()),
            );
            PeerLinks { express, small, large, tap, unsent: Vec::new(), _tasks: tasks, used: Instant::now() }
        })
    }

    /// Drops the message if its link is down or too far behind. The peer asks for what it misses.
    pub fn send(&mut self, to: usize, message: PeerMessage) {
        let links = self.to(to);
        links.used = Instant::now();
        if message.channel() == Channel::Large {
            let size_bytes = message.size_bytes();
            links.large.push(message, size_bytes);
        } else if !(message.channel().is_quic() && links.express.send(&message)) {
            links.unsent.push(message);
        }
    }

    /// Call it after a poll's messages.
    pub fn flush(&mut self) {
        for PeerLinks { small, tap, unsent, .. } in self.peers.values_mut().filter(|it| !it.unsent.is_empty())
        {
            let is_written = unsent.iter().map(PeerMessage::size_bytes).sum::<usize>() <= Tap::MAX_BYTES
                && tap.borrow().write(&Vec::from_iter(unsent.iter().flat_map(loft_wire::encode)));
            for message in unsent.drain(..).filter(|_| !is_written) {
                let size_bytes = message.size_bytes();
                small.push(message, size_bytes);
            }
        }
    }

    /// A retired server is dialled only for as long as it is being told so.
    pub fn drop_retired(&mut self, roster: &Roster) {
        self.peers.retain(|&peer, links| !roster.is_retired(peer) || links.used.elapsed() < SILENCE_TIMEOUT);
    }
}

async fn keep_up(
    node: Arc<Node>,
    to: usize,
    traffic: Traffic,
    mut drain: Drain<PeerMessage>,
    express: Express,
    tapping: watch::Sender<Tap>,
) {
    let peer = node.listing().server(to);
    let mut logged = String::new();
    loop {
        let attempt = async {
            let link = connect(&node, to, traffic, &tapping).await?;
            if traffic == Traffic::Small {
                tracing::info!("connected to {}", peer.name);
                logged.clear();
            }
            node.send(Input::LinkUp(to));
            anyhow::Ok(link)
        };
        let waiting = drain.len();
        let Err(error) = match while_down(traffic, &mut drain, attempt).await {
            Ok((sink, source, udp)) => tokio::select! {
                Some(never) = OptionFuture::from(udp.as_ref().map(|(port, reached)| express.keep_up(&node, port, to, *reached))) => match never {},
                ended = write(sink, traffic, &mut drain, &tapping) => ended,
                ended = hear_beats(source) => ended,
            },
            Err(error) => {
                (0..waiting).for_each(|_| drop(drain.try_recv()));
                Err(error)
            }
        };
        let cause = error.to_string();
        if traffic == Traffic::Small && cause != logged {
            tracing::warn!("no link to {} at {}: {cause}", peer.name, peer.address);
            logged = cause;
        }
        while_down(traffic, &mut drain, sleep(RETRY_DELAY)).await;
    }
}

async fn while_down<T>(traffic: Traffic, drain: &mut Drain<PeerMessage>, wait: impl Future<Output = T>) -> T {
    let discard = async {
        while traffic == Traffic::Small && drain.recv().await.is_some() {}
        std::future::pending().await
    };
    tokio::select! {
        done = wait => done,
        never = discard => never,
    }
}

async fn connect(
    node: &Node,
    to: usize,
    traffic: Traffic,
    tapping: &watch::Sender<Tap>,
) -> Result<(SplitSink<Socket, Message>, SplitStream<Socket>, Option<(Arc<UdpPort>, SocketAddr)>)> {
    let address = &node.listing().server(to).address;
    let config = loft_link::frames_up_to(MAX_HELLO_BYTES);
    let connector = if traffic == Traffic::Large { &node.connector.for_bulk() } else { &node.connector };
    let socket = connector.dial(address, &peer_path(&node.cluster.layout), config).await?;
    let [own, reached] = loft_link::ends_of(&socket)?;
    let wants_udp = traffic == Traffic::Small && node.listing().server(to).site != node.own().site;
    let port = wants_udp.then(|| crate::express::port_from(node, own.ip())).flatten();
    let number = port.as_ref().map(|port| port.number()).transpose()?;
    tapping.send_replace(socket.get_ref().tap());
    let (mut sink, mut source) = socket.split();
    sink.send(PeerHello::encode(node, to, traffic, number).into()).await?;
    hear_beat(&mut source).await?;
    Ok((sink, source, port.map(|port| (port, reached))))
}

async fn hear_beats(mut source: SplitStream<Socket>) -> Result<Infallible> {
    loop {
        hear_beat(&mut source).await?;
    }
}

async fn hear_beat(source: &mut SplitStream<Socket>) -> Result<()> {
    let message = timeout(SILENCE_TIMEOUT, source.next()).await.context("no answer")?;
    let Some(Message::Binary(frame)) = message.transpose()? else { bail!("it closed the connection") };
    if frame.is_empty() {
        return Ok(());
    }
    match Decoder::default().push(&frame)? {
        Some(ToCopy::Error { message, .. }) => bail!("it refused: {message}"),
        _ => bail!("it does not answer as a server"),
    }
}

async fn write(
    mut sink: SplitSink<Socket, Message>,
    traffic: Traffic,
    drain: &mut Drain<PeerMessage>,
    tapping: &watch::Sender<Tap>,
) -> Result<Infallible> {
    let tap = tapping.borrow().clone();
    loop {
        let Some(queued) = tap.lend_during(drain.recv()).await else { return std::future::pending().await };
        let frames = match traffic {
            Traffic::Small => loft_wire::encode(&queued.item),
            Traffic::Large => tokio::task::block_in_place(|| loft_wire::encode(&queued.item)),
        };
        socket::feed(&mut sink, frames).await?;
        if drain.is_empty() {
            socket::flush(&mut sink).await?;
        }
    }
}
