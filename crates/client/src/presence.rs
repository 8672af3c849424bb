//! Being seen in a layout, and seeing others. It has its own task and connection, apart from any copy.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::{SinkExt, StreamExt};
use loft_cluster::ClusterFile;
use loft_link::Connector;
use loft_presence::{
    BEAT_INTERVAL, Guest, Hello, News, PersonId, Pose, Room, SEND_INTERVAL, SILENCE_TIMEOUT, Tint, VERSION,
    encode, presence_path,
};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

const RETRY_DELAY: Duration = Duration::from_millis(300);

/// What a person has been told.
#[derive(Debug, Default)]
pub struct Seen {
    /// Everybody else. It is empty between connections.
    pub room: Room,
    /// The bytes of all frames so far.
    pub received_bytes: usize,
    /// Why the last connection ended, until another one works.
    pub problem: Option<String>,
}

/// One person, present until this is dropped. A dead server is left for another of the site.
pub struct Presence {
    /// What others follow this person by, with the cluster's secret. Nodes scramble a named user's.
    pub id: PersonId,
    /// What to show others.
    pub pose: watch::Sender<Pose>,
    /// What others show.
    pub seen: watch::Receiver<Seen>,
    task: JoinHandle<()>,
}

impl Presence {
    /// Starts to connect, and returns at once. `writer` is that of the person's copy.
    pub fn join(cluster: &ClusterFile, site: &str, name: &str, writer: u64) -> Result<Self> {
        Self::join_in_colour(cluster, site, name, writer, 0)
    }

    /// The same, in the editor's colour of that number.
    pub fn join_in_colour(
        cluster: &ClusterFile,
        site: &str,
        name: &str,
        writer: u64,
        colour: u8,
    ) -> Result<Self> {
        let tint = Tint { colour, since_ms: 0 };
        let addresses: Vec<String> =
            cluster.nodes_at(site)?.iter().map(|node| node.address.clone()).collect();
        let connector = Connector::new(cluster)?;
        let (id, name, secret) = (rand::random(), name.to_owned(), cluster.secret.clone());
        let ((pose, shown), (told, seen)) =
            (watch::channel(Pose::default()), watch::channel(Seen::default()));
        let task = tokio::spawn(async move {
            for (visit, address) in (1..).zip(addresses.iter().cycle().skip(id as usize % addresses.len())) {
                let guest = Guest::Person { id, visit, name: name.clone(), writer, tint };
                let hello = Hello { version: VERSION, secret: secret.clone(), guest };
                let Err(error) = converse(&connector, address, &hello, &shown, &told).await;
                told.send_modify(|seen| {
                    (seen.room, seen.problem) = (Room::default(), Some(error.to_string()))
                });
                sleep(RETRY_DELAY).await;
            }
        });
        Ok(Self { id, pose, seen, task })
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn converse(
    connector: &Connector,
    address: &str,
    hello: &Hello,
    pose: &watch::Receiver<Pose>,
    seen: &watch::Sender<Seen>,
) -> Result<Infallible> {
    let path = presence_path(&connector.cluster().layout);
    let dial = connector.dial(address, &path, Default::default());
    let (mut sink, mut source) = timeout(SILENCE_TIMEOUT, dial).await??.split();
    sink.send(encode(hello).into()).await?;
    let write = async {
        let (mut sent, mut beat_due) = (Pose::default(), Instant::now());
        loop {
            let now = pose.borrow().clone();
            if now != sent || Instant::now() >= beat_due {
                sink.send(encode(&now.reports_since(&sent)).into()).await?;
                (sent, beat_due) = (now, Instant::now() + BEAT_INTERVAL);
            }
            sleep(SEND_INTERVAL).await;
        }
    };
    let read = async {
        loop {
            let frame = timeout(SILENCE_TIMEOUT, source.next()).await?.context("the connection closed")??;
            let news: News = serde_json::from_str(frame.to_text()?)?;
            if let Some(reason) = news.refused {
                bail!("the server refused: {reason}");
            }
            seen.send_modify(|seen| {
                seen.room.apply(news);
                seen.received_bytes += frame.len();
                seen.problem = None;
            });
        }
    };
    tokio::select! {
        ended = write => ended,
        ended = read => ended,
    }
}
